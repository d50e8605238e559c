package custody.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * Says whether the state's turns deserve a thread of their own. They do while they take much of the
 * time, and spend it computing. Turns that wait, for a core or a disk, would gain nothing, and must
 * hold Raft up: that is how a slow leader comes to be replaced.
 */
final class Busyness {
  static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** So that one pause, here or at another site, does not end it in the middle of a drain. */
  static final int LASTS_PERIODS = 3;

  private final LongSupplier threadCpuNanos;
  private boolean isOpen;
  private int periodsLeft;
  private long openedNanos;
  private long openedCpuNanos;
  private long turnsNanos;

  Busyness(LongSupplier threadCpuNanos) {
    this.threadCpuNanos = threadCpuNanos;
  }

  /** The answer changes only with a new period, so all of one's turns are on one thread. */
  boolean isBusy() {
    return periodsLeft > 0;
  }

  void beforeTurn(long nowNanos) {
    if (!isOpen) {
      isOpen = true;
      openedNanos = nowNanos;
      openedCpuNanos = threadCpuNanos.getAsLong();
      turnsNanos = 0;
    }
    turnsNanos -= nowNanos;
  }

  void afterTurn(long nowNanos) {
    turnsNanos += nowNanos;
    if (nowNanos - openedNanos >= PERIOD_NANOS) {
      isOpen = false;
      boolean wasBusy =
          4 * turnsNanos > nowNanos - openedNanos
              && 2 * (threadCpuNanos.getAsLong() - openedCpuNanos) > turnsNanos;
      periodsLeft = wasBusy ? LASTS_PERIODS : Math.max(0, periodsLeft - 1);
    }
  }
}
