package custody.transport.coded;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LossModelTest {
  @Test
  void aPeerThatReportsTheImpossibleMisleadsNoOtherLink() {
    var all = new LossModel.History();
    var honest = new LossModel(all);
    honest.learn(1000, 30, 30, 0);
    double share = honest.share();

    var lying = new LossModel(all);
    lying.learn(10, Long.MIN_VALUE, 0, 0);
    lying.learn(10, -5, Long.MIN_VALUE, 0);
    lying.learn(10, 1 << 30, 1 << 30, 0);
    assertThat(honest.share()).isEqualTo(share);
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
