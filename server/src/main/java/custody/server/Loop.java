package custody.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import custody.core.Leader;
import custody.transport.Network;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that runs a replica's TCP sockets, Raft and state. The state's work is done in
 * turns: whatever has arrived, and then a flush. Sockets and Raft are served between turns.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A turn reports its own failure.
final class Loop implements Executor, AutoCloseable {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(Leader.TICK_MS);

  /** With no input, only timeouts are left to notice, and none is as short as this. */
  private static final long IDLE_TICK_NANOS = MILLISECONDS.toNanos(50);

  /** A turn's output is sent after this long, even if more input is waiting. */
  private static final long TURN_NANOS = MILLISECONDS.toNanos(2);

  /** What the loop does after a turn's tasks. */
  interface Chores {
    void tick();

    void flush();

    /** Whether ticks must be on time even with no input. */
    boolean isPacing();
  }

  private final EventLoop thread = Network.newLoop("loop");
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean turnIsDue = new AtomicBoolean();
  private final Consumer<Throwable> onFailure;
  private @Nullable Chores chores;
  private @Nullable Future<?> alarm;
  private long tickedNanos = System.nanoTime();
  private volatile boolean closed;

  /** A task that throws has broken an invariant, so the loop runs nothing after it. */
  Loop(Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
  }

  /** For sockets and Raft. What touches the state goes through {@link #execute}. */
  EventLoop thread() {
    return thread;
  }

  /** Call on the loop. Without chores it sleeps until there is a task. */
  void setChores(@Nullable Chores next) {
    chores = next;
  }

  /** Runs the task in the next turn, or later in this one. From any thread. */
  @Override
  public void execute(Runnable task) {
    if (!closed) {
      tasks.add(task);
      if (turnIsDue.compareAndSet(false, true)) {
        thread.execute(this::turn);
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    // Sockets that are closing still have tasks to run.
    thread.shutdownGracefully(100, 1000, MILLISECONDS);
  }

  private void turn() {
    try {
      long began = System.nanoTime();
      Runnable task;
      while (!closed && System.nanoTime() - began < TURN_NANOS && (task = tasks.poll()) != null) {
        task.run();
      }
      if (!closed && chores != null) {
        doChores(chores);
      }
    } catch (RuntimeException | Error e) {
      closed = true;
      onFailure.accept(e);
    }
    turnIsDue.set(false);
    if (!closed && !tasks.isEmpty() && turnIsDue.compareAndSet(false, true)) {
      // Unlike a plain task, a timer waits until the sockets have been polled.
      thread.schedule(this::turn, 0, NANOSECONDS);
    }
  }

  private void doChores(Chores due) {
    long now = System.nanoTime();
    boolean ticks = now - tickedNanos >= TICK_NANOS;
    if (ticks) {
      tickedNanos = now;
      due.tick();
    }
    due.flush();
    if (ticks || alarm == null || alarm.isDone()) {
      if (alarm != null) {
        alarm.cancel(false);
      }
      long wait = due.isPacing() ? TICK_NANOS : IDLE_TICK_NANOS;
      alarm = thread.schedule(() -> execute(() -> {}), wait, NANOSECONDS);
    }
  }
}
