package custody.cli.zone;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

final class UndoDrainCommandTest {
  private final DrainInfo byLabel = drain(1, 30, plan("for-good").putLabels("region", "us"));

  @Test
  void aLaterEvictionIsNotPassedOver() {
    DrainInfo eviction = drain(2, 3, plan("policy-1").setUnless("false"));

    assertThatThrownBy(() -> UndoDrainCommand.defaultDrain("z01", List.of(byLabel, eviction)))
        .hasMessageContaining("policy-1 came after for-good");
  }

  @Test
  void norIsAWholeDrainThatFoundTheZoneEmpty() {
    DrainInfo night = drain(2, 0, plan("night"));

    assertThatThrownBy(() -> UndoDrainCommand.defaultDrain("z01", List.of(byLabel, night)))
        .hasMessageContaining("night came after for-good");
  }

  @Test
  void aRepeatThatMovedNothingIs() {
    DrainInfo night = drain(2, 5, plan("night"));
    DrainInfo again = drain(3, 0, plan("again"));

    assertThat(UndoDrainCommand.defaultDrain("z01", List.of(byLabel, night, again)))
        .isEqualTo(night);
  }

  private static DrainPlan.Builder plan(String id) {
    return DrainPlan.newBuilder().setId(id);
  }

  private static DrainInfo drain(long startedMs, long moved, DrainPlan.Builder plan) {
    return DrainInfo.newBuilder()
        .setPlan(plan)
        .setStartedMs(startedMs)
        .setMoved(moved)
        .setState(DrainInfo.State.FINISHED)
        .build();
  }
}
