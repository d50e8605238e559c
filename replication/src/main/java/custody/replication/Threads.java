package custody.replication;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A replica's threads. The first task to throw stops them all: no later task runs. */
final class Threads {
  private static final long IDLE_SECONDS = 10;

  private final int number;
  private final Executor loop;
  private final Consumer<Throwable> onFailure;
  private final AtomicBoolean stopped = new AtomicBoolean();
  private final List<ThreadPoolExecutor> pools = new CopyOnWriteArrayList<>();
  private final EventLoop raft;
  private final Executor background;

  Threads(int number, EventLoop raft, Executor loop, Consumer<Throwable> onFailure) {
    this.number = number;
    this.loop = guarded(loop);
    this.onFailure = onFailure;
    this.raft = raft;
    background =
        own(
            new ThreadPoolExecutor(
                0, Integer.MAX_VALUE, 1, SECONDS, new SynchronousQueue<>(), named("background")));
  }

  /** Runs the state machine's tasks. */
  Executor loop() {
    return loop;
  }

  /** Runs a task on the thread that owns Raft and the links, and syncs the log. */
  void onRaft(Runnable task) {
    if (!isStopped()) {
      raft.execute(guard(task));
    }
  }

  /** Runs a task that calls nothing back: at once, if this is the Raft thread. */
  void nowOnRaft(Runnable task) {
    if (raft.inEventLoop()) {
      task.run();
    } else {
      onRaft(task);
    }
  }

  /** Runs a task on the Raft thread even if the replica has stopped, after any that is running. */
  Future<?> lastOnRaft(Runnable task) {
    return raft.submit(task);
  }

  /** Runs a task on the Raft thread, once that has read its sockets again. */
  @SuppressWarnings("FutureReturnValueIgnored") // The guard reports failures.
  void afterInput(Runnable task) {
    // Unlike a plain task, one that is scheduled never runs in the present turn.
    raft.schedule(() -> onRaft(task), 0, NANOSECONDS);
  }

  Future<?> after(Duration delay, Runnable task) {
    return raft.schedule(guard(task), delay.toNanos(), NANOSECONDS);
  }

  /** Repeats a task on the Raft thread. A pause or a slow sync is not made up for. */
  @SuppressWarnings("FutureReturnValueIgnored") // The guard reports failures.
  void repeat(Duration period, Runnable task) {
    onRaft(() -> {
      task.run();
      raft.schedule(() -> repeat(period, task), period.toNanos(), NANOSECONDS);
    });
  }

  /** For slow work, of which each caller bounds its own. */
  Executor background() {
    return background;
  }

  /** A thread that exists only while it has work. */
  Executor serial(String name) {
    var pool =
        new ThreadPoolExecutor(
            1, 1, IDLE_SECONDS, SECONDS, new LinkedBlockingQueue<>(), named(name));
    pool.allowCoreThreadTimeOut(true);
    // Tasks still run after a failure, since the loop may be waiting for one.
    pool.setRejectedExecutionHandler((task, _) -> task.run());
    pools.add(pool);
    return task -> pool.execute(() -> runReporting(task));
  }

  boolean isStopped() {
    return stopped.get();
  }

  void fail(Throwable cause) {
    if (stopped.compareAndSet(false, true)) {
      onFailure.accept(cause);
    }
  }

  /** Lets running tasks finish. They are not interrupted, which would close their files. */
  void stop() {
    stopped.set(true);
    pools.forEach(ThreadPoolExecutor::shutdown);
  }

  void awaitStopped(Duration limit) {
    for (var pool : pools) {
      var _ = Uninterruptibles.awaitTerminationUninterruptibly(pool, limit);
    }
  }

  private Executor own(ThreadPoolExecutor pool) {
    pool.setRejectedExecutionHandler(new DiscardPolicy());
    pools.add(pool);
    return guarded(pool);
  }

  private Executor guarded(Executor executor) {
    return task -> {
      if (!isStopped()) {
        executor.execute(guard(task));
      }
    };
  }

  private Runnable guard(Runnable task) {
    return () -> {
      if (!isStopped()) {
        runReporting(task);
      }
    };
  }

  private void runReporting(Runnable task) {
    try {
      task.run();
    } catch (Throwable t) {
      fail(t);
    }
  }

  private ThreadFactory named(String name) {
    return Thread.ofPlatform().name(name + "-" + number).daemon().factory();
  }
}
