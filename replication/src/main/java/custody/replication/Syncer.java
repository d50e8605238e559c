package custody.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import custody.replication.disk.SegmentLog;
import java.util.concurrent.Executor;

/**
 * Syncs the log, once for all that a turn appended. A quick sync costs less than waking two
 * threads, so it blocks Raft's own. A big or slow one has another, and holds up no message. Used on
 * Raft's.
 */
final class Syncer {
  private static final long QUICK_NANOS = MILLISECONDS.toNanos(2);
  private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(20);
  private static final long SMALL_BYTES = 64 << 10;

  private final SegmentLog log;
  private final Threads threads;
  private final Executor apart;
  private final Runnable onSynced;
  private boolean busy;
  private volatile long beganNanos;
  private volatile boolean syncing;
  private long usualNanos = QUICK_NANOS / 2;

  Syncer(SegmentLog log, Threads threads, Runnable onSynced) {
    this.log = log;
    this.threads = threads;
    this.onSynced = onSynced;
    apart = threads.serial("syncer");
  }

  /** Does nothing while a sync is under way, so ask again after each. */
  void ask() {
    if (!busy) {
      busy = true;
      threads.onRaft(this::begin);
    }
  }

  boolean isQuick() {
    return !syncing && usualNanos < QUICK_NANOS && log.unsyncedBytes() <= SMALL_BYTES;
  }

  /** Whether entries wait for a sync that no sound disk would take so long over. */
  boolean isOverdue() {
    return syncing && System.nanoTime() - beganNanos > OVERDUE_NANOS;
  }

  private void begin() {
    if (isQuick()) {
      end(sync());
    } else {
      apart.execute(() -> {
        long took = sync();
        threads.onRaft(() -> end(took));
      });
    }
  }

  private long sync() {
    beganNanos = System.nanoTime();
    syncing = true;
    log.sync();
    syncing = false;
    return System.nanoTime() - beganNanos;
  }

  private void end(long tookNanos) {
    // It creeps towards the median, so one pause does not move it.
    usualNanos += Long.signum(tookNanos - usualNanos) * (usualNanos / 8 + 1);
    busy = false;
    onSynced.run();
  }
}
