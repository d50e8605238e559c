package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Seeds that showed a bug which has no script. */
final class FailingSeedsTest {
  @Test
  void aRecoveryEndsThoughTheSinkHasReplacedARecordThatItHadConfirmed() {
    assertThat(Simulation.run(1_306_550, null).violation()).isNull();
  }
}
