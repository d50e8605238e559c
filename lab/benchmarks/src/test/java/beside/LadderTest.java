package beside;

import static org.assertj.core.api.Assertions.assertThat;

import beside.Contender.Steady;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LadderTest {
  @ParameterizedTest
  @ValueSource(doubles = {0, 9_000, 10_500, 80_000})
  void theGuessDoesNotChangeTheAnswer(double guess) throws IOException {
    var highest =
        Ladder.highestHeld(guess, rate -> new Steady(rate, rate, rate > 10_000 ? 500 : 499, 1));
    assertThat(highest.orElseThrow().offeredPerSecond()).isEqualTo(9411);
  }

  @Test
  void aSystemThatTurnsMovesAwayHoldsNoRate() throws IOException {
    assertThat(Ladder.highestHeld(2000, rate -> new Steady(rate, 0.9 * rate, 1, 1))).isEmpty();
  }
}
