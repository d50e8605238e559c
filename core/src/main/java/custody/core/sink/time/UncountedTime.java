package custody.core.sink.time;

import static custody.core.sink.time.Clocks.TOLERANCE_MS;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * R12: the time that this leader knows the shard may have left out of its count, and so added to
 * every schedule. It is only reported.
 */
final class UncountedTime {
  /** By process, what NTP has taken off its monotonic clock. A new one begins at the total. */
  private final Map<Long, Long> slewedBackMs = new HashMap<>();

  private long inSlewsMs;
  private long inOutagesMs;

  /** The count falls behind only as far as most of the machines do. */
  void onSlewedBack(long process, long ms, ClockRounds rounds) {
    List<Long> running = rounds.since(0).stream().map(ClockRounds.Reading::process).toList();
    slewedBackMs.keySet().retainAll(running);
    running.forEach(it -> slewedBackMs.putIfAbsent(it, inSlewsMs));
    slewedBackMs.merge(process, ms, Long::sum);
    slewedBackMs.values().stream()
        .sorted(Comparator.reverseOrder())
        .skip(rounds.majority() - 1L)
        .findFirst()
        .ifPresent(ofMostMs -> inSlewsMs = Math.max(inSlewsMs, ofMostMs));
  }

  /** The shard goes on from this date. Its own clocks matter only if no zone could correct them. */
  void onRecount(Outage outage, boolean haveZonesTold, long dateMs) {
    boolean goesByZones = haveZonesTold && !outage.isInDoubt();
    inOutagesMs += goesByZones ? Math.max(0, outage.zonesMs() - dateMs) : outage.leftOutMs(dateMs);
  }

  /** Returns 0 if it is no more than right clocks may differ by. */
  long totalMs() {
    long totalMs = inOutagesMs + inSlewsMs;
    return totalMs > TOLERANCE_MS ? totalMs : 0;
  }
}
