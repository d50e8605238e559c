package custody.core;

import custody.api.Reply;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;

/** Holds reads back until the leader is known to be current, so that none is stale. */
public final class Barriers {
  private static final int MAX_WAITING = 100_000;

  /** A longer turn would leave callers and followers in silence. The rest take the next barrier. */
  private static final int TURN_MS = 50;

  private static final int STEPS_BETWEEN_CLOCK_READS = 32;

  private final Host host;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private boolean held = true;

  /** Starts held, so that a new leader can first commit what its configuration says. */
  public Barriers(Host host) {
    this.host = host;
  }

  public void release() {
    held = false;
  }

  /** Runs a step of a request once everything committed before this call has been applied. */
  public void after(Answer answer, Runnable step) {
    if (waiting.size() >= MAX_WAITING) {
      answer.send(Refused.overloaded("reads are waiting").reply());
    } else {
      waiting.add(() -> answer.attempt(step));
    }
  }

  /** The same, for a caller that bounds its own waiting work. */
  public void after(Runnable step) {
    waiting.add(step);
  }

  public void read(Answer answer, Supplier<Reply.Builder> result) {
    after(answer, () -> answer.send(result.get()));
  }

  public void flush() {
    if (held || waiting.isEmpty()) {
      return;
    }
    int covered = waiting.size();
    held = true;
    host.afterBarrier(() -> {
      held = false;
      long turnEndsMs = host.monotonicMs() + TURN_MS;
      for (int done = 1; done <= covered; done++) {
        waiting.remove().run();
        if (done % STEPS_BETWEEN_CLOCK_READS == 0 && host.monotonicMs() >= turnEndsMs) {
          break;
        }
      }
    });
  }
}
