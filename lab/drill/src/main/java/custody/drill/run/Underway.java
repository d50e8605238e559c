package custody.drill.run;

import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Counts the lines that have been issued and have not ended. */
final class Underway {
  private static final long POLL_INTERVAL_US = 10_000;
  private static final long TELL_EVERY_US = 15_000_000;

  private final Recorder recorder;
  private final Consumer<String> narrator;

  /** By the name of each line's operation. */
  private final Multiset<String> lines = ConcurrentHashMultiset.create();

  private volatile long progressedUs;

  Underway(Recorder recorder, Consumer<String> narrator) {
    this.recorder = recorder;
    this.narrator = narrator;
  }

  void add(String op, CompletableFuture<?> line) {
    lines.add(op);
    var _ =
        line.whenComplete((_, error) -> {
          if (error != null) {
            recorder.problem(Throwables.getRootCause(error).toString());
          }
          onProgress();
          lines.remove(op);
        });
  }

  void onProgress() {
    progressedUs = Clock.nowUs();
  }

  /** Waits until none is left, or nothing has progressed for this long. Returns how many are. */
  long await(Duration patience) {
    onProgress();
    long toldUs = Clock.nowUs();
    while (!lines.isEmpty() && Clock.nowUs() - progressedUs < patience.toNanos() / 1000) {
      if (Clock.nowUs() - toldUs >= TELL_EVERY_US) {
        toldUs = Clock.nowUs();
        narrator.accept("Still waiting for these lines: " + lines);
      }
      Clock.sleepUntil(Clock.nowUs() + POLL_INTERVAL_US);
    }
    return lines.size();
  }
}
