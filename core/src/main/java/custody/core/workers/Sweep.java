package custody.core.workers;

import custody.core.zone.JobCursor;
import custody.core.zone.ZoneJob;
import java.util.function.Predicate;

/**
 * Reviews every job after a change among the workers, one slice in each turn.
 *
 * <p>A dead worker's jobs are reassigned only as fast as they start again. Any faster, and they
 * would only fill the heap and the sink's queue, ahead of moves. Jobs may be unable to start for
 * long, as when their shard is down, so the sweep only slows down for them, and never stops.
 */
final class Sweep {
  /** About a millisecond, if the jobs need nothing. */
  static final int SLICE_JOBS = 4096;

  /** A slice ends once it has reassigned so many. */
  static final int GROUP_JOBS = 2048;

  private static final int MOST_STARTING_JOBS = 6 * GROUP_JOBS;
  private static final int LONGEST_PAUSE_MS = 100;

  private final WorkerPool pool;
  private final JobCursor cursor;
  private long pausedUntilMs = Long.MIN_VALUE;

  Sweep(WorkerPool pool) {
    this.pool = pool;
    this.cursor = new JobCursor(pool.state.jobs());
  }

  void restart() {
    cursor.restart();
  }

  boolean isDone() {
    return cursor.isDone();
  }

  /**
   * @param starting how many jobs are on their way to a worker that is ready for them
   * @param review returns whether it has reassigned the job
   */
  void takeTurn(int starting, Predicate<ZoneJob> review) {
    long nowMs = pool.host.monotonicMs();
    if (starting >= MOST_STARTING_JOBS && nowMs < pausedUntilMs) {
      return;
    }
    int reassigned = 0;
    for (int seen = 0; seen < SLICE_JOBS && reassigned < GROUP_JOBS && !isDone(); seen++) {
      ZoneJob job = cursor.next();
      reassigned += job != null && review.test(job) ? 1 : 0;
    }
    pausedUntilMs = nowMs + (long) LONGEST_PAUSE_MS * reassigned / GROUP_JOBS;
    if (!isDone()) {
      pool.host.askForTurn();
    }
  }
}
