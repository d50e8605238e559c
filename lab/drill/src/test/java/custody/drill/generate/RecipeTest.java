package custody.drill.generate;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.summingInt;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import custody.drill.scenario.Line;
import custody.drill.scenario.Op;
import custody.drill.scenario.Scenario;
import custody.drill.scenario.ScenarioReader;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecipeTest {
  private static final Knobs SMALL = new Knobs(5, 5, 2, 3000, 3000, 60, 340);

  @ParameterizedTest
  @EnumSource
  void aSeedGivesOneValidScenario(Recipe recipe) {
    String text = text(recipe, SMALL, 1);

    assertThat(ScenarioReader.parse(text).timed()).isNotEmpty();
    assertThat(text.equals(text(recipe, SMALL, 1))).as("the same seed repeats").isTrue();
    assertThat(text.equals(text(recipe, SMALL, 2))).as("another seed repeats").isFalse();
  }

  @Test
  void peakHasItsStatedSizeRateSkewAndRoundTrips() {
    Scenario peak = ScenarioReader.parse(text(Recipe.PEAK, Recipe.PEAK.defaults(), 1));

    assertThat(peak.jobs().count()).isEqualTo(100_000);
    assertThat(peak.timed().stream().filter(it -> it.atMs() >= Draft.WARMUP_MS).count())
        .isCloseTo(30_000, withinPercentage(2));
    assertThat(peak.ops(Op.Link.class).map(Op.Link::rttMs)).contains(10.0, 340.0);
    Map<String, Long> movesByJob =
        peak.ops(Op.Move.class).collect(groupingBy(Op.Move::job, counting()));
    assertThat(Collections.max(movesByJob.values())).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void unevenTrafficIsColdAndHasTheMixOfSizes(long seed) {
    String text = text(Recipe.UNEVEN, Recipe.UNEVEN.defaults(), seed);
    List<String> jobs = ScenarioReader.parse(text).ops(Op.Move.class).map(Op.Move::job).toList();

    assertThat(text.lines().findFirst().orElseThrow()).contains("\"warmup_ms\":0");
    assertThat(jobs.size()).isCloseTo(30_000, withinPercentage(10));
    Map.of("-16k-", 0.2, "-64k-", 0.08, "-256k-", 0.02)
        .forEach((size, share) ->
            assertThat(jobs.stream().filter(job -> job.contains(size)).count() / share)
                .as(size)
                .isCloseTo(jobs.size(), withinPercentage(20)));
  }

  @ParameterizedTest
  @EnumSource(names = {"CUTS", "CHAOS"})
  void cutsSingleOutEachShard(Recipe recipe) {
    Scenario scenario = ScenarioReader.parse(text(recipe, new Knobs(3, 3, 3, 30, 60, 600, 0), 1));

    assertThat(scenario.ops(Op.Cut.class).flatMap(cut -> Stream.of(cut.a(), cut.b())))
        .containsAll(scenario.shards().sites().stream().map(List::of).toList());
  }

  @ParameterizedTest
  @EnumSource(names = {"MINORITY", "CHAOS"})
  void harmsStrikeEachShard(Recipe recipe) {
    Scenario scenario = ScenarioReader.parse(text(recipe, SMALL, 1));

    assertThat(scenario.ops(Op.Harm.class).map(Op.Harm::sites))
        .contains(List.of("sink-1-of-2"), List.of("sink-2-of-2"));
  }

  @Test
  void aSmallBadDayHasItsHundredHarmsAndTakesASitesNextDiskOnceItHasHadTimeToRecover() {
    Scenario scenario = ScenarioReader.parse(text(Recipe.BAD_DAY, SMALL, 1));
    ListMultimap<List<String>, Double> lossesMs = ArrayListMultimap.create();
    for (Line line : scenario.timed()) {
      if (line.op() instanceof Op.Harm harm
          && (harm.kind() == Op.Harm.Kind.WIPE || harm.kind() == Op.Harm.Kind.ROLLBACK)) {
        lossesMs.put(harm.sites(), line.atMs());
      }
    }

    assertThat(scenario.ops(Op.Harm.class)).hasSize(SMALL.siteNames().size() + 100);
    assertThat(Multimaps.asMap(lossesMs).values())
        .hasSameSizeAs(SMALL.siteNames())
        .allMatch(times -> times.size() == 2 && times.getLast() - times.getFirst() >= 24_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"EVACUATION", "CUT_OFF", "SICK_ZONE"})
  void anEvacuatedZoneHasItsJobsInTheMixOfSizesAndOthersTradeMeanwhile(Recipe recipe) {
    Scenario scenario = ScenarioReader.parse(text(recipe, recipe.defaults(), 1));
    List<Op.Create> drained =
        scenario.ops(Op.Create.class).filter(it -> it.zone().equals("z01")).toList();
    Map<String, Integer> jobsByZone =
        scenario
            .ops(Op.Create.class)
            .collect(groupingBy(Op.Create::zone, summingInt(Op.Create::count)));
    long bytes = drained.stream().mapToLong(it -> (long) it.count() * it.stateBytes()).sum();
    double uplink = scenario.ops(Op.Site.class).toList().getLast().uplinkMbitPerSecond();

    assertThat(jobsByZone).containsEntry("z01", 200_000);
    assertThat(jobsByZone.values()).hasSize(5).doesNotHaveDuplicates();
    assertThat(bytes).isCloseTo(3_400_000_000L, withinPercentage(2));
    assertThat(drained).anyMatch(it -> it.stepMs() < 1000);
    assertThat(uplink).isEqualTo(recipe == Recipe.SICK_ZONE ? 150 : 1000);
    assertThat(scenario.ops(Op.Link.class)).allMatch(it -> it.loss() == 0.01);
    assertThat(scenario.ops(Op.Move.class)).noneMatch(it -> it.to().equals("z01"));
    assertThat(scenario.timed().getLast().atMs() - Draft.WARMUP_MS)
        .as("how long they trade, against a drain at 60% of the uplink")
        .isGreaterThan(bytes * 8 / uplink / 1000 / 0.6);
  }

  @ParameterizedTest
  @CsvSource({"20000, 30000", "200000, 300000", "1000000, 300000"})
  void aCutOffFallsInMidDrain(int jobs, int due) {
    Scenario scenario =
        ScenarioReader.parse(text(Recipe.CUT_OFF, new Knobs(5, 3, 1, jobs, 60, 0, 340), 1));
    List<Op.Create> lines =
        scenario.ops(Op.Create.class).filter(it -> it.dueAtMs().isPresent()).toList();

    assertThat(lines.stream().mapToInt(Op.Create::count).sum()).isEqualTo(due);
    // A job's 17 kB need 0.137 ms.
    assertThat(lines.stream().map(it -> it.dueAtMs().getAsInt() - Draft.WARMUP_MS).distinct())
        .singleElement()
        .matches(ms -> ms > 0 && ms < jobs * 0.137);
  }

  private static String text(Recipe recipe, Knobs knobs, long seed) {
    return recipe.lines(knobs, Map.of(), seed).collect(joining("\n"));
  }
}
