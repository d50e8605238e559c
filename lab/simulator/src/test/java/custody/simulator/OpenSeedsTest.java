package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

/**
 * Seeds that show open bugs. A change to the simulator's random choices gives a seed another story,
 * so a test that passes here does not prove a fix. Write each as a script before you fix it.
 */
final class OpenSeedsTest {
  @Test
  @KnownBug(
      value = "unlisted-job-of-a-lost-zone",
      failsWith = "retire_job { job: \"job-81\" } has no answer")
  void aJobWhoseCreateNeverLeftALostZoneIsStrandedOrPays() {
    assertKeepsEveryPromise(914_349);
  }

  @Test
  @KnownBug(value = "forgotten-hop-under-old-keys", failsWith = "do not pay: [job-2, job-6]")
  void aJobPaysThoughARestoredZoneForgotItsHopAndChangedKeys() {
    assertKeepsEveryPromise(912_057);
  }

  @Test
  @KnownBug(value = "arrival-oversleeps-a-newer-date", failsWith = "job-4 has not paid")
  void aJobThatOversleepsIsWokenThoughItsWorkerHasDialledAgain() {
    assertKeepsEveryPromise(915_994);
  }

  private static void assertKeepsEveryPromise(long seed) {
    assertThat(Simulation.run(seed, null).violation()).isNull();
  }
}
