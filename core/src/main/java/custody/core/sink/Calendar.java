package custody.core.sink;

import custody.core.Host;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * R12: the time as the sink's leader knows it, from rounds in which every replica reads its clock.
 * Any majority has a right clock in it, so its lowest reading is not ahead of the true time, and
 * its highest is not behind.
 *
 * <p>No decision extrapolates, since that would trust the pace of one clock. Nothing outlives a
 * term either, so a wrong clock that has been mended leaves no trace.
 */
final class Calendar {
  /** How long a round may go unanswered before the next begins. */
  private static final long ROUND_MS = 50;

  /** How often the clocks are read when no write asks for it. */
  private static final long IDLE_MS = 200;

  /** An older reading is dropped, so that a dead replica's clock does not stay wrong for ever. */
  private static final long KEEP_MS = 2000;

  private static final int LEADER = -1;

  private record Reading(long round, long timeMs, long heardMs) {}

  private final Host host;
  private final Clocks clocks;
  private final Map<Integer, Reading> readings = new HashMap<>();
  private int replicas = 1;
  private long round;
  private long askedMs;
  private boolean wanted;
  private boolean answered;
  private long reachedMs;
  private long reachedAtMs;
  private boolean agreed;

  Calendar(Host host, Clocks clocks) {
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
    long[] times = timesSince(since);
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

  long waitMs(long dueMs) {
    return Math.max(0, dueMs - estimateMs());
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

  void onReading(int replica, long ofRound, long timeMs) {
    Reading known = readings.get(replica);
    if (timeMs > 0 && ofRound <= round && (known == null || known.round() < ofRound)) {
      readings.put(replica, new Reading(ofRound, timeMs, host.monotonicMs()));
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
      clocks.ask(++round);
      onReading(LEADER, round, host.wallMs());
    }
  }

  private void update() {
    long nowMs = host.monotonicMs();
    Set<Integer> others = clocks.replicas();
    replicas = others.size() + 1;
    readings.keySet().removeIf(replica -> replica != LEADER && !others.contains(replica));
    readings.values().removeIf(reading -> nowMs - reading.heardMs() > KEEP_MS);
    long[] times = timesSince(0);
    long timeMs = times.length < majority() ? 0 : times[times.length - majority()];
    reachedMs = timeMs;
    reachedAtMs =
        readings.values().stream()
            .filter(reading -> reading.timeMs() == timeMs)
            .mapToLong(Reading::heardMs)
            .max()
            .orElse(nowMs);
    agreed = anchorMs(0) > 0;
    answered = isOver(round);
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
