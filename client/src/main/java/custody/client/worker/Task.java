package custody.client.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import custody.api.Footprint;
import custody.api.Limits;
import custody.api.Query;
import custody.api.StepInput;
import custody.api.Versions;
import custody.api.Write;
import custody.lineage.Hashes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A call for a job's next write: of the sink's last step if there are steps to replay, and
 * otherwise of a new one. Or for the answer to a query. It holds a copy of all that it needs, so
 * any thread may run it. It runs one version of the code, so a replay stops where that ends.
 */
public final class Task {
  /** Lets other jobs have a turn during a long replay, and ends one whose job has been stopped. */
  static final int REPLAY_STEPS = 256;

  private static final int REPLAY_BYTES = 64 << 10;

  /** Longer than any job lives, and short enough that times cannot overflow. */
  private static final Duration LONGEST_DELAY = Duration.ofMillis(1L << 50);

  final RunningJob run;

  final Backlog.Line line;

  final @Nullable Query query;
  private final int version;
  private final int stateVersion;
  private final boolean asksVersions;

  /** Of the steps to compute, if the job is live. */
  private final @Nullable List<StepInput> inputs;

  private final @Nullable StepInput question;
  private final Room room;

  /** Null once a replay is under way, since putting it back would lose its progress. */
  private final @Nullable StepWindow window;

  final ByteString fromState;
  private final long fromStep;
  private final long toStep;
  private final boolean writesEachStep;
  private final long lastPaidStep;
  private final boolean computesTwice;
  private final boolean triesNextStep;
  private final OptionalLong previousDelayMs;

  /** When the new step is due, if the delay before it is not known. Otherwise 0. */
  private final long dueMs;

  Task(RunningJob run, Room room) {
    this(run, room, run.state.get(), run.step, null);
  }

  Task(RunningJob run, Room room, Query query) {
    this(run, room, run.state.get(), run.step, query);
  }

  /** The run does not change while it has a task for a write, but for being dropped. */
  private Task(
      RunningJob run, Room room, ByteString fromState, long fromStep, @Nullable Query query) {
    this.query = query;
    this.asksVersions = run.versions == null;
    this.version =
        run.versionAt(query == null || query.hasReplay() ? fromStep + 1 : Long.MAX_VALUE);
    this.stateVersion = run.versionAt(fromStep);
    this.inputs =
        run.inputs == null || !run.code.isLive(version) ? null : run.inputs.after(fromStep);
    this.question = run.inputs == null ? null : run.inputs.question(fromStep + 1);
    this.run = run;
    this.room = room;
    this.window = fromStep == run.step ? run.window : null;
    this.line = Backlog.Line.of(run);
    this.fromState = fromState;
    this.fromStep = fromStep;
    long wantedStep =
        inputs == null
            ? Math.max(run.lastStep, run.step + 1)
            : fromStep + Math.min(inputs.size(), REPLAY_STEPS);
    this.toStep =
        run.versions == null
            ? wantedStep
            : Math.min(wantedStep, Versions.lastStepLike(run.versions, fromStep + 1));
    this.lastPaidStep = run.lastStep;
    this.writesEachStep = run.comparesEachStep;
    this.computesTwice = !run.hasPaid && toStep > run.lastStep;
    this.triesNextStep =
        run.onTrial && toStep == run.lastStep && run.versionAt(toStep + 1) == version;
    this.previousDelayMs =
        toStep > run.lastStep && run.delayMs >= 0
            ? OptionalLong.of(run.delayMs)
            : OptionalLong.empty();
    this.dueMs = toStep > run.lastStep && previousDelayMs.isEmpty() ? run.dueMs : 0;
  }

  public String job() {
    return run.job;
  }

  public String kind() {
    return run.kind;
  }

  /** The version of the kind that {@link #compute} must be given. */
  public int version() {
    return version;
  }

  /** Whether it only asks the sink for the job's versions or inputs, and calls no code. */
  boolean onlyAsks() {
    return asksVersions || (inputs != null && inputs.isEmpty());
  }

  /** Whether it computes a live job's new step, from an input that the sink has offered. */
  boolean takesOfferedInput() {
    return inputs != null && !onlyAsks() && fromStep >= lastPaidStep;
  }

  /** A live job's next step cannot be tried beside its replay, since its input is not known yet. */
  boolean endsTrial() {
    if (asksVersions || version != run.versionAt(Long.MAX_VALUE)) {
      return false;
    }
    return inputs == null || (!inputs.isEmpty() && toStep > run.lastStep);
  }

