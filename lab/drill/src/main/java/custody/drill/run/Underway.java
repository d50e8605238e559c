package custody.drill.run;

import com.google.common.base.Throwables;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the lines that have been issued and have not ended. */
final class Underway {
  private static final long POLL_INTERVAL_US = 10_000;

  private final Recorder recorder;
  private final AtomicLong count = new AtomicLong();
  private volatile long progressedUs;

  Underway(Recorder recorder) {
    this.recorder = recorder;
  }

  void add(CompletableFuture<?> line) {
    count.incrementAndGet();
    var _ =
        line.whenComplete((_, error) -> {
          if (error != null) {
            recorder.problem(Throwables.getRootCause(error).toString());
          }
          onProgress();
          count.decrementAndGet();
        });
  }

  void onProgress() {
    progressedUs = Clock.nowUs();
  }

  /** Waits until none is left, or nothing has progressed for this long. Returns how many are. */
  long await(Duration patience) {
    onProgress();
    while (count.get() > 0 && Clock.nowUs() - progressedUs < patience.toNanos() / 1000) {
      Clock.sleepUntil(Clock.nowUs() + POLL_INTERVAL_US);
    }
    return count.get();
  }
}
