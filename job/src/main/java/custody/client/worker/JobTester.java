package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.BankAnswer;
import custody.api.Effect;
import custody.api.Effects;
import custody.api.Limits;
import custody.api.PaymentIds;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.NullMarked;
import org.jspecify.annotations.Nullable;

/**
 * Runs one job in a unit test, with a fake clock. It computes each step twice, and throws {@link
 * AssertionError} if the results differ, or if a worker or the sink would fail the job. A call that
 * a zone would refuse throws {@link IllegalArgumentException} or {@link IllegalStateException}.
 *
 * <p>A waiting job takes each instruction at once, so send several together to test a batch.
 */
@NullMarked
public final class JobTester {
  /** A job with no delay would keep the clock from ever moving. */
  private static final int MOST_STEPS_AT_ONE_INSTANT = 100_000;

  private record Taken(int version, ByteString from, StepContext context, Step step) {}

  private final List<Taken> taken = new ArrayList<>();
  private final List<Instruction> inbox = new ArrayList<>();
  private final Set<String> answered = new HashSet<>();
  private final String id;
  private Job job;
  private ByteString state;
  private Instant now;
  private Instant due;
  private boolean awaits;
  private boolean isLive;
  private long sent;

  /** Creates a job with the id "job", and takes its first step. */
  public JobTester(Job job, ByteString state, Instant now) {
    this("job", job, state, now);
  }

  public JobTester(String id, Job job, ByteString state, Instant now) {
    if (!Limits.isName(id) || !Limits.isName(job.kind()) || job.version() < 1) {
      throw new IllegalArgumentException(
          "an id and a kind have 1 to %d characters, and a version is 1 or more"
              .formatted(Limits.NAME_CHARS));
    }
    requireAtMost("the first state", state.size(), Limits.STATE_BYTES);
    this.id = id;
    this.job = job;
    this.state = state;
    this.now = now;
    this.due = now;
    advanceTo(now);
  }

  public void advance(Duration time) {
    advanceTo(now.plus(time));
  }

  /** Takes every step that falls due up to that instant. */
  public void advanceTo(Instant instant) {
    if (instant.isBefore(now)) {
      throw new IllegalArgumentException("the clock is at " + now + ", and cannot go back");
    }
    for (int steps = 0; !hasEnded() && !due.isAfter(instant); steps++) {
      if (due.isAfter(now)) {
        now = due;
        steps = 0;
      } else if (steps > MOST_STEPS_AT_ONE_INSTANT) {
        throw new AssertionError("the job never waits: it keeps stepping at " + now);
      }
      step();
    }
    now = instant;
  }

  /** Sends each text as an instruction. */
  public void send(String... bodies) {
    send(List.of(bodies).stream().map(ByteString::copyFromUtf8).toList());
  }

  public void send(List<ByteString> bodies) {
    bodies.forEach(body -> requireAtMost("an instruction", body.size(), Limits.JOB_MESSAGE_BYTES));
    requireRoom(bodies.size(), bodies.stream().mapToLong(JobTester::bytesOf).sum());
    bodies.forEach(body -> inbox.add(new Instruction(++sent, now, body)));
    wakeIfAwaiting();
    advanceTo(now);
  }

  /** Has the bank reject one of {@link #paymentIds}. */
  public void reject(String paymentId, String detail) {
    answer(BankAnswer.newBuilder().setId(paymentId).setRejected(true).setDetail(detail).build());
  }

  /** Gives the job the bank's final answer to one of {@link #paymentIds}. */
  public void answer(BankAnswer answer) {
    requireRoom(1, answer.getSerializedSize());
    if (!paymentIds().contains(answer.getId()) || !answered.add(answer.getId())) {
      throw new IllegalArgumentException(answer.getId() + " is no payment that lacks an answer");
    }
    inbox.add(new Instruction(++sent, now, ByteString.EMPTY, Optional.of(answer)));
    wakeIfAwaiting();
    advanceTo(now);
  }

  private void requireRoom(int instructions, long bytes) {
    if (hasEnded() || !isLive) {
      throw new IllegalStateException(
          "only a job whose last step was a LiveJob's, and that has not ended, takes instructions");
    }
    long waitingBytes = inbox.stream().mapToLong(it -> bytesOf(it.body())).sum();
    if (inbox.size() + instructions > Limits.INBOX_INSTRUCTIONS
        || waitingBytes + bytes > Limits.INBOX_BYTES) {
      throw new IllegalStateException("the job's inbox is full");
    }
  }

  private static long bytesOf(ByteString body) {
    return (long) body.size() + Limits.INSTRUCTION_OVERHEAD_BYTES;
  }

  private static void requireAtMost(String what, int bytes, int limit) {
    if (bytes > limit) {
      throw new IllegalArgumentException(
          "%s has %d bytes: the limit is %d".formatted(what, bytes, limit));
    }
  }

