package custody.client.worker;

import custody.api.RecentLeast;

/**
 * How many bytes of writes may await the sink's answer. While writes wait for it, it doubles in
 * each round trip, until it is enough for the link's length. It shrinks while answers are late.
 */
final class WriteWindow {
  /** Enough for a sink that is close. */
  static final int LEAST_BYTES = 1 << 20;

  /** About what a shard can apply. So much more is on the wire for each ms of the round trip. */
  private static final int BYTES_PER_MS = 48 << 10;

  private static final int MOST_BYTES = 8 << 20;

  /** An answer is late if it takes this much longer than two round trips. */
  private static final int SLACK_MS = 130;

  private static final int ROUND_TRIP_SPAN_MS = 5000;

  private long limitBytes = LEAST_BYTES;
  private long unansweredBytes;
  private RecentLeast roundTripMs = unknownRoundTrip();

  boolean hasRoom() {
    return unansweredBytes < limitBytes;
  }

  void take(int bytes) {
    unansweredBytes += bytes;
  }

  void release(int bytes) {
    unansweredBytes -= bytes;
  }

  /** The sink's new leader may be further away. */
  void onNewStream() {
    roundTripMs = unknownRoundTrip();
  }

  private static RecentLeast unknownRoundTrip() {
    return new RecentLeast(ROUND_TRIP_SPAN_MS, Long.MAX_VALUE);
  }

  void onAnswered(int bytes, long tookMs, boolean othersWait, long nowMs) {
    // A route may grow longer, but a backlog's own queue must not pass for that.
    if (!othersWait || tookMs < roundTripMs.get()) {
      roundTripMs.add(tookMs, nowMs);
    }
    long quickestMs = roundTripMs.get();
    if (tookMs > 2 * quickestMs + SLACK_MS) {
      limitBytes = Math.max(LEAST_BYTES, limitBytes - bytes / 4);
    } else if (othersWait) {
      long enoughBytes = Math.min(MOST_BYTES, LEAST_BYTES + BYTES_PER_MS * quickestMs);
      limitBytes = Math.min(enoughBytes, limitBytes + bytes);
    }
  }
}
