package custody.drill.generate;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Jobs of mixed sizes spread over some zones, and skewed traffic among those zones. */
final class Population {
  /**
   * A job that was drawn more recently is drawn again. Otherwise the hottest jobs would still be in
   * their last move, and the rate of real moves would fall short of the one asked for.
   */
  private static final double REST_MS = 1000;

  private static final int MAX_DRAWS = 1000;

  private record Group(String prefix, int count, DiscreteSampler ranks) {}

  private record Whereabouts(String zone, double sinceMs) {}

  private final Script script;
  private final RandomGenerator random;
  private final Habits habits;
  private final List<String> zones;
  private final DiscreteSampler zoneRanks;
  private final List<List<Group>> groupsByZone = new ArrayList<>();
  private final Map<String, Whereabouts> moved = new HashMap<>();

  /** Writes the lines that create the jobs, as many in each zone. */
  Population(Script script, RandomGenerator random, Habits habits, List<String> zones, int jobs) {
    this(script, random, habits, zones, _ -> jobs / zones.size());
  }

  Population(
      Script script,
      RandomGenerator random,
      Habits habits,
      List<String> zones,
      ToIntFunction<String> jobsIn) {
    this.script = script;
    this.random = random;
    this.habits = habits;
    this.zones = zones;
    this.zoneRanks = zipf(zones.size(), habits.zoneSkew());
    for (String zone : zones) {
      int jobs = jobsIn.applyAsInt(zone);
      groupsByZone.add(habits.breeds().stream().map(breed -> create(zone, breed, jobs)).toList());
    }
  }

  private Group create(String zone, Habits.Breed breed, int jobsInZone) {
    String prefix = zone + "-" + breed.name() + "-";
    int count = breed.among(jobsInZone);
    Object[] more = habits.churn() == 0 ? new Object[0] : new Object[] {"churn", habits.churn()};
    script.create(zone, prefix, count, breed.bytes(), breed.stepMs(), more);
    return new Group(prefix, count, zipf(count, habits.jobSkew()));
  }

  private DiscreteSampler zipf(int count, double skew) {
    return RejectionInversionZipfSampler.of(random::nextLong, count, skew);
  }

  /** Moves Zipf-drawn jobs to Zipf-drawn zones. */
  void churn(double fromMs, double untilMs, int perMinute) {
    habits.arrivals().between(fromMs, untilMs, perMinute, random).forEach(this::moveOne);
  }

  private void moveOne(double atMs) {
    for (int draws = 1; ; draws++) {
      int home = zoneRanks.sample() - 1;
      Group group = groupsByZone.get(home).get(drawBreed());
      String job = group.prefix() + (group.ranks().sample() - 1);
      Whereabouts last = moved.getOrDefault(job, new Whereabouts(zones.get(home), -REST_MS));
      String to = zones.get(zoneRanks.sample() - 1);
      if (!to.equals(last.zone()) && (atMs - last.sinceMs() >= REST_MS || draws > MAX_DRAWS)) {
        moved.put(job, new Whereabouts(to, atMs));
        script.move(atMs, job, to);
        return;
      }
    }
  }

  private int drawBreed() {
    int breed = 0;
    for (double left = random.nextDouble(); breed < habits.breeds().size() - 1; breed++) {
      left -= habits.breeds().get(breed).ofMoves();
      if (left < 0) {
        break;
      }
    }
    return breed;
  }

  /** Moves the first zone's jobs away, each once, for as long as they last. */
  void leaveFirstZone(double fromMs, double untilMs, int perMinute, List<String> destinations) {
    var jobs = new ArrayList<String>();
    for (Group group : groupsByZone.getFirst()) {
      IntStream.range(0, group.count()).forEach(index -> jobs.add(group.prefix() + index));
    }
    Collections.shuffle(jobs, random);
    DiscreteSampler ranks = zipf(destinations.size(), habits.zoneSkew());
    habits
        .arrivals()
        .between(fromMs, untilMs, perMinute, random)
        .limit(jobs.size())
        .forEach(
            atMs -> script.move(atMs, jobs.removeLast(), destinations.get(ranks.sample() - 1)));
  }
}
