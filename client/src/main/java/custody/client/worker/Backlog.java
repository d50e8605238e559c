package custody.client.worker;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Tasks that wait for a thread. The lines take turns, so that a backlog of periodic steps does not
 * lengthen a newcomer's blackout, nor a flood of newcomers starve the rest. Thread-safe.
 */
final class Backlog {
  /**
   * Any job may hang, so those that have shown less leave threads for those that have shown more.
   */
  enum Line {
    NEVER_PAID(192),
    PAID_ELSEWHERE(256),
    PAID_HERE(StepRunner.MAX_THREADS);

    static final List<Line> ALL = List.of(values());

    /** Its tasks wait while the jobs that have yet to pay here hold so many threads. */
    final int mostNewcomers;

    Line(int mostNewcomers) {
      this.mostNewcomers = mostNewcomers;
    }

    static Line of(RunningJob run) {
      return run.hasPaid
          ? PAID_HERE
          : run.step > 0 || run.lastStep > 0 ? PAID_ELSEWHERE : NEVER_PAID;
    }

    boolean isOfNewcomers() {
      return this != PAID_HERE;
    }
  }

  private final Map<Line, Queue<Task>> lines = new EnumMap<>(Line.class);
  private final boolean reserves;
  private int turn;
  private int newcomersRunning;

  /** Unless it {@code reserves} threads, any task may have one. */
  Backlog(boolean reserves) {
    this.reserves = reserves;
    Line.ALL.forEach(line -> lines.put(line, new ArrayDeque<>()));
  }

  synchronized void add(Task task) {
    waitingIn(task.line).add(task);
  }

  /** Call {@link #onEnded} when the task's thread is free again. */
  synchronized @Nullable Task poll() {
    for (int tried = 0; tried < Line.ALL.size(); tried++) {
      Queue<Task> line = waitingIn(Line.ALL.get(turn));
      turn = (turn + 1) % Line.ALL.size();
      if (!line.isEmpty() && tryStart(line.element())) {
        return line.remove();
      }
    }
    return null;
  }

  /** Counts a task that did not come from {@link #poll} as running, if it may. */
  synchronized boolean tryStart(Task task) {
    boolean may = mayStart(task.line);
    newcomersRunning += may && task.line.isOfNewcomers() ? 1 : 0;
    return may;
  }

  synchronized void onEnded(Task task) {
    newcomersRunning -= task.line.isOfNewcomers() ? 1 : 0;
  }

  synchronized boolean hasWork() {
    for (Line line : Line.ALL) {
      if (!waitingIn(line).isEmpty() && mayStart(line)) {
        return true;
      }
    }
    return false;
  }

  /** Moves the waiting tasks of one line to another queue. */
  synchronized void moveTo(Line line, Queue<Task> other) {
    other.addAll(waitingIn(line));
    waitingIn(line).clear();
  }

  synchronized void clear() {
    lines.values().forEach(Queue::clear);
  }

  private boolean mayStart(Line line) {
    return !reserves || newcomersRunning < line.mostNewcomers;
  }

  private Queue<Task> waitingIn(Line line) {
    return requireNonNull(lines.get(line));
  }
}
