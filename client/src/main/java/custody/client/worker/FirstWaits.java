package custody.client.worker;

import java.util.Arrays;

/**
 * R12: notices that the waits in some Starts were too long. A zone computes each from the date that
 * it last heard from the sink, and that date may have jumped forward since.
 */
final class FirstWaits {
  /** More than two answers of the sink differ about the time, unless its date was set. */
  private static final int TOLERANCE_MS = 3000;

  /** For each shard: the least that any Start took the date to be ahead of the worker's clock. */
  private final long[] assumedAheadMs;

<<<<<<< HEAD
  private final Alarms alarms;

  FirstWaits(int shards, Alarms alarms) {
    this.alarms = alarms;
=======
  FirstWaits(int shards) {
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
    assumedAheadMs = new long[shards];
    Arrays.fill(assumedAheadMs, Long.MAX_VALUE);
  }

  void onStart(Run run, long wakeAtMs) {
    if (isInFirstWait(run)) {
<<<<<<< HEAD
      assumedAheadMs[run.shard] = Math.min(assumedAheadMs[run.shard], run.firstDueMs - wakeAtMs);
    }
  }

  /** Cuts each first wait to fit this date, if any was too long. */
  void onDate(int shard, long dateMs, long nowMs, Iterable<Run> runs) {
    if (dateMs > 0 && dateMs - nowMs - TOLERANCE_MS > assumedAheadMs[shard]) {
      assumedAheadMs[shard] = dateMs - nowMs;
      for (Run run : runs) {
        if (run.shard == shard && isInFirstWait(run)) {
          alarms.shorten(run, nowMs, Math.max(0, run.firstDueMs - dateMs));
        }
      }
    }
  }

  /** Whether the job sleeps until the due time in its Start. */
  private static boolean isInFirstWait(Run run) {
    return run.phase == Run.Phase.SLEEPING && run.firstDueMs > 0;
=======
      assumedAheadMs[run.shard] = Math.min(assumedAheadMs[run.shard], run.dueMs - wakeAtMs);
    }
  }

  /** Returns whether some job may oversleep. The caller must then cut each first wait to fit. */
  boolean onDate(int shard, long dateMs, long nowMs) {
    boolean hasJumped = dateMs > 0 && dateMs - nowMs - TOLERANCE_MS > assumedAheadMs[shard];
    if (hasJumped) {
      assumedAheadMs[shard] = dateMs - nowMs;
    }
    return hasJumped;
  }

  /** Whether the job sleeps until the due time in its Start. */
  static boolean isInFirstWait(Run run) {
    return run.phase == Run.Phase.SLEEPING && run.window == null && run.dueMs > 0;
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }
}
