package custody.core;

/**
 * Spaces a leader's small entries out while its machine is short of CPU.
 *
 * <p>An entry costs the same messages, syncs and signatures however few commands it has. So the
 * longer the replica waits for a core, the longer commands gather, and the less each one costs.
 * With cores to spare, none waits. journal/short-of-cpu.md has the measurements.
 */
final class Gathering {
  /** The gap between entries for a replica that did nothing but wait. */
  private static final int LONGEST_GAP_MS = 120;

  /** A commit takes about this long anyway, so a shorter gap would not repay its alarm. */
  private static final int LEAST_GAP_MS = 5;

  /** Moves have already paused for the election, and need several commits in a row to resume. */
  static final int FIRST_ENTRIES_OF_TERM = 50;

  private final Host host;
  private long entries;
  private long untilMs = Long.MIN_VALUE;
  private boolean hasAlarm;

  Gathering(Host host) {
    this.host = host;
  }

  void onProposed() {
    long gapMs =
        ++entries < FIRST_ENTRIES_OF_TERM ? 0 : Math.round(LONGEST_GAP_MS * host.cpuWaitShare());
    untilMs = gapMs < LEAST_GAP_MS ? Long.MIN_VALUE : host.monotonicMs() + gapMs;
    hasAlarm = false;
  }

  /** Whether an entry that is not full may go now. If not, the leader gets a turn once it may. */
  boolean isOver(long nowMs) {
    if (nowMs < untilMs && !hasAlarm) {
      hasAlarm = true;
      host.askForTurnAfter(untilMs - nowMs);
    }
    return nowMs >= untilMs;
  }
}
