package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

/** Seeds that break a promise. A change to the order of messages may hide their bugs. */
final class OpenSeedsTest {
  @Test
  @KnownBug(value = "lost-records-are-shown-for-ever", failsWith = "has no answer")
  void aSoundZonesMoveEndsThoughARestoredZoneForgotEarlierHopsAndChangedKeys() {
    assertThat(Simulation.run(8344467, null).violation()).isNull();
  }

  @Test
  @KnownBug(value = "lost-records-are-shown-for-ever", failsWith = "these do not pay")
  void aJobPaysThoughASnapshotSealedItTwiceAndChangedKeys() {
    assertThat(Simulation.run(8378425, null).violation()).isNull();
  }
}
