package custody.transport.coded;

/**
 * Notices that one direction of a link lags: it is heard, but carries so little that what was under
 * way five seconds ago still is. Messages or pieces count as under way by their serial numbers.
 */
final class Lag {
  static final long PERIOD_US = 5_000_000;

  /** At this rate the biggest state crosses well within promise 4. */
  private static final double ENOUGH_BYTES = 2 * CongestionControl.MBIT * PERIOD_US;

  /** A fresh start needs only a few round trips to show a wider link. */
  private static final long FRESH_PERIOD_US = 2_000_000;

  private long periodUs = PERIOD_US;
  private long awaited;
  private long bytesBefore;
  private long heardUs;
  private long bytesPerSecond;

  /**
   * Takes news of the link.
   *
   * @param oldest the first that is under way, or {@code next} if none is
   * @param bytes all that has crossed until now
   * @param sinceUs for how long the link has been heard, since the last call
   */
  void note(long oldest, long next, long bytes, long sinceUs) {
    heardUs += sinceUs;
    long crossed = bytes - bytesBefore;
    boolean keepsUp = oldest >= awaited || crossed > ENOUGH_BYTES;
    if (keepsUp || heardUs >= periodUs) {
      bytesPerSecond = keepsUp ? 0 : Math.max(1, crossed * 1_000_000 / heardUs);
      begin(PERIOD_US, next, bytes);
    }
  }

  /** Forgets its verdict, and soon gives another. */
  void startAfresh(long next, long bytes) {
    bytesPerSecond = 0;
    begin(FRESH_PERIOD_US, next, bytes);
  }

  private void begin(long lengthUs, long next, long bytes) {
    periodUs = lengthUs;
    awaited = next;
    bytesBefore = bytes;
    heardUs = 0;
  }

  /** What it has lately carried, or zero if it does not lag. */
  long bytesPerSecond() {
    return bytesPerSecond;
  }
}
