package custody.core;

import custody.core.log.ClockAdjustments;

/** R12: how far a monotonic clock can be believed between two of its readings. */
public final class Adjustments {
  /** NTP takes a sound oscillator to be out by at most one part in this many. */
  public static final long DRIFT_PARTS = 2000;

  /** Far more than the error in reading the clocks. */
  private static final long SHORTEST_SUSPENSION_MS = 100;

  private Adjustments() {}

  /**
   * If so, it has lost count. The kernel may have timed the suspension by a hardware wall clock,
   * which is no better evidence than after a reboot.
   */
  public static boolean wasSuspended(ClockAdjustments then, ClockAdjustments now) {
    return Math.abs(now.getSuspendedMs() - then.getSuspendedMs()) >= SHORTEST_SUSPENSION_MS;
  }

  /** What NTP added beyond any oscillator's drift. That set the clock, and no such time passed. */
  public static long gainedMs(ClockAdjustments then, ClockAdjustments now) {
    return Math.max(0, beyondDriftMs(then, now));
  }

  /** What NTP took away beyond that. It is not counted, since the oscillator may be that fast. */
  public static long mayHaveLostMs(ClockAdjustments then, ClockAdjustments now) {
    return Math.max(0, -beyondDriftMs(then, now));
  }

  private static long beyondDriftMs(ClockAdjustments then, ClockAdjustments now) {
    long slewedMs = now.getSlewedMs() - then.getSlewedMs();
    long driftMs = Math.abs(now.getMonotonicMs() - then.getMonotonicMs()) / DRIFT_PARTS;
    return slewedMs - Math.clamp(slewedMs, -driftMs, driftMs);
  }
}
