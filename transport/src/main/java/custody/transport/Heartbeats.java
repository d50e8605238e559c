package custody.transport;

import custody.transport.LeaderStream.Timing;
import custody.transport.quic.Patience;

/** Says when an accepted stream is due a heartbeat, and when its silence is suspect. */
final class Heartbeats {
  // Each search costs handshakes, which make a busy machine late with more answers. So a silence
  // that proved harmless is tolerated the next time, and forgotten at a tenth of real time.
  private static final int FORGETTING_RATIO = 10;

  private final Patience patience;
  private final long heartbeatNanos;
  private final long suspectNanos;
  private final long mostSlackNanos;
  private long quietSinceNanos;
  private long sentNanos;
  private long beatNanos;
  private long slackNanos;
  private long heardNanos;
  private boolean expectingAnswer;

  Heartbeats(Timing timing, Patience patience) {
    this.patience = patience;
    heartbeatNanos = timing.heartbeat().toNanos();
    suspectNanos = timing.suspectAfter().toNanos();
    mostSlackNanos = timing.mostSlack().toNanos();
  }

  void restart(long now) {
    sentNanos = now;
    beatNanos = now;
    slackNanos = 0;
    heardNanos = now;
    quietSinceNanos = now;
    heard(now);
  }

  void heard(long now) {
    slackNanos =
        nanosUntilSuspect(now) <= 0
            ? Math.min(mostSlackNanos, now - quietSinceNanos)
            : Math.max(0, slackNanos - (now - heardNanos) / FORGETTING_RATIO);
    heardNanos = now;
    quietSinceNanos = now;
    expectingAnswer = heartbeatNanos > 0 && heartbeatNanos < suspectNanos;
  }

  /** Returns true if this starts the clock on a stream that was idle. */
  boolean sent(long now) {
    sentNanos = now;
    if (expectingAnswer) {
      return false;
    }
    expectingAnswer = true;
    quietSinceNanos = now;
    return true;
  }

  boolean isIdle() {
    return heartbeatNanos == 0 && !expectingAnswer;
  }

  void beat(long now) {
    var _ = sent(now);
    beatNanos = now;
  }

  /** A heartbeat is due when either direction has been quiet. */
  long nanosUntilHeartbeat(long now) {
    if (heartbeatNanos == 0) {
      return Long.MAX_VALUE;
    }
    long unasked = Math.min(now - quietSinceNanos, now - beatNanos);
    return heartbeatNanos - Math.max(now - sentNanos, unasked);
  }

  /** An answer is overdue, though that may not yet be worth the handshakes of a search. */
  long nanosUntilOverdue(long now) {
    return expectingAnswer
        ? patience.stretch(suspectNanos) - (now - quietSinceNanos)
        : Long.MAX_VALUE;
  }

  long nanosUntilSuspect(long now) {
    return expectingAnswer ? nanosUntilOverdue(now) + slackNanos : Long.MAX_VALUE;
  }
}
