package custody.client.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import custody.api.Effects;
import custody.api.Footprint;
import custody.api.Limits;
import custody.api.Write;
import custody.lineage.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A call for a job's next write: of the sink's last step if there are steps to replay, and
 * otherwise of a new one. It holds a copy of all that it needs, so any thread may run it.
 */
public final class Task {
  /** Lets other jobs have a turn during a long replay, and ends one whose job has been stopped. */
  static final int REPLAY_STEPS = 256;

  private static final int REPLAY_BYTES = 64 << 10;

  /** Longer than any job lives, and short enough that times cannot overflow. */
  private static final Duration LONGEST_DELAY = Duration.ofMillis(1L << 50);

  final Run run;

  final Backlog.Line line;

  private final Room room;

  /** Null once a replay is under way, since putting it back would lose its progress. */
  private final @Nullable StepWindow window;

  final ByteString fromState;
  private final long fromStep;
  private final long toStep;
  private final boolean writesEachStep;
  private final boolean isNew;
  private final boolean computesTwice;
  private final boolean triesNextStep;
  private final OptionalLong previousDelayMs;

  Task(Run run, Room room) {
    this(run, room, run.state.get(), run.step);
  }

  /** The run does not change while it has a task, but for being dropped. */
  private Task(Run run, Room room, ByteString fromState, long fromStep) {
    this.run = run;
    this.room = room;
    this.window = fromStep == run.step ? run.window : null;
    this.line = Backlog.Line.of(run);
    this.fromState = fromState;
    this.fromStep = fromStep;
    this.toStep = Math.max(run.lastStep, run.step + 1);
    this.writesEachStep = run.comparesEachStep;
    this.isNew = toStep > run.lastStep;
    this.computesTwice = !run.hasPaid && isNew;
    this.triesNextStep = run.onTrial && toStep == run.lastStep;
    this.previousDelayMs =
        isNew && run.delayMs >= 0 ? OptionalLong.of(run.delayMs) : OptionalLong.empty();
  }

  public String job() {
    return run.job;
  }

  public String kind() {
    return run.kind;
  }

  /** Calls the step function. Whatever it throws or returns, this returns an answer. */
  public Computed compute(Job job) {
    if (window != null && window.isFullOfResults()) {
      return new Computed.PutBack(this);
    }
    ByteString state = fromState;
    long number = fromStep + 1;
    var writes = new ArrayList<Write>(1);
    try {
      for (int bytes = 0; ; number++) {
        Step step = checked(job.step(state, number));
        if (computesTwice && !agree(step, checked(job.step(state, number)))) {
          throw new BadStep(
              "is not deterministic: two calls with one state gave different results");
        }
        // An earlier release may have paid such a step, and its replay must pass.
        if (isNew && step.effects().stream().anyMatch(Effects::hasHalfCharacter)) {
          throw new BadStep(
              "made an effect with half of a character in its text: cut text between characters");
        }
        state = stateAfter(step);
        boolean last = number == toStep || step instanceof Step.Finish;
        if (last || writesEachStep) {
          writes.add(write(number, step));
          bytes += writes.getLast().getSerializedSize();
        }
        if (triesNextStep && last && step instanceof Step.Continue) {
          tryOut(job, state, number + 1);
        }
        if (last || number - fromStep == REPLAY_STEPS || bytes >= REPLAY_BYTES) {
          if (state.size() > fromState.size() && !room.claim(run, Footprint.of(state.size()))) {
            return new Computed.Stalled(this, Footprint.of(state.size()));
          }
          state = kept(state);
          return writes.isEmpty()
              ? new Computed.Interrupted(this, new Task(run, room, state, number))
              : new Computed.Stepped(this, List.copyOf(writes), state);
        }
      }
    } catch (BadStep e) {
      return new Computed.Failed(this, "step " + number + " " + e.getMessage());
    } catch (Throwable e) {
      StackTraceElement[] trace = e.getStackTrace();
      String where = trace.length == 0 ? "" : " at " + trace[0];
      String threw = "step " + number + " threw ";
      return new Computed.Failed(this, threw + e + where, threw + e.getClass().getName());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A state that a step hands on is compact already.
  private ByteString kept(ByteString state) {
    return state == fromState ? state : KeptBytes.compact(state);
  }

  /** Shows that the step does not end the process. Its result counts only after the replay's. */
  private static void tryOut(Job job, ByteString state, long number) {
    try {
      var _ = job.step(state, number);
    } catch (Throwable _) {
      // The job fails when it takes this step in earnest.
    }
  }

  private Write write(long number, Step step) {
    var write =
        Write.newBuilder()
            .setJob(run.job)
            .setEpoch(run.epoch)
            .setOpening(run.opening())
            .setStep(number)
            .addAllEffects(step.effects())
            .setStateHash(Hashes.state(run.salt(), stateAfter(step)));
    previousDelayMs.ifPresent(write::setPreviousDelayMs);
    return switch (step) {
      case Step.Continue next -> write.setDelayMs(roundedUpMs(next.delay())).build();
      case Step.Finish _ -> write.setFinishes(true).build();
    };
  }

  private static long roundedUpMs(Duration delay) {
    return MILLISECONDS.convert(
        delay.compareTo(LONGEST_DELAY) < 0 ? delay.plusNanos(999_999) : LONGEST_DELAY);
  }

  private static ByteString stateAfter(Step step) {
    return step instanceof Step.Continue next ? next.state() : ByteString.EMPTY;
  }

  /**
   * The sink judges the effects themselves. Only it knows for sure whether the step is new, or need
   * only match what an earlier release paid.
   */
  private static Step checked(Step step) throws BadStep {
    if (step == null) {
      throw new BadStep("returned null: return a Step.Continue or a Step.Finish");
    }
    String objection = Effects.excess(step.effects());
    if (objection != null) {
      throw new BadStep(objection);
    }
    if (stateAfter(step).size() > Limits.STATE_BYTES) {
      throw new BadStep(
          "made "
              + stateAfter(step).size()
              + " bytes of state: the limit is "
              + Limits.STATE_BYTES);
    }
    return step;
  }

  /** Delays may differ: the sink keeps the one that came with the payment. */
  private static boolean agree(Step first, Step second) {
    return first.getClass() == second.getClass()
        && first.effects().equals(second.effects())
        && stateAfter(first).equals(stateAfter(second));
  }

  private static final class BadStep extends Exception {
    BadStep(String problem) {
      super(problem);
    }
  }
}
