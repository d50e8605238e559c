package custody.core.peers;

import custody.api.RecentLeast;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** Whether another site answers, since when, and how fast. */
public final class Liveness {
  /** A site that is healthy answers a question sooner. */
  static final int ANSWER_MS = 1000;

  private final LongSupplier clockMs;
  private final IntSupplier silentAfterMs;
  private final RecentLeast leastRoundTripMs = new RecentLeast(2000, 0);
  private long heardMs = Long.MIN_VALUE / 2;

  /** When it was first asked something since it was last heard. */
  private long askedMs = Long.MIN_VALUE / 2;

  private long heardSinceMs = Long.MAX_VALUE;
  private long echoedMs = Long.MIN_VALUE;
  private int roundTripMs;
  private boolean isWaiting;
  private long waitingSinceMs;

  Liveness(LongSupplier clockMs, IntSupplier silentAfterMs) {
    this.clockMs = clockMs;
    this.silentAfterMs = silentAfterMs;
  }

  public boolean isSilent() {
    return isUnheardFor(silentAfterMs.getAsInt());
  }

  /** A site that has been asked nothing lately may be unheard for any time. */
  boolean isUnheardFor(long ms) {
    long nowMs = clockMs.getAsLong();
    return nowMs - heardMs > ms && askedMs < nowMs - ANSWER_MS;
  }

  /** For how long its oldest question has had no answer. Unlike silence, this starts at 0. */
  public long unansweredMs() {
    return isWaiting ? clockMs.getAsLong() - waitingSinceMs : 0;
  }

  void onAsked() {
    if (!isWaiting) {
      isWaiting = true;
      waitingSinceMs = clockMs.getAsLong();
    }
    askedMs = Math.min(askedMs, clockMs.getAsLong());
  }

  public long heardMs() {
    return heardMs;
  }

  /** When its last silence ended. */
  public long heardSinceMs() {
    return heardSinceMs;
  }

  /** When the newest ping that it has answered was sent. */
  long echoedMs() {
    return echoedMs;
  }

  public int roundTripMs() {
    return roundTripMs;
  }

  /** Of late. Pings queue too, and a busy site must not pass for a distant one. */
  public int leastRoundTripMs() {
    return (int) leastRoundTripMs.get();
  }

  void onHeard() {
    if (isSilent()) {
      heardSinceMs = clockMs.getAsLong();
    }
    heardMs = clockMs.getAsLong();
    askedMs = Long.MAX_VALUE;
    isWaiting = false;
  }

  void onEcho(long sentMs) {
    if (sentMs > echoedMs) {
      echoedMs = sentMs;
      roundTripMs = Math.clamp(clockMs.getAsLong() - sentMs, 0, Integer.MAX_VALUE);
      leastRoundTripMs.add(roundTripMs, clockMs.getAsLong());
    }
  }
}
