package custody.core.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PulseTest {
  private long nowMs;
  private final Pulse pulse = new Pulse(() -> nowMs, () -> 3000);

  @Test
  void oneSlowPingDoesNotMakeASiteDistant() {
    for (int i = 0; i < 10; i++) {
      ping(20, 2);
      ping(700, 1);

      assertThat(pulse.leastRoundTripMs()).isEqualTo(20);
    }
  }

  @Test
  void aRouteThatGrowsLongerIsFollowed() {
    ping(20, 10);
    ping(340, 5);

    assertThat(pulse.leastRoundTripMs()).isEqualTo(340);
  }

  private void ping(int tookMs, int seconds) {
    for (int i = 0; i < seconds; i++) {
      long sentMs = nowMs;
      nowMs += tookMs;
      pulse.onHeard();
      pulse.onEcho(sentMs);
      nowMs = sentMs + 1000;
    }
  }
}
