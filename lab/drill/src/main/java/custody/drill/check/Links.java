package custody.drill.check;

import static java.util.Objects.requireNonNull;

import custody.drill.scenario.Line;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * The round trips and the caps that a scenario gives its links and its sites, over time. Each
 * {@code atUs} counts from the end of set-up.
 */
final class Links {
  private final Map<Op.Way, NavigableMap<Long, Op.Link>> byWay = new HashMap<>();
  private final Map<String, NavigableMap<Long, Op.Site>> bySite = new HashMap<>();

  Links(Scenario scenario) {
    scenario.lines().forEach(this::add);
  }

  private void add(Line line) {
    if (line.op() instanceof Op.Link link) {
      for (Op.Way way : link.ways()) {
        for (Op.Way either : List.of(way, way.reversed())) {
          byWay.computeIfAbsent(either, _ -> new TreeMap<>()).put(line.atUs(), link);
        }
      }
    } else if (line.op() instanceof Op.Site site) {
      for (String name : site.sites()) {
        bySite.computeIfAbsent(name, _ -> new TreeMap<>()).put(line.atUs(), site);
      }
    }
  }

  /** The least that a handoff of an empty state can take. */
  long floorUs(String from, String to, String shard, long atUs) {
    return Math.max(roundTripUs(from, to, atUs), roundTripUs(from, shard, atUs));
  }

  /** The least from a job's stop to its first payment. */
  long oneWayTripsUs(String from, String to, String shard, long atUs) {
    return (roundTripUs(from, to, atUs) + roundTripUs(to, shard, atUs)) / 2;
  }

  long oneWayUs(String from, String to, long atUs) {
    return roundTripUs(from, to, atUs) / 2;
  }

  /** How long a state needs to pass the narrowest cap on its way, with that cap to itself. */
  long crossingUs(String from, String to, int bytes, long atUs) {
    Op.Link link = at(byWay, new Op.Way(from, to), atUs);
    return DoubleStream.of(
            link == null ? 0 : link.mbitPerSecond(), uplink(from, atUs), uplink(to, atUs))
        .filter(mbitPerSecond -> mbitPerSecond > 0)
        .mapToLong(mbitPerSecond -> Math.round(bytes * 8 / mbitPerSecond))
        .max()
        .orElse(0);
  }

  /** How many bytes a site's uplink can carry in a time, or null if it was ever without a cap. */
  @Nullable Double capacityBytes(String site, long fromUs, long untilUs) {
    double bytes = 0;
    for (long atUs = fromUs; atUs < untilUs; ) {
      double mbitPerSecond = uplink(site, atUs);
      if (mbitPerSecond == 0) {
        return null;
      }
      Long changeUs = requireNonNull(bySite.get(site)).higherKey(atUs);
      long nextUs = changeUs == null ? untilUs : Math.min(changeUs, untilUs);
      bytes += mbitPerSecond * (nextUs - atUs) / 8;
      atUs = nextUs;
    }
    return bytes > 0 ? bytes : null;
  }

  private double uplink(String site, long atUs) {
    Op.Site setting = at(bySite, site, atUs);
    return setting == null ? 0 : setting.uplinkMbitPerSecond();
  }

  private long roundTripUs(String from, String to, long atUs) {
    Op.Link link = at(byWay, new Op.Way(from, to), atUs);
    return link == null ? 0 : Math.round(link.rttMs() * 1000);
  }

  private static <K, V> @Nullable V at(Map<K, NavigableMap<Long, V>> settings, K key, long atUs) {
    Map.Entry<Long, V> setting =
        settings.getOrDefault(key, Collections.emptyNavigableMap()).floorEntry(atUs);
    return setting == null ? null : setting.getValue();
  }
}
