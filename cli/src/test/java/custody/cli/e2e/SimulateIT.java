package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulateIT {
  @TempDir Path directory;

  @Test
  void runsTheSeedsThatItIsGiven() {
    Custody.in(directory).ok("simulate", "--seeds", 20).says("Every promise was kept: 20 seeds");
  }

  @Test
  void runsForAsLongAsItIsTold() {
    var report =
        Custody.in(directory).ok("simulate", "--for", "2s", "--threads", 1, "--json").json();
    assertThat(report.get("elapsed_ms").getAsLong()).isGreaterThanOrEqualTo(2000);
    assertThat(report.has("broken")).isFalse();
  }

  @Test
  void aSeedReplaysExactlyInAnotherProcess() {
    Result first = Custody.in(directory).ok("simulate", "--replay", 7).says("commits CREATE");
    assertThat(Custody.in(directory).ok("simulate", "--replay", 7).out()).isEqualTo(first.out());
  }

  @Test
  void noSeedsIsBadInput() {
    Custody.in(directory).run("simulate", "--seeds", 0).exits(2).says("--seeds");
  }
}
