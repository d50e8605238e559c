package custody.transport.quic;

import java.util.function.DoubleSupplier;

/**
 * Lengthens the waits of a process's links while it is starved of CPU. Thread-safe.
 *
 * <p>Such a process hears every answer late. If it took that for a cut, it would probe, question
 * and dial all of its peers, and so fall further behind. journal/patient-links.md has the counts.
 */
public final class Patience {
  /** Up to this slowdown no wait is lengthened. A burst of moves stays under it. */
  private static final int USUAL_SLOWDOWN = 4;

  /** A dial that was caught in a restart must still be replaced within promise 4. */
  private static final double MOST_FACTOR = 2.5;

  private volatile DoubleSupplier slowdown = () -> 1;

  /** Takes how many seconds the process has lately needed to get one of CPU. */
  public void follow(DoubleSupplier lastingSlowdown) {
    slowdown = lastingSlowdown;
  }

  /** How long to wait now, in place of the usual time. */
  public long stretch(long usualTime) {
    return (long) (usualTime * factor());
  }

  /** Whether handshakes that only prepare for a later election should wait. */
  public boolean isStarved() {
    return factor() >= MOST_FACTOR;
  }

  private double factor() {
    return Math.clamp(1 + slowdown.getAsDouble() - USUAL_SLOWDOWN, 1, MOST_FACTOR);
  }
}
