package custody.client.deliver;

import com.google.common.collect.TreeMultiset;
import custody.api.AnswerForJob;
import custody.api.DelayedJob;
import custody.api.Payment;
import custody.api.StepOfJob;
import custody.client.deliver.JobQueue.Source;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The payments that have been read and lack a final answer, by job, in bounded memory.
 *
 * <p>A job that keeps failing would stop the place, and fill that memory. So it is <b>delayed</b>:
 * the sink logs its first unanswered step, its payments are dropped, and the place goes on without
 * it. They are read again, a few at a time, until the job has caught up.
 */
final class Queues {
  /** About 60,000 payments of the usual size. */
  static final long LEDGER_BYTES = 48 << 20;

  static final long DELAYED_BYTES = 16 << 20;

  /** A job with less behind its first step is not what fills the memory. */
  private static final int LONG_QUEUE_BYTES = 48 << 10;

  /** Each takes about 250 bytes. Past this, a failing job holds up the rest. */
  private static final int MOST_DELAYED = 1_000_000;

  private static final int DELAY_AFTER_FAILURES = 3;
  private static final int FIRST_RETRY_MS = 200;
  private static final int LAST_RETRY_MS = 30_000;

  /** A delayed job has at most so many steps in memory, and fewer if they are big. */
  private static final int FEW_STEPS = 64;

  private static final int FEW_PAYMENTS = 256;

  /** What parsed objects take beside their bytes. */
  private static final int STEP_BYTES = 400;

  private static final int PAYMENT_BYTES = 300;

  private final Notes notes;
  private final Map<String, JobQueue> byJob = new HashMap<>();
  private final Map<String, JobQueue> released = new HashMap<>();

  /** Jobs whose later released steps must wait, since an earlier one failed in this round. */
  private final Set<String> failedReleases = new HashSet<>();

  /** The sequences of the steps in the queues whose source is the ledger, in order. */
  private final SequencedSet<Long> unanswered = new LinkedHashSet<>();

  private final Queue<JobQueue> toPost = new ArrayDeque<>();
  private final Queue<JobQueue> toRead = new ArrayDeque<>();
  private final Queue<JobQueue> toRetry =
      new PriorityQueue<>(Comparator.comparingLong(queue -> queue.retryAtMs));

  /** Each delayed job's {@link JobQueue#waitsSinceMs}. */
  private final TreeMultiset<Long> delayedSinceMs = TreeMultiset.create();

  private final long mostLedgerBytes;
  private final long mostOtherBytes;
  private long lastRead;
  private long ledgerBytes;
  private long otherBytes;

  /** It takes this share of the memory that one shard may have, from 0 to 1. */
  Queues(Notes notes, long through, double share) {
    this.notes = notes;
    mostLedgerBytes = (long) (share * LEDGER_BYTES);
    mostOtherBytes = (long) (share * DELAYED_BYTES);
    lastRead = through;
  }

  long lastRead() {
    return lastRead;
  }

  /** The place: every payment through this sequence has its answer, or is of a delayed job. */
  long through() {
    return unanswered.isEmpty() ? lastRead : unanswered.getFirst() - 1;
  }

  boolean isFull() {
    return ledgerBytes >= mostLedgerBytes;
  }

  /** When the sink took the oldest step of a delayed job that lacks an answer, or 0. */
  long oldestDelayedMs() {
    return delayedSinceMs.isEmpty() ? 0 : delayedSinceMs.elementSet().first();
  }

  long bytes() {
    return ledgerBytes + otherBytes;
  }

  /** Takes a job that an earlier turn delayed. Call it before any step is added. */
  void addDelayed(DelayedJob delayed) {
    var queue = new JobQueue(delayed.getJob(), Source.DELAYED);
    queue.nextStep = delayed.getStep();
    queue.lastStep = delayed.getLastStep();
    queue.failures = delayed.getProblem().isEmpty() ? 0 : 1;
    queue.waitsSinceMs = delayed.getSinceMs();
    byJob.put(queue.job, queue);
    delayedSinceMs.add(queue.waitsSinceMs);
    goOn(queue);
    sealIfFull();
  }

