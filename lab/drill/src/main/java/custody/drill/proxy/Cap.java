package custody.drill.proxy;

import java.util.concurrent.TimeUnit;

/**
 * The queue before a narrow link, in one direction. Several links may share one. A rate of 0 means
 * no cap. Thread-safe.
 */
final class Cap {
  /** In place of the time at which a packet leaves. */
  static final long DROPPED = Long.MIN_VALUE;

  static final int IP_AND_UDP_HEADER_BYTES = 28;

  private static final long PACKET_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private long busyUntilNanos = System.nanoTime();

  /** Queues bytes behind those that it is holding back, and returns when they will be sent. */
  long departureNanos(long arrivedNanos, int bytes, double mbitPerSecond) {
    if (mbitPerSecond == 0) {
      return arrivedNanos;
    }
    synchronized (this) {
      long takesNanos = Math.round(bytes * 8e3 / mbitPerSecond);
      busyUntilNanos = Math.max(busyUntilNanos, arrivedNanos) + takesNanos;
      return busyUntilNanos;
    }
  }

  /**
   * Returns when a packet will be sent, or {@link #DROPPED} if the queue has no room for it. A
   * packet that the proxy is late with still queues as of its arrival, so the lateness costs the
   * link no capacity.
   */
  long queuePacket(long arrivedNanos, long nowNanos, int payloadBytes, double mbitPerSecond) {
    if (mbitPerSecond == 0) {
      return arrivedNanos;
    }
    synchronized (this) {
      return busyUntilNanos - nowNanos > PACKET_QUEUE_NANOS
          ? DROPPED
          : departureNanos(arrivedNanos, payloadBytes + IP_AND_UDP_HEADER_BYTES, mbitPerSecond);
    }
  }
}
