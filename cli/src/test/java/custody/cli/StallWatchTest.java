package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class StallWatchTest {
  @Test
  void itsPatienceCountsFromTheLastProgress() {
    var watchdog = new StallWatch();
    var seconds = new AtomicLong();

    watchdog.awaitStall(
        Duration.ofMinutes(2),
        slept -> {
          long now = seconds.addAndGet(slept.toSeconds());
          if (now == 100 || now == 200) {
            watchdog.onProgress();
          }
        });

    assertThat(seconds).hasValue(320);
  }
}
