package custody.transport.coded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LossModelTest {
  @Test
  void aNewLinkHasParityButShowsOnlyWhatItLost() {
    var losses = new LossModel(new LossModel.History());
    losses.learn(100, 0, 0);
    assertThat(losses.share()).isPositive();
    assertThat(losses.measuredShare()).isZero();

    losses.learn(100, 10, 10);
    assertThat(losses.measuredShare()).isCloseTo(0.05, within(0.001));
  }
}
