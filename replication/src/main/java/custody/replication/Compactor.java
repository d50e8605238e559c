package custody.replication;

import custody.replication.disk.SegmentLog;
import custody.replication.rows.RowStore;
import java.io.IOException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Keeps the log short. The rows are the snapshot: once they are flushed, the entries in them can
 * go. One round's worth is kept, so that a replica that was briefly away needs no copy of the rows.
 */
final class Compactor {
  /** A follower that is catching up holds the log back until it has grown this big. */
  private static final long HOLD_BYTES = 1L << 30;

  /** A start holds a stub of every entry after the rows, so their number is bounded too. */
  private static final long ROUND_ENTRIES = 32_768;

  private final SegmentLog log;
  private final RowStore rows;
  private final Applier<?> applier;
  private final Threads threads;
  private final Retention retention;
  private final LongSupplier spareThrough;
  private final AtomicBoolean purging = new AtomicBoolean();
  private long beganNanos;
  private long flushedIndex;
  private boolean busy;

  Compactor(
      Storage storage,
      Applier<?> applier,
      Threads threads,
      Retention retention,
      LongSupplier spareThrough) {
    log = storage.disk().log();
    rows = storage.rows();
    this.applier = applier;
    flushedIndex = applier.appliedIndex();
    this.threads = threads;
    this.retention = retention;
    this.spareThrough = spareThrough;
    // Replicas that start together must not all flush together, or a quorum's syncs stall at once.
    beganNanos =
        System.nanoTime() - ThreadLocalRandom.current().nextLong(retention.logAge().toNanos());
  }

  /** On the Raft thread. */
  void tick() {
    if (!busy
        && (log.newBytes() > retention.logBytes()
            || applier.appliedIndex() - flushedIndex > ROUND_ENTRIES
            || System.nanoTime() - beganNanos > retention.logAge().toNanos())) {
      beganNanos = System.nanoTime();
      busy = true;
      threads.background().execute(this::flush);
    }
  }

  private void flush() {
    log.roll();
    if (log.bytes() == 0) {
      threads.onRaft(() -> discard(log.base().getIndex()));
    } else {
      applier.flush(index -> threads.onRaft(() -> discard(index)));
    }
    if (purging.compareAndSet(false, true)) {
      purgeIfDue();
      purging.set(false);
    }
  }

  private void discard(long nowFlushed) {
    long spare = log.bytes() > HOLD_BYTES ? Long.MAX_VALUE : spareThrough.getAsLong();
    threads.background().execute(log.discardThrough(Math.min(flushedIndex, spare)));
    flushedIndex = nowFlushed;
    busy = false;
  }

  private void purgeIfDue() {
    try {
      if (rows.sincePurge().compareTo(retention.purgeAge()) > 0) {
        rows.purge();
      }
    } catch (IOException e) {
      threads.fail(e);
    }
  }
}
