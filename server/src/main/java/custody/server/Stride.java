package custody.server;

import java.util.concurrent.TimeUnit;

/**
 * The least time from the start of one turn of the loop to the next. A quiet loop answers at once.
 * A busy one takes longer turns, so that more work shares each message, entry and signature.
 */
final class Stride {
  private static final double QUIET_SHARE = 0.2;
  private static final double LONGEST_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
  private static final double MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The share of recent time that the loop has spent in turns. */
  private double busyShare;

  private long lastEndedNanos;

  Stride(long nowNanos) {
    lastEndedNanos = nowNanos;
  }

  long nanos() {
    return (long) (LONGEST_NANOS * Math.max(0, busyShare - QUIET_SHARE) / (1 - QUIET_SHARE));
  }

  void onTurn(long beganNanos, long endedNanos) {
    busyShare *= Math.exp((lastEndedNanos - beganNanos) / MEMORY_NANOS);
    busyShare = 1 - (1 - busyShare) * Math.exp((beganNanos - endedNanos) / MEMORY_NANOS);
    lastEndedNanos = endedNanos;
  }
}
