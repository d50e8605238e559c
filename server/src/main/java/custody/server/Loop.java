package custody.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import custody.core.Leader;
import custody.transport.Network;
import io.netty.channel.EventLoop;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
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

  /** A turn's output is sent after this long, even if more input is waiting. */
  private static final long TURN_NANOS = MILLISECONDS.toNanos(2);

  /** What the loop does after a turn's tasks. */
  interface Chores {
    void tick();

    void flush();

    /** Whether it needs ticks more often than the replica gives them. */
    boolean isPacing();
  }

  private final EventLoop thread = Network.newLoop("loop");
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean turnIsDue = new AtomicBoolean();
  private final Consumer<Throwable> onFailure;
  private @Nullable Chores chores;
  private boolean isTickDue;
  private boolean isAlarmSet;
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

  /** Has this turn end with a tick. Call in a task. */
  void tick() {
    isTickDue = true;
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
    if (isTickDue) {
      isTickDue = false;
      due.tick();
    }
    due.flush();
    if (!isAlarmSet && due.isPacing()) {
      isAlarmSet = true;
      thread.schedule(() -> execute(this::onAlarm), TICK_NANOS, NANOSECONDS);
    }
  }

  private void onAlarm() {
    isAlarmSet = false;
    tick();
  }
}
