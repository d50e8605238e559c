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

  FirstWaits(int shards) {
    assumedAheadMs = new long[shards];
    Arrays.fill(assumedAheadMs, Long.MAX_VALUE);
  }

  void onStart(Run run, long wakeAtMs) {
    if (isInFirstWait(run)) {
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
  }
}
