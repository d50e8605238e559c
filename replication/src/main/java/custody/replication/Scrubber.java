package custody.replication;

import custody.replication.rows.RowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;

/** Reads all of the rows now and then, so that damage is found while others can mend it. */
final class Scrubber {
  /** 2.7 TB a day, and a small part of what a disk can read. */
  private static final long NANOS_PER_BYTE = 32;

  private static final Duration EVERY = Duration.ofDays(1);

  private final RowStore rows;
  private final Threads threads;
  private final Duration rest;
  private final AtomicBoolean isUrgent = new AtomicBoolean();

  /** Guards the fields below. */
  private final AtomicBoolean busy = new AtomicBoolean();

  private final Queue<Path> due = new ArrayDeque<>();
  private volatile long nextNanos;

  /** With nothing due, it looks again after the rest. */
  Scrubber(RowStore rows, Threads threads, Duration rest) {
    this.rows = rows;
    this.threads = threads;
    this.rest = rest;
    nextNanos = System.nanoTime() + rest.toNanos();
  }

  /** Checks everything at once, since another replica found its copy of them damaged. */
  void hurry() {
    isUrgent.set(true);
  }

  void tick() {
    if ((isUrgent.get() || System.nanoTime() - nextNanos >= 0) && busy.compareAndSet(false, true)) {
      threads.background().execute(this::step);
    }
  }

  private void step() {
    try {
      if (isUrgent.getAndSet(false)) {
        rows.scrub();
      } else if (due.isEmpty()) {
        due.addAll(rows.tablesUncheckedSince(Instant.now().minus(EVERY)));
      }
      Path table = due.poll();
      long bytes = table == null ? rows.checkValues(Instant.now().minus(EVERY)) : rows.check(table);
      long pause = table == null && bytes == 0 ? rest.toNanos() : NANOS_PER_BYTE * bytes;
      nextNanos = System.nanoTime() + pause;
      busy.set(false);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot check the rows", e);
    }
  }
}
