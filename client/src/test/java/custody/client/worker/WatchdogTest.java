package custody.client.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class WatchdogTest {
  private final Watchdog watchdog = new Watchdog();

  @Test
  void aLoopThatTakesNoTurnEndsTheWorker() {
    for (int second = 0; second < Watchdog.MOST_IDLE_SECONDS; second++) {
      watchdog.checkEachSecond();
    }
    assertThatThrownBy(watchdog::checkEachSecond).hasMessageContaining("loop has stopped");
  }

  @Test
  void soDoManyShortagesOfMemoryButNotRareOnes() {
    for (int second = 0; second < 1000; second++) {
      if (second % 30 == 0) {
        watchdog.onOutOfMemory();
      }
      watchdog.onTurn();
      watchdog.checkEachSecond();
    }
    for (int i = 0; i < Watchdog.MOST_SHORTAGES; i++) {
      watchdog.onOutOfMemory();
    }
    assertThatThrownBy(watchdog::checkEachSecond).hasMessageContaining("out of memory");
  }
}
