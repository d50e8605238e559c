package custody.core.drains;

import static com.google.common.base.Verify.verify;

import custody.core.moves.Loading;
import custody.core.moves.Move;
import custody.core.workers.WorkerPool;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The single jobs that one drain has sent to workers which have not shown that they can run a kind.
 *
 * <p>Such a worker computes the canary's step at once. If that succeeds, its zone offers its room,
 * and the other jobs follow. If not, the canary may have been a bad job, so the drain tries a few
 * more from other parts of its line. It keeps the rest, which go on paying.
 */
final class Canaries {
  private static final int MOST = WorkerPool.FAILURES_TO_GIVE_UP;

  /** Time for a move and a step on the longest routes. */
  private static final int WAIT_MS = 2000;

  private record Target(Loading zone, String kind) {}

  private static final class Sent {
    int count;
    int passedOver;
    long untilMs;
    @Nullable Move last;
  }

  private final Map<Target, Sent> sent = new HashMap<>();

  boolean noneSent(Loading to, String kind) {
    return count(to, kind) == 0;
  }

  boolean areUsedUp(Loading to, String kind) {
    return count(to, kind) >= MOST;
  }

  private int count(Loading to, String kind) {
    Sent some = sent.get(new Target(to, kind));
    return some == null ? 0 : some.count;
  }

  /** Whether only one has been sent, and it may yet prove the kind. */
  boolean awaitsFirst(Loading to, String kind, long nowMs) {
    Sent some = sent.get(new Target(to, kind));
    return some != null && some.count == 1 && nowMs < some.untilMs;
  }

  /**
   * Whether the next job in line should be another. Bad jobs are often neighbours, so the second
   * comes from an eighth of the way down the line, the third from two eighths, and so on.
   */
  boolean takesNext(Loading to, String kind, long jobsLeft, long nowMs) {
    Sent some = sent.get(new Target(to, kind));
    return some != null
        && nowMs >= some.untilMs
        && some.count < MOST
        && some.passedOver++ >= jobsLeft * some.count / (MOST - some.count);
  }

  void onSent(Loading to, Move move, long nowMs) {
    Sent some = sent.computeIfAbsent(new Target(to, move.job().kind()), _ -> new Sent());
    some.count++;
    some.passedOver = 0;
    some.untilMs = nowMs + WAIT_MS;
    some.last = move;
  }

  /** The destination has not judged the move, so it was no canary. */
  void onWithdrawn(Move move) {
    for (Sent some : sent.values()) {
      if (move.equals(some.last)) {
        some.count--;
        some.untilMs = Long.MIN_VALUE;
        some.last = null;
      }
    }
  }

  /** Forgets the kinds that have been proved since. */
  void forgetProved() {
    sent.keySet().removeIf(it -> it.zone().route().neighbour().room().hasProved(it.kind()));
  }

  void checkInvariants() {
    verify(
        sent.values().stream().allMatch(some -> some.count >= 0 && some.count <= MOST),
        "a zone gets only a few canaries of a kind");
  }
}
