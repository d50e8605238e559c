package custody.client.deliver;

/** Spaces requests out while they all fail, and stops doing so at the first that succeeds. */
final class Backoff {
  private static final int FIRST_MS = 50;
  private static final int LONGEST_MS = 2000;

  /** 0 while requests succeed. */
  private long gapMs;

  private long nextMs;
  private long failedMs = Long.MIN_VALUE;

  boolean isFailing() {
    return gapMs > 0;
  }

  boolean isAtLongest() {
    return gapMs == LONGEST_MS;
  }

  boolean allows(long nowMs) {
    return !isFailing() || nowMs >= nextMs;
  }

  void onSent(long nowMs) {
    nextMs = nowMs + gapMs;
  }

  void onSuccess() {
    gapMs = 0;
  }

  /** Requests that were open together count as one failure. */
  void onFailure(long sentMs, long nowMs) {
    if (sentMs >= failedMs || gapMs == 0) {
      gapMs = Math.clamp(2 * gapMs, FIRST_MS, LONGEST_MS);
      failedMs = nowMs + 1;
      nextMs = Math.max(nextMs, sentMs + gapMs);
    }
  }
}
