package custody.core.peers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LivenessTest {
  private long nowMs;
  private final Liveness liveness = new Liveness(() -> nowMs, () -> 3000);

  @BeforeEach
  void hear() {
    liveness.onHeard();
  }

  @Test
  void anIdleSiteIsSilentOnceItHasOwedAnAnswerForASecond() {
    nowMs = 10_000;
    assertThat(liveness.isSilent()).isFalse();
    liveness.onAsked();
    nowMs = 11_000;
    liveness.onAsked();
    assertThat(liveness.isSilent()).isFalse();
    nowMs++;
    assertThat(liveness.isSilent()).isTrue();

    liveness.onHeard();
    nowMs = 20_000;
    assertThat(liveness.isSilent()).isFalse();
  }

  @Test
  void aSiteInUseIsSilentOnceItHasBeenUnheardForTheSetTime() {
    liveness.onAsked();
    nowMs = 3000;
    assertThat(liveness.isSilent()).isFalse();
    nowMs++;
    assertThat(liveness.isSilent()).isTrue();
  }
}
