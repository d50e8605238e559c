package custody.drill.proxy;

import java.util.Random;
import java.util.concurrent.atomic.LongAdder;

/** One direction of the line that all of a site's links share. Thread-safe. */
final class Uplink {
  private final Cap cap = new Cap();
  private final LongAdder offeredBytes = new LongAdder();
  private final Losses packetLosses;
  private final Random messageFates;

  private volatile LinkSettings settings = LinkSettings.PERFECT;

  Uplink(long seed) {
    packetLosses = new Losses(new Random(~seed));
    messageFates = new Random(seed);
  }

  /** Takes the cap, the loss and the burst. What is queued stays. */
  void set(LinkSettings settings) {
    this.settings = settings;
  }

  /** All that was ever given to it to carry, whether or not it had room. */
  long offeredBytes() {
    return offeredBytes.sum();
  }

  /** See {@link Cap#queuePacket}. */
  long queuePacket(long arrivedNanos, long nowNanos, int payloadBytes) {
    offeredBytes.add(payloadBytes + Cap.IP_AND_UDP_HEADER_BYTES);
    return cap.queuePacket(arrivedNanos, nowNanos, payloadBytes, settings.mbitPerSecond());
  }

  /** See {@link Cap#departureNanos}. */
  long departureNanos(long nowNanos, int bytes) {
    offeredBytes.add(bytes);
    return cap.departureNanos(nowNanos, bytes, settings.mbitPerSecond());
  }

  boolean losesPacket() {
    LinkSettings now = settings;
    return now.loss() > 0 && packetLosses.losesNext(now.loss(), now.burst());
  }

  boolean losesMessage() {
    return messageFates.nextDouble() < settings.loss();
  }
}