  /** Calls the step function. Whatever it throws or returns, this returns an answer. */
  public Computed compute(Job job) {
    if (query != null) {
      return query.hasReplay() ? replayCopy(job) : answer(job, query);
    } else if (window != null && window.isFullOfResults()) {
      return new Computed.PutBack(this);
    } else if (asksVersions) {
      Write asking = heading(fromStep + 1).setAsksVersions(true).build();
      return new Computed.Stepped(this, List.of(asking), fromState);
    } else if (inputs != null && inputs.isEmpty()) {
      Write asking = heading(fromStep + 1).setInput(requireNonNull(question)).build();
      return new Computed.Stepped(this, List.of(asking), fromState);
    }
    ByteString state = fromState;
    long number = fromStep + 1;
    var writes = new ArrayList<Write>(1);
    try {
      state = converted(job);
      if (computesTwice && !state.equals(converted(job))) {
        throw new BadStep("is not deterministic: two upgrades of one state gave different results");
      }
      for (int bytes = 0; ; number++) {
        Step step = step(job, state, number);
        String excess = takesOfferedInput() ? StepLimits.excessOfEffects(step) : null;
        if (excess != null) {
          return new Computed.Overflowed(this, "step " + number + " " + excess);
        }
        var _ = checked(step);
        if (computesTwice && !agree(step, checked(step(job, state, number)))) {
          throw new BadStep(
              "is not deterministic: two calls with one state gave different results");
        }
        if (number > lastPaidStep) {
          failFor(StepLimits.objectionIfNew(step));
        }
        state = stateAfter(step);
        boolean last = number == toStep || step instanceof Step.Finish;
        if (last || writesEachStep) {
          writes.add(write(number, step));
          bytes += writes.getLast().getSerializedSize();
        }
        if (triesNextStep && last && inputs == null && step instanceof Step.Ongoing) {
          tryOut(job, state, number + 1);
        }
        if (last || number - fromStep == REPLAY_STEPS || bytes >= REPLAY_BYTES) {
          if (state.size() > fromState.size() && !room.claim(run, Footprint.of(state.size()))) {
            return new Computed.Stalled(this, Footprint.of(state.size()));
          }
          state = kept(state);
          return writes.isEmpty()
              ? new Computed.Interrupted(this, new Task(run, room, state, number, null))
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

  private ByteString converted(Job job) throws Exception {
    return stateVersion == version ? fromState : job.upgrade(fromState, stateVersion);
  }

  private Step step(Job job, ByteString state, long number) throws Exception {
    return inputs == null
        ? job.step(state, number)
        : ((LiveJob) job).step(state, LiveInputs.decrypt(inputOf(number), run));
  }

  private StepInput inputOf(long number) {
    return requireNonNull(inputs).get((int) (number - fromStep - 1));
  }

  private Computed answer(Job job, Query asked) {
    try {
      String answer = job.query(converted(job), asked.getQuestion());
      return ByteString.copyFromUtf8(answer).size() <= Limits.JOB_MESSAGE_BYTES
          ? new Computed.Answered(this, fromStep, answer)
          : new Computed.Failed(this, "the answer is over " + Limits.JOB_MESSAGE_BYTES + " bytes");
    } catch (Throwable e) {
      return new Computed.Failed(this, "the query threw " + e);
    }
  }

  /** Answers with the hash of the state after the last paid step that this version can reach. */
  private Computed replayCopy(Job job) {
    long number = fromStep;
    ByteString state = fromState;
    try {
      while (number < Math.min(toStep, lastPaidStep)) {
        number++;
        state =
            stateAfter(checked(step(job, number == fromStep + 1 ? converted(job) : state, number)));
      }
      return new Computed.Answered(
          this, number, HexFormat.of().formatHex(Hashes.state(run.salt(), state).toByteArray()));
    } catch (Throwable e) {
      return new Computed.Failed(this, "step " + number + " threw " + e.getClass().getName());
    }
  }

  @SuppressWarnings("ReferenceEquality") // A state that a step hands on is compact already.
  private ByteString kept(ByteString state) {
    return state == fromState ? state : KeptBytes.compact(state);
  }

  /** Shows that the step does not end the process. Its result counts only after the replay's. */
  private void tryOut(Job job, ByteString state, long number) {
    try {
      var _ = step(job, state, number);
    } catch (Throwable _) {
      // The job fails when it takes this step in earnest.
    }
  }

  private Write.Builder heading(long number) {
    return Write.newBuilder()
        .setJob(run.job)
        .setEpoch(run.epoch)
        .setOpening(run.opening())
        .setStep(number);
  }

  private Write write(long number, Step step) {
    var write =
        heading(number)
            .setVersion(version == Versions.FIRST ? 0 : version)
            .addAllEffects(step.effects())
            .setDueMs(dueMs)
            .setStateHash(Hashes.state(run.salt(), stateAfter(step)));
    previousDelayMs.ifPresent(write::setPreviousDelayMs);
    if (inputs != null) {
      write.setInput(inputOf(number).toBuilder().clearInstructions().clearJobTag());
    }
    return switch (step) {
      case Step.SleepUntil next -> write.setUntilMs(untilMs(next.instant())).build();
      case Step.Await next -> write.setUntilMs(untilMs(next.deadline())).setWakes(true).build();
      case Step.Continue next -> write.setDelayMs(roundedUpMs(next.delay())).build();
      case Step.Finish _ -> write.setFinishes(true).build();
    };
  }

  private static long untilMs(Instant instant) {
    return instant.isAfter(Instant.EPOCH)
        ? roundedUpMs(Duration.between(Instant.EPOCH, instant))
        : 1;
  }

  private static long roundedUpMs(Duration delay) {
    return MILLISECONDS.convert(
        delay.compareTo(LONGEST_DELAY) < 0 ? delay.plusNanos(999_999) : LONGEST_DELAY);
  }

  private static ByteString stateAfter(Step step) {
    return step instanceof Step.Ongoing next ? next.state() : ByteString.EMPTY;
  }

  /**
   * The sink judges the effects themselves. Only it knows for sure whether the step is new, or need
   * only match what an earlier release paid.
   */
  private Step checked(Step step) throws BadStep {
    failFor(StepLimits.objection(step, /* isLive= */ inputs != null));
    return step;
  }

  private static void failFor(@Nullable String objection) throws BadStep {
    if (objection != null) {
      throw new BadStep(objection);
    }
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
