package custody.core.takeover;

import com.google.common.math.LongMath;
import custody.api.Absence;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the {@link TakeoverRound} for as long as a shard has absent zones, less often once
 * nothing changes.
 */
final class Rounds {
  private static final int LEAST_PAUSE_MS = 500;
  private static final int MOST_DOUBLINGS = 5;

  /** About 7 s without progress, which leaves time for a lost message to be sent again. */
  private static final int IDLE_ROUNDS_AT_END = 4;

  /** It doubles with each round. At first, most waiting jobs have a copy in another standby. */
  private static final long FIRST_FETCHES = 1000;

  private final Review.Context context;
  private final Reviews reviews;
  private final Predicate<String> isOfShard;
  private final Consumer<List<String>> fetch;
  private List<Absence> absences = List.of();
  private List<String> lost = List.of();
  private @Nullable TakeoverRound round;
  private long nextRoundMs;
  private long mostFetches;
  private long waitingJobs;
  private int idleRounds;

  Rounds(
      Review.Context context,
      Reviews reviews,
      Predicate<String> isOfShard,
      Consumer<List<String>> fetch) {
    this.context = context;
    this.reviews = reviews;
    this.isOfShard = isOfShard;
    this.fetch = fetch;
  }

  /** Whether the zone has taken over all that it can. */
  boolean haveFinished() {
    restartIfChanged();
    return absences.isEmpty() || (idleRounds >= IDLE_ROUNDS_AT_END && reviews.isIdle());
  }

  boolean canGoOn() {
    return round != null && round.canGoOn();
  }

  void tick() {
    restartIfChanged();
    long nowMs = context.term().nowMs();
    if (round == null && !absences.isEmpty() && nowMs >= nextRoundMs) {
      round = new TakeoverRound(context, reviews, isOfShard, fetch, absences, mostFetches);
    }
    if (round != null && round.tick()) {
      idleRounds = round.hasActed() || round.waitingJobs() != waitingJobs ? 0 : idleRounds + 1;
      waitingJobs = round.waitingJobs();
      mostFetches = LongMath.saturatedMultiply(mostFetches, 2);
      nextRoundMs = nowMs + ((long) LEAST_PAUSE_MS << Math.min(idleRounds, MOST_DOUBLINGS));
      round = null;
    }
  }

  private void restartIfChanged() {
    List<Absence> now = context.shard().absences().stream().filter(it -> !it.getEnded()).toList();
    if (!now.equals(absences) || !lost.equals(context.shard().declaredLost())) {
      absences = now;
      lost = context.shard().declaredLost();
      round = null;
      nextRoundMs = context.term().nowMs();
      mostFetches = FIRST_FETCHES;
      idleRounds = 0;
    }
  }
}
