package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Limits;
import custody.api.PaymentIds;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * Runs one job in a unit test, with a fake clock. It computes each step twice, and throws {@link
 * AssertionError} if the results differ or the step throws.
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
  private Job job;
  private ByteString state;
  private Instant now;
  private Instant due;
  private boolean awaits;
  private long sent;

  /** Creates the job, and takes its first step. */
  public JobTester(Job job, ByteString state, Instant now) {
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
    if (hasEnded() || !(job instanceof LiveJob)) {
      throw new IllegalStateException("only a LiveJob that has not ended takes instructions");
    }
    bodies.forEach(body -> inbox.add(new Instruction(++sent, now, body)));
    wakeIfAwaiting();
    advanceTo(now);
  }

  /** Converts the state, and has a later version take the steps from now on. */
  public void upgradeTo(Job later) throws Exception {
    if (later.version() <= job.version()) {
      throw new IllegalArgumentException("the job is already at version " + job.version());
    }
    ByteString converted = later.upgrade(state, job.version());
    if (!converted.equals(later.upgrade(state, job.version()))) {
      throw new AssertionError("two upgrades of one state gave different results");
    }
    state = converted;
    job = later;
  }

  public String query(String question) throws Exception {
    return job.query(state, question);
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
    List<Instruction> batch = inbox.subList(0, Math.min(inbox.size(), Limits.BATCH_INSTRUCTIONS));
    Instant time = batch.size() < inbox.size() ? batch.getLast().time() : now;
    var context =
        new StepContext(
            "job", PaymentIds.tag("job", ByteString.EMPTY), taken.size() + 1L, time, batch);
    batch.clear();
    Step step = compute(job, state, context);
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
