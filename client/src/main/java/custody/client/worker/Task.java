package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Effects;
import custody.api.Limits;
import java.util.Objects;

/**
 * A call for a job's next step: replay what the sink already has, then compute one more. It holds a
 * copy of all that it needs, so any thread may run it.
 */
public final class Task {
  /** Lets other jobs have a turn during a long replay, and ends one whose job has been stopped. */
  static final int REPLAY_STEPS = 256;

  final Run run;
  final long lastStep;
  private final ByteString fromState;
  private final long fromStep;
  final boolean arriving;

  Task(Run run, long lastStep) {
    this.run = run;
    this.lastStep = lastStep;
    this.fromState = run.state;
    this.fromStep = run.step;
    this.arriving = run.arriving;
  }

  public String job() {
    return run.job;
  }

  public String kind() {
    return run.kind;
  }

  /** Calls the step function. Whatever it throws or returns, this returns an answer. */
  public Computed compute(Job job) {
    ByteString state = fromState;
    long number = fromStep + 1;
    try {
      for (; number <= lastStep; number++) {
        if (number - fromStep > REPLAY_STEPS) {
          return new Computed.Replayed(this, state, number - 1);
        }
        if (checked(job.step(state, number)) instanceof Step.Continue replayed) {
          state = replayed.state();
        } else if (number == lastStep) {
          return new Computed.Finished(this);
        } else {
          throw new BadStep("is not deterministic: it ends the job, but later steps were paid");
        }
      }
      Step next = checked(job.step(state, number));
      if (arriving && !agree(next, checked(job.step(state, number)))) {
        throw new BadStep("is not deterministic: two calls with one state gave different results");
      }
      return new Computed.Stepped(this, state, number - 1, next);
    } catch (BadStep e) {
      return new Computed.Failed(this, "step " + number + " " + e.getMessage());
    } catch (Throwable e) {
      StackTraceElement[] trace = e.getStackTrace();
      String where = trace.length == 0 ? "" : " at " + trace[0];
      return new Computed.Failed(this, "step " + number + " threw " + e + where);
    }
  }

  private static Step checked(Step step) throws BadStep {
    if (step == null) {
      throw new BadStep("returned null: return a Step.Continue or a Step.Finish");
    }
    String objection = Effects.objection(step.effects());
    if (objection != null) {
      throw new BadStep(objection);
    }
    if (step instanceof Step.Continue next && next.state().size() > Limits.STATE_BYTES) {
      throw new BadStep(
          "made " + next.state().size() + " bytes of state: the limit is " + Limits.STATE_BYTES);
    }
    return step;
  }

  /** Delays may differ, since they change nothing that is paid. */
  private static boolean agree(Step first, Step second) {
    return first.effects().equals(second.effects())
        && Objects.equals(
            first instanceof Step.Continue a ? a.state() : null,
            second instanceof Step.Continue b ? b.state() : null);
  }

  private static final class BadStep extends Exception {
    BadStep(String problem) {
      super(problem);
    }
  }
}
