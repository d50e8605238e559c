package custody.core.moves;

import custody.core.peers.Channel;

/**
 * How many bytes may be on their way to one destination. A sealed job is not paying, so it aims at
 * what keeps the link and the sites busy with only a short queue before the slowest of them.
 */
final class Window {
  /** A second of 2 Mbit/s. */
  static final int LEAST_BYTES = 256 << 10;

  static final int FIRST_BYTES = 1 << 20;
  static final int QUEUE_MS = 200;

  private double bytes = FIRST_BYTES;

  long bytes() {
    return (long) bytes;
  }

  /**
   * Takes the time from a run's Stop to its last "done". While runs are in time, the window doubles
   * in each round trip. Otherwise it shrinks to what would have been in time, and one run more: on
   * a narrow link the next must be crossing while this one's verdict comes back.
   */
  void onDone(int runBytes, long tookMs, int roundTripMs) {
    long targetMs = (long) roundTripMs + QUEUE_MS;
    double gain = tookMs <= targetMs ? 1 : (double) targetMs / tookMs - 1 + runBytes / bytes;
    bytes = Math.clamp(bytes + gain * runBytes, LEAST_BYTES, Channel.MAX_BYTES);
  }
}
