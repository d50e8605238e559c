package custody.core.sink;

import static custody.core.sink.Clocks.TOLERANCE_MS;

import java.util.HashMap;
import java.util.Map;

/**
 * R12: the time that this leader knows the shard may have left out of its count, and so added to
 * every schedule. It is only reported.
 */
final class UncountedTime {
  /** By process, what NTP has taken off its monotonic clock. */
  private final Map<Long, Long> slewedBackMs = new HashMap<>();

  private long inOutagesMs;

  void onSlewedBack(long process, long ms) {
    slewedBackMs.merge(process, ms, Long::sum);
  }

  /** The shard goes on from this date. Its own clocks matter only if no zone could correct them. */
  void onRecount(Outage outage, boolean haveZonesTold, long dateMs) {
    boolean goesByZones = haveZonesTold && !outage.isInDoubt();
    inOutagesMs += goesByZones ? Math.max(0, outage.zonesMs() - dateMs) : outage.leftOutMs(dateMs);
  }

  /** Returns 0 if it is no more than right clocks may differ by. */
  long totalMs(ClockRounds rounds) {
    long[] slewsMs =
        rounds.since(0).stream()
            .mapToLong(it -> slewedBackMs.getOrDefault(it.process(), 0L))
            .sorted()
            .toArray();
    int ofMost = slewsMs.length - rounds.majority();
    long totalMs = inOutagesMs + (ofMost < 0 ? 0 : slewsMs[ofMost]);
    return totalMs > TOLERANCE_MS ? totalMs : 0;
  }
}
