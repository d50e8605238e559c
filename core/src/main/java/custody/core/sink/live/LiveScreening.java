package custody.core.sink.live;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import custody.api.Payment;
import custody.api.StepInput;
import custody.api.Write;
import custody.api.Written;
import custody.api.Written.Result;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Steps;
import custody.core.sink.time.Calendar;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a {@code Screening} that only live jobs need: it tells workers what steps see. */
public final class LiveScreening {
  private static final int REPLAYED_STEPS = 128;
  private static final String NOT_FINALIZED =
      "is of a live job: finalize the sink, and run `custody job retry`";
  private static final String INPUT_LOST =
      "is of a live job whose last step is in doubt or was imported, so nobody knows what that step saw: retire the job, and create it again";

  private static final String SKIP_LOST =
      "would take instructions whose skips a recovery from an older log may have lost: read `custody job history`, make any skip again, and then pause and resume the job";

  /** How soon a step that waits only for the date asks again. The date may be set at any time. */
  private static final long RETRY_FOR_DATE_MS = 5000;

  private final Steps steps;
  private final Calendar calendar;
  private final String zone;
  private final InputsInReply inputs;

  public LiveScreening(Steps steps, Calendar calendar, String zone) {
    this.steps = steps;
    this.calendar = calendar;
    this.zone = zone;
    this.inputs = new InputsInReply(steps, zone);
  }

  public static boolean onlyAsks(Write write) {
    return write.hasInput() && !Steps.isHashed(write);
  }

  /** Answers a write that only asks. {@link #addNextInput} completes it if the step is new. */
  public Written.Builder answer(LedgerJob job, Write question) {
    Written.Builder refusal = steps.refusalOfEpoch(job, zone, question);
    if (refusal != null) {
      return refusal;
    }
    var written = Written.newBuilder().setLastStep(job.lastStep());
    if (!steps.takesLiveJobs()) {
      return written.setResult(Result.INVALID).setProblem(NOT_FINALIZED);
    } else if (steps.mayHaveLostInput(job, question)) {
      return written.setResult(Result.INVALID).setProblem(INPUT_LOST);
    } else if (steps.mayHaveLostSkip(job)) {
      return written.setResult(Result.INVALID).setProblem(SKIP_LOST);
    } else if (question.getStep() < 1 || question.getStep() > job.lastStep() + 1) {
      return written.setResult(Result.OUT_OF_ORDER);
    }
    if (question.getStep() <= job.lastStep()) {
      written.addAllInputs(
          inputs.give(job, question.getOpening(), () -> paidInputs(job, question.getStep())));
    }
    return written.setResult(Result.OTHER_INPUT);
  }

  private List<StepInput> paidInputs(LedgerJob job, long fromStep) {
    return Lists.transform(steps.payments(job, fromStep, REPLAYED_STEPS), LiveScreening::inputOf);
  }

  /** A job may have become live with a new version of its code. */
  private static StepInput inputOf(Payment paid) {
    return paid.hasInput()
        ? paid.getInput()
        : StepInput.newBuilder().setStep(paid.getStep()).setTimeMs(paid.getTimeMs()).build();
  }

  /** Why the sink would never pay this new step, worded to follow "the step", or null. */
  public @Nullable String objection(LedgerJob job, Write write) {
    if (!write.hasInput()) {
      return job.isLive() || write.getUntilMs() != 0
          ? "does not say what time it saw: run the job as a LiveJob"
          : null;
    } else if (!steps.takesLiveJobs()) {
      return NOT_FINALIZED;
    } else if (steps.mayHaveLostInput(job, write)) {
      return INPUT_LOST;
    } else if (steps.mayHaveLostSkip(job)) {
      return SKIP_LOST;
    } else if (write.getStep() == job.lastStep() + 1 && next(job).abandonsInstructions(write)) {
      return "ends the job, but more instructions wait than one step can take";
    }
    return null;
  }

  /** When the job's next step is due with this write's input, or 0 if that input is refused. */
  public long dueMs(LedgerJob job, Write write) {
    StepInput input = next(job).accept(write);
    return input == null ? 0 : next(job).dueMs(input);
  }

  /** These verdicts depend on the job's inbox, so only the zone whose epoch is open gets them. */
  public Written.Builder inOpenEpoch(Write write, Written.Builder written) {
    return switch (written.getResult()) {
      case EARLY, OTHER_INPUT, INVALID ->
          requireNonNullElse(steps.refusalOfEpoch(steps.job(write.getJob()), zone, write), written);
      default -> written;
    };
  }

  /** Adds the input of the job's next step and the wait for it, if the worker has got that far. */
  public void addNextInput(Write write, Written.Builder written) {
    LedgerJob job = steps.job(write.getJob());
    long wanted =
        switch (written.getResult()) {
          case PAID, REPEATED -> write.getStep() + 1;
          case EARLY, OTHER_INPUT -> write.getStep();
          default -> 0;
        };
    if (wanted == 0) {
      return;
    }
    written.setLastStep(job.lastStep());
    List<StepInput> given =
        wanted == job.lastStep() + 1 && !job.isFinished()
            ? inputs.give(job, write.getOpening(), () -> List.of(offerAfter(write, job)))
            : List.of();
    if (given.isEmpty()) {
      written.clearWaitMs();
      return;
    }
    StepInput input = given.getFirst();
    long waitMs = calendar.waitMs(next(job).dueMs(input));
    long countedWaitMs = calendar.waitMs(job.dueMs(steps.offset(calendar.offsetMs())));
    waitMs = Math.min(waitMs, Math.max(countedWaitMs, RETRY_FOR_DATE_MS));
    // An early write is never sent again at once, unless its job has been woken since.
    boolean staysEarly = written.getResult() == Result.EARLY && next(job).dueMs(input) > 0;
    written.addInputs(input).setWaitMs(staysEarly && waitMs == 0 ? written.getWaitMs() : waitMs);
  }

  private StepInput offerAfter(Write write, LedgerJob job) {
    StepInput input = next(job).offer(calendar);
    boolean triedToFinish =
        write.getFinishes() && write.getInput().getConsumed() >= input.getConsumed();
    return triedToFinish && job.live().getAccepted() > input.getConsumed()
        ? next(job).offerAll(calendar)
        : next(job).cut(input, write.getInput().getMostInstructions());
  }

  private LiveStep next(LedgerJob job) {
    return steps.liveStep(job, calendar.offsetMs());
  }
}
