package custody.transport.coded;

import static custody.transport.coded.Wan.SECOND;

/** A bulk TCP flow, with the window of RFC 9438 and perfect knowledge of its losses. */
final class Cubic {
  private static final int PACKET_BYTES = 1500;
  private static final double BETA = 0.7;
  private static final double C = 0.4;

  long bytes;

  private final Wan wan;
  private final Wan.Wire wire;
  private final long roundTripUs;
  private double window = 10;
  private double windowAtLoss;
  private long sent;
  private long acknowledged;
  private long recoveredAfter;
  private long lostAt;

  Cubic(Wan wan, Wan.Wire wire, long roundTripUs) {
    this.wan = wan;
    this.wire = wire;
    this.roundTripUs = roundTripUs;
    timeOutIfStillAt(0);
  }

  private void timeOutIfStillAt(long sequence) {
    if (acknowledged == sequence) {
      acknowledged = sent;
      window = Math.min(window, 10);
      fill();
    }
    long latest = acknowledged;
    wan.after(SECOND, () -> timeOutIfStillAt(latest));
  }

  private void fill() {
    while (sent - acknowledged < window) {
      long sequence = ++sent;
      wire.carry(PACKET_BYTES, roundTripUs, () -> onAcknowledged(sequence));
    }
  }

  private void onAcknowledged(long sequence) {
    bytes += PACKET_BYTES;
    if (sequence > acknowledged + 1 && sequence > recoveredAfter) {
      windowAtLoss = window;
      window = Math.max(2, BETA * window);
      recoveredAfter = sent;
      lostAt = wan.now;
    } else if (windowAtLoss == 0) {
      window++;
    } else {
      double seconds = (wan.now - lostAt) / 1e6 - Math.cbrt(windowAtLoss * (1 - BETA) / C);
      double target = windowAtLoss + C * Math.pow(seconds, 3);
      window += Math.clamp((target - window) / window, 0.5 / window, 0.5);
    }
    acknowledged = Math.max(acknowledged, sequence);
    fill();
  }
}
