package custody.core.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PulseTest {
  private long nowMs;
  private final Pulse pulse = new Pulse(() -> nowMs, () -> 3000);

  @BeforeEach
  void hear() {
    pulse.onHeard();
  }

  @Test
  void anIdleSiteIsSilentOnceItHasOwedAnAnswerForASecond() {
    nowMs = 10_000;
    assertThat(pulse.isSilent()).isFalse();
    pulse.onAsked();
    nowMs = 11_000;
    pulse.onAsked();
    assertThat(pulse.isSilent()).isFalse();
    nowMs++;
    assertThat(pulse.isSilent()).isTrue();

    pulse.onHeard();
    nowMs = 20_000;
    assertThat(pulse.isSilent()).isFalse();
  }

  @Test
  void aSiteInUseIsSilentOnceItHasBeenUnheardForTheSetTime() {
    pulse.onAsked();
    nowMs = 3000;
    assertThat(pulse.isSilent()).isFalse();
    nowMs++;
    assertThat(pulse.isSilent()).isTrue();
  }
}
