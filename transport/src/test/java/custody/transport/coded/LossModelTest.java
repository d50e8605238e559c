package custody.transport.coded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LossModelTest {
  @Test
  void aNewLinkHasParityButShowsOnlyWhatItLost() {
    var losses = new LossModel(new LossModel.History());
    losses.learn(100, 0, 0, 0);
    assertThat(losses.share()).isPositive();
    assertThat(losses.measuredShare()).isZero();

    losses.learn(100, 10, 10, 0);
    assertThat(losses.measuredShare()).isCloseTo(0.05, within(0.001));
  }

  @Test
  void oneStallIsSoonForgottenAndBurstsThatRecurAreNot() {
    var all = new LossModel.History();
    for (int link = 0; link < 40; link++) {
      new LossModel(all).learn(10, 6, 1, 0);
    }
    var losses = new LossModel(all);
    losses.learn(8000, 0, 0, 10_000_000);
    assertThat(losses.share()).isLessThan(0.001);

    for (long second = 20; second < 30; second++) {
      losses.learn(600, 6, 1, second * 1_000_000);
    }
    losses.learn(8000, 0, 0, 40_000_000);
    assertThat(losses.share()).isGreaterThan(0.002);
  }
}
