package custody.core.sink.time;

import static custody.core.sink.time.Clocks.TOLERANCE_MS;

import custody.api.RecentLeast;
import custody.core.Adjustments;
import custody.core.Host;
import custody.core.log.ClockAdjustments;
import custody.core.log.ClockReading;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The rounds in which the sink's leader has every replica read its clocks, and their results. */
final class ClockRounds {
  /** An older reading is dropped, so that a dead replica's clock does not stay wrong for ever. */
  private static final long KEEP_MS = 2000;

  private static final int REMEMBERED_ROUNDS = 4096;
  private static final int ROUND_TRIP_SPAN_MS = 5000;
  private static final int LEADER = -1;

  /**
   * One replica's two clocks. They were read between {@code askedMs} and {@code heardMs}, which are
   * by the leader's monotonic clock.
   */
  record Reading(
      long round,
      long process,
      long wallMs,
      long monotonicMs,
      @Nullable ClockAdjustments adjustments,
      long askedMs,
      long heardMs) {}

  private final Host host;
  private final Clocks clocks;
  private final Map<Integer, Reading> readings = new HashMap<>();
  private final long[] askedMs = new long[REMEMBERED_ROUNDS];
  private final RecentLeast roundTripMs = new RecentLeast(ROUND_TRIP_SPAN_MS, 0);
  private int replicas = 1;
  private long round;

  /** The leader's wall clock less its monotonic clock, when the newest round began. */
  private long ownGapMs;

  private @Nullable ClockAdjustments ownAdjustments;

  /** The first round since that gap last changed. */
  private long steadyRound;

  ClockRounds(Host host, Clocks clocks) {
    this.host = host;
    this.clocks = clocks;
  }

  /** The newest round, or 0. */
  long round() {
    return round;
  }

  /** How long ago a recent round began. */
  long ageMs(long ofRound) {
    return host.monotonicMs() - askedMs[(int) (ofRound % REMEMBERED_ROUNDS)];
  }

  int replicas() {
    return replicas;
  }

  int majority() {
    return replicas / 2 + 1;
  }

  /** Begins a round, and reads the leader's own clocks for it. */
  void begin() {
    round++;
    if (haveOwnClocksParted()) {
      steadyRound = round;
    }
    long nowMs = host.monotonicMs();
    long wallMs = host.wallMs();
    ownGapMs = wallMs - nowMs;
    askedMs[(int) (round % REMEMBERED_ROUNDS)] = nowMs;
    ownAdjustments = host.clockAdjustments();
    clocks.ask(round);
    keep(LEADER, new Reading(round, clocks.process(), wallMs, nowMs, ownAdjustments, nowMs, nowMs));
  }

  /** Returns whether the answer is newer than that replica's last. */
  boolean add(int replica, ClockReading answer) {
    Reading known = readings.get(replica);
    long ofRound = answer.getRound();
    if (answer.getTimeMs() <= 0
        || ofRound > round
        || ofRound <= Math.max(round - REMEMBERED_ROUNDS, known == null ? 0 : known.round())) {
      return false;
    }
    keep(
        replica,
        new Reading(
            ofRound,
            answer.getProcess(),
            answer.getTimeMs(),
            answer.getMonotonicMs(),
            answer.hasAdjustments() ? answer.getAdjustments() : null,
            askedMs[(int) (ofRound % REMEMBERED_ROUNDS)],
            host.monotonicMs()));
    if (since(ofRound).size() >= majority()) {
      roundTripMs.add(ageMs(ofRound), host.monotonicMs());
    }
    return true;
  }

  /** How soon a majority can answer. A commit would not show that, since it waits in the log. */
  long roundTripMs() {
    return roundTripMs.get();
  }

  /** Each replica's newest reading, if that is of this round or a later one. */
  List<Reading> since(long first) {
    return readings.values().stream().filter(reading -> reading.round() >= first).toList();
  }

  /**
   * The recent readings whose age the leader knows. If its own two clocks have parted, its machine
   * may have been suspended, and every earlier reading may be much older than it seems.
   */
  List<Reading> ofKnownAge() {
    return haveOwnClocksParted()
        ? List.of()
        : since(steadyRound).stream().filter(it -> ageMs(it.round()) <= KEEP_MS).toList();
  }

  private boolean haveOwnClocksParted() {
    ClockAdjustments now = host.clockAdjustments();
    return Math.abs(host.wallMs() - host.monotonicMs() - ownGapMs) > TOLERANCE_MS
        || (ownAdjustments != null && now != null && Adjustments.wasSuspended(ownAdjustments, now));
  }

  private void keep(int replica, Reading reading) {
    Set<Integer> others = clocks.replicas();
    replicas = others.size() + 1;
    readings.put(replica, reading);
    readings.keySet().removeIf(each -> each != LEADER && !others.contains(each));
    readings.values().removeIf(each -> reading.heardMs() - each.heardMs() > KEEP_MS);
  }
}