  /** Takes the ledger's next step. */
  void add(Payment step) {
    lastRead = step.getSequence();
    JobQueue queue = byJob.get(step.getJob());
    if (queue != null && queue.source == Source.DELAYED) {
      queue.lastStep = Math.max(queue.lastStep, step.getStep());
      if (queue.failures == 0 && queue.steps.size() < FEW_STEPS && otherBytes < mostOtherBytes) {
        addIfNext(queue, step);
      }
    } else if (step.getEffectsCount() > 0) {
      queue = byJob.computeIfAbsent(step.getJob(), job -> new JobQueue(job, Source.LEDGER));
      unanswered.add(step.getSequence());
      push(queue, step);
    }
    if (queue != null && !queue.isBusy) {
      goOn(queue);
    }
  }

  private void addIfNext(JobQueue delayed, Payment step) {
    if (step.getStep() == delayed.nextStep && step.getStep() <= delayed.lastStep) {
      delayed.nextStep++;
      delayed.readLimit = Math.clamp(FEW_PAYMENTS / (step.getEffectsCount() + 1), 1, FEW_STEPS);
      if (step.getEffectsCount() > 0) {
        push(delayed, step);
      }
    }
  }

  /** A delayed job whose next steps must be read and given to {@link #onRead}, if there is room. */
  @Nullable JobQueue nextToRead() {
    return otherBytes < mostOtherBytes ? toRead.poll() : null;
  }

  void onRead(JobQueue delayed, List<Payment> steps, long nowMs) {
    steps.forEach(step -> addIfNext(delayed, step));
    if (steps.isEmpty() && delayed.steps.isEmpty()) {
      retry(delayed, nowMs + FIRST_RETRY_MS);
    } else {
      goOn(delayed);
      sealIfFull();
    }
  }

  boolean hasReleased() {
    return !released.isEmpty();
  }

  /** Returns whether some released step failed in the round that this ends. */
  boolean endRoundOfReleased() {
    boolean failed = !failedReleases.isEmpty();
    failedReleases.clear();
    return failed;
  }

  void addReleased(Payment step) {
    if (!failedReleases.contains(step.getJob())) {
      JobQueue queue =
          released.computeIfAbsent(step.getJob(), job -> new JobQueue(job, Source.RELEASED));
      push(queue, step);
      if (!queue.isBusy) {
        goOn(queue);
      }
    }
  }

  /** A queue whose first step must be posted. It is then owed one of the next three calls. */
  @Nullable JobQueue nextToPost() {
    return toPost.poll();
  }

  /** Every payment of the first step has its final answer. */
  void onDelivered(JobQueue queue) {
    Payment step = queue.steps.remove();
    forget(queue, step);
    queue.answered = null;
    queue.failures = 0;
    if (queue.source == Source.RELEASED) {
      notes.addDelivered(StepOfJob.newBuilder().setJob(queue.job).setStep(step.getStep()).build());
    } else if (queue.source == Source.DELAYED) {
      noteDelayed(queue, step.getStep() + 1, "");
    }
    goOn(queue);
    sealIfFull();
  }

  /** The first step is too large for one request, and has payments left to post. */
  void onPartDelivered(JobQueue queue) {
    goOn(queue);
  }

  /**
   * @param isToBlame false if another job in the same request may be the cause
   */
  void onFailed(JobQueue queue, String problem, boolean isToBlame, long nowMs) {
    queue.failures++;
    if (!isToBlame) {
      goOn(queue);
      return;
    }
    long step = queue.steps.element().getStep();
    if (queue.failures >= DELAY_AFTER_FAILURES && queue.source == Source.RELEASED) {
      dropAllBut(0, queue);
      released.remove(queue.job);
      failedReleases.add(queue.job);
      return;
    } else if (queue.source == Source.DELAYED
        || (queue.failures >= DELAY_AFTER_FAILURES && delayedSinceMs.size() < MOST_DELAYED)) {
      delay(queue, 0);
      noteDelayed(queue, step, problem);
    }
    long waitMs = (long) FIRST_RETRY_MS << Math.min(queue.failures - 1, Integer.SIZE);
    retry(queue, nowMs + Math.min(waitMs, LAST_RETRY_MS));
    sealIfFull();
  }

