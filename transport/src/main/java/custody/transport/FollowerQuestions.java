package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.MessageLite;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * Calls over QUIC that a follower refuses at once, made while a stream wants a leader. The refusal
 * names a leader that may not be listed. And a leader hands over to a follower that is asked by
 * sites which it does not hear itself. Confined to its stream's thread.
 */
final class FollowerQuestions<O extends MessageLite, I extends MessageLite> {
  private static final long PAUSE_MIN_NANOS = MILLISECONDS.toNanos(300);
  private static final long PAUSE_MAX_NANOS = SECONDS.toNanos(1);

  private final Function<String, Attempt<O, I>> open;
  private final Map<String, Attempt<O, I>> unanswered = new HashMap<>();
  private boolean isActive;
  private long beganNanos;
  private long nextRoundNanos;

  FollowerQuestions(Function<String, Attempt<O, I>> open) {
    this.open = open;
  }

  /** Begins the rounds of questions, unless they are under way. */
  void begin(boolean atOnce, long now) {
    if (!isActive) {
      isActive = true;
      beganNanos = now;
      nextRoundNanos = atOnce ? now : now + PAUSE_MAX_NANOS;
    }
  }

  void end() {
    isActive = false;
  }

  /** Whether a round is due. If so, it counts as made. */
  boolean takeRound(long now) {
    boolean isDue = nanosUntilRound(now) <= 0;
    if (isDue) {
      nextRoundNanos = now + Math.clamp(now - beganNanos, PAUSE_MIN_NANOS, PAUSE_MAX_NANOS);
    }
    return isDue;
  }

  long nanosUntilRound(long now) {
    return isActive ? nextRoundNanos - now : Long.MAX_VALUE;
  }

  boolean awaits(String address) {
    return unanswered.containsKey(address);
  }

  void ask(String address) {
    unanswered.computeIfAbsent(address, open);
  }

  /** The caller takes the attempt over, if it is one of these. */
  void release(Attempt<O, I> attempt) {
    unanswered.remove(attempt.address, attempt);
  }

  void discard(Attempt<O, I> attempt) {
    if (unanswered.remove(attempt.address, attempt)) {
      attempt.close();
    }
  }

  void clear() {
    unanswered.values().forEach(Attempt::close);
    unanswered.clear();
    end();
  }
}
