package custody.core.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PulseTest {
  private static final long NO_CALL = Long.MAX_VALUE;

  private long nowMs;
  private final Pulse pulse = new Pulse(() -> nowMs, () -> 3000);

  @BeforeEach
  void restForTenSeconds() {
    pulse.onHeard();
    pulse.onEcho(0);
    while (nowMs < 10_000) {
      nowMs += 1000;
      assertThat(pulse.rest(0, NO_CALL, 1000)).isTrue();
    }
  }

  @Test
  void aSiteIsSilentOnlyOnceItHasBeenAsked() {
    assertThat(pulse.isSilent()).isFalse();
    nowMs = 12_000;
    assertThat(pulse.rest(11_000, NO_CALL, 1000)).isFalse();
    nowMs = 13_001;
    assertThat(pulse.isSilent()).isTrue();
  }

  @Test
  void silenceCountsFromTheOldestUnansweredCall() {
    nowMs = 11_000;
    assertThat(pulse.rest(0, 10_200, 1000)).isTrue();
    nowMs = 12_000;
    assertThat(pulse.rest(0, 10_200, 1000)).isFalse();
    nowMs = 13_200;
    assertThat(pulse.isSilent()).isFalse();
    nowMs++;
    assertThat(pulse.isSilent()).isTrue();
    assertThat(pulse.rest(0, NO_CALL, 1000)).isFalse();
  }
}
