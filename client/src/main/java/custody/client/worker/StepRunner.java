package custody.client.worker;

import com.google.common.base.Suppliers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes the tasks of one kind of job on threads of its own, so that other kinds never wait for
 * it. One thread usually does them all; more join when there is a backlog or a step is slow.
 *
 * <p>Slow steps may keep only some of the threads. Any more are interrupted, and begin again when
 * it is their turn, which does no harm to a pure function. Only the worker's thread calls this.
 *
 * <p>Once a line has lost its threads to steps that hang, its tasks go to a spare runner. That has
 * virtual threads, any number of which may sleep for ever. Only a few, of all kinds together, may
 * compute, or sleep pinned to their {@link CarrierThreads}.
 */
final class StepRunner implements AutoCloseable {
  static final long CHECK_EVERY_MS = 50;
  static final String THREAD_NAME = "step-";

  /** Java cannot end a thread that ignores interrupts, so those count for as long as they run. */
  static final int MAX_THREADS = 320;

  /** For each line. */
  private static final int SLOW_THREADS = 64;

  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** What a virtual thread, whose processor time is unknown, gets of a check beside lost ones. */
  private static final long LEAST_SHARE_MS =
      Math.clamp(CHECK_EVERY_MS * CORES / MAX_THREADS, 1, CHECK_EVERY_MS);

  /** The slow steps of one line. */
  private static final class SlowLine {
    final Backlog.Line of;
    final Queue<Task> waiting = new ConcurrentLinkedQueue<>();
    int running;

    SlowLine(Backlog.Line of) {
      this.of = of;
    }
  }

  private final Job job;
  private final Duration timeout;
  private final CarrierThreads carriers;
  private final Runnable wake;
  private final ExecutorService pool;
  private final Backlog tasks;
  private final Results results;

  /** Null in the spare itself. */
  private final @Nullable StepRunner spare;

  private final List<StepThread> threads = new ArrayList<>();
  private final List<SlowLine> slowLines = Backlog.Line.ALL.stream().map(SlowLine::new).toList();
  private long checkAtMs;
  private long vacancies;

  /** {@code wake} is called, on any thread, when it is worth polling. */
  StepRunner(Job job, Duration timeout, CarrierThreads carriers, Runnable wake) {
    this(job, timeout, carriers, wake, new Results(), /* isSpare= */ false);
  }

