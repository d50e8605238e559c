package custody.core.moves;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WindowTest {
  private static final int RUN_BYTES = 64 << 10;

  private final Window window = Pace.newWindow();

  /** Sends windowfuls over a link, and returns how long the last one took. */
  private long rounds(int count, int bytesPerMs, int roundTripMs) {
    long tookMs = 0;
    for (int round = 0; round < count; round++) {
      long bytes = window.bytes();
      tookMs = Math.max(roundTripMs, bytes / bytesPerMs);
      for (long sent = 0; sent < bytes; sent += RUN_BYTES) {
        window.onPassed(RUN_BYTES, tookMs, roundTripMs);
      }
    }
    return tookMs;
  }

  @Test
  void aLongWideLinkIsFilledWithinFourRoundTrips() {
    rounds(4, 125_000, 340);

    assertThat(window.bytes()).isGreaterThanOrEqualTo(125_000 * 340);
  }

  @Test
  void itHasALimitHoweverWideTheLink() {
    rounds(10, 10_000_000, 340);

    assertThat(window.bytes()).isEqualTo(Window.MOST_BYTES);
  }

  @ParameterizedTest
  @ValueSource(ints = {250, 1250, 12_500})
  void aNarrowLinkIsKeptBusyWithAboutASecondAtMost(int bytesPerMs) {
    rounds(10, bytesPerMs, 340);

    for (int i = 0; i < 5; i++) {
      assertThat(rounds(1, bytesPerMs, 340)).isBetween(341L, 1200L);
    }
  }
}
