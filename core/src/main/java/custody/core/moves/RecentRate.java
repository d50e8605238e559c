package custody.core.moves;

/** Bytes for each millisecond, over about the last second. */
final class RecentRate {
  private static final double AVERAGED_MS = 1000;

  private double bytesPerMs;
  private long countedMs;

  RecentRate(long nowMs) {
    countedMs = nowMs;
  }

  void add(int bytes, long nowMs) {
    bytesPerMs = bytesPerMs(nowMs) + bytes / AVERAGED_MS;
  }

  double bytesPerMs(long nowMs) {
    if (nowMs > countedMs) {
      bytesPerMs *= StrictMath.exp((countedMs - nowMs) / AVERAGED_MS);
      countedMs = nowMs;
    }
    return bytesPerMs;
  }
}
