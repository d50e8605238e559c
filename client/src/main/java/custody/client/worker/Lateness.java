package custody.client.worker;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;

/** When the steps that have yet to be paid fell due, whatever they are waiting for. */
final class Lateness {
  /** A job takes one step in a round trip, so a shorter delay means as fast as it can. */
  private static final long SHORTEST_DELAY_MS = 100;

  private final TreeMultiset<Long> dueMs = TreeMultiset.create();

  /** A step that is due already keeps its time. */
  void onDue(RunningJob run, long sinceMs) {
    if (!run.isDue) {
      run.isDue = true;
      run.dueSinceMs = sinceMs;
      dueMs.add(sinceMs);
    }
  }

  /** The run's next step is due already. Delays count from due times, so lateness carries over. */
  void onBehind(RunningJob run, long delayMs, long nowMs) {
    clear(run);
    onDue(run, delayMs < SHORTEST_DELAY_MS ? nowMs : Math.min(nowMs, run.dueSinceMs + delayMs));
  }

  void clear(RunningJob run) {
    if (run.isDue) {
      run.isDue = false;
      dueMs.remove(run.dueSinceMs);
    }
  }

  long worstMs(long nowMs) {
    Multiset.Entry<Long> oldest = dueMs.firstEntry();
    return oldest == null ? 0 : Math.max(0, nowMs - oldest.getElement());
  }
}
