package custody.client.worker;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Lets due jobs step, each through the {@link StepWindow} of its kind, shard and line. */
final class StepWindows {
  private static final long LEAST_WINDOW_BYTES = 1 << 20;

  /**
   * A window is at most this or, on a big worker, a quarter of all steps' memory. Only one window
   * of states is paid in each round trip to the sink.
   */
  private static final long USUAL_WINDOW_BYTES = 32 << 20;

  private record WindowKey(String kind, int shard, StepLine line) {}

  private final Map<WindowKey, StepWindow> windows = new LinkedHashMap<>();

  /** Holds the big states of slow steps, so that they hold up no others until it is full. */
  private final StepWindow slowSteps;

  private final long totalBytes;
  private final long windowBytes;

  /** All steps together may take about {@code totalBytes}. */
  StepWindows(long totalBytes, int kinds, int shards) {
    long shareBytes = totalBytes / Math.max(1, 2L * kinds * shards);
    this.totalBytes = totalBytes;
    this.windowBytes =
        Math.clamp(shareBytes, LEAST_WINDOW_BYTES, Math.max(USUAL_WINDOW_BYTES, totalBytes / 4));
    this.slowSteps = new StepWindow(totalBytes);
  }

  void add(RunningJob run) {
    windows
        .computeIfAbsent(
            new WindowKey(run.kind, run.shard, StepLine.of(run)), _ -> new StepWindow(windowBytes))
        .add(run);
  }

  /**
   * Passes on the runs that may step now. A step that could not be sent yet would only give the
   * collector more to copy.
   */
  void admit(List<SinkWrites> sinks, Consumer<RunningJob> step) {
    windows.forEach((key, window) -> {
      if (!sinks.get(key.shard()).isBackedUp(key.line())) {
        window.admit(step);
      }
    });
  }

  void onSlow(RunningJob run) {
    if (run.state.size() <= totalBytes / StepRunner.MAX_THREADS) {
      run.leaveWindow();
    } else {
      slowSteps.takeOver(run);
    }
  }
}
