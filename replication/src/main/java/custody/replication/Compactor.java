package custody.replication;

import custody.replication.disk.SegmentLog;
import custody.replication.rows.RowStore;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Keeps the log short. The rows are the snapshot: once they are flushed, the entries in them can
 * go. Those that a member lacks stay while the disk has room, since a copy reads all of the rows.
 */
final class Compactor {
  /** A start holds a stub of every entry after the rows, so their number is bounded too. */
  private static final long ROUND_ENTRIES = 32_768;

  private final SegmentLog log;
  private final RowStore rows;
  private final Applier<?> applier;
  private final Threads threads;
  private final Retention retention;
  private final LongSupplier spareThrough;
  private final LongSupplier pinnedAfter;
  private final AtomicBoolean purging = new AtomicBoolean();
  private long beganNanos;
  private long flushedIndex;
  private long hurryAtIndex = Long.MAX_VALUE;
  private boolean busy;

  Compactor(
      Storage storage,
      Applier<?> applier,
      Threads threads,
      Retention retention,
      LongSupplier spareThrough,
      LongSupplier pinnedAfter) {
    log = storage.disk().log();
    rows = storage.rows();
    this.applier = applier;
    flushedIndex = applier.appliedIndex();
    this.threads = threads;
    this.retention = retention;
    this.spareThrough = spareThrough;
    this.pinnedAfter = pinnedAfter;
    // Replicas that start together must not all flush together, or a quorum's syncs stall at once.
    beganNanos =
        System.nanoTime() - ThreadLocalRandom.current().nextLong(retention.logAge().toNanos());
  }

  /** On the Raft thread. */
  void tick() {
    boolean isDue =
        log.newBytes() > retention.logBytes()
            || applier.appliedIndex() - flushedIndex > ROUND_ENTRIES
            || System.nanoTime() - beganNanos > retention.logAge().toNanos();
    boolean isHurried = applier.appliedIndex() >= hurryAtIndex;
    if (!busy && (isDue || isHurried)) {
      beganNanos = isDue ? System.nanoTime() : beganNanos;
      hurryAtIndex = isHurried ? Long.MAX_VALUE : hurryAtIndex;
      busy = true;
      threads.background().execute(this::flush);
    }
  }

  /** Adds a round, as soon as that entry has been applied. On the Raft thread. */
  void hurryAt(long index) {
    hurryAtIndex = index;
  }

  private void flush() {
    long applied = applier.appliedIndex();
    log.roll();
    if (log.bytes() == 0) {
      threads.onRaft(() -> discard(applied));
    } else {
      applier.flush(index -> threads.onRaft(() -> discard(index)));
    }
  }

  private void discard(long nowFlushed) {
    log.onFlushed(flushedIndex);
    // The log holds erased values too, so it is kept no longer than the rows keep them.
    Instant oldest = Instant.now().minus(retention.purgeAge());
    threads
        .background()
        .execute(log.discard(spareThrough.getAsLong(), pinnedAfter.getAsLong(), oldest));
    flushedIndex = nowFlushed;
    busy = false;
    if (purging.compareAndSet(false, true)) {
      threads.background().execute(this::purgeIfDue);
    }
  }

  private void purgeIfDue() {
    try {
      if (rows.isPurgeDue(retention.purgeEvery())) {
        rows.purge();
      }
      purging.set(false);
    } catch (IOException e) {
      threads.fail(e);
    }
  }
}
