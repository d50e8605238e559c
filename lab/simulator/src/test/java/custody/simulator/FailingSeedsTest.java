package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

/** Seeds that show an open bug, and have no script yet. */
final class FailingSeedsTest {
  @Test
  @KnownBug(
      value = "recovery-waits-on-a-replaced-record",
      failsWith = "z2 is not recovered, z2 and the sink disagree about job-3")
  void aRecoveryEndsThoughTheSinkHasReplacedARecordThatItHadConfirmed() {
    assertThat(Simulation.run(1_306_550, null).violation()).isNull();
  }
}
