package custody.core.sink.time;

import custody.core.log.ShardNote;
import java.util.function.Predicate;

/**
 * R12: how far the shard's date may be ahead of the true one, since its clocks were set forward.
 */
public final class ForwardJumps {
  private ForwardJumps() {}

  /**
   * As much of the jumps as at least half of the zones' wall clocks lack. A jump alone may have put
   * the clocks right, and the zones alone may be the ones that are wrong.
   */
  public static long unconfirmedMs(ShardNote note, long offsetMs, Predicate<String> isLost) {
    long jumpedMs = offsetMs - note.getLowestOffsetMs();
    if (jumpedMs <= Clocks.TOLERANCE_MS) {
      return 0;
    }
    long[] behindMs =
        note.getZoneClocksList().stream()
            .filter(zone -> !isLost.test(zone.getZone()))
            .mapToLong(zone -> zone.getOriginMs() + offsetMs)
            .sorted()
            .toArray();
    long aheadMs =
        Math.min(jumpedMs, behindMs.length == 0 ? jumpedMs : behindMs[behindMs.length / 2]);
    return aheadMs > Clocks.TOLERANCE_MS ? aheadMs : 0;
  }
}
