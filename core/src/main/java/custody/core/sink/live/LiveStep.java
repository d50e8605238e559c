package custody.core.sink.live;

import com.google.common.collect.Iterables;
import custody.api.EncryptedInstruction;
import custody.api.LiveState;
import custody.api.StepInput;
import custody.api.Write;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Steps;
import custody.core.sink.time.Calendar;
import custody.core.sink.time.Offset;
import custody.lineage.Hashes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * J2: the next step of a live job. It decides which time and instructions that step may see.
 *
 * <p>A step sees the time of whatever made it due: its deadline, or the last instruction that woke
 * it. It has then consumed every instruction with an earlier time. Several inputs can meet that
 * rule. The first that is paid is recorded, and every replay must use it.
 */
public record LiveStep(Inboxes inboxes, LedgerJob job, Offset offset, boolean splitsAnyInbox) {
  /** The time that the step sees unless it is woken, or 0 if the job has no schedule yet. */
  private long deadlineMs() {
    LiveState live = job.live();
    return Math.max(
        live.getTimeMs(), live.getUntilMs() > 0 ? live.getUntilMs() : job.dueMs(offset));
  }

  /**
   * The input that a worker should use. The step at a named instant gets only the instructions from
   * before it, so that a cut-off is exact however late it is computed.
   */
  StepInput offer(Calendar calendar) {
    List<EncryptedInstruction> batch = fullBatch(calendar);
    long untilMs = job.live().getUntilMs();
    if (untilMs > job.live().getTimeMs() && lastTimeMs(batch) >= untilMs) {
      return input(Iterables.indexOf(batch, it -> it.getTimeMs() >= untilMs), untilMs);
    }
    return deadlineMs() == 0 ? input(batch.size(), calendar.reachedMs()) : offerAll(calendar);
  }

  /** The input for a step that would end the job, which must leave no instruction behind. */
  StepInput offerAll(Calendar calendar) {
    List<EncryptedInstruction> batch = fullBatch(calendar);
    long timeMs = lastTimeMs(batch);
    return input(batch.size(), mayPrecedeDeadline(batch) ? timeMs : Math.max(timeMs, deadlineMs()));
  }

  /** An offered input with at most so many of its instructions, if a step may see that. */
  StepInput cut(StepInput offered, int most) {
    if (most <= 0 || most >= offered.getInstructionsCount()) {
      return offered;
    }
    List<EncryptedInstruction> first = offered.getInstructionsList().subList(0, most);
    return mayPrecedeDeadline(first) ? input(most, lastTimeMs(first)) : offered;
  }

  /** The write's input with its instructions, or null if the step may not have seen that. */
  public @Nullable StepInput accept(Write write) {
    long timeMs = write.getInput().getTimeMs();
    long consumed = write.getInput().getConsumed();
    long accepted = job.live().getAccepted();
    if (consumed > accepted) {
      return null;
    }
    List<EncryptedInstruction> batch = inboxes.batch(job.id(), job.live(), consumed);
    StepInput input = input(batch.size(), timeMs);
    if (input.getConsumed() != consumed || !input.getHash().equals(write.getInput().getHash())) {
      return null;
    }
    boolean isOnTime =
        deadlineMs() == 0
            ? timeMs > 0
            : timeMs >= (mayPrecedeDeadline(batch) ? job.live().getTimeMs() : deadlineMs())
                && timeMs <= Math.max(lastTimeMs(batch), deadlineMs());
    boolean missesOne =
        consumed < accepted
            && (write.getFinishes() || inboxes.get(job.id(), consumed + 1).getTimeMs() < timeMs);
    return isOnTime && !missesOne ? input : null;
  }

  /** Whether the write ends the job, though more instructions wait than one step can take. */
  boolean abandonsInstructions(Write write) {
    long consumed = write.getInput().getConsumed();
    return write.getFinishes()
        && consumed < job.live().getAccepted()
        && consumed == job.live().getConsumed() + fullBatch().size();
  }

  /**
   * When a step with this input may be paid, or 0 if at once. An instant must have been counted and
   * also reached by the date, so clocks that are wrong either way cannot bring it forward.
   */
  public long dueMs(StepInput input) {
    if (deadlineMs() == 0) {
      return input.getTimeMs();
    }
    return isWoken(input) ? 0 : Math.max(Steps.nextDueMs(job, offset), job.live().getUntilMs());
  }

