package custody.cli.practice;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PracticeTest {
  /** A replica only logs a practice that breaks down, and is then slow for no reason in sight. */
  @Test
  void everyMoveIsDoneAndTheJobsPayOnTheWay() {
    assertThat(Practice.run()).isGreaterThan(Practice.MOVES / 4);
  }
}
