package custody.core.sink.live;

import custody.api.Payment;
import custody.api.StepInput;
import custody.api.Write;
import custody.api.Written;
import custody.api.Written.Result;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Steps;
import custody.core.sink.shipping.Shipper;
import custody.core.sink.time.Calendar;
import org.jspecify.annotations.Nullable;

/** The part of a {@code Screening} that only live jobs need: it tells workers what steps see. */
public final class LiveScreening {
  private static final int REPLAYED_STEPS = 128;
  private static final String NOT_FINALIZED =
      "is of a live job: finalize the sink, and run `custody job retry`";
  private static final String INPUT_LOST =
      "is of a live job whose last step is in doubt or was imported, so nobody knows what that step saw: retire the job, and create it again";

  /** How soon a step that waits only for the date asks again. The date may be set at any time. */
  private static final long RETRY_FOR_DATE_MS = 5000;

  private final Steps steps;
  private final Calendar calendar;
  private final Shipper shipper;
  private final InputBudget budget = new InputBudget();

  public LiveScreening(Steps steps, Calendar calendar, Shipper shipper) {
    this.steps = steps;
    this.calendar = calendar;
    this.shipper = shipper;
  }

  public static boolean onlyAsks(Write write) {
    return write.hasInput() && !Steps.isHashed(write);
  }

  /** Answers a write that only asks. {@link #addNextInput} completes it if the step is new. */
  public Written.Builder answer(LedgerJob job, String zone, Write question) {
    Written.Builder refusal = steps.refusalOfEpoch(job, zone, question);
    if (refusal != null) {
      return refusal;
    }
    var written = Written.newBuilder().setLastStep(job.lastStep());
    if (!steps.takesLiveJobs()) {
      return written.setResult(Result.INVALID).setProblem(NOT_FINALIZED);
    } else if (steps.mayHaveLostInput(job, question)) {
      return written.setResult(Result.INVALID).setProblem(INPUT_LOST);
    } else if (question.getStep() < 1 || question.getStep() > job.lastStep() + 1) {
      return written.setResult(Result.OUT_OF_ORDER);
    }
    if (question.getStep() <= job.lastStep() && budget.hasRoom()) {
      for (Payment paid : steps.payments(job, question.getStep(), REPLAYED_STEPS)) {
        written.addInputs(budget.spend(job, inputOf(paid)));
      }
    }
    return written.setResult(Result.OTHER_INPUT);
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

  /**
   * S9: a worker hears of a live job's step only once it is shipped. Nothing else records what that
   * step saw, so a recovery must never find a state that depends on a step which it lacks.
   */
  public Written.Builder onceShipped(Write write, Written.Builder written) {
    LedgerJob job = steps.job(write.getJob());
    if (!job.isLive() || job.lastSequence() <= shipper.lastPayment()) {
      return written;
    }
    return switch (written.getResult()) {
      case PAID, REPEATED, EARLY, OTHER_INPUT -> Steps.notYet(job).setWaitMs(shipper.hurry());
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
    if (wanted != job.lastStep() + 1 || job.isFinished() || !budget.hasRoom()) {
      written.clearWaitMs();
      return;
    }
    StepInput input = next(job).offer(calendar);
    boolean triedToFinish =
        write.getFinishes() && write.getInput().getConsumed() >= input.getConsumed();
    if (triedToFinish && job.live().getAccepted() > input.getConsumed()) {
      input = next(job).offerAll(calendar);
    }
    long waitMs = calendar.waitMs(next(job).dueMs(input));
    long countedWaitMs = calendar.waitMs(job.dueMs(steps.offset(calendar.offsetMs())));
    waitMs = Math.min(waitMs, Math.max(countedWaitMs, RETRY_FOR_DATE_MS));
    // An early write is never sent again at once, unless its job has been woken since.
    boolean staysEarly = written.getResult() == Result.EARLY && next(job).dueMs(input) > 0;
    written
        .addInputs(budget.spend(job, input))
        .setWaitMs(staysEarly && waitMs == 0 ? written.getWaitMs() : waitMs);
  }

  private LiveStep next(LedgerJob job) {
    return steps.liveStep(job, calendar.offsetMs());
  }
}
