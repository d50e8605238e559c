package custody.client.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * J5: computes queries on a few threads of their own, so that no number of them holds up a step.
 *
 * <p>A query of a job's jars is stopped if it fills the heap, or computes for too long. But Java
 * cannot end a thread, so one that hangs in any other code keeps its thread, and callers repeat it.
 * One job's query and one question therefore get only a share of the threads. Only the worker's
 * thread calls this.
 */
final class QueryRunner implements AutoCloseable {
  private static final int THREADS = 4;

  /** With one, a single job's bad state would bar its question for all other jobs. */
  private static final int THREADS_FOR_A_QUESTION = 2;

  /** The callers of any more are told to ask again. */
  private static final int MOST_WAITING = 1024;

  private static final int WATCH_EVERY_MS = 10;

  private static final String RUNAWAY =
      "the query was stopped, since it was filling the worker's heap: fix it, or ask for less";

  private static final class Call {
    final Task task;
    final Job job;
    long startedMs;
    boolean isHung;
    volatile @Nullable Computed result;

    /** Guarded by this, so that no interrupt reaches the thread's next query. */
    private @Nullable QueryThread thread;

    volatile @Nullable String stopped;

    /** Loading may take longer than one query has, and the next can then use it. */
    volatile boolean isLoaded;

    Call(Task task, Job job) {
      this.task = task;
      this.job = job;
    }

    synchronized void setThread(@Nullable QueryThread computing) {
      if (thread != null) {
        thread.stopped = null;
      }
      thread = computing;
    }

    synchronized void stop(String why) {
      if (thread != null && stopped == null) {
        stopped = why;
        thread.stopped = why;
        thread.interrupt();
      }
    }

    boolean asksLike(Call other) {
      return task.kind().equals(other.task.kind()) && question().equals(other.question());
    }

    String question() {
      return requireNonNull(task.query).getQuestion();
    }
  }

  private final ExecutorService pool = Executors.newCachedThreadPool(QueryThread::new);
  private final ScheduledExecutorService watch =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("query-watch").factory());
  private final QueryCode code = new QueryCode();
  private final Queue<Call> waiting = new ArrayDeque<>();
  private final List<Call> running = new ArrayList<>();
  private final long timeoutMs;
  private final Runnable wake;
  private final Consumer<Computed> onComputed;

  /** {@code wake} is called, on any thread, when it is worth supervising. */
  QueryRunner(Duration timeout, Runnable wake, Consumer<Computed> onComputed) {
    this.timeoutMs = timeout.toMillis();
    this.wake = wake;
    this.onComputed = onComputed;
  }

  void add(Task task, Job job) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(new Call(task, job));
    } else {
      onComputed.accept(new Computed.PutBack(task));
    }
    wake.run();
  }

  /** Hands over the results, gives up on queries that hang, and starts those that have a thread. */
  void supervise(long nowMs) {
    running.removeIf(call -> isOver(call, nowMs));
    waiting.removeIf(call -> isStarted(call, nowMs) || isRefused(call));
  }

  List<String> kindsThatHang() {
    return running.isEmpty()
        ? List.of()
        : running.stream().filter(it -> it.isHung).map(it -> it.task.kind()).distinct().toList();
  }

  @Override
  public void close() {
    pool.shutdownNow();
    watch.shutdownNow();
  }

  private boolean isOver(Call call, long nowMs) {
    Computed result = call.result;
    if (!call.isHung && result != null) {
      onComputed.accept(result);
    } else if (!call.isHung && nowMs - call.startedMs >= timeoutMs) {
      call.isHung = true;
      fail(
          call,
          "the query hung for %d ms: fix it, or raise the worker's step_timeout_ms"
              .formatted(timeoutMs));
    }
    if (call.isHung && call.isLoaded) {
      call.stop("the query hung");
    }
    return result != null;
  }

  private boolean isStarted(Call call, long nowMs) {
    if (isKeptWaiting(call, _ -> true)) {
      return false;
    }
    running.add(call);
    call.startedMs = nowMs;
    pool.execute(() -> compute(call));
    return true;
  }

  private boolean isRefused(Call call) {
    boolean isHopeless = isKeptWaiting(call, it -> it.isHung);
    if (isHopeless) {
      fail(
          call,
          "earlier queries have hung, and keep the threads that this one could have: fix them, and restart the worker");
    }
    return isHopeless;
  }

  /** Whether those of the running calls leave this one no thread. */
  private boolean isKeptWaiting(Call call, Predicate<Call> counts) {
    int all = 0;
    int alike = 0;
    for (Call other : running) {
      if (counts.test(other)) {
        all++;
        if (call.asksLike(other)
            && (++alike == THREADS_FOR_A_QUESTION || other.task.job().equals(call.task.job()))) {
          return true;
        }
      }
    }
    return all >= THREADS;
  }

  private void fail(Call call, String problem) {
    onComputed.accept(new Computed.Failed(call.task, problem));
  }

  private void compute(Call call) {
    call.setThread((QueryThread) Thread.currentThread());
    Computed result;
    try {
      result = computeWatched(call);
    } catch (Throwable e) {
      String problem = "the query threw an exception that itself threw " + e.getClass().getName();
      result = new Computed.Failed(call.task, problem);
    }
    call.setThread(null);
    String stopped = call.stopped;
    if (stopped != null) {
      code.forget(call.job);
      result = new Computed.Failed(call.task, stopped);
    }
    call.result = result;
    wake.run();
  }

  private Computed computeWatched(Call call) {
    var memory = new QueryMemory();
    Runnable check =
        () -> {
          if (memory.isRunaway()) {
            call.stop(RUNAWAY);
          }
        };
    Future<?> watching =
        watch.scheduleWithFixedDelay(check, WATCH_EVERY_MS, WATCH_EVERY_MS, MILLISECONDS);
    try {
      Job job = code.of(call.job);
      call.isLoaded = true;
      Thread.currentThread().setContextClassLoader(job.getClass().getClassLoader());
      Computed result = call.task.compute(job);
      String refusal = JobLoader.refusalOf(job);
      if (refusal == null) {
        return result;
      }
      code.forget(call.job);
      return new Computed.Failed(call.task, refusal);
    } catch (LinkageError e) {
      return new Computed.Failed(call.task, "the query threw " + e);
    } finally {
      watching.cancel(/* mayInterruptIfRunning= */ false);
      // An idle thread would keep a forgotten copy, and all that its classes hold.
      Thread.currentThread().setContextClassLoader(QueryRunner.class.getClassLoader());
    }
  }
}
