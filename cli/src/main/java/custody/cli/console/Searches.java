package custody.cli.console;

import custody.client.CustodyException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a search of each zone that needs one. It reads many jobs, so it runs in the background.
 * Thread-safe.
 */
final class Searches<T> {
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);

  /** The searches of one zone, for as long as it needs them. */
  private final class OfZone {
    private final String zone;
    private volatile @Nullable T last;
    private volatile boolean isRunning;
    private volatile long nextNanos = System.nanoTime();

    OfZone(String zone) {
      this.zone = zone;
    }

    @Nullable T latest() {
      if (!isRunning && System.nanoTime() - nextNanos >= 0) {
        isRunning = true;
        Thread.startVirtualThread(this::run);
      }
      return last;
    }

    private void run() {
      try {
        last = search.apply(zone);
      } catch (CustodyException _) {
        // The page already shows which site does not answer.
        last = null;
      } finally {
        nextNanos = System.nanoTime() + (last == null ? PAUSE_AFTER_FAILURE : pause).toNanos();
        isRunning = false;
      }
    }
  }

  private final Duration pause;
  private final Function<String, T> search;
  private final Map<String, OfZone> byZone = new HashMap<>();

  Searches(Duration pause, Function<String, T> search) {
    this.pause = pause;
    this.search = search;
  }

  /** Null unless the zone needs a search, and one has ended since it began to. */
  synchronized @Nullable T latest(String zone, boolean isNeeded) {
    if (!isNeeded) {
      byZone.remove(zone);
      return null;
    }
    return byZone.computeIfAbsent(zone, OfZone::new).latest();
  }
}
