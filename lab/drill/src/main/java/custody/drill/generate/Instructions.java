package custody.drill.generate;

import java.util.List;
import java.util.random.RandomGenerator;

/** The recipes with instructions. A tenth of those go to ten hot jobs, and live jobs move too. */
final class Instructions {
  private static final int PER_SECOND = 10_000;
  private static final int JOBS_PER_ZONE = 10_000;
  private static final int HOT_JOBS = 10;

  /** A job takes none while it moves, so more would set the 99th percentile by themselves. */
  private static final int MOVES_PER_SECOND = 5;

  private Instructions() {}

  static void atPeak(Draft draft) {
    add(draft);
    Loads.peak(draft);
  }

  static void inChaos(Draft draft) {
    add(draft);
    Troubles.chaos(draft);
  }

  private static void add(Draft draft) {
    List<String> zones = draft.zones();
    for (String zone : zones) {
      draft.script().create(zone, zone + "-live-", JOBS_PER_ZONE, 256, 3_600_000);
    }
    for (int hot = 0; hot < HOT_JOBS; hot++) {
      draft.script().create(zones.get(hot % zones.size()), "hot-" + hot + "-", 1, 256, 10_000);
    }
    RandomGenerator random = draft.random();
    for (double atMs = 0;
        atMs < draft.endMs();
        atMs += random.nextExponential() * 1000 / PER_SECOND) {
      // The rate rises through the warm-up.
      if (random.nextDouble(Draft.WARMUP_MS) < atMs) {
        draft.script().at(atMs, "send", "job", anyJob(zones, random));
      }
      if (random.nextInt(PER_SECOND) < MOVES_PER_SECOND) {
        draft.script().move(atMs, anyJob(zones, random), zones.get(random.nextInt(zones.size())));
      }
    }
  }

  private static String anyJob(List<String> zones, RandomGenerator random) {
    return random.nextInt(10) == 0
        ? "hot-" + random.nextInt(HOT_JOBS) + "-0"
        : zones.get(random.nextInt(zones.size())) + "-live-" + random.nextInt(JOBS_PER_ZONE);
  }
}
