package custody.client.worker;

import custody.api.WriteReply;
import custody.api.Written;
import java.util.List;

/**
 * Takes from each of the sink's waits the time for which its reply was held up, as by a cut. A
 * reply has the sink's clock, so prompt replies show how far that is ahead of this one. A wrong
 * guess costs a write that is early, which the sink refuses.
 */
final class ReplyAges {
  private static final long PROMPT_MS = 1000;

  /** More than two clocks drift apart. */
  private static final double DRIFT = 0.0002;

  private boolean isKnown;
  private double sinkAheadMs;
  private long heardMs;

  /** For a reply that is read now, to a request that was first sent then. */
  List<Written> corrected(WriteReply reply, long sentMs, long nowMs) {
    List<Written> results = reply.getResultsList();
    long ageMs =
        results.stream()
            .filter(it -> it.getWaitMs() > 1 && it.getDueMs() > 0)
            .findFirst()
            .map(it -> ageMs(sinkMs(reply, it) - nowMs, nowMs - sentMs, nowMs))
            .orElse(0L);
    return ageMs < Alarms.SLOT_MS
        ? results
        : results.stream()
            .map(it -> it.toBuilder().setWaitMs(Math.max(0, it.getWaitMs() - ageMs)).build())
            .toList();
  }

  /**
   * The reply's own time is better, since not every due time allows for a date that was set back.
   */
  private static long sinkMs(WriteReply reply, Written result) {
    return reply.getTimeMs() > 0 ? reply.getTimeMs() : result.getDueMs() - result.getWaitMs();
  }

  private long ageMs(long seemsAheadMs, long tookMs, long nowMs) {
    if (!isKnown && tookMs > PROMPT_MS) {
      return tookMs;
    }
    double expectedMs = isKnown ? sinkAheadMs - DRIFT * (nowMs - heardMs) : seemsAheadMs;
    long ageMs = Math.clamp(Math.round(expectedMs - seemsAheadMs), 0, tookMs);
    sinkAheadMs = Math.clamp(expectedMs, (double) seemsAheadMs, (double) (seemsAheadMs + tookMs));
    isKnown = true;
    heardMs = nowMs;
    return ageMs;
  }
}
