package custody.simulator;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Simulated time: runs actions in the order of their times, and then of their scheduling. */
final class Timeline {
  private record Event(long atMs, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atMs != other.atMs ? Long.compare(atMs, other.atMs) : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowMs;
  private long scheduled;

  long nowMs() {
    return nowMs;
  }

  void after(long delayMs, Runnable action) {
    events.add(new Event(nowMs + delayMs, scheduled++, action));
  }

  void runFor(long durationMs) {
    long endMs = nowMs + durationMs;
    while (!events.isEmpty() && events.element().atMs() <= endMs) {
      Event next = events.remove();
      nowMs = next.atMs();
      next.action().run();
    }
    nowMs = endMs;
  }

  /** Looks at the condition after each step of time. Returns whether it came true in time. */
  boolean runUntil(BooleanSupplier condition, long stepMs, long limitMs) {
    for (long endMs = nowMs + limitMs; !condition.getAsBoolean(); runFor(stepMs)) {
      if (nowMs >= endMs) {
        return false;
      }
    }
    return true;
  }

  /** Delivers in the order of sending, whatever each delay, as a stream does. */
  final class Lane {
    private long lastMs;

    void after(long delayMs, Runnable action) {
      lastMs = Math.max(lastMs, nowMs + delayMs);
      Timeline.this.after(lastMs - nowMs, action);
    }
  }
}
