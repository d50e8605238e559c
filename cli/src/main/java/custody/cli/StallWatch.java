package custody.cli;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Tells work that has stalled from work that is only slow. */
final class StallWatch {
  private final AtomicLong idleSeconds = new AtomicLong();

  void onProgress() {
    idleSeconds.set(0);
  }

  /** Returns once there has been no progress for this long. */
  void awaitStall(Duration patience, Consumer<Duration> sleep) {
    while (idleSeconds.getAndIncrement() < patience.toSeconds()) {
      sleep.accept(Duration.ofSeconds(1));
    }
  }
}
