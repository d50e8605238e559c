package custody.drill.generate;

import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/** What every recipe works with. Its main traffic runs from 0 to {@link #endMs}. */
record Draft(Knobs knobs, Script script, RandomGenerator random, Geography geography) {
  static final int WARMUP_MS = 20_000;

  static Draft of(Knobs knobs, long seed) {
    var random = new Random(seed);
    return new Draft(knobs, new Script(), random, new Geography(knobs, random));
  }

  double endMs() {
    return WARMUP_MS + knobs.seconds() * 1000.0;
  }

  List<String> zones() {
    return knobs.zoneNames();
  }

  /** The zones after the first few. */
  List<String> zonesAfter(int count) {
    if (knobs.zones() < count + 2) {
      throw new IllegalArgumentException("This scenario needs " + (count + 2) + " zones or more.");
    }
    return zones().subList(count, knobs.zones());
  }

  Population populate(List<String> zones, int jobs) {
    return new Population(script, random, Habits.USUAL, zones, jobs);
  }

  /** Jobs of 256 bytes. */
  void create(String zone, String prefix, int count) {
    script.setUp("create", "zone", zone, "prefix", prefix, "count", count);
  }

  void linkAll() {
    geography.linkAll(script);
  }
}
