package custody.client.worker;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that wait for a thread. Arriving jobs take every other turn, so that a backlog of periodic
 * steps does not lengthen their blackout, nor a flood of arrivals starve the rest. Thread-safe.
 */
final class Backlog {
  private final Queue<Task> arrivals = new ArrayDeque<>();
  private final Queue<Task> periodic = new ArrayDeque<>();
  private boolean arrivalWentLast;

  synchronized void add(Task task) {
    (task.arriving ? arrivals : periodic).add(task);
  }

  synchronized @Nullable Task poll() {
    arrivalWentLast = !arrivals.isEmpty() && (!arrivalWentLast || periodic.isEmpty());
    return (arrivalWentLast ? arrivals : periodic).poll();
  }

  synchronized boolean isEmpty() {
    return arrivals.isEmpty() && periodic.isEmpty();
  }

  synchronized void clear() {
    arrivals.clear();
    periodic.clear();
  }
}
