package custody.core;

import java.util.function.DoubleSupplier;

/**
 * Spaces a leader's small entries out while its machine is short of CPU.
 *
 * <p>An entry costs the same messages, syncs and signatures however few commands it has. So the
 * longer the replica waits for a core, the longer commands gather, and the less each one costs.
 * With cores to spare, none waits. journal/short-of-cpu.md has the measurements.
 */
final class Gathering {
  /** The gap in a burst, for a replica that did nothing but wait. */
  private static final int BURST_GAP_MS = 120;

  /** From this lasting slowdown on, restarts and rebuilds need the CPU that a longer gap frees. */
  private static final int STARVED_SLOWDOWN = 4;

  private static final int GAP_MS_PER_SLOWDOWN = System.getenv("OFF") == null ? 50 : 0;

  /** A longer gap saves little more. */
  private static final int LONGEST_GAP_MS = 400;

  /** A commit takes about this long anyway, so a shorter gap would not repay its alarm. */
  private static final int LEAST_GAP_MS = 5;

  /** Moves have already paused for the election, and need several commits in a row to resume. */
  static final int FIRST_ENTRIES_OF_TERM = 50;

  private final Host host;
  private final DoubleSupplier lastingSlowdown;
  private long entries;
  private long gapMs;
  private long untilMs = Long.MIN_VALUE;
  private boolean hasAlarm;

  /** Since the last entry. Without gathering, each would have had an entry of its own. */
  private int turnsWithCommands;

  Gathering(Host host, DoubleSupplier lastingSlowdown) {
    this.host = host;
    this.lastingSlowdown = lastingSlowdown;
  }

  void onTurnWithCommands() {
    turnsWithCommands++;
  }

  void onProposed() {
    long nowMs = host.monotonicMs();
    // A caller that waits for each answer would only be slowed, and so would a stream of backlogs.
    boolean hasPaid = turnsWithCommands > 1 && nowMs >= untilMs;
    long burstMs = Math.round(BURST_GAP_MS * host.cpuWaitShare());
    double starvedMs = GAP_MS_PER_SLOWDOWN * (lastingSlowdown.getAsDouble() - STARVED_SLOWDOWN);
    long mostMs = Math.clamp(burstMs + Math.round(starvedMs), burstMs, LONGEST_GAP_MS);
    gapMs = Math.clamp(hasPaid ? 2 * gapMs : gapMs / 2, burstMs, mostMs);
    boolean waits = ++entries >= FIRST_ENTRIES_OF_TERM && gapMs >= LEAST_GAP_MS;
    untilMs = waits ? nowMs + gapMs : Long.MIN_VALUE;
    hasAlarm = false;
    turnsWithCommands = 0;
  }

  /** Whether an entry that is not full may go now. If not, the leader gets a turn once it may. */
  boolean isOver(long nowMs) {
    if (nowMs < untilMs && !hasAlarm) {
      hasAlarm = true;
      host.askForTurnAfter(untilMs - nowMs);
    }
    return nowMs >= untilMs;
  }

  /** Whether a job that was stopped now would have to wait for its Seal. Never in a mere burst. */
  boolean isFarFromOver() {
    return untilMs > host.monotonicMs() + BURST_GAP_MS;
  }
}
