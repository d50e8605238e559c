package custody.cli.job;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * Limits a bulk command's open calls to about as many as were answered in the last five seconds. A
 * slow zone then answers each in time, where a fixed number would queue past their timeout.
 * Thread-safe.
 */
final class CallWindow {
  /** Room for the heaviest call. */
  static final int LEAST = 500;

  private static final long MEMORY_NANOS = SECONDS.toNanos(5);

  private record Answer(long nanos, int weight) {}

  private final int most;
  private final LongSupplier clockNanos;
  private final Queue<Answer> recent = new ArrayDeque<>();
  private int recentWeight;
  private int openWeight;

  CallWindow(int most, LongSupplier clockNanos) {
    this.most = most;
    this.clockNanos = clockNanos;
  }

  /** Waits until a call of this weight may be made. */
  synchronized void open(int weight) {
    while (!tryOpen(weight)) {
      awaitAnswer();
    }
  }

  synchronized boolean tryOpen(int weight) {
    long nowNanos = clockNanos.getAsLong();
    while (!recent.isEmpty() && nowNanos - recent.element().nanos() > MEMORY_NANOS) {
      recentWeight -= recent.remove().weight();
    }
    boolean hasRoom = openWeight + weight <= Math.min(most, LEAST + recentWeight);
    openWeight += hasRoom ? weight : 0;
    return hasRoom;
  }

  synchronized void onAnswered(int weight) {
    openWeight -= weight;
    recentWeight += weight;
    recent.add(new Answer(clockNanos.getAsLong(), weight));
    notifyAll();
  }

  synchronized void awaitAllAnswers() {
    while (openWeight > 0) {
      awaitAnswer();
    }
  }

  @SuppressWarnings("WaitNotInLoop") // Its callers loop.
  private void awaitAnswer() {
    try {
      wait();
    } catch (InterruptedException e) {
      throw new IllegalStateException("a bulk command was interrupted", e);
    }
  }
}
