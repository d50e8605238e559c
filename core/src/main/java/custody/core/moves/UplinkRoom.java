package custody.core.moves;

import custody.core.term.SendQueue;
import custody.core.term.Term;

/**
 * Keeps one short queue of stopped jobs before the uplink, for all destinations. With a run waiting
 * on each route, every job would wait for as many runs as there are routes.
 */
final class UplinkRoom {
  /** Keeps the uplink busy while one run takes longer than usual to be sealed. */
  private static final int QUEUE_MS = 15;

  private final Term term;
  private final Sealing sealing;

  /**
   * What has been sealed, less what the uplink could have carried since. The uplink's own count
   * leaves out a run while it is being signed, and again once it has begun to leave.
   */
  private double sealedBytes;

  private long drainedMs;

  UplinkRoom(Term term, Sealing sealing) {
    this.term = term;
    this.sealing = sealing;
    drainedMs = term.nowMs();
  }

  /** Whether the uplink will have sent all that is ahead of a drain's run once that is sealed. */
  boolean hasRoom() {
    SendQueue uplink = drain();
    double aheadBytes = sealing.backlogBytes() + Math.max(sealedBytes, (double) uplink.bytes());
    return !uplink.isKnown()
        || 1000 * aheadBytes / uplink.bytesPerSecond() < (double) (sealing.usualMs() + QUEUE_MS);
  }

  void onSealed(Run run) {
    if (drain().isKnown()) {
      sealedBytes += run.bytes();
    }
  }

  private SendQueue drain() {
    SendQueue uplink = term.host().uplinkQueue().queue();
    sealedBytes =
        Math.max(0, sealedBytes - uplink.bytesPerSecond() * (term.nowMs() - drainedMs) / 1e3);
    drainedMs = term.nowMs();
    return uplink;
  }
}
