package custody.core.leader;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnansweredTest {
  private final Unanswered<String> sent = new Unanswered<>();
  private final List<String> lost = new ArrayList<>();

  @Test
  void silenceAloneLosesNothingSoADarkLinkIsNotFlooded() {
    sent.add("envelope", 10, 0);

    sent.removeLost(60_000, lost::add);

    assertThat(lost).isEmpty();
    assertThat(sent.weight()).isEqualTo(10);
  }

  @Test
  void anItemIsLostOnceItIsLateAndALaterOneHasBeenAnswered() {
    sent.add("first", 10, 0);
    sent.add("second", 10, 5);
    sent.add("third", 10, 6);
    sent.onAnswer("second", 25);
    sent.removeLost(25, lost::add);
    assertThat(lost).as("it may only have been overtaken").isEmpty();

    sent.removeLost(1000, lost::add);

    assertThat(lost).containsExactly("first");
    assertThat(sent.weight()).isEqualTo(10);
  }

  @Test
  void aBigStateThatWasSlowToArriveGetsTimeToBeStored() {
    sent.add("big", 4 << 20, 0);
    sent.onEcho(400, 3000);
    sent.removeLost(3000, lost::add);
    sent.removeLost(3500, lost::add);
    assertThat(lost).as("the ping arrived just behind it").isEmpty();

    sent.removeLost(4100, lost::add);

    assertThat(lost).containsExactly("big");
  }
}
