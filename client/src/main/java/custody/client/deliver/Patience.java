package custody.client.deliver;

/**
 * Says when a request hangs, well before its timeout. That takes three signs, so that a bank which
 * is only slow gets no extra work: some request has lately hung to its end, the bank has answered a
 * later one, and this one has taken twice as long as any recent answer could explain.
 */
final class Patience {
  private static final int LEAST_MS = 500;

  /** Longer than the wait between two tries of a payment that hangs. */
  private static final int WARY_MS = 60_000;

  private static final int PERIOD_MS = 30_000;

  /** The longest wait for an answer in some period, and its largest request. */
  private record Extremes(long tookMs, int payments) {
    static final Extremes NONE = new Extremes(0, 1);

    Extremes and(Extremes other) {
      return new Extremes(Math.max(tookMs, other.tookMs), Math.max(payments, other.payments));
    }
  }

  private Extremes present = Extremes.NONE;
  private Extremes previous = Extremes.NONE;
  private long periodEndMs = Long.MIN_VALUE;
  private long newestAnsweredSentMs = Long.MIN_VALUE;
  private long waryUntilMs = Long.MIN_VALUE;

  void onAnswered(int payments, long sentMs, long nowMs) {
    if (nowMs >= periodEndMs) {
      periodEndMs = nowMs + PERIOD_MS;
      previous = present;
      present = Extremes.NONE;
    }
    present = present.and(new Extremes(nowMs - sentMs, payments));
    newestAnsweredSentMs = Math.max(newestAnsweredSentMs, sentMs);
  }

  void onFailed(int payments, long sentMs, long nowMs) {
    if (isOverdue(payments, nowMs - sentMs)) {
      waryUntilMs = nowMs + WARY_MS;
    }
  }

  boolean hasRunOut(int payments, long sentMs, long nowMs) {
    return nowMs < waryUntilMs
        && newestAnsweredSentMs >= sentMs
        && isOverdue(payments, nowMs - sentMs);
  }

  private boolean isOverdue(int payments, long openMs) {
    Extremes recent = present.and(previous);
    return openMs >= LEAST_MS
        && openMs >= 2 * recent.tookMs() * Math.max(1, (double) payments / recent.payments());
  }
}
