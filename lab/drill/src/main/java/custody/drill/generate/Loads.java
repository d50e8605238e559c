package custody.drill.generate;

import static custody.drill.generate.Draft.WARMUP_MS;

import custody.api.Limits;
import java.util.List;

/** The recipes about speed. */
final class Loads {
  static final int BACKGROUND_JOBS = 10_000;
  static final int BACKGROUND_PER_MINUTE = 6000;
  static final int PEAK_PER_MINUTE = 30_000;

  private Loads() {}

  static void peak(Draft draft) {
    draft.populate(draft.zones(), draft.knobs().jobs()).churn(0, draft.endMs(), rate(draft));
    draft.linkAll();
  }

  static void uneven(Draft draft) {
    Habits habits = Habits.drawn(draft.random());
    new Population(draft.script(), draft.random(), habits, draft.zones(), draft.knobs().jobs())
        .churn(0, draft.knobs().seconds() * 1000.0, rate(draft));
    draft.script().skipWarmUp();
    draft.linkAll();
  }

  static void coldDrain(Draft draft) {
    draft.create("z01", "drained-", draft.knobs().jobs());
    draft.script().skipWarmUp();
    draft.linkAll();
    drainFirstZone(draft, 0, rate(draft));
  }

  static void exodus(Draft draft) {
    int half = draft.knobs().jobs() / 2;
    draft
        .populate(List.of("z01"), half)
        .leaveFirstZone(0, draft.endMs(), rate(draft), draft.zonesAfter(1));
    var _ = draft.populate(draft.zonesAfter(1), half);
    draft.linkAll();
  }

  /** Moves of other jobs warm every process first. */
  static void drain(Draft draft) {
    draft.create("z01", "drained-", draft.knobs().jobs());
    draft.populate(draft.zones(), BACKGROUND_JOBS / 10).churn(0, WARMUP_MS - 1000, PEAK_PER_MINUTE);
    draft.linkAll();
    drainFirstZone(draft, WARMUP_MS, rate(draft));
  }

  static void drainStorm(Draft draft) {
    draft.script().set("signatures_per_second", 300);
    draft.create("z01", "drained-", draft.knobs().jobs());
    double drainMs = rate(draft) == 0 ? 0 : draft.knobs().jobs() * 60_000.0 / rate(draft);
    draft
        .populate(draft.zonesAfter(1), BACKGROUND_JOBS)
        .churn(0, Math.max(draft.endMs(), WARMUP_MS + drainMs), BACKGROUND_PER_MINUTE);
    draft
        .populate(List.of("z01"), BACKGROUND_JOBS)
        .leaveFirstZone(0, WARMUP_MS - 1000, PEAK_PER_MINUTE, draft.zonesAfter(1));
    draft.linkAll();
    drainFirstZone(draft, WARMUP_MS, rate(draft));
  }

  static void drainFirstZone(Draft draft, double atMs, int perMinute) {
    if (perMinute == 0) {
      draft.script().at(atMs, "drain", "zone", "z01");
    } else {
      draft.script().at(atMs, "drain", "zone", "z01", "per_minute", perMinute);
    }
  }

  /** The hops go between z01 and z02. Then jobs of each age tour the other zones side by side. */
  static void chainGrowth(Draft draft) {
    Script script = draft.script();
    List<Integer> ages = List.of(0, 1000, 5000);
    int count = draft.knobs().jobs() / ages.size();
    for (int hops : ages) {
      script.setUp(
          "create", "zone", "z01", "prefix", "hops" + hops + "-", "count", count, "hops", hops);
    }
    List<String> tour = draft.zonesAfter(2);
    double gapMs = draft.knobs().seconds() * 1000.0 / (tour.size() * draft.knobs().jobs());
    double atMs = WARMUP_MS;
    for (String zone : tour) {
      for (int index = 0; index < count; index++) {
        for (int hops : ages) {
          script.move(atMs += gapMs, "hops" + hops + "-" + index, zone);
        }
      }
    }
    ages.forEach(hops -> script.at(draft.endMs() + 1000, "audit", "job", "hops" + hops + "-0"));
    draft.populate(draft.zones(), BACKGROUND_JOBS).churn(0, draft.endMs(), rate(draft));
    draft.linkAll();
  }

  /** Peak traffic while the biggest states travel, a leader dies and a replica is rebuilt. */
  static void slowest(Draft draft) {
    Script script = draft.script();
    int count = Math.max(1, draft.knobs().seconds() / 2);
    script.setUp(
        "create",
        "zone",
        "z01",
        "prefix",
        "4m-",
        "count",
        count,
        "state_bytes",
        Limits.STATE_BYTES);
    peak(draft);
    for (int index = 0; index < count; index++) {
      script.move(WARMUP_MS + index * 2000.0, "4m-" + index, "z02");
    }
    double thirdMs = draft.knobs().seconds() * 1000.0 / 3;
    script.harm(WARMUP_MS + thirdMs, "wipe", "z01", "follower", 1000);
    script.harm(WARMUP_MS + 2 * thirdMs, "kill", "z02", "leader", 5000);
  }

  /** Five seconds of far too much from z01, amid steady traffic that shows when it recovers. */
  static void overload(Draft draft) {
    draft.create("z01", "flood-", draft.knobs().jobs());
    double gapMs = 60_000.0 / Math.max(1, rate(draft));
    List<String> others = draft.zonesAfter(1);
    for (int index = 0; index < draft.knobs().jobs() && index * gapMs < 5000; index++) {
      draft
          .script()
          .move(WARMUP_MS + index * gapMs, "flood-" + index, others.get(index % others.size()));
    }
    draft.populate(draft.zones(), BACKGROUND_JOBS).churn(0, draft.endMs(), BACKGROUND_PER_MINUTE);
    draft.linkAll();
  }

  private static int rate(Draft draft) {
    return draft.knobs().perMinute();
  }
}
