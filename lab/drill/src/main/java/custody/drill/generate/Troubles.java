package custody.drill.generate;

import static custody.api.Caller.SINK;
import static custody.drill.generate.Draft.WARMUP_MS;
import static custody.drill.scenario.Op.Harm.FOLLOWER;
import static custody.drill.scenario.Op.Harm.LEADER;
import static custody.drill.scenario.Op.Harm.WORKER;

import custody.api.Shards;
import custody.drill.scenario.Op.Harm;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.random.RandomGenerator;

/** The recipes about faults. */
final class Troubles {
  private static final List<Harm.Kind> HARMS =
      List.of(
          Harm.Kind.KILL, Harm.Kind.PAUSE, Harm.Kind.ISOLATE, Harm.Kind.WIPE, Harm.Kind.ROLLBACK);
  private static final int BAD_DAY_HARMS = 100;

  /** Between two lost disks of one site, so that it never lacks both. */
  private static final int RECOVERY_MS = 24_000;

  private static final List<String> Z01 = List.of("z01");
  private static final List<String> Z02 = List.of("z02");
  private static final List<String> Z03 = List.of("z03");

  private Troubles() {}

  /**
   * Seals every job of z01 into a cut, with the limits that would prevent that lifted. A third go
   * to z03, which hears them but cannot answer. Reclaims begin just before the heal.
   */
  static void timeoutRace(Draft draft) {
    Script script = draft.script();
    int jobs = draft.knobs().jobs();
    long cutMs = draft.knobs().seconds() * 1000L;
    double gapMs = 60_000.0 / Math.max(1, draft.knobs().perMinute());
    script.set("max_unsettled_per_link", jobs);
    script.set("silent_after_ms", 2 * cutMs);
    script.set("reclaim_after_ms", Math.max(1000, Math.round(cutMs - jobs * gapMs * 2 / 3)));
    draft.create("z01", "raced-", jobs);
    draft
        .populate(draft.zonesAfter(3), Loads.BACKGROUND_JOBS)
        .churn(0, draft.endMs() + 10_000, Loads.BACKGROUND_PER_MINUTE);
    draft.linkAll();
    script.setUp("link", draft.geography().link("z01", "z02", "duplicate", 0.1));
    script.setUp("link", draft.geography().link("z01", "z03", "duplicate", 0.1));
    script.cut(WARMUP_MS, Z01, Z02, cutMs, /* oneWay= */ false);
    script.cut(WARMUP_MS, Z03, Z01, cutMs, /* oneWay= */ true);
    for (int index = 0; index < jobs; index++) {
      script.move(WARMUP_MS + index * gapMs, "raced-" + index, index < jobs / 3 ? "z03" : "z02");
    }
    for (String zone : List.of("z01", "z02", "z03")) {
      script.harm(WARMUP_MS + cutMs / 2.0, "kill", zone, LEADER, 5000);
    }
  }

  /** Under peak traffic, each kind of cut in turn between the two busiest zones and the sink. */
  static void cuts(Draft draft) {
    Loads.peak(draft);
    Script script = draft.script();
    Knobs knobs = draft.knobs();
    double turnMs = knobs.seconds() * 1000.0 / 7;
    long forMs = Math.round(turnMs / 2);
    script.cut(WARMUP_MS, Z01, Z02, forMs, /* oneWay= */ true);
    script.cut(WARMUP_MS + turnMs, Z02, Z01, forMs, /* oneWay= */ true);
    for (int atMs = 0; atMs < turnMs - 3000; atMs += 2500) {
      script.cut(WARMUP_MS + 2 * turnMs + atMs, Z01, Z02, 2000, /* oneWay= */ false);
    }
    script.cut(WARMUP_MS + 3 * turnMs, Z01, List.of(knobs.shard(0)), forMs, /* oneWay= */ false);
    script.cut(WARMUP_MS + 4 * turnMs, List.of(knobs.shard(1)), Z02, forMs, /* oneWay= */ true);
    script.cut(
        WARMUP_MS + 5 * turnMs,
        List.of("z01", "z02"),
        List.of(knobs.shard(2)),
        forMs,
        /* oneWay= */ false);
    script.cut(WARMUP_MS + 6 * turnMs, draft.zones(), List.of(SINK), forMs, /* oneWay= */ false);
  }

