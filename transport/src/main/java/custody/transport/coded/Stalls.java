package custody.transport.coded;

/**
 * Tells a queue from the stalls of a machine that is short of CPU, at either end or between them.
 * Both delay reports. But a queue drains no faster than its senders yield, whereas all that a stall
 * has held up arrives at once. Where delay keeps falling that fast, only what is over the size of
 * those falls counts as a queue.
 */
final class Stalls {
  private static final long LEAST_FALL_US = 10_000;
  private static final long MOST_ALLOWED_US = 1_000_000;
  private static final long REMEMBERED_US = 4_000_000;

  /** A queue too empties that fast now and then, when all of its senders have stopped. */
  private static final int FREQUENT = 3;

  private long lastDelayUs;
  private boolean isFalling;
  private double falls;
  private double allowedUs;
  private long lastAt;

  /**
   * Takes a report's delay over the least, and how much later its datagram left than the last's.
   */
  long queueIn(long delayUs, long sentUs, long now) {
    double kept = Math.exp((lastAt - now) / (double) REMEMBERED_US);
    falls *= kept;
    allowedUs *= kept;
    long fallUs = lastDelayUs - delayUs;
    if (fallUs > Math.max(LEAST_FALL_US, Math.max(sentUs / 2, lastDelayUs / 3))) {
      falls += isFalling ? 0 : 1;
      isFalling = true;
      allowedUs = Math.clamp(2.0 * fallUs, allowedUs, MOST_ALLOWED_US);
    } else if (fallUs < -LEAST_FALL_US) {
      isFalling = false;
    }
    lastDelayUs = delayUs;
    lastAt = now;
    return areFrequent() ? Math.max(0, delayUs - (long) allowedUs) : delayUs;
  }

  boolean areFrequent() {
    return falls > FREQUENT - 1;
  }
}