  private StepRunner(
      Job job,
      Duration timeout,
      CarrierThreads carriers,
      Runnable wake,
      Results results,
      boolean isSpare) {
    String name = THREAD_NAME + job.kind() + "-";
    this.job = job;
    this.timeout = timeout;
    this.carriers = carriers;
    this.wake = wake;
    this.results = results;
    this.tasks = new Backlog(!isSpare);
    this.spare =
        isSpare ? null : new StepRunner(job, timeout, carriers, wake, results, /* isSpare= */ true);
    this.pool =
        isSpare
            ? Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name(name, 1).factory())
            : Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name(name, 1).factory());
    if (isSpare) {
      carriers.shareWith(threads);
    }
  }

  void add(Task task) {
    tasks.add(task);
  }

  /** Hands over the results that are ready. */
  void collect(Consumer<Computed> onComputed) {
    results.collect(onComputed);
  }

  /** Starts threads for waiting tasks and gives up on hung ones. Returns when to call again. */
  long supervise(long nowMs) {
    long nextMs = superviseOwn(nowMs);
    return spare == null ? nextMs : Math.min(nextMs, spare.supervise(nowMs));
  }

  private long superviseOwn(long nowMs) {
    threads.forEach(this::freePlaceIfDone);
    threads.stream()
        .filter(it -> it.hasEnded() && it.abandoned == null)
        .forEach(StepRunner::noteTime);
    threads.removeIf(thread -> costsNothing(thread) && thread.waitedFor == null);
    if (threads.isEmpty() && !waitsForACarrier()) {
      checkAtMs = nowMs + CHECK_EVERY_MS;
    }
    slowLines.forEach(this::resume);
    if (nowMs >= checkAtMs) {
      checkAtMs = nowMs + CHECK_EVERY_MS;
      // Doubling gets past a crowd of hanging jobs in a few checks.
      vacancies = 0;
      Supplier<StepClock.Crowd> crowd = Suppliers.memoize(this::crowd);
      threads.forEach(thread -> check(thread, crowd));
      vacancies = Math.max(vacancies, countMoving() < CORES ? 1 : 0);
      slowLines.forEach(this::giveUpIfNoThreadIsLeft);
    }
    if (!tasks.hasWork()) {
      vacancies = 0;
    } else {
      vacancies = Math.max(vacancies, countMoving() == 0 ? 1 : 0);
      for (; vacancies > 0 && mayHire(); vacancies--) {
        hire(null);
      }
    }
    return threads.isEmpty() && !waitsForACarrier() ? Long.MAX_VALUE : checkAtMs;
  }

  /** Other kinds may hold them all, and then a spare has work and no thread. */
  private boolean waitsForACarrier() {
    return spare == null
        && (tasks.hasWork() || slowLines.stream().anyMatch(line -> !line.waiting.isEmpty()));
  }

  private boolean costsNothing(StepThread thread) {
    return thread.hasEnded() || (spare == null && thread.abandoned != null && !thread.isRunnable());
  }

  private boolean mayHire() {
    return threads.size() < MAX_THREADS
        && (spare != null || !carriers.areAllTakenBy(StepRunner::needsACarrier));
  }

  /** Between steps a thread may wait for a lock, but only for a moment. */
  private static boolean needsACarrier(StepThread thread) {
    return thread.isRunnable() || (!thread.hasEnded() && thread.call() == null);
  }

  /** Names the jobs that are ending the process. */
  void findExits() {
    if (spare != null) {
      spare.findExits();
    }
    for (StepThread thread : threads) {
      StepThread.Call call = thread.call();
      if (call != null && thread.isExiting()) {
        answer(new Computed.Fatal(call.task(), call.name() + " called System.exit"));
      }
    }
  }

  @Override
  public void close() {
    tasks.clear();
    pool.shutdownNow();
    if (spare != null) {
      spare.close();
    }
  }

  /** Counts checks rather than reading a clock, so a paused process does not blame its jobs. */
  @SuppressWarnings("ReferenceEquality") // Equal calls are still two calls.
  private void check(StepThread thread, Supplier<StepClock.Crowd> crowd) {
    StepThread.Call call = thread.call();
    boolean isBusy = spare == null && thread.isRunnable();
    thread.busyMs = isBusy && thread.stuckMs > 0 ? thread.busyMs + CHECK_EVERY_MS : 0;
    if (thread.abandoned != null) {
      thread.stuckMs += CHECK_EVERY_MS;
      return;
    }
    thread.stuckMs = call != null && call == thread.lastSeen ? thread.stuckMs + CHECK_EVERY_MS : 0;
    if (thread.stuckMs == 0) {
      noteTime(thread);
    }
    thread.lastSeen = call;
    if (call == null || thread.stuckMs == 0) {
      return;
    }
    if (thread.clock == null) {
      thread.clock = new StepClock(call.thread());
    }
    StepClock clock = thread.clock;
    clock.tick(isBusy ? LEAST_SHARE_MS : CHECK_EVERY_MS, crowd.get());
    vacancies++;
    Task task = call.task();
    if (clock.hasOutlasted(timeout.toMillis())) {
      if (thread.abandon(task)) {
        thread.stuckMs = timeout.toMillis();
        String problem =
            "%s hung for %d ms: fix it, or raise the worker's step_timeout_ms"
                .formatted(call.name(), timeout.toMillis());
        answer(new Computed.Failed(task, problem));
      }
    } else if (thread.waitedFor == null) {
      answer(new Computed.Slow(task));
      SlowLine line = lineOf(task);
      if (line.running < SLOW_THREADS) {
        line.running++;
        thread.waitedFor = task;
      } else if (clock.takenMs() >= CHECK_EVERY_MS + 2 * task.run.longestStepMs) {
        // Otherwise it is slow only for want of a core, or no slower than it has been before.
        thread.wasPutOff = true;
        thread.putOff(task, clock.takenMs() > 2 * CHECK_EVERY_MS);
      }
    }
  }

  private StepClock.Crowd crowd() {
    long steps = threads.stream().filter(it -> it.abandoned == null && it.call() != null).count();
    boolean hasBusyHelpers = StepClock.hasBusyHelpers(job, carriers.count(StepThread::isRunnable));
    return new StepClock.Crowd((int) steps, hasBusyHelpers, this::isInAStep);
  }

  private boolean isInAStep(long threadId) {
    return threadId > 0
        && threads.stream()
            .filter(thread -> thread.abandoned == null)
            .map(StepThread::call)
            .anyMatch(call -> call != null && call.thread() == threadId);
  }

  /** Call it once the call that was last seen has ended. */
  private static void noteTime(StepThread thread) {
    if (thread.clock != null && thread.lastSeen != null && !thread.wasPutOff) {
      RunningJob run = thread.lastSeen.task().run;
      run.longestStepMs = Math.max(run.longestStepMs, thread.clock.takenMs());
    }
    thread.clock = null;
    thread.wasPutOff = false;
  }

  private void freePlaceIfDone(StepThread thread) {
    if (thread.waitedFor != null && !thread.has(thread.waitedFor)) {
      lineOf(thread.waitedFor).running--;
      thread.waitedFor = null;
    }
  }

  private void resume(SlowLine line) {
    while (!line.waiting.isEmpty()
        && line.running < SLOW_THREADS
        && mayHire()
        && tasks.tryStart(line.waiting.element())) {
      line.running++;
      hire(line.waiting.remove());
    }
  }

  private void giveUpIfNoThreadIsLeft(SlowLine line) {
    if (spare == null ? hasLostItsCarriers() : hasLostTheThreadsOf(line.of)) {
      tasks.moveTo(line.of, line.waiting);
      for (Task task = line.waiting.poll(); task != null; task = line.waiting.poll()) {
        if (spare == null || CarrierThreads.BUDGET == 0) {
          answer(new Computed.Stalled(task, 0));
        } else {
          answer(new Computed.Slow(task));
          spare.add(task);
        }
      }
    }
  }

  /** A thread that was interrupted only just now may yet come back, so it is not lost. */
  private boolean hasLostTheThreadsOf(Backlog.Line line) {
    long lost = 0;
    long lostToNewcomers = 0;
    for (StepThread thread : threads) {
      if (thread.abandoned != null && thread.stuckMs >= 2 * timeout.toMillis()) {
        lost++;
        lostToNewcomers += thread.abandoned.line.isOfNewcomers() ? 1 : 0;
      }
    }
    return lost == MAX_THREADS || lostToNewcomers >= line.mostNewcomers;
  }

  private boolean hasLostItsCarriers() {
    return carriers.areAllTakenBy(it -> it.busyMs >= timeout.toMillis());
  }

  private long countMoving() {
    return threads.stream()
        .filter(thread -> thread.stuckMs == 0 && thread.waitedFor == null)
        .count();
  }

  private void hire(@Nullable Task slow) {
    var thread = new StepThread(job, tasks, results, task -> lineOf(task).waiting.add(task), wake);
    thread.waitedFor = slow;
    threads.add(thread);
    thread.start(pool, slow);
  }

  private SlowLine lineOf(Task task) {
    return slowLines.get(Backlog.Line.ALL.indexOf(task.line));
  }

  private void answer(Computed result) {
    results.add(result);
    wake.run();
  }
}
