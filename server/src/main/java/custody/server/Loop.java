package custody.server;

import custody.core.Leader;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one thread that owns a replica's state. What arrives while it is busy becomes one batch. */
final class Loop implements Executor, AutoCloseable {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(Leader.TICK_MS);

  /** A batch's output is sent after this long, even if more input is waiting. */
  private static final long BATCH_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** What the loop does between tasks. */
  interface Chores {
    void tick();

    void flush();

    /** Whether turns should follow each other at once, however busy the loop is. */
    default boolean isRushing() {
      return false;
    }
  }

  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Thread thread = Thread.ofPlatform().name("loop").daemon().unstarted(this::run);
  private final Consumer<Throwable> onFailure;
  private final Stride stride = new Stride(System.nanoTime());
  private @Nullable Chores chores;
  private volatile boolean sleeping;
  private volatile boolean closed;

  /** A task that throws has broken an invariant, so the loop runs nothing after it. */
  Loop(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    thread.start();
  }

  /** Call on the loop. Without chores it sleeps until there is a task. */
  void setChores(@Nullable Chores next) {
    chores = next;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (sleeping) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }

  private void run() {
    try {
      for (long tickAt = System.nanoTime(); !closed; ) {
        long began = System.nanoTime();
        long strideNanos = chores != null && chores.isRushing() ? 0 : stride.nanos();
        runBatch(began + Math.max(BATCH_NANOS, strideNanos));
        if (chores != null) {
          if (System.nanoTime() - tickAt >= 0) {
            tickAt = System.nanoTime() + TICK_NANOS;
            chores.tick();
          }
          chores.flush();
        }
        long ended = System.nanoTime();
        stride.onTurn(began, ended);
        LockSupport.parkNanos(began + strideNanos - ended);
        sleep(chores == null ? Long.MAX_VALUE : tickAt - System.nanoTime());
      }
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  private void runBatch(long untilNanos) {
    Runnable task;
    while (System.nanoTime() - untilNanos < 0 && (task = tasks.poll()) != null) {
      task.run();
    }
  }

  private void sleep(long nanos) {
    sleeping = true;
    if (tasks.isEmpty() && !closed) {
      LockSupport.parkNanos(nanos);
    }
    sleeping = false;
  }
}
