package custody.core.takeover;

import com.google.common.math.LongMath;
import custody.api.Absence;
import custody.api.WriteOffReport;
import custody.core.takeover.Verdict.NotNow;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Repeats the {@link TakeoverRound} for as long as a shard has absent zones, less often once
 * nothing changes.
 */
final class Rounds {
  private static final int LEAST_PAUSE_MS = 500;
  private static final int LONGEST_PAUSE_MS = 16_000;

  /** While a write-off waits for the zone, unless a round itself takes longer. */
  private static final int LONGEST_HURRIED_PAUSE_MS = 1000;

  /** It doubles with each round. At first, most waiting jobs have a copy in another standby. */
  private static final long FIRST_FETCHES = 1000;

  private final Review.Context context;
  private final Reviews reviews;
  private final Predicate<String> isOfShard;
  private List<Absence> absences = List.of();
  private List<String> lost = List.of();
  private long policyVersion;
  private @Nullable TakeoverRound round;

  /** The shard's, as it was before the latest round began. */
  private long stamp;

  /** What the last whole round under that stamp found. */
  private @Nullable NotNow holdsUp;

  private long beganMs;
  private long nextRoundMs;
  private long pauseMs;
  private long mostFetches;
  private long waitingJobs;

  Rounds(Review.Context context, Reviews reviews, Predicate<String> isOfShard) {
    this.context = context;
    this.reviews = reviews;
    this.isOfShard = isOfShard;
  }

  /**
   * T10: the zone has finished once a whole round has found no job of a lost zone that it may yet
   * save. The shard believes that only if no such job has had a record since the round began.
   */
  WriteOffReport.Builder report() {
    restartIfChanged();
    if (absences.isEmpty()) {
      return WriteOffReport.newBuilder().setStamp(context.shard().writeOffStamp());
    }
    var report = WriteOffReport.newBuilder().setStamp(stamp);
    return holdsUp == null ? report : report.setWait(holdsUp.withRemedy());
  }

  boolean canGoOn() {
    return round != null && round.canGoOn();
  }

  void tick() {
    restartIfChanged();
    long nowMs = context.term().nowMs();
    if (round == null && !absences.isEmpty() && isDue(nowMs)) {
      begin(nowMs);
    }
    if (round != null && round.tick()) {
      onOver(round, nowMs);
      round = null;
    }
  }

  private boolean isDue(long nowMs) {
    return nowMs >= nextRoundMs
        || (stamp != context.shard().writeOffStamp() && nowMs >= beganMs + LEAST_PAUSE_MS);
  }

  private void begin(long nowMs) {
    if (stamp != context.shard().writeOffStamp()) {
      stamp = context.shard().writeOffStamp();
      forgetFindings();
    }
    beganMs = nowMs;
    round = new TakeoverRound(context, reviews, isOfShard, absences, mostFetches);
  }

  private void onOver(TakeoverRound over, long nowMs) {
    holdsUp = over.holdsUp();
    long longestMs =
        holdsUp == null ? LONGEST_PAUSE_MS : Math.max(LONGEST_HURRIED_PAUSE_MS, nowMs - beganMs);
    boolean hasProgressed = over.hasActed() || over.waitingJobs() != waitingJobs;
    pauseMs = hasProgressed ? LEAST_PAUSE_MS : Math.min(2 * pauseMs, longestMs);
    waitingJobs = over.waitingJobs();
    mostFetches = LongMath.saturatedMultiply(mostFetches, 2);
    nextRoundMs = nowMs + pauseMs;
  }

  private void restartIfChanged() {
    List<Absence> now = context.shard().absences().stream().filter(it -> !it.getEnded()).toList();
    long policyNow = context.term().state().policy().getVersion();
    if (!now.equals(absences)
        || !lost.equals(context.shard().declaredLost())
        || policyNow != policyVersion) {
      policyVersion = policyNow;
      absences = now;
      lost = context.shard().declaredLost();
      round = null;
      nextRoundMs = context.term().nowMs();
      pauseMs = LEAST_PAUSE_MS;
      mostFetches = FIRST_FETCHES;
      forgetFindings();
    }
  }

  private void forgetFindings() {
    holdsUp = context.judge().underWay();
    context.judge().missing().forget();
  }
}
