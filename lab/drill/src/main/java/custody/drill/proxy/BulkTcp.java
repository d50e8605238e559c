package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * What a path of real packets would do to a socket that carries states ahead. The proxy ends each
 * connection itself, so the kernel's TCP meets none of this: headers, a slow start, a bounded send
 * buffer, the uplink's queue, and a round trip for each loss. It stands for BBR, which does not
 * slow down at a loss. CUBIC does, and only real packets show that.
 */
final class BulkTcp {
  /** Nearly all of the queue that packets share. */
  static final long QUEUE_NANOS = MILLISECONDS.toNanos(45);

  /** What the proxy's own kernel may take beyond the window. */
  static final int RECEIVE_BUFFER_BYTES = 128 << 10;

  private static final int SEGMENT_BYTES = 1448;
  private static final int HEADER_BYTES = 52;

  /** Linux's default send buffer of 4 MiB, less its bookkeeping. */
  private static final int MOST_WINDOW_BYTES = 3 << 20;

  /** A link that loses everything must not keep the proxy drawing. */
  private static final int MOST_RESENDS = 8;

  /** What some bytes take of the line, and how many round trips pass until they are all across. */
  record Crossing(int wireBytes, int resends) {}

  private final Link link;
  private int windowBytes = 10 * SEGMENT_BYTES;

  BulkTcp(Link link) {
    this.link = link;
  }

  Crossing cross(int bytes) {
    int segments = Math.ceilDiv(bytes, SEGMENT_BYTES);
    int wireBytes = bytes + segments * HEADER_BYTES;
    int resends = 0;
    for (int lost = lostOf(segments); lost > 0 && resends < MOST_RESENDS; lost = lostOf(lost)) {
      wireBytes += lost * (SEGMENT_BYTES + HEADER_BYTES);
      resends++;
    }
    return new Crossing(wireBytes, resends);
  }

  private int lostOf(int segments) {
    int lost = 0;
    for (int i = 0; i < segments; i++) {
      lost += link.packetCopies() == 0 ? 1 : 0;
    }
    return lost;
  }

  /** How much may be unacknowledged. */
  int windowBytes() {
    return windowBytes;
  }

  void onAcknowledged(int bytes) {
    windowBytes = Math.min(MOST_WINDOW_BYTES, windowBytes + bytes);
  }
}
