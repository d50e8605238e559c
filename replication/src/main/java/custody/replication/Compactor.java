package custody.replication;

import custody.replication.disk.SegmentLog;
import custody.replication.proto.Member;
import custody.replication.rows.RowStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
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
  private final PurgeSlot purgeSlot;
  private final LongSupplier spareThrough;
  private final LongSupplier pinnedAfter;
  private final AtomicBoolean purging = new AtomicBoolean();
  private final AtomicBoolean sweeping = new AtomicBoolean();
  private volatile boolean isSweepDue;
  private volatile long nextSweepNanos = System.nanoTime();
  private long nextExpiryNanos;
  private long beganNanos;
  private long flushedNanos = System.nanoTime();
  private long flushedIndex;
  private long hurryAtIndex = Long.MAX_VALUE;
  private boolean busy;
  private boolean isInPurgeSlot;

  Compactor(
      ReplicaData storage,
      Applier<?> applier,
      Threads threads,
      Retention retention,
      PurgeSlot purgeSlot,
      LongSupplier spareThrough,
      LongSupplier pinnedAfter) {
    log = storage.disk().log();
    rows = storage.rows();
    this.applier = applier;
    flushedIndex = applier.appliedIndex();
    this.threads = threads;
    this.retention = retention;
    this.purgeSlot = purgeSlot;
    this.spareThrough = spareThrough;
    this.pinnedAfter = pinnedAfter;
    nextExpiryNanos = System.nanoTime() + retention.sweepGap().toNanos();
    // Replicas that start together must not all flush together, or a quorum's syncs stall at once.
    beganNanos =
        System.nanoTime() - ThreadLocalRandom.current().nextLong(retention.logAge().toNanos());
  }

  /** On the Raft thread. */
  void tick(List<Member> voters) {
    isInPurgeSlot |= purgeSlot.hasCome(System.currentTimeMillis(), voters);
    var age = Duration.ofNanos(System.nanoTime() - beganNanos);
    // A purge erases only the deletions that a round has written.
    boolean areRowsRecent = System.nanoTime() - flushedNanos < retention.logAge().toNanos() / 6;
    if (isInPurgeSlot && areRowsRecent && purging.compareAndSet(false, true)) {
      isInPurgeSlot = false;
      threads.background().execute(() -> purgeIfDue(/* hasSlot= */ true));
    }
    boolean isDue =
        (isInPurgeSlot && !areRowsRecent)
            || log.newBytes() > retention.logBytesAfter(age)
            || applier.appliedIndex() - flushedIndex > ROUND_ENTRIES
            || age.compareTo(retention.logAge()) > 0;
    boolean isHurried = applier.appliedIndex() >= hurryAtIndex;
    if (!busy && (isDue || isHurried)) {
      beganNanos = isDue ? System.nanoTime() : beganNanos;
      hurryAtIndex = isHurried ? Long.MAX_VALUE : hurryAtIndex;
      busy = true;
      threads.background().execute(this::flush);
    }
    if (System.nanoTime() - nextExpiryNanos >= 0) {
      nextExpiryNanos = System.nanoTime() + retention.sweepGap().toNanos();
      discardExpired();
    }
    if (isSweepDue
        && System.nanoTime() - nextSweepNanos >= 0
        && sweeping.compareAndSet(false, true)) {
      isSweepDue = false;
      threads.background().execute(this::sweep);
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
      threads.onRaft(() -> onFlushed(applied));
    } else {
      applier.flush(index -> threads.onRaft(() -> onFlushed(index)));
    }
  }

  private void onFlushed(long nowFlushed) {
    log.onFlushed(flushedIndex);
    deleteAndSweep(discard(spareThrough.getAsLong()));
    flushedIndex = nowFlushed;
    flushedNanos = System.nanoTime();
    busy = false;
    if (purging.compareAndSet(false, true)) {
      threads.background().execute(() -> purgeIfDue(/* hasSlot= */ false));
    }
  }

  /** A segment that has become too old does not wait for the next round. */
  private void discardExpired() {
    long base = log.base().getIndex();
    Runnable deleteFiles = discard(/* lastSpare= */ 0);
    if (log.base().getIndex() != base) {
      deleteAndSweep(deleteFiles);
    }
  }

  private Runnable discard(long lastSpare) {
    // The log holds erased values too, so it is kept no longer than the rows keep them.
    Instant oldest = Instant.now().minus(retention.purgeAge());
    return log.discard(lastSpare, pinnedAfter.getAsLong(), oldest);
  }

  private void deleteAndSweep(Runnable deleteFiles) {
    threads
        .background()
        .execute(() -> {
          deleteFiles.run();
          isSweepDue = true;
        });
  }

  private void sweep() {
    try {
      long startNanos = System.nanoTime();
      rows.sweep(retention.sweepGap(), period -> nextSweepNanos = startNanos + period.toNanos());
      sweeping.set(false);
    } catch (IOException e) {
      threads.fail(e);
    }
  }

  /** A replica that has missed its slot, as by being down, does not wait for the next. */
  private void purgeIfDue(boolean hasSlot) {
    try {
      if (hasSlot || rows.isPurgeDue(retention.purgeEvery())) {
        rows.purge();
      }
      purging.set(false);
    } catch (IOException e) {
      threads.fail(e);
    }
  }
}
