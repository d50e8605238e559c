package custody.drill.proxy;

import java.util.concurrent.TimeUnit;

/** The queue before a narrow link, in one direction. Several links may share one. Thread-safe. */
final class Cap {
  private static final long PACKET_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int IP_AND_UDP_HEADER_BYTES = 28;

  private long busyUntilNanos = System.nanoTime();

  /** Queues bytes behind those that it is holding back, and returns when they will be sent. */
  synchronized long departureNanos(long nowNanos, int bytes, double mbitPerSecond) {
    busyUntilNanos = Math.max(busyUntilNanos, nowNanos) + (long) (bytes * 8e3 / mbitPerSecond);
    return busyUntilNanos;
  }

  /** Returns how long it holds a packet back, or -1 if it has no room. */
  synchronized long queuePacket(long nowNanos, int payloadBytes, double mbitPerSecond) {
    if (busyUntilNanos - nowNanos > PACKET_QUEUE_NANOS) {
      return -1;
    }
    int bytes = payloadBytes + IP_AND_UDP_HEADER_BYTES;
    return departureNanos(nowNanos, bytes, mbitPerSecond) - nowNanos;
  }
}
