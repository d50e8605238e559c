package custody.client.deliver;

import custody.api.Limits;

/**
 * How many requests the bank is sent, and how large. It backs off by halves at the bank's word, and
 * recovers a little with each answer. A bank that keeps up is not paced at all.
 */
final class Pace {
  static final int MOST_OPEN = 32;

  /** A bank that asks for longer is asked again after this, in case that was a mistake. */
  private static final int LONGEST_WAIT_MS = 300_000;

  /**
   * With more open, the bank may be queueing them, and small ones would only lengthen its queue.
   */
  private static final int FEW_OPEN = 8;

  private static final int FIRST_GAP_MS = 10;
  private static final int LONGEST_GAP_MS = 500;
  private static final double GAP_LEFT_BY_AN_ANSWER = 0.97;
  private static final double OPENED_BY_AN_ANSWER = 0.25;

  private double mostOpen = MOST_OPEN;
  private int mostPayments = Limits.EFFECTS_PER_STEP;

  /** Between batches that are not full, so that steps gather and share a request. */
  private double gapMs;

  private double usualMs;
  private long lastSentMs = Long.MIN_VALUE;
  private long waitsUntilMs = Long.MIN_VALUE;
  private long slowedMs = Long.MIN_VALUE;
  private boolean isAnsweredSinceSlowed = true;

  int mostOpen() {
    return (int) mostOpen;
  }

  int mostPayments() {
    return mostPayments;
  }

  boolean allowsAny(long nowMs) {
    return nowMs >= waitsUntilMs;
  }

  boolean allowsSmall(int open, long nowMs) {
    double gatherMs = Math.max(gapMs, open < FEW_OPEN ? 0 : usualMs / FEW_OPEN);
    return nowMs >= lastSentMs + (long) gatherMs;
  }

  void onSent(long nowMs) {
    lastSentMs = nowMs;
  }

  void onAnswered(int payments, long tookMs) {
    isAnsweredSinceSlowed = true;
    usualMs += (tookMs - usualMs) / FEW_OPEN;
    gapMs *= GAP_LEFT_BY_AN_ANSWER;
    mostOpen = Math.min(MOST_OPEN, mostOpen + OPENED_BY_AN_ANSWER);
    if (2 * payments >= mostPayments) {
      mostPayments = Math.min(Limits.EFFECTS_PER_STEP, mostPayments + mostPayments / 16 + 1);
    }
  }

  void waitFor(long waitMs, long nowMs) {
    waitsUntilMs = Math.max(waitsUntilMs, nowMs + Math.min(waitMs, LONGEST_WAIT_MS));
  }

  /** Requests that were open together count once, and so does a whole outage. */
  void slowDown(long sentMs, long nowMs) {
    if (sentMs > slowedMs && isAnsweredSinceSlowed) {
      slowedMs = nowMs;
      isAnsweredSinceSlowed = false;
      mostOpen = Math.max(1, mostOpen / 2);
      gapMs = Math.clamp(2 * gapMs, FIRST_GAP_MS, LONGEST_GAP_MS);
    }
  }

  void onTooLarge(int payments) {
    mostPayments = Math.clamp(payments / 2, 1, mostPayments);
  }
}
