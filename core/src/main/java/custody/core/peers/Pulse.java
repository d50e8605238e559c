package custody.core.peers;

import custody.api.RecentLeast;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** Whether another site answers, since when, and how fast. */
public final class Pulse {
  private final LongSupplier clockMs;
  private final IntSupplier silentAfterMs;
  private final RecentLeast leastRoundTripMs = new RecentLeast(2000, 0);
  private long heardMs = Long.MIN_VALUE / 2;
  private long restedMs = Long.MIN_VALUE / 2;
  private long heardSinceMs = Long.MAX_VALUE;
  private long echoedMs = Long.MIN_VALUE;
  private int roundTripMs;

  Pulse(LongSupplier clockMs, IntSupplier silentAfterMs) {
    this.clockMs = clockMs;
    this.silentAfterMs = silentAfterMs;
  }

  public boolean isSilent() {
    return silenceMs() > silentAfterMs.getAsInt();
  }

  long silenceMs() {
    return clockMs.getAsLong() - Math.max(heardMs, restedMs);
  }

  /**
   * Returns whether a ping may be left out, and if so counts no silence before now, or before the
   * oldest call that awaits its answer. It may if the last was answered and no call is late.
   */
  boolean rest(long pingedMs, long oldestCallMs, int lateMs) {
    long nowMs = clockMs.getAsLong();
    boolean rests = echoedMs >= pingedMs && oldestCallMs > nowMs - lateMs && !isSilent();
    if (rests) {
      restedMs = Math.min(nowMs, oldestCallMs);
    }
    return rests;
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
  }

  void onEcho(long sentMs) {
    if (sentMs > echoedMs) {
      echoedMs = sentMs;
      roundTripMs = Math.clamp(clockMs.getAsLong() - sentMs, 0, Integer.MAX_VALUE);
      leastRoundTripMs.add(roundTripMs, clockMs.getAsLong());
    }
  }
}
