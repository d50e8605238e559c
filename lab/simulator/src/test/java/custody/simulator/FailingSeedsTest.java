package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

/** Seeds that showed a bug which has no script. */
final class FailingSeedsTest {
  @Test
  void aRecoveryEndsThoughTheSinkHasReplacedARecordThatItHadConfirmed() {
    assertThat(Simulation.run(1_306_550, null).violation()).isNull();
  }

  @Test
  @KnownBug(value = "two-recoveries-leave-a-step-unknown", failsWith = "amounts are unknown")
  void aStepKeepsItsAmountsThroughTwoRecoveries() {
    assertThat(Simulation.run(3_000_301, null).violation()).isNull();
  }

  @Test
  @KnownBug(value = "retire-outruns-the-sinks-finalizing", failsWith = "told of the end")
  void aRetirementWaitsForTheLogOfAShardThatWasJustFinalized() {
    assertThat(Simulation.run(3_000_076, null).violation()).isNull();
  }
}
