package custody.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.core.Leader;
import custody.transport.Network;
import io.netty.channel.EventLoop;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a replica's TCP sockets, Raft and state. The state's work is done in turns, one at a time:
 * whatever has arrived, and then a flush. Usually one thread does it all, and serves sockets and
 * Raft between turns, so that a lone move wakes no other. While the state is {@linkplain Busyness
 * busy}, its turns have a second thread. Backlogs are worked off {@linkplain #inSpareTime in the
 * turns that have no input}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A turn reports its own failure.
final class Loop implements Executor, AutoCloseable {
  private static final long TICK_NANOS = MILLISECONDS.toNanos(Leader.TICK_MS);

  /** A turn's output is sent after this long, even if more input is waiting. */
  private static final long TURN_NANOS = MILLISECONDS.toNanos(2);

  /** Input that never pauses leaves backlogs one turn in so many. */
  static final int MOST_TURNS_WITHOUT_SPARE_WORK = 16;

  /** A task that only causes a turn, and does not count as input. */
  @SuppressWarnings("UnnecessaryLambda") // It is known by its identity.
  private static final Runnable NO_INPUT = () -> {};

  /** Raft waits for a turn that takes this long, so that a replica which hangs falls silent. */
  private static final int HUNG_MS = 100;

  /** Far longer than any turn or collection on a starved machine, since a probe may restart it. */
  private static final Duration HUNG_FOR_GOOD = Duration.ofSeconds(30);

  /** What the loop does after a turn's tasks. */
  interface Chores {
    void tick();

    void flush();

    /** Whether it needs ticks more often than the replica gives them. */
    boolean isPacing();
  }

  private final EventLoop thread = Network.newLoop("loop");
  private final Executor second =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().daemon().name("turns").factory());
  private final Busyness busyness;
  private final Lock inTurn = new ReentrantLock(/* fair= */ true);
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> spareWork = new ArrayDeque<>();
  private final AtomicBoolean turnIsDue = new AtomicBoolean();
  private final Consumer<Throwable> onFailure;
  private @Nullable Chores chores;
  private int turnsWithoutSpareWork;
  private boolean isTickDue;
  private boolean isAlarmSet;
  private volatile boolean isOnSecond;
  private volatile boolean mayUseSecond = true;
  private volatile long turnBeganNanos;
  private boolean isWatched;
  private volatile boolean closed;
  private volatile long aliveNanos = System.nanoTime();

  /** A task that throws has broken an invariant, so the loop runs nothing after it. */
  Loop(Consumer<Throwable> onFailure) {
    this(onFailure, ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime);
  }

  Loop(Consumer<Throwable> onFailure, LongSupplier threadCpuNanos) {
    this.onFailure = onFailure;
    this.busyness = new Busyness(threadCpuNanos);
    thread.scheduleWithFixedDelay(() -> aliveNanos = System.nanoTime(), 1, 1, SECONDS);
  }

  /** For sockets and Raft. What touches the state goes through {@link #execute}. */
  EventLoop thread() {
    return thread;
  }

  /** Whether its thread has long been stuck, in a task or behind the second's. From any thread. */
  boolean isHung() {
    return isHungAt(System.nanoTime());
  }

  boolean isHungAt(long nanos) {
    return nanos - aliveNanos > HUNG_FOR_GOOD.toNanos();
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
        (isOnSecond ? second : thread).execute(this::turn);
      }
    }
  }

  /** From any thread. */
  void askForTurn() {
    execute(NO_INPUT);
  }

  /** Runs a slice of a backlog once all input has been taken and flushed. Call in a turn. */
  void inSpareTime(Runnable slice) {
    spareWork.add(slice);
  }

  /** Once this returns, no turn runs beside Raft's tasks, so one of those may close the state. */
  void keepToOneThread() {
    mayUseSecond = false;
    var done = new CountDownLatch(1);
    second.execute(done::countDown);
    var _ = Uninterruptibles.awaitUninterruptibly(done, 5, SECONDS);
  }

  @Override
  public void close() {
    closed = true;
    // Sockets that are closing still have tasks to run.
    thread.shutdownGracefully(100, 1000, MILLISECONDS);
  }

  private void turn() {
    if (!mayUseSecond && !thread.inEventLoop()) {
      thread.execute(this::turn);
      return;
    }
    custody.transport.Diag.count("turns");
    inTurn.lock();
    try {
      long began = System.nanoTime();
      turnBeganNanos = began;
      busyness.beforeTurn(began);
      boolean hadInput = runTasks(began + TURN_NANOS);
      if (!closed
          && !spareWork.isEmpty()
          && (!hadInput || ++turnsWithoutSpareWork >= MOST_TURNS_WITHOUT_SPARE_WORK)) {
        doSpareWork(began + TURN_NANOS);
      }
      if (!closed && chores != null) {
        doChores(chores);
      }
      if (!spareWork.isEmpty()) {
        askForTurn();
      }
      busyness.afterTurn(System.nanoTime());
      chooseThread();
    } catch (RuntimeException | Error e) {
      closed = true;
      onFailure.accept(e);
    } finally {
      inTurn.unlock();
    }
    turnIsDue.set(false);
    if (!closed && !tasks.isEmpty() && turnIsDue.compareAndSet(false, true)) {
      if (isOnSecond) {
        second.execute(this::turn);
      } else {
        // Unlike a plain task, a timer waits until the sockets have been polled.
        thread.schedule(this::turn, 0, NANOSECONDS);
      }
    }
  }

  /** Returns whether any was input. */
  @SuppressWarnings("ReferenceEquality") // It is a marker.
  private boolean runTasks(long untilNanos) {
    boolean hadInput = false;
    for (Runnable task; !closed && (task = tasks.poll()) != null; ) {
      task.run();
      hadInput |= task != NO_INPUT;
      if (hadInput && System.nanoTime() - untilNanos >= 0) {
        break;
      }
    }
    return hadInput;
  }

  private void doSpareWork(long untilNanos) {
    turnsWithoutSpareWork = 0;
    do {
      spareWork.remove().run();
    } while (!spareWork.isEmpty() && tasks.isEmpty() && System.nanoTime() - untilNanos < 0);
  }

  private void chooseThread() {
    isOnSecond = mayUseSecond && busyness.isBusy();
    if (isOnSecond && thread.inEventLoop() && !isWatched) {
      watchSecond();
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // It only waits for the turn to end.
  private void watchSecond() {
    if (System.nanoTime() - turnBeganNanos > MILLISECONDS.toNanos(HUNG_MS)) {
      inTurn.lock();
      inTurn.unlock();
    }
    isWatched = isOnSecond;
    if (isWatched) {
      thread.schedule(this::watchSecond, HUNG_MS, MILLISECONDS);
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
