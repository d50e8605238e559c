package custody.core.sink;

import custody.core.Host;
import custody.core.log.ClockReading;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * R12: the time as the sink's leader knows it, from rounds in which every replica reads its clock.
 * Any majority has a right clock in it, so its lowest reading is not ahead of the true time, and
 * its highest is not behind.
 *
 * <p>No step is paid by extrapolating, since that would trust the pace of one clock. Nothing here
 * outlives a term either, so one wrong clock that has been mended leaves no trace.
 */
final class Calendar {
  /** How long a round may go unanswered before the next begins. */
  private static final long ROUND_MS = 50;

  /** How often the clocks are read when no write asks for it. */
  private static final long IDLE_MS = 200;

  /** An older reading is dropped, so that a dead replica's clock does not stay wrong for ever. */
  private static final long KEEP_MS = 2000;

  private static final int LEADER = -1;

  private static final int REMEMBERED_ROUNDS = 4096;

  /** It was taken between the last two times, which are by the leader's monotonic clock. */
  record Reading(
      long round,
      long timeMs,
      long process,
      long boot,
      boolean besideOldBuild,
      boolean hasDatabase,
      long monotonicMs,
      long askedMs,
      long heardMs) {
    boolean isOfOldBuild() {
      return process == 0;
    }
  }

  private final Host host;
  private final Clocks clocks;
  private final Map<Integer, Reading> readings = new HashMap<>();
  private final Runnable onChange;
  private final long[] roundsAskedMs = new long[REMEMBERED_ROUNDS];
  private int replicas = 1;
  private long round;
  private long askedMs;
  private boolean wanted;
  private boolean answered;
  private long reachedMs;
  private long reachedAtMs;
  private boolean agreed;

  /** The listener hears of each reading, once a majority has been heard. */
  Calendar(Host host, Clocks clocks, Runnable onChange) {
    this.onChange = onChange;
    this.host = host;
    this.clocks = clocks;
  }

  /** A time that a majority of the clocks has reached, or 0 if too few have been heard. */
  long reachedMs() {
    return reachedMs;
  }

  /** Whether a payment that was dated by it could seem older than it is. */
  boolean isOld() {
    return host.monotonicMs() - reachedAtMs > Clocks.TOLERANCE_MS / 2;
  }

  /** Asks for readings that are taken after this call, and returns their round. */
  long nextRound() {
    wanted = true;
    return round + 1;
  }

  /** Whether waiting any longer for this round's readings would be in vain. */
  boolean isOver(long since) {
    long heard = timesSince(since).length;
    return heard == replicas || anchorMs(since) > 0 || timesSince(since + 1).length >= majority();
  }

  /**
   * A time from which a first delay may count: the highest of a majority of clocks that agree, read
   * in this round or later. Returns 0 if there is no such majority.
   */
  long anchorMs(long since) {
    return highestAgreed(timesSince(since));
  }

  /**
   * The same for what cannot wait for a round. Each reading is brought forward by as long as it may
   * have aged, so the result is still not behind.
   */
  long anchorNowMs() {
    long nowMs = host.monotonicMs();
    return highestAgreed(
        readings.values().stream()
            .filter(it -> nowMs - it.askedMs() <= KEEP_MS && nowMs >= it.heardMs())
            .mapToLong(it -> it.timeMs() + nowMs - it.askedMs())
            .sorted()
            .toArray());
  }

  Collection<Reading> readings() {
    return readings.values();
  }

  int replicas() {
    return replicas;
  }

  /** The highest value that a majority of the readings has reached. */
  long ofMajority(ToLongFunction<Reading> value) {
    long[] values = readings.values().stream().mapToLong(value).sorted().toArray();
    return values[values.length - majority()];
  }

  private long highestAgreed(long[] times) {
    for (int highest = majority() - 1; highest < times.length; highest++) {
      if (times[highest] - times[highest - majority() + 1] <= Clocks.TOLERANCE_MS) {
        return times[highest];
      }
    }
    return 0;
  }

  /** The time now. It is only for advice, so the leader's own pace will do. */
  long estimateMs() {
    return reachedMs + host.monotonicMs() - reachedAtMs;
  }

  /** While the clocks disagree it goes by the fastest, since a worker never asks again sooner. */
  long waitMs(long dueMs) {
    if (reachedMs == 0) {
      return 0; // The only clock that has been heard may be the wrong one.
    }
    long fastestMs =
        agreed
            ? 0
            : readings.values().stream()
                .mapToLong(it -> it.timeMs() + host.monotonicMs() - it.heardMs())
                .max()
                .orElse(0);
    return Math.max(0, dueMs - Math.max(estimateMs(), fastestMs));
  }

  /** If no majority agrees, the calendar may be far behind, and leap when a clock is mended. */
  boolean isAgreed() {
    return agreed;
  }

  /**
   * Whether a majority has been heard and does not agree, as opposed to not having answered yet.
   */
  boolean isInDispute() {
    return reachedMs > 0 && !agreed;
  }

  void onReading(int replica, ClockReading answer) {
    Reading known = readings.get(replica);
    long ofRound = answer.getRound();
    if (answer.getTimeMs() > 0
        && ofRound <= round
        && ofRound > Math.max(round - REMEMBERED_ROUNDS, known == null ? 0 : known.round())) {
      readings.put(
          replica,
          new Reading(
              ofRound,
              answer.getTimeMs(),
              answer.getProcess(),
              answer.getBoot(),
              answer.getBesideOldBuild(),
              answer.getHasDatabase(),
              answer.getMonotonicMs(),
              roundsAskedMs[(int) (ofRound % REMEMBERED_ROUNDS)],
              host.monotonicMs()));
      update();
    }
  }

  /** Begins a round if one is called for. There is one at a time, so busy leaders batch. */
  void flush() {
    long sinceMs = host.monotonicMs() - askedMs;
    if (round == 0 || (answered ? wanted || sinceMs >= IDLE_MS : sinceMs >= ROUND_MS)) {
      wanted = false;
      answered = false;
      askedMs = host.monotonicMs();
      roundsAskedMs[(int) (++round % REMEMBERED_ROUNDS)] = askedMs;
      clocks.ask(round);
      onReading(
          LEADER,
          ClockReading.newBuilder()
              .setRound(round)
              .setTimeMs(host.wallMs())
              .setProcess(clocks.process())
              .setBoot(clocks.boot())
              .setBesideOldBuild(clocks.hasRunBesideOldBuild())
              .setMonotonicMs(host.monotonicMs())
              .build());
    }
  }

  private void update() {
    long nowMs = host.monotonicMs();
    Set<Integer> others = clocks.replicas();
    replicas = others.size() + 1;
    readings.keySet().removeIf(replica -> replica != LEADER && !others.contains(replica));
    readings.values().removeIf(reading -> nowMs - reading.heardMs() > KEEP_MS);
    long timeMs = readings.size() < majority() ? 0 : ofMajority(Reading::timeMs);
    reachedMs = timeMs;
    reachedAtMs =
        readings.values().stream()
            .filter(reading -> reading.timeMs() == timeMs)
            .mapToLong(Reading::heardMs)
            .max()
            .orElse(nowMs);
    agreed = anchorMs(0) > 0;
    answered = isOver(round);
    if (timeMs > 0) {
      onChange.run();
    }
  }

  private long[] timesSince(long since) {
    return readings.values().stream()
        .filter(reading -> reading.round() >= since)
        .mapToLong(Reading::timeMs)
        .sorted()
        .toArray();
  }

  private int majority() {
    return replicas / 2 + 1;
  }
}