  /**
   * While z01 drains and the others move at the peak rate, each harm in turn strikes the largest
   * minority of every site at once, the leader among it. Then the workers have their turn.
   */
  static void minority(Draft draft) {
    Script script = draft.script();
    Knobs knobs = draft.knobs();
    int drained = fillForDrain(draft);
    Loads.drainFirstZone(
        draft, WARMUP_MS - 5000, (int) (drained * 60L / Math.max(1, knobs.seconds())));
    long turnMs = knobs.seconds() * 1000L / (HARMS.size() + 1);
    double atMs = WARMUP_MS;
    for (Harm.Kind kind : HARMS) {
      for (String site : knobs.siteNames()) {
        script.harm(atMs, kind.op(), site, LEADER, turnMs / 4);
        if (knobs.replicas() == 5) {
          script.harm(atMs, kind.op(), site, FOLLOWER, turnMs / 4);
        }
      }
      atMs += turnMs;
    }
    List<String> kinds = List.of("kill", "pause", "isolate");
    for (int zone = 0; zone < knobs.zones(); zone++) {
      script.harm(
          atMs, kinds.get(zone % kinds.size()), draft.zones().get(zone), WORKER, turnMs / 4);
    }
  }

  /**
   * Under peak traffic every leader is killed at once. Then z01 drains, while a hundred harms
   * strike the sites in a random order. No site is struck again until all have been.
   */
  static void badDay(Draft draft) {
    Script script = draft.script();
    Knobs knobs = draft.knobs();
    RandomGenerator random = draft.random();
    int drained = fillForDrain(draft);
    var sites = new ArrayList<>(knobs.siteNames());
    sites.forEach(site -> script.harm(WARMUP_MS, "kill", site, LEADER, 5000));
    double drainMs = Math.max(1000, knobs.seconds() * 750.0);
    double fromMs = draft.endMs() - drainMs;
    Loads.drainFirstZone(draft, fromMs, (int) (drained * 60_000.0 / drainMs));
    Collections.shuffle(sites, random);
    var recoveredMs = new HashMap<String, Double>();
    for (int index = 0; index < BAD_DAY_HARMS; index++) {
      String site = sites.get(index % sites.size());
      double slotMs = index * drainMs / BAD_DAY_HARMS;
      double atMs = fromMs + (index + random.nextDouble()) * drainMs / BAD_DAY_HARMS;
      int kind = random.nextInt(slotMs >= recoveredMs.getOrDefault(site, 0.0) ? 4 : 2);
      if (kind >= 2) {
        recoveredMs.put(site, slotMs + RECOVERY_MS);
      }
      script.harm(
          atMs,
          List.of("kill", "pause", "wipe", "rollback").get(kind),
          site,
          random.nextBoolean() ? LEADER : FOLLOWER,
          random.nextInt(500, 5000));
    }
  }

  /** Returns how many jobs z01 has to drain. The other zones' jobs move at the peak rate. */
  private static int fillForDrain(Draft draft) {
    Knobs knobs = draft.knobs();
    int drained = knobs.jobs() / knobs.zones();
    draft.create("z01", "drained-", drained);
    draft
        .populate(draft.zonesAfter(1), knobs.jobs() - drained)
        .churn(0, draft.endMs(), knobs.perMinute());
    draft.linkAll();
    return drained;
  }

  /** Peak traffic over links that lose and repeat, with faults of every kind at random. */
  static void chaos(Draft draft) {
    Loads.peak(draft);
    for (String zone : draft.zonesAfter(1)) {
      Object[] lossy = {"jitter_ms", 20, "loss", 0.001, "duplicate", 0.01};
      draft.script().setUp("link", draft.geography().link("z01", zone, lossy));
    }
    draft.knobs().siteNames().forEach(site -> harmAtRandom(draft, site));
    RandomGenerator random = draft.random();
    var sites = new ArrayList<>(draft.knobs().zonesAndSink());
    int sinkCuts = 0;
    for (double atMs = WARMUP_MS; atMs < draft.endMs(); atMs += random.nextInt(5000, 25_000)) {
      Collections.shuffle(sites, random);
      // From 2 to 60 seconds, mostly short.
      long forMs = Math.round(2000 * Math.pow(30, Math.pow(random.nextDouble(), 2)));
      var ends = new ArrayList<>(sites.subList(0, 2));
      if (ends.contains(SINK)) {
        ends.set(ends.indexOf(SINK), draft.knobs().shard(sinkCuts++));
      }
      draft.script().cut(atMs, ends.subList(0, 1), ends.subList(1, 2), forMs, random.nextBoolean());
    }
  }

  /**
   * One fault at a time in a site, and time to catch up, so that only a minority ever lacks data.
   */
  private static void harmAtRandom(Draft draft, String site) {
    RandomGenerator random = draft.random();
    double atMs = random.nextInt(5000, 45_000);
    while (atMs < draft.endMs()) {
      Harm.Kind kind = HARMS.get(random.nextInt(HARMS.size()));
      int choices = kind.losesData() || Shards.isSink(site) ? 2 : 3;
      String who = List.of(LEADER, FOLLOWER, WORKER).get(random.nextInt(choices));
      int forMs = random.nextInt(500, 8000);
      draft.script().harm(atMs, kind.op(), site, who, forMs);
      atMs += forMs + random.nextInt(20_000, 50_000) + (kind.losesData() ? 30_000 : 0);
    }
  }
}
