package custody.drill.check;

import custody.drill.scenario.Line;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The round trips that a scenario gives its links, over time. */
final class RoundTrips {
  private final Map<Op.Way, NavigableMap<Long, Long>> byWay = new HashMap<>();

  RoundTrips(Scenario scenario) {
    scenario.lines().forEach(this::add);
  }

  private void add(Line line) {
    if (line.op() instanceof Op.Link link) {
      for (Op.Way way : link.ways()) {
        for (Op.Way either : List.of(way, way.reversed())) {
          byWay
              .computeIfAbsent(either, _ -> new TreeMap<>())
              .put(line.atUs(), Math.round(link.rttMs() * 1000));
        }
      }
    }
  }

  /** The least that a handoff can take, {@code atUs} after set-up. */
  long floorUs(String from, String to, String shard, long atUs) {
    return Math.max(roundTripUs(from, to, atUs), roundTripUs(from, shard, atUs));
  }

  /** The least from a job's stop to its first payment. */
  long oneWayTripsUs(String from, String to, String shard, long atUs) {
    return (roundTripUs(from, to, atUs) + roundTripUs(to, shard, atUs)) / 2;
  }

  private long roundTripUs(String from, String to, long atUs) {
    Map.Entry<Long, Long> setting =
        byWay.getOrDefault(new Op.Way(from, to), Collections.emptyNavigableMap()).floorEntry(atUs);
    return setting == null ? 0 : setting.getValue();
  }
}
