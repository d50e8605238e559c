package custody.core.sink.time;

import custody.api.AcceptClocksRequest.OverdueSteps;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * R12: what a shard knows of the date once most of its machines have lost count.
 *
 * @param notedMs a date that it had reached, in the last minute for which it knew the date
 * @param ownMs the date by a machine that ran on or, failing that, by the wall clocks
 * @param zonesMs the date that most of the answering zones have counted to, or 0 if none can tell
 * @param hasOnlySlept whether most machines have counted to {@code notedMs}, and can go on from it
 */
record Outage(long notedMs, long ownMs, long zonesMs, boolean hasOnlySlept) {
  /** Neither the shard's clocks nor the zones' can move this date forward alone. */
  long agreedMs() {
    return Math.max(notedMs, Math.min(ownMs, zonesMs));
  }

  /** How much more time may have passed than this date allows for. */
  long leftOutMs(long dateMs) {
    return Math.max(0, Math.max(ownMs, zonesMs) - dateMs);
  }

  /**
   * Whether going on from the agreed date could pay early, or could delay steps by over an hour.
   */
  boolean isInDoubt() {
    return zonesMs == 0 || Math.abs(ownMs - zonesMs) > Timekeeper.BELIEVED_MS;
  }

  boolean needsOperator() {
    return isInDoubt() && !hasOnlySlept;
  }

  /** The date to go on from once the operator accepts the clocks, or 0 if that needs a choice. */
  long chosenMs(OverdueSteps overdue) {
    return switch (overdue) {
      case PAY -> Math.max(notedMs, ownMs);
      case POSTPONE -> notedMs;
      case OVERDUE_STEPS_UNSPECIFIED, UNRECOGNIZED -> needsChoice() ? 0 : agreedMs();
    };
  }

  /** Zones that give a time from before the outage say no more of its length than silent ones. */
  private boolean needsChoice() {
    return zonesMs < notedMs - Clocks.TOLERANCE_MS && ownMs > notedMs;
  }

  /** Worded to follow "the shard". {@code accept} is the command that accepts its clocks. */
  String problem(String zonesSay, String accept) {
    String lost = "pays nothing, since most of its machines lost count of the time. ";
    if (!needsOperator()) {
      return lost + "It is comparing its clocks with its zones', which takes up to 10 s";
    }
    String times =
        "It stopped in the minute after %s. By its own clocks it is now %s"
            .formatted(shown(notedMs), shown(ownMs));
    return (zonesMs == 0
            ? lost + times + ", which its zones have not confirmed"
            : lost + times + ", and by its zones' count " + shown(zonesMs))
        + " (%s). Start or upgrade those zones, set the wrong clocks".formatted(zonesSay)
        + ", or run %s%s` if its own are right"
            .formatted(accept, needsChoice() ? " --overdue pay|postpone" : "");
  }

  static Instant shown(long dateMs) {
    return Instant.ofEpochMilli(dateMs).truncatedTo(ChronoUnit.SECONDS);
  }
}