  /** Delays the job whose later steps take most memory: it pays faster than the bank answers. */
  void delayLongest() {
    // Its first step is kept, and then counts with those of delayed jobs.
    if (delayedSinceMs.size() >= MOST_DELAYED || otherBytes >= 2 * mostOtherBytes) {
      return;
    }
    byJob.values().stream()
        .filter(it -> it.source == Source.LEDGER && bytesBehindFirst(it) > LONG_QUEUE_BYTES)
        .max(Comparator.comparingLong(Queues::bytesBehindFirst))
        .ifPresent(queue -> {
          // Its first step may be at the bank.
          delay(queue, 1);
          noteDelayed(queue, queue.steps.element().getStep(), "");
          sealIfFull();
        });
  }

  private static long bytesBehindFirst(JobQueue queue) {
    return queue.bytes - bytesOf(queue.steps.element());
  }

  private void delay(JobQueue queue, int keptSteps) {
    if (queue.source == Source.LEDGER) {
      queue.lastStep = queue.steps.getLast().getStep();
      queue.steps.forEach(step -> forget(queue, step));
      queue.source = Source.DELAYED;
      queue.steps.forEach(step -> count(queue, step));
      queue.waitsSinceMs = queue.steps.element().getTimeMs();
      delayedSinceMs.add(queue.waitsSinceMs);
    }
    queue.nextStep = queue.steps.element().getStep() + keptSteps;
    queue.readLimit = 1;
    dropAllBut(keptSteps, queue);
  }

  private void dropAllBut(int keptSteps, JobQueue queue) {
    while (queue.steps.size() > keptSteps) {
      forget(queue, queue.steps.removeLast());
    }
  }

  private void noteDelayed(JobQueue queue, long step, String problem) {
    int hash = Objects.hash(step, problem) | 1;
    if (hash != queue.notedHash) {
      queue.notedHash = hash;
      notes.add(
          DelayedJob.newBuilder().setJob(queue.job).setStep(step).setProblem(problem).build());
    }
  }

  private void retry(JobQueue queue, long atMs) {
    queue.retryAtMs = atMs;
    toRetry.add(queue);
  }

  void wake(long nowMs) {
    while (!toRetry.isEmpty() && toRetry.element().retryAtMs <= nowMs) {
      goOn(toRetry.remove());
      sealIfFull();
    }
  }

  /** Takes a queue that is waiting for nothing. */
  private void goOn(JobQueue queue) {
    queue.isBusy = true;
    if (!queue.steps.isEmpty()) {
      toPost.add(queue);
      if (queue.source == Source.DELAYED) {
        delayedSinceMs.remove(queue.waitsSinceMs);
        queue.waitsSinceMs = queue.steps.element().getTimeMs();
        delayedSinceMs.add(queue.waitsSinceMs);
      }
    } else if (queue.source == Source.RELEASED) {
      released.remove(queue.job);
    } else if (queue.source == Source.LEDGER) {
      byJob.remove(queue.job);
    } else if (queue.nextStep <= queue.lastStep) {
      toRead.add(queue);
    } else {
      byJob.remove(queue.job);
      delayedSinceMs.remove(queue.waitsSinceMs);
      notes.add(DelayedJob.newBuilder().setJob(queue.job).build());
    }
  }

  private void push(JobQueue queue, Payment step) {
    queue.steps.add(step);
    count(queue, step);
  }

  private void count(JobQueue queue, Payment step) {
    queue.bytes += bytesOf(step);
    if (queue.source == Source.LEDGER) {
      ledgerBytes += bytesOf(step);
    } else {
      otherBytes += bytesOf(step);
    }
  }

  private void forget(JobQueue queue, Payment step) {
    queue.bytes -= bytesOf(step);
    if (queue.source == Source.LEDGER) {
      ledgerBytes -= bytesOf(step);
      unanswered.remove(step.getSequence());
    } else {
      otherBytes -= bytesOf(step);
    }
  }

  private static long bytesOf(Payment step) {
    return STEP_BYTES + step.getSerializedSize() + (long) PAYMENT_BYTES * step.getEffectsCount();
  }

  /** Call it only where the notes account for every step that has left the queues. */
  private void sealIfFull() {
    if (notes.isFull()) {
      notes.seal(through(), /* evenIfEmpty= */ false);
    }
  }

  /** Takes an answer that a job should hear, before its step is called delivered. */
  void onAnswer(AnswerForJob answer) {
    notes.add(answer);
    sealIfFull();
  }
}