  /** Converts the state, and has a later version take the steps from now on. */
  public void upgradeTo(Job later) throws Exception {
    if (later.version() <= job.version() || !later.kind().equals(job.kind())) {
      throw new IllegalArgumentException(
          "the job is already at version %d of %s".formatted(job.version(), job.kind()));
    }
    ByteString converted = later.upgrade(state, job.version());
    if (!converted.equals(later.upgrade(state, job.version()))) {
      throw new AssertionError("two upgrades of one state gave different results");
    }
    state = converted;
    job = later;
  }

  public String query(String question) throws Exception {
    if (hasEnded()) {
      throw new IllegalStateException("the job has ended, so it has no state to ask about");
    }
    requireAtMost(
        "the question", ByteString.copyFromUtf8(question).size(), Limits.JOB_MESSAGE_BYTES);
    String answer = job.query(state, question);
    if (ByteString.copyFromUtf8(answer).size() > Limits.JOB_MESSAGE_BYTES) {
      throw new AssertionError("the answer is over " + Limits.JOB_MESSAGE_BYTES + " bytes");
    }
    return answer;
  }

  /** The id of each of {@link #effects}. */
  public List<String> paymentIds() {
    return taken.stream()
        .flatMap(it ->
            IntStream.rangeClosed(1, it.step().effects().size()).mapToObj(it.context()::paymentId))
        .toList();
  }

  /** All that the job has paid, oldest first. */
  public List<Effect> effects() {
    return taken.stream().flatMap(it -> it.step().effects().stream()).toList();
  }

  public ByteString state() {
    return state;
  }

  public boolean hasEnded() {
    return !taken.isEmpty() && taken.getLast().step() instanceof Step.Finish;
  }

  /**
   * Has another instance compute every step of its version again, newest first. Use it to find a
   * field that changes, or to check that new code could take over from this job's.
   */
  public void checkReplay(Job other) {
    if (taken.stream().noneMatch(step -> step.version() == other.version())) {
      throw new IllegalArgumentException("version " + other.version() + " has taken no step");
    }
    taken.reversed().stream()
        .filter(step -> step.version() == other.version())
        .forEach(step -> checkSame(other, step));
  }

  private void step() {
    StepContext context = nextContext(countNextBatch());
    Step step = compute(job, state, context);
    while (context.instructions().size() > 1 && StepLimits.excessOfEffects(step) != null) {
      context = nextContext(context.instructions().size() / 2);
      step = compute(job, state, context);
    }
    inbox.subList(0, context.instructions().size()).clear();
    String objection = objectionTo(step);
    if (objection != null) {
      throw new AssertionError("step " + context.number() + " " + objection);
    }
    isLive = job instanceof LiveJob;
    taken.add(new Taken(job.version(), state, context, step));
    checkSame(job, taken.getLast());
    state = step instanceof Step.Ongoing next ? next.state() : state;
    awaits = step instanceof Step.Await;
    due =
        switch (step) {
          case Step.Continue next -> now.plus(next.delay());
          case Step.SleepUntil next -> next.instant();
          case Step.Await next -> next.deadline();
          case Step.Finish _ -> Instant.MAX;
        };
    wakeIfAwaiting();
  }

  private StepContext nextContext(int instructions) {
    List<Instruction> batch = inbox.subList(0, instructions);
    Instant time = batch.size() < inbox.size() ? batch.getLast().time() : now;
    return new StepContext(
        id, PaymentIds.tag(id, ByteString.EMPTY), taken.size() + 1L, time, batch);
  }

  private int countNextBatch() {
    int count = 0;
    int most = Math.min(inbox.size(), Limits.BATCH_INSTRUCTIONS);
    for (long bytes = 0; count < most && bytes < Limits.BATCH_INSTRUCTION_BYTES; count++) {
      bytes += bytesOf(inbox.get(count).body());
    }
    return count;
  }

  private @Nullable String objectionTo(Step step) {
    String objection = StepLimits.objection(step, job instanceof LiveJob);
    if (objection != null) {
      return objection;
    } else if (isLive && !(job instanceof LiveJob)) {
      return "is not a LiveJob's, and a live job must stay one";
    } else if (step instanceof Step.Finish && !inbox.isEmpty()) {
      return "ends the job, but more instructions wait than one step can take";
    }
    objection = StepLimits.objectionIfNew(step);
    return objection != null ? objection : Effects.objection(step.effects());
  }

  private void wakeIfAwaiting() {
    due = awaits && !inbox.isEmpty() ? now : due;
  }

  private static void checkSame(Job code, Taken first) {
    Step second = compute(code, first.from(), first.context());
    if (!second.equals(first.step())) {
      throw new AssertionError(
          "step %d gave %s, and then %s".formatted(first.context().number(), first.step(), second));
    }
  }

  private static Step compute(Job code, ByteString from, StepContext context) {
    try {
      return code instanceof LiveJob live
          ? live.step(from, context)
          : code.step(from, context.number());
    } catch (Exception e) {
      throw new AssertionError("step " + context.number() + " threw", e);
    }
  }
}
