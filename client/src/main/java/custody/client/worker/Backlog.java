package custody.client.worker;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that wait for a thread. Newcomers, which have yet to pay here, take every other turn, so
 * that a backlog of periodic steps does not lengthen their blackout, nor a flood of them starve the
 * rest. They never hold every thread, since any of them may hang. Thread-safe.
 */
final class Backlog {
  static final int MAX_NEWCOMERS = 192;

  private final Queue<Task> newcomers = new ArrayDeque<>();
  private final Queue<Task> periodic = new ArrayDeque<>();
  private boolean newcomerWentLast;
  private int newcomersRunning;

  synchronized void add(Task task) {
    (task.newcomer ? newcomers : periodic).add(task);
  }

  /** Call {@link #onEnded} when the task's thread is free again. */
  synchronized @Nullable Task poll() {
    newcomerWentLast = hasNewcomer() && (!newcomerWentLast || periodic.isEmpty());
    newcomersRunning += newcomerWentLast ? 1 : 0;
    return (newcomerWentLast ? newcomers : periodic).poll();
  }

  /** Counts a task that did not come from {@link #poll} as running, if it may. */
  synchronized boolean tryStart(Task task) {
    if (task.newcomer && newcomersRunning == MAX_NEWCOMERS) {
      return false;
    }
    newcomersRunning += task.newcomer ? 1 : 0;
    return true;
  }

  synchronized void onEnded(Task task) {
    newcomersRunning -= task.newcomer ? 1 : 0;
  }

  synchronized boolean hasWork() {
    return hasNewcomer() || !periodic.isEmpty();
  }

  /** Moves the waiting tasks of one sort to another queue. */
  synchronized void moveTo(boolean newcomer, Queue<Task> other) {
    Queue<Task> line = newcomer ? newcomers : periodic;
    other.addAll(line);
    line.clear();
  }

  synchronized void clear() {
    newcomers.clear();
    periodic.clear();
  }

  private boolean hasNewcomer() {
    return !newcomers.isEmpty() && newcomersRunning < MAX_NEWCOMERS;
  }
}
