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

  private final Alarms alarms;

  FirstWaits(int shards, Alarms alarms) {
    this.alarms = alarms;
    assumedAheadMs = new long[shards];
    Arrays.fill(assumedAheadMs, Long.MAX_VALUE);
  }

  void onStart(RunningJob run, long wakeAtMs) {
    if (isInFirstWait(run)) {
      assumedAheadMs[run.shard] = Math.min(assumedAheadMs[run.shard], run.firstDueMs - wakeAtMs);
    }
  }

  /** Cuts each first wait to fit this date, if any was too long. */
  void onDate(int shard, long dateMs, long nowMs, Iterable<RunningJob> runs) {
    if (dateMs > 0 && dateMs - nowMs - TOLERANCE_MS > assumedAheadMs[shard]) {
      assumedAheadMs[shard] = dateMs - nowMs;
      for (RunningJob run : runs) {
        if (run.shard == shard && isInFirstWait(run)) {
          alarms.shorten(run, nowMs, Math.max(0, run.firstDueMs - dateMs));
        }
      }
    }
  }

  /** Whether the job sleeps until the due time in its Start. */
  private static boolean isInFirstWait(RunningJob run) {
    return run.phase == RunningJob.Phase.SLEEPING && run.firstDueMs > 0;
  }
}
