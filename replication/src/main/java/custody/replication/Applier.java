package custody.replication;

import com.google.protobuf.ByteString;
import custody.replication.disk.Disk;
import custody.replication.disk.SegmentLog;
import custody.replication.proto.LogRecord;
import custody.replication.rows.RowStore;
import custody.replication.rows.WriteBehind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/** Carries Raft's decisions to the state machine on the loop, in the order that they were made. */
final class Applier<E> {
  /** Decoding this much costs less than waking another thread to do it. */
  private static final int INLINE_BYTES = 16 << 10;

  /** How far decoding may run ahead of the loop. */
  private static final int WINDOW_BYTES = 8 << 20;

  /** Far more than are ever in flight to a replica that keeps up. */
  private static final int BEHIND_ENTRIES = 32;

  private static final int SWAMPED_ENTRIES = 32_768;

  private final StateMachine<E> machine;
  private final Disk disk;
  private final SegmentLog log;
  private final RowStore rows;
  private final Threads threads;
  private final Executor loop;
  private final Executor decoder;
  private final Executor writer;
  private final AtomicInteger queued = new AtomicInteger();
  private final Semaphore window = new Semaphore(WINDOW_BYTES);
  private WriteBehind database;
  private long passedIndex;
  private volatile long appliedIndex;
  private volatile long leadingTerm;

  Applier(StateMachine<E> machine, Disk disk, RowStore rows, Threads threads) {
    this.disk = disk;
    this.log = disk.log();
    this.machine = machine;
    this.rows = rows;
    this.threads = threads;
    loop = threads.loop();
    decoder = threads.serial("decoder");
    writer = threads.serial("writer");
    database = rows.view(writer);
    appliedIndex = database.appliedIndex();
  }

  int newestFormat() {
    return machine.newestFormat();
  }

  long appliedIndex() {
    return appliedIndex;
  }

  /** The term in which the state machine has been told that it leads, or 0. */
  long leadingTerm() {
    return leadingTerm;
  }

  synchronized boolean isBehind() {
    return passedIndex - appliedIndex > BEHIND_ENTRIES;
  }

  synchronized boolean isSwamped() {
    return passedIndex - appliedIndex > SWAMPED_ENTRIES;
  }

  void load() {
    then(() -> machine.load(database));
  }

  /** Applies the entries up to the index. A backlog stays on disk until its turn. */
  synchronized void applyThrough(long index) {
    long next = Math.max(passedIndex, appliedIndex) + 1;
    passedIndex = index;
    for (; next <= index && queued.get() == 0; next++) {
      LogRecord record = log.peek(next);
      if (record == null || weight(record) > INLINE_BYTES || !window.tryAcquire(weight(record))) {
        break;
      }
      decode(record);
    }
    if (next <= index) {
      long first = next;
      enqueue(() -> decodeAll(first, index));
    }
  }

  void lead(long term) {
    then(() -> {
      leadingTerm = term;
      machine.onLeading(term);
    });
  }

  void depose() {
    then(this::deposeNow);
  }

  void deposeNow() {
    if (leadingTerm != 0) {
      leadingTerm = 0;
      machine.onDeposed();
    }
  }

  /** Makes the rows durable, and passes on the index of the last entry in them. */
  void flush(LongConsumer flushed) {
    then(() -> {
      Runnable flush = database.flush();
      long index = appliedIndex;
      threads
          .background()
          .execute(() -> {
            flush.run();
            flushed.accept(index);
          });
    });
  }

  /** Replaces the rows with a copy that holds the entries up to the index, if that is news. */
  CompletableFuture<Boolean> adopt(Path copy, long index, Instant purged) {
    var done = new CompletableFuture<Boolean>();
    then(() -> {
      boolean news = index > appliedIndex && leadingTerm == 0;
      if (news) {
        replaceRows(copy, purged);
      }
      done.complete(news);
    });
    return done;
  }

  /** Runs the action on the loop, after all that was passed in before. */
  synchronized void then(Runnable action) {
    if (queued.get() == 0) {
      loop.execute(action);
    } else {
      enqueue(() -> loop.execute(action));
    }
  }

  private void replaceRows(Path copy, Instant purged) {
    try {
      database.flush().run();
      rows.adopt(copy, purged);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot install a copy of the rows", e);
    }
    database = rows.view(writer);
    machine.load(database);
    appliedIndex = database.appliedIndex();
  }

  private void enqueue(Runnable step) {
    queued.incrementAndGet();
    decoder.execute(() -> {
      step.run();
      queued.decrementAndGet();
    });
  }

  private boolean awaitWindow(int bytes) {
    try {
      while (!window.tryAcquire(bytes, 100, TimeUnit.MILLISECONDS)) {
        if (threads.isStopped()) {
          return false;
        }
      }
      return true;
    } catch (InterruptedException e) {
      throw new IllegalStateException("the decoder was interrupted", e);
    }
  }

  private void decodeAll(long first, long last) {
    for (long index = first; index <= last && !threads.isStopped(); index++) {
      // An entry is missing only if a copy of the rows has taken its place.
      LogRecord record = log.read(index);
      if (record != null && awaitWindow(weight(record))) {
        decode(record);
      }
    }
  }

  private void decode(LogRecord record) {
    log.release(record.getIndex());
    Runnable entry = record.hasCommand() ? decode(record.getCommand()) : () -> {};
    loop.execute(() -> {
      if (record.getIndex() > appliedIndex) {
        database.apply(record, entry);
        appliedIndex = record.getIndex();
      }
      window.release(weight(record));
    });
  }

  private Runnable decode(ByteString command) {
    E entry = machine.decode(command);
    disk.raiseFormat(machine.formatOf(entry));
    return () -> machine.apply(entry);
  }

  private static int weight(LogRecord record) {
    return Math.min(record.getSerializedSize(), WINDOW_BYTES);
  }
}
