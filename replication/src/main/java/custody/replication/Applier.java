package custody.replication;

import com.google.protobuf.ByteString;
import custody.replication.rows.RowStore;
import custody.replication.rows.WriteBehind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Carries Raft's decisions to the state machine on the loop, in the order that they were made. */
final class Applier<E> {
  /** Decoding this much costs less than waking another thread to do it. */
  private static final int INLINE_BYTES = 16 << 10;

  /** How far decoding may run ahead of the loop. */
  private static final int WINDOW_BYTES = 16 << 20;

  private final StateMachine<E> machine;
  private final RowStore rows;
  private final Threads threads;
  private final Executor loop;
  private final Executor decoder;
  private final Executor writer;
  private final AtomicInteger queued = new AtomicInteger();
  private final Semaphore window = new Semaphore(WINDOW_BYTES);
  private WriteBehind database;
  private volatile long appliedIndex;
  private volatile long leadingTerm;

  Applier(StateMachine<E> machine, RowStore rows, Threads threads) {
    this.machine = machine;
    this.rows = rows;
    this.threads = threads;
    loop = threads.loop();
    decoder = threads.serial("decoder");
    writer = threads.serial("writer");
    database = rows.view(writer);
    appliedIndex = database.appliedIndex();
  }

  long appliedIndex() {
    return appliedIndex;
  }

  /** The term in which the state machine has been told that it leads, or 0. */
  long leadingTerm() {
    return leadingTerm;
  }

  void load() {
    then(() -> machine.load(database));
  }

  /** Applies a command, unless the rows hold it already. A backlog stays on disk until its turn. */
  synchronized void apply(long index, int bytes, Supplier<ByteString> command) {
    if (index <= appliedIndex) {
      return;
    }
    if (bytes <= INLINE_BYTES && queued.get() == 0 && window.tryAcquire(bytes)) {
      decode(index, bytes, command);
      return;
    }
    enqueue(() -> {
      if (awaitWindow(bytes)) {
        decode(index, bytes, command);
      }
    });
  }

  /** Passes over an entry that is Raft's own. */
  void skip(long index) {
    then(() -> run(index, () -> {}));
  }

  void lead(long term) {
    then(() -> {
      leadingTerm = term;
      machine.onLeading(term);
    });
  }

  void depose() {
    then(() -> {
      if (leadingTerm != 0) {
        leadingTerm = 0;
        machine.onDeposed();
      }
    });
  }

  /** Completes with an applied index that is durable, and covers all that was passed in before. */
  CompletableFuture<Long> flush() {
    var turn = new CompletableFuture<Boolean>();
    var flushed = turn.thenCompose(_ -> database.flush(threads.background()));
    then(() -> turn.complete(true));
    return flushed;
  }

  /** Replaces the rows with a copy that holds the entries up to the index, if that is news. */
  CompletableFuture<Boolean> adopt(Path copy, long index) {
    var done = new CompletableFuture<Boolean>();
    then(() -> {
      boolean news = index > appliedIndex;
      if (news) {
        replaceRows(copy);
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

  private void replaceRows(Path copy) {
    try {
      database.flush(Runnable::run).join();
      rows.adopt(copy);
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

  private void decode(long index, int bytes, Supplier<ByteString> command) {
    E entry = machine.decode(command.get());
    loop.execute(() -> {
      run(index, () -> machine.apply(entry));
      window.release(bytes);
    });
  }

  private void run(long index, Runnable entry) {
    if (index > appliedIndex) {
      database.apply(index, entry);
      appliedIndex = index;
    }
  }
}
