package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.core.Format;
import custody.knownbug.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Seeds that showed a bug which has no script. */
final class FailingSeedsTest {
  /** Those of the fixed seeds that show an open bug. They run here instead. */
  static final List<Long> OPEN = List.of(182L, 334L, 382L, 485L, 489L);

  static final long OPEN_AT_FORMAT_7 = 3094;

  @Test
  @KnownBug(
      value = "retired-jobs-steps-in-doubt-stay-unknown",
      failsWith = "[182L, 334L, 382L, 485L, 489L]")
  void theStepsOfAJobThatAnOperatorRetiredKeepTheirAmounts() {
    assertThat(OPEN.stream().filter(FailingSeedsTest::losesAmounts)).isEmpty();
  }

  @Test
  @KnownBug(value = "retired-jobs-steps-in-doubt-stay-unknown", failsWith = "amounts are unknown")
  void soDoTheyBeforeItsSitesAreFinalized() {
    assertThat(Simulation.run(OPEN_AT_FORMAT_7, new Format(7), null, _ -> {}).violation()).isNull();
  }

  private static boolean losesAmounts(long seed) {
    Throwable violation = Simulation.run(seed, null).violation();
    if (violation != null) {
      assertThat(violation).hasMessageContaining("its amounts are unknown");
    }
    return violation != null;
  }

  @Test
  void aRecoveryEndsThoughTheSinkHasReplacedARecordThatItHadConfirmed() {
    assertThat(Simulation.run(1_306_550, null).violation()).isNull();
  }
}
