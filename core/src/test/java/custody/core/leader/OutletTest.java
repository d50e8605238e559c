package custody.core.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OutletTest {
  private static final int LEAST_WINDOW = 6144;
  private static final int QUEUED = 4608;

  private final Outlet outlet = new Outlet("z2", 1, () -> this.pingMs);
  private int pingMs;
  private int open;

  @ParameterizedTest
  @ValueSource(ints = {0, 80, 340})
  void theWindowGrowsByWhatTheLinkHolds(int roundTripMs) {
    pingMs = roundTripMs;

    deliver(30, roundTripMs);

    assertThat(open)
        .isCloseTo(Math.max(LEAST_WINDOW, QUEUED + 30 * roundTripMs), withinPercentage(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 340})
  void aPeerThatGrowsBusyDoesNotPassForADistantOne(int roundTripMs) {
    pingMs = roundTripMs;
    deliver(30, roundTripMs);

    pingMs += 2000;
    deliver(2, roundTripMs);

    assertThat(open).isCloseTo(LEAST_WINDOW, withinPercentage(2));
  }

  /** Keeps the outlet full towards a peer that takes so many jobs a millisecond. */
  private void deliver(int perMs, int roundTripMs) {
    for (int job = 0; job < 300_000; job++) {
      for (; outlet.hasRoom(); open++) {
        outlet.onTaken(1);
      }
      outlet.onEnded(1, Math.max(roundTripMs, open-- / perMs));
    }
  }
}
