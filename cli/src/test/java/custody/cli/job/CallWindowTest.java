package custody.cli.job;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class CallWindowTest {
  private static final int STEP_MS = 100;

  private long nowMs;
  private final CallWindow window = new CallWindow(Bulk.WINDOW, () -> MILLISECONDS.toNanos(nowMs));

  /** When each open call was made. The zone answers them in order. */
  private final Queue<Long> open = new ArrayDeque<>();

  @Test
  void aSlowZoneAnswersEveryCallWellWithinTheUsualTimeout() {
    assertThat(longestWaitMs(50, 120)).isLessThan(20_000);
  }

  @Test
  void aQuickZoneSoonHasTheWholeWindow() {
    var _ = longestWaitMs(20_000, 1);

    fill();

    assertThat(open).hasSize(Bulk.WINDOW);
  }

  @Test
  void theWindowShrinksOnceAZoneSlowsDown() {
    var _ = longestWaitMs(2000, 10);
    var _ = longestWaitMs(200, 30);

    assertThat(longestWaitMs(200, 60)).isLessThan(10_000);
  }

  private long longestWaitMs(int answersPerSecond, int seconds) {
    long longestMs = 0;
    for (long endMs = nowMs + seconds * 1000L; nowMs < endMs; ) {
      fill();
      nowMs += STEP_MS;
      for (int left = answersPerSecond * STEP_MS / 1000; left > 0 && !open.isEmpty(); left--) {
        longestMs = Math.max(longestMs, nowMs - open.remove());
        window.onAnswered(1);
      }
    }
    return longestMs;
  }

  private void fill() {
    while (window.tryOpen(1)) {
      open.add(nowMs);
    }
  }
}
