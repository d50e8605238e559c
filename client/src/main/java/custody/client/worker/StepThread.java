package custody.client.worker;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread's turn at a backlog. It stands in for the job, to see each call begin. */
final class StepThread implements LiveJob {
  private static final int RESULTS_PER_WAKE = 512;

  /** An upgrade has the number -1. */
  record Call(Task task, long number, long thread) {
    String name() {
      return number > 0 ? "step " + number : "the upgrade";
    }
  }

  private final Job job;
  private final Backlog tasks;
  private final Results results;
  private final Consumer<Task> onPutOff;
  private final Runnable wake;

  private volatile @Nullable Thread thread;
  private volatile @Nullable Call call;
  private volatile boolean ended;
  private @Nullable Task computing;

  // Guarded by this.
  private @Nullable Task unanswered;
  private boolean interrupted;
  private boolean wasSlow;

  // Only the supervisor uses these.
  @Nullable Call lastSeen;
  long stuckMs;
  boolean wasPutOff;

  /** How long it has been stuck without being seen asleep. */
  long busyMs;

  /** Of the call that was last seen, once it has been seen twice. */
  @Nullable StepClock clock;

  /** The task that may keep this thread until its time is up. */
  @Nullable Task waitedFor;

  /** The task that this thread was told to give up. It takes no other. */
  @Nullable Task abandoned;

  StepThread(Job job, Backlog tasks, Results results, Consumer<Task> onPutOff, Runnable wake) {
    this.onPutOff = onPutOff;
    this.job = job;
    this.tasks = tasks;
    this.results = results;
    this.wake = wake;
  }

  void start(Executor threads, @Nullable Task first) {
    begin(first);
    threads.execute(() -> drain(first));
  }

  boolean hasEnded() {
    return ended;
  }

  /** Whether it has a core or waits for one. */
  boolean isRunnable() {
    Thread running = thread;
    return !ended && (running == null || running.getState() == Thread.State.RUNNABLE);
  }

  synchronized boolean has(Task task) {
    return task.equals(unanswered);
  }

  @Nullable Call call() {
    return call;
  }

  /** Interrupts the task, so that it is computed again later: as a slow one, if it surely is. */
  synchronized void putOff(Task task, boolean isSlow) {
    Thread running = thread;
    if (has(task) && running != null) {
      interrupted = true;
      wasSlow = isSlow;
      running.interrupt();
    }
  }

  /** Interrupts the task for good. Returns false if it has just ended. */
  synchronized boolean abandon(Task task) {
    if (!has(task)) {
      return false;
    }
    putOff(task, true);
    unanswered = null;
    abandoned = task;
    return true;
  }

  /** Whether its job has called {@code System.exit}, which waits for the shutdown hooks. */
  boolean isExiting() {
    Thread running = thread;
    return running != null
        && Arrays.stream(running.getStackTrace())
            .anyMatch(frame ->
                frame.getClassName().equals("java.lang.Runtime")
                    && frame.getMethodName().equals("exit"));
  }

  private void drain(@Nullable Task first) {
    thread = Thread.currentThread();
    Thread.currentThread().setContextClassLoader(job.getClass().getClassLoader());
    try {
      Task task = first == null ? tasks.poll() : first;
      for (int done = 1; task != null && compute(task); done++) {
        if (done % RESULTS_PER_WAKE == 0) {
          wake.run();
        }
        task = results.areTooMany() ? null : tasks.poll();
      }
    } finally {
      synchronized (this) {
        thread = null; // It goes back to the pool, where no interrupt may follow it.
      }
      ended = true;
      wake.run();
    }
  }

  private boolean compute(Task task) {
    computing = task;
    begin(task);
    Computed result;
    try {
      result = task.compute(this);
    } catch (Throwable e) {
      String problem = "a step threw an exception that itself threw " + e.getClass().getName();
      result = new Computed.Failed(task, problem);
    }
    call = null;
    tasks.onEnded(task);
    return end(task, result);
  }

  private synchronized void begin(@Nullable Task task) {
    unanswered = task;
  }

  /** An interrupt may change a step's result, so none is believed. One that ended was not hung. */
  private synchronized boolean end(Task task, Computed result) {
    if (!has(task)) {
      return false;
    }
    unanswered = null;
    if (!interrupted) {
      results.add(result);
    } else if (wasSlow || result instanceof Computed.Failed) {
      onPutOff.accept(task);
    } else {
      tasks.add(task);
    }
    interrupted = false;
    Thread.interrupted(); // The next job must not see the flag.
    return true;
  }

  @Override
  public String kind() {
    return job.kind();
  }

  @Override
  public Step step(ByteString state, long number) throws Exception {
    onCall(number);
    return vouched(job.step(state, number));
  }

  @Override
  public Step step(ByteString state, StepContext context) throws Exception {
    onCall(context.number());
    return vouched(((LiveJob) job).step(state, context));
  }

  @Override
  public ByteString upgrade(ByteString state, int fromVersion) throws Exception {
    onCall(-1);
    return vouched(job.upgrade(state, fromVersion));
  }

  private <T> T vouched(T result) {
    String refusal = JobLoader.refusalOf(job);
    if (refusal != null) {
      throw new LinkageError(refusal);
    }
    return result;
  }

  private void onCall(long number) {
    call =
        computing == null ? null : new Call(computing, number, Thread.currentThread().threadId());
  }
}
