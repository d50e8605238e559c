package custody.cli.e2e;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.GsonBuilder;
import custody.drill.check.Report;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The drill's figures for an evacuation, on real processes. No bound depends on their speed. */
class EvacuationDrillIT {
  private static final Path SCENARIO = Custody.ROOT.resolve("lab/scenarios/narrow-uplink.jsonl");

  @TempDir Path directory;

  @Test
  void aDrainThroughANarrowUplinkIsCancelledRunAgainAndMeasured() {
    Report report =
        new GsonBuilder()
            .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
            .create()
            .fromJson(
                Custody.in(directory).ok("drill", SCENARIO, "--out", "out", "--json").out(),
                Report.class);

    assertThat(report.drains()).map(Report.Drain::cancelled).containsExactly(true, false);
    Report.Drain cancelled = report.drains().getFirst();
    Report.Drain whole = report.drains().getLast();
    assertThat(whole.left()).isZero();
    assertThat(whole.moved()).isGreaterThan(cancelled.moved());
    long small = requireNonNull(whole.blackoutOverFloorMs().get(256)).count();
    assertThat(whole.stateBytes()).isEqualTo(small * 256 + (whole.moved() - small) * 65_536);
    assertThat(whole.wireBytes()).isGreaterThan(whole.stateBytes());
    assertThat(whole.uplinkShare()).isStrictlyBetween(0.0, 1.0);
    assertThat(whole.blackoutOverFloorMs()).containsOnlyKeys(256, 65_536);
    assertThat(report.cutOffs())
        .singleElement()
        .matches(it -> it.jobs() == 100 && it.allPaidMs() >= it.latestMs());
    assertThat(report.latenessByPrefix().get("due-").count()).isGreaterThanOrEqualTo(100);
  }

  @Test
  void aDirectoryThatHoldsNoBuildStartsNothing() {
    Result result = Custody.in(directory).run("drill", SCENARIO, "--out", "out", "--build", ".");

    assertThat(result.exits(2).err()).contains("Name a checkout");
    assertThat(directory.resolve("out")).doesNotExist();
  }
}
