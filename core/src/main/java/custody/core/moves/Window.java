package custody.core.moves;

/**
 * How many bytes one stage of a move may hold. A stopped job does not pay, so the window aims at
 * what keeps the stage busy with only a short queue before it.
 */
final class Window {
  static final int MOST_BYTES = 64 << 20;

  private static final int MOST_GROWTH = 4;

  private final int leastBytes;
  private final int firstBytes;
  private final int queueMs;
  private double bytes;

  /** {@code queueMs} is how much longer than it must a run may take. */
  Window(int leastBytes, int firstBytes, int queueMs) {
    this.leastBytes = leastBytes;
    this.firstBytes = firstBytes;
    this.bytes = firstBytes;
    this.queueMs = queueMs;
  }

  long bytes() {
    return (long) bytes;
  }

  /** It has grown on news that was false, or is old. */
  void startOver() {
    bytes = Math.min(bytes, firstBytes);
  }

  /** A run says nothing of a window that was mostly empty. */
  boolean isInUse(long heldBytes) {
    return 2 * heldBytes >= bytes;
  }

  /**
   * Takes the time that a run spent in the stage, and the least that it could have. Once a
   * windowful of runs has passed, the window is what would have been just in time.
   */
  void onPassed(int runBytes, long tookMs, long leastMs) {
    double queuedMs = Math.max(1, tookMs - leastMs);
    double growth =
        queuedMs <= queueMs
            ? Math.min(queueMs / queuedMs, MOST_GROWTH)
            : (double) (leastMs + queueMs) / tookMs;
    bytes = Math.clamp(bytes + (growth - 1) * runBytes, leastBytes, MOST_BYTES);
  }
}
