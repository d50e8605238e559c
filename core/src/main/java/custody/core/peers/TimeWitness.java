package custody.core.peers;

import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.core.Adjustments;
import custody.core.Host;
import custody.core.log.ClockAdjustments;
import org.jspecify.annotations.Nullable;

/**
 * R12: counts on from the time that a shard last gave. A shard whose machines have lost count
 * learns from its zones how much time has passed.
 */
final class TimeWitness {
  /** The time in a slower reply may be too old. */
  private static final long SLOWEST_REPLY_MS = 1000;

  private final Host host;
  private long countMs;
  private long notedMs;
  private long heardMs;
  private long leastTookMs = SLOWEST_REPLY_MS;
  private @Nullable ClockAdjustments whenHeard;

  TimeWitness(Host host) {
    this.host = host;
  }

  /** Takes the shard's own reply to a probe. */
  void onReply(AdvanceReply reply, long tookMs) {
    if (reply.getCountMs() > 0 && tookMs <= SLOWEST_REPLY_MS) {
      countMs = reply.getCountMs();
      notedMs = reply.getNotedMs();
      whenHeard = host.clockAdjustments();
      heardMs = host.monotonicMs();
      leastTookMs = Math.min(leastTookMs, tookMs);
    }
  }

  void tell(AdvanceRequest.Builder probe) {
    probe.setWallMs(host.wallMs());
    probe.setCountMs(countMs == 0 ? 0 : countedOnMs()).setNotedMs(notedMs);
    probe.setRoundTripMs(countMs == 0 ? 0 : (int) leastTookMs);
  }

  private long countedOnMs() {
    long nowMs = countMs + host.monotonicMs() - heardMs;
    ClockAdjustments now = host.clockAdjustments();
    if (whenHeard == null || now == null) {
      return nowMs;
    }
    return Adjustments.wasSuspended(whenHeard, now)
        ? 0
        : nowMs - Adjustments.gainedMs(whenHeard, now);
  }
}
