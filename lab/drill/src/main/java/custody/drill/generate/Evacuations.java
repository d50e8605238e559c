package custody.drill.generate;

import static custody.drill.generate.Draft.WARMUP_MS;

import com.google.common.collect.ObjectArrays;
import custody.drill.scenario.Op.Harm;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The recipes in which z01, by far the largest zone, is drained through its uplink. The knobs'
 * {@code jobs} are that zone's. Their {@code seconds} are how long the other zones go on trading
 * jobs once the drain has begun, and 0 leaves that to the recipe.
 */
final class Evacuations {
  private static final String DRAINED = "z01";
  private static final int UPLINK_MBIT_S = 1000;
  private static final int SICK_UPLINK_MBIT_S = 150;
  private static final int LEAST_TRADING_MS = 20_000;
  private static final int CUT_OFF_JOBS = 300_000;

  private static final Habits DRAINED_HABITS = Habits.mixed(60_000);

  /** A drill ends by waiting for every moved job to pay, and these are the last to move. */
  private static final Habits TRADED_HABITS = Habits.mixed(15_000);

  /** One job in so many is hot. */
  private static final int HOT_ONE_IN = 2000;

  /** A job takes a round trip to the sink for each step, so a faster one could never keep up. */
  private static final int HOT_STEP_MS = 500;

  /** So that the jobs of a cut-off fall due only once in the run. */
  private static final int DAY_MS = 86_400_000;

  private Evacuations() {}

  static void evacuation(Draft draft) {
    populate(draft, 0, 3 * wireMs(draft, UPLINK_MBIT_S));
    connectAndDrain(draft);
  }

  /**
   * A quarter of the jobs that fall due are the drained zone's, as a quarter of an estate's are.
   */
  static void cutOff(Draft draft) {
    int due = (int) Math.min(CUT_OFF_JOBS, draft.knobs().jobs() * 3L / 2);
    double wireMs = wireMs(draft, UPLINK_MBIT_S);
    populate(draft, due / 4, 3 * wireMs);
    // No drain can be over by then.
    long dueAtMs = WARMUP_MS + Math.round(wireMs / 2);
    createMix(draft, "due-", due / 4, DAY_MS, "due_at_ms", dueAtMs);
    List<String> others = draft.zonesAfter(1);
    int left = due - due / 4;
    for (String zone : others.reversed()) {
      int count = zone.equals(others.getFirst()) ? left : share(due - due / 4, zone, others);
      draft.script().create(zone, zone + "-due-", count, 256, DAY_MS, "due_at_ms", dueAtMs);
      left -= count;
    }
    connectAndDrain(draft);
  }

  /** The zone falls sick in the warm-up, and its replica stays down for as long as others trade. */
  static void sickZone(Draft draft) {
    double endMs = populate(draft, 0, 2 * wireMs(draft, SICK_UPLINK_MBIT_S));
    connectAndDrain(draft);
    double sickMs = WARMUP_MS / 2.0;
    Script script = draft.script();
    script.at(
        sickMs,
        "site",
        "zone",
        DRAINED,
        "uplink_mbit_s",
        SICK_UPLINK_MBIT_S,
        "loss",
        0.03,
        "burst",
        5);
    script.harm(sickMs, "kill", DRAINED, Harm.FOLLOWER, Math.round(endMs - sickMs));
  }

  /** Nothing else happens, so all that the replicas write is the drain's. */
  static void bigStates(Draft draft) {
    draft.script().create(DRAINED, "1m-", draft.knobs().jobs(), 1 << 20, DAY_MS);
    draft.script().skipWarmUp();
    draft.linkAll();
    Loads.drainFirstZone(draft, 0, draft.knobs().perMinute());
  }

  /** Creates all jobs but {@code spared} of the drained zone's. Returns when the trading ends. */
  private static double populate(Draft draft, int spared, double usualTradingMs) {
    Knobs knobs = draft.knobs();
    int hot = Math.max(1, knobs.jobs() / HOT_ONE_IN);
    draft.script().create(DRAINED, DRAINED + "-hot-", hot, 1024, HOT_STEP_MS);
    createMix(draft, "", knobs.jobs() - hot - spared, DRAINED_HABITS.breeds().getFirst().stepMs());
    List<String> others = draft.zonesAfter(1);
    for (String zone : others) {
      draft.script().create(zone, zone + "-hot-", share(hot, zone, others), 1024, HOT_STEP_MS);
    }
    // A job rests for a second between moves, so a high rate needs jobs enough.
    int traded = Math.max(knobs.jobs() / 10, knobs.perMinute() / 5);
    double endMs =
        knobs.seconds() > 0
            ? draft.endMs()
            : WARMUP_MS + Math.max(usualTradingMs, LEAST_TRADING_MS);
    new Population(
            draft.script(),
            draft.random(),
            TRADED_HABITS,
            others,
            zone -> share(traded, zone, others))
        .churn(0, endMs, knobs.perMinute());
    return endMs;
  }

  /** The last breed takes whatever rounding leaves. */
  private static void createMix(Draft draft, String name, int jobs, int stepMs, Object... more) {
    Object[] fields =
        ObjectArrays.concat(new Object[] {"churn", DRAINED_HABITS.churn()}, more, Object.class);
    int left = jobs;
    for (Habits.Breed breed : DRAINED_HABITS.breeds()) {
      boolean isLast = breed.equals(DRAINED_HABITS.breeds().getLast());
      int count = isLast ? Math.max(1, left) : breed.among(jobs);
      String prefix = DRAINED + "-" + name + breed.name() + "-";
      draft.script().create(DRAINED, prefix, count, breed.bytes(), stepMs, fields);
      left -= count;
    }
  }

  /** A zone's part of some jobs, by Zipf's law. */
  private static int share(int jobs, String zone, List<String> zones) {
    double sum = IntStream.rangeClosed(1, zones.size()).mapToDouble(rank -> 1.0 / rank).sum();
    return (int) Math.max(1, jobs / sum / (zones.indexOf(zone) + 1));
  }

  private static void connectAndDrain(Draft draft) {
    draft.geography().linkAll(draft.script(), "loss", 0.01);
    for (String zone : draft.zones()) {
      draft.script().setUp("site", "zone", zone, "uplink_mbit_s", UPLINK_MBIT_S);
    }
    Loads.drainFirstZone(draft, WARMUP_MS, 0);
  }

  /** How long the drained zone's states need to pass an uplink. */
  private static double wireMs(Draft draft, int mbitPerSecond) {
    double meanBytes =
        DRAINED_HABITS.breeds().stream().mapToDouble(it -> it.bytes() * it.ofJobs()).sum();
    return draft.knobs().jobs() * meanBytes * 8 / mbitPerSecond / 1000;
  }
}
