package custody.core;

import custody.api.Reply;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Holds reads back until the leader is known to be current, so that none is stale. */
public final class Barriers {
  private static final int MAX_WAITING = 100_000;

  /** A longer turn would leave callers and followers in silence. The rest take the next barrier. */
  private static final int TURN_MS = 50;

  private static final int STEPS_BETWEEN_CLOCK_READS = 32;

  private final Host host;
  private final Line reads;
  private final Line confirmations;
  private boolean held = true;

  /** Starts held, so that a new leader can first commit what its configuration says. */
  public Barriers(Host host) {
    this.host = host;
    reads = new Line(host::afterBarrier);
    confirmations = new Line(host::afterConfirmation);
  }

  public void release() {
    held = false;
  }

  /** Runs a step of a request once everything committed before this call has been applied. */
  public void after(Answer answer, Runnable step) {
    if (reads.waiting.size() >= MAX_WAITING) {
      answer.send(Refused.overloaded("reads are waiting").reply());
    } else {
      reads.waiting.add(() -> answer.attempt(step));
    }
  }

  /** The same, for a caller that bounds its own waiting work. */
  public void after(Runnable step) {
    reads.waiting.add(step);
  }

  public void read(Answer answer, Supplier<Reply.Builder> result) {
    after(answer, () -> answer.send(result.get()));
  }

  /**
   * Runs a step once a majority has confirmed, after this call, that there is no later leader. It
   * waits for no commit, so it is quick beside a backlog. The caller bounds its own waiting work.
   */
  public void afterConfirmation(Runnable step) {
    confirmations.waiting.add(step);
  }

  public void flush() {
    if (!held) {
      reads.flush();
      confirmations.flush();
    }
  }

  /** The steps that wait for one kind of check. One check at a time serves all that came before. */
  private final class Line {
    final Queue<Runnable> waiting = new ArrayDeque<>();
    private final Consumer<Runnable> check;
    private boolean isChecking;

    Line(Consumer<Runnable> check) {
      this.check = check;
    }

    void flush() {
      if (isChecking || waiting.isEmpty()) {
        return;
      }
      int covered = waiting.size();
      isChecking = true;
      check.accept(() -> {
        isChecking = false;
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
}
