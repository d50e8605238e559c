package custody.drill.generate;

import com.google.common.collect.ObjectArrays;
import custody.api.Caller;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * Round trips from 10 ms to the longest, between sites strung along a line: z01 and z02 at one end,
 * the last zone at the other, the sink in the middle and the rest anywhere.
 */
final class Geography {
  private static final int MIN_RTT_MS = 10;

  private final Knobs knobs;
  private final Map<String, Double> places = new HashMap<>();

  Geography(Knobs knobs, RandomGenerator random) {
    this.knobs = knobs;
    knobs.zoneNames().forEach(zone -> places.put(zone, random.nextDouble()));
    places.putAll(Map.of("z01", 0.0, "z02", 0.0, Caller.SINK, 0.5));
    places.put(knobs.zoneNames().getLast(), 1.0);
  }

  /** Sets every link. Coming after the jobs' creation, it does not slow that. */
  void linkAll(Script script, Object... more) {
    List<String> sites = knobs.maxRttMs() == 0 ? List.of() : knobs.zonesAndSink();
    for (int a = 0; a < sites.size(); a++) {
      for (int b = a + 1; b < sites.size(); b++) {
        script.setUp("link", link(sites.get(a), sites.get(b), more));
      }
    }
  }

  /** The fields of a link line, with these added. */
  Object[] link(String a, String b, Object... more) {
    double distance = Math.abs(places.getOrDefault(a, 0.0) - places.getOrDefault(b, 0.0));
    long rttMs =
        knobs.maxRttMs() == 0
            ? 0
            : MIN_RTT_MS + Math.round(distance * (knobs.maxRttMs() - MIN_RTT_MS));
    Object[] fields = {"a", List.of(a), "b", List.of(b), "rtt_ms", rttMs};
    return ObjectArrays.concat(fields, more, Object.class);
  }
}
