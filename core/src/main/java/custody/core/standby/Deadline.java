package custody.core.standby;

import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * T13: how long a copy that the rules bar is kept while its holder tries to make the next. The time
 * runs from the job's arrival, or from the last change of leader or rules if that is later. It is
 * counted in ticks, so a leader that was frozen has used none of it.
 */
final class Deadline {
  private static final int PATIENCE_MS = 120_000;

  private final Term term;
  private final int ticks;

  /**
   * One for each tick. Jobs arrive in the order of the tree's leaves, so none needs its own time.
   */
  private final Queue<Long> treeSizes = new ArrayDeque<>();

  private long overdueLeaves;

  Deadline(Term term, int tickMs) {
    this.term = term;
    this.ticks = PATIENCE_MS / tickMs;
  }

  void tick() {
    treeSizes.add(term.state().archive().tree().size());
    if (treeSizes.size() > ticks) {
      overdueLeaves = treeSizes.remove();
    }
  }

  void restart() {
    treeSizes.clear();
    overdueLeaves = 0;
  }

  boolean hasPassedFor(ZoneJob job) {
    return job.arrival() < overdueLeaves;
  }
}
