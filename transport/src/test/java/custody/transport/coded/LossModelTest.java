package custody.transport.coded;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LossModelTest {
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
