package custody.core.moves;

import custody.core.term.Term;

/**
 * Slows drains to a receiver whose log has fallen behind, since their stopped jobs and its other
 * moves all wait for that log. Other receivers then get its share.
 *
 * <p>It goes by the time that the receiver says it took to store states that went ahead. So a lossy
 * link or a slow sender does not count against it. See journal/slow-receivers.md.
 */
final class Throttle {
  /** The receiver may take this long, and twice its least. A move waits for two such logs. */
  private static final int DELAY_MS = 40;

  /** So that one pause of a collector is no queue. */
  private static final int BATCHES_AVERAGED = 4;

  /** Lets a receiver that has become slower for good, as when a replica dies, be on time again. */
  private static final double LEAST_RISES_MS_PER_MS = 0.002;

  private static final int MOST_REST_MS = 1000;

  /** However slow its receivers are, a zone must be emptied. Cuts leave drains about this much. */
  private static final double LEAST_SHARE_OF_UPLINK = 0.4;

  private static final double CUT = 0.3;

  /** As in TCP's CUBIC, the limit soon returns to the rate that met a queue, and lingers there. */
  private static final double RETURNS_IN_MS = 1500;

  /** It then grows with the square of the time, and by the uplink's rate in this long. */
  private static final double GROWS_IN_MS = 4000;

  /** A job costs the receiver about as much work as so many bytes of state. */
  private static final int JOB_BYTES = 16 << 10;

  private final Term term;

  /** Of the states that drains take up for all receivers, and of the work for this one. */
  private final RecentRate drained;

  private final RecentRate work;

  private double leastMs = Double.POSITIVE_INFINITY;
  private double usualMs;
  private long heardMs;
  private long restUntilMs;

  private long cutMs;
  private double lateAtBytesPerMs = Double.POSITIVE_INFINITY;

  /** When the limit will have carried all the work so far. */
  private double carriedMs;

  Throttle(Term term, RecentRate drained) {
    this.term = term;
    this.drained = drained;
    work = new RecentRate(term.nowMs());
    heardMs = term.nowMs();
    restUntilMs = heardMs;
    cutMs = heardMs;
    carriedMs = (double) heardMs;
  }

  /** Whether a job that was stopped now would not stand in the receiver's queue. */
  boolean mayStop() {
    return term.nowMs() >= restUntilMs;
  }

  /** Whether a drain may take up more jobs for this receiver. */
  boolean mayBegin() {
    return mayStop() && carriedMs <= (double) term.nowMs();
  }

  /** A bigger batch would be a queue by itself. */
  long mostBatchBytes() {
    return (long) (limitBytesPerMs() * DELAY_MS);
  }

  void onBegun(Move move) {
    long nowMs = term.nowMs();
    drained.add(move.bytes, nowMs);
    work.add(JOB_BYTES + move.stateBytes, nowMs);
    double costMs = (JOB_BYTES + move.stateBytes) / limitBytesPerMs();
    carriedMs = Math.max(carriedMs, (double) (nowMs - DELAY_MS)) + costMs;
    carriedMs = Math.min(carriedMs, (double) (nowMs + MOST_REST_MS));
  }

  void onStored(AheadBatch batch, long storingMs) {
    long nowMs = term.nowMs();
    double tookMs = (double) Math.max(0, storingMs - batch.bytes / Sealing.LOG_BYTES_PER_MS);
    leastMs = Math.min(tookMs, leastMs + LEAST_RISES_MS_PER_MS * (double) (nowMs - heardMs));
    usualMs += (tookMs - usualMs) / BATCHES_AVERAGED;
    heardMs = nowMs;
    double lateMs = Math.min(tookMs, usualMs) - 2 * leastMs - DELAY_MS;
    if (lateMs <= 0 || uplinkBytesPerMs() == 0) {
      return;
    }
    restUntilMs = Math.max(restUntilMs, nowMs + (long) Math.min(lateMs, MOST_REST_MS));
    // A batch that began before the last cut says nothing of the rate since.
    if (batch.beganMs > cutMs) {
      double toLeastShare = LEAST_SHARE_OF_UPLINK * uplinkBytesPerMs() / drained.bytesPerMs(nowMs);
      lateAtBytesPerMs =
          Math.max(1, toLeastShare / (1 - CUT))
              * Math.min(work.bytesPerMs(nowMs), limitBytesPerMs());
      cutMs = nowMs;
    }
  }

  private double limitBytesPerMs() {
    double sinceMs = (double) (term.nowMs() - cutMs);
    double toReturn = Math.max(0, 1 - sinceMs / RETURNS_IN_MS);
    double grown = Math.max(0, sinceMs - RETURNS_IN_MS) / GROWS_IN_MS;
    return lateAtBytesPerMs * (1 - CUT * toReturn * toReturn) + grown * grown * uplinkBytesPerMs();
  }

  /** 0 if the carrier does not know it. */
  private double uplinkBytesPerMs() {
    return term.host().uplinkQueue().queue().bytesPerSecond() / 1e3;
  }
}