  /**
   * The shard's date as a step is paid.
   *
   * @param aheadMs how far it may be ahead of the true date
   */
  public record Date(long nowMs, long aheadMs) {}

  /**
   * Records an input that {@link #accept} gave, and returns when the step after it falls due.
   *
   * @param date null before format 8, which counts from an instant as if no clock had been set
   */
  public long take(Write write, StepInput input, @Nullable Date date) {
    long timeMs = input.getTimeMs();
    long namedMs = Steps.bounded(write.getUntilMs());
    long untilMs = namedMs == 0 ? 0 : Math.max(namedMs, timeMs);
    long nextDueMs;
    if (untilMs == 0) {
      nextDueMs = delayBeginsMs(timeMs, date) + Steps.delayMs(write);
    } else if ((date == null ? untilMs : namedMs) == job.live().getUntilMs()) {
      // A job that goes on waiting for the same instant keeps its count of the time that is left.
      nextDueMs = job.dueMs(offset);
    } else {
      nextDueMs = Math.max(untilMs, namedMs + (date == null ? 0 : date.aheadMs()));
    }
    LiveState.Builder live = job.live().toBuilder();
    inboxes.consume(job.id(), live, input.getInstructionsList());
    job.setLive(live.setTimeMs(timeMs).setUntilMs(untilMs).setWakes(write.getWakes()).build());
    return nextDueMs;
  }

  /** When the step that saw this time fell due. The date may have jumped past what it saw. */
  private long delayBeginsMs(long timeMs, @Nullable Date date) {
    long untilMs = job.live().getUntilMs();
    long scheduledMs = untilMs > 0 ? untilMs : job.dueMs(offset);
    long seenMs = job.live().getWakes() ? Math.min(timeMs, scheduledMs) : scheduledMs;
    if (date == null || untilMs == 0) {
      return seenMs;
    }
    long jumpedMs = job.dueMs(offset) - untilMs;
    return Math.max(seenMs, Math.min(seenMs + jumpedMs, date.nowMs()));
  }

  private boolean isWoken(StepInput input) {
    return job.live().getWakes() && input.getTimeMs() < deadlineMs();
  }

  /** A job that sleeps through instructions may need several steps to reach its deadline. */
  private boolean mayPrecedeDeadline(List<EncryptedInstruction> batch) {
    LiveState live = job.live();
    boolean leavesSome = live.getConsumed() + batch.size() < live.getAccepted();
    return !batch.isEmpty()
        && (live.getWakes()
            || (leavesSome && (splitsAnyInbox || batch.size() == fullBatch().size())));
  }

  private List<EncryptedInstruction> fullBatch() {
    return inboxes.batch(job.id(), job.live(), job.live().getAccepted());
  }

  /** An instruction that fast clocks dated does not wait for that date once they are set back. */
  private List<EncryptedInstruction> fullBatch(Calendar calendar) {
    return noLaterThan(calendar.isAgreed() ? calendar.estimateMs() : Long.MAX_VALUE, fullBatch());
  }

  private List<EncryptedInstruction> noLaterThan(long timeMs, List<EncryptedInstruction> batch) {
    long latestMs = Math.max(timeMs, job.live().getTimeMs());
    return batch.stream()
        .map(it -> it.getTimeMs() > latestMs ? it.toBuilder().setTimeMs(latestMs).build() : it)
        .toList();
  }

  private long lastTimeMs(List<EncryptedInstruction> batch) {
    return Math.max(job.live().getTimeMs(), batch.isEmpty() ? 0 : batch.getLast().getTimeMs());
  }

  /**
   * A write repeats only the time, the count and the hash. It needs the hash because a recovery can
   * give the number of an unshipped instruction to another.
   */
  private StepInput input(int count, long timeMs) {
    List<EncryptedInstruction> batch =
        noLaterThan(timeMs, inboxes.batch(job.id(), job.live(), job.live().getConsumed() + count));
    var input =
        StepInput.newBuilder()
            .setStep(job.lastStep() + 1)
            .setTimeMs(timeMs)
            .setConsumed(job.live().getConsumed() + batch.size())
            .addAllInstructions(batch);
    if (!batch.isEmpty()) {
      input.setHash(Hashes.sha256(input.build().toByteString()));
    }
    return input.build();
  }
}
