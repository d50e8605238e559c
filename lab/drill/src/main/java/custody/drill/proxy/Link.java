package custody.drill.proxy;

import java.util.Random;
import java.util.concurrent.TimeUnit;

/** One direction between two sites, shared by every connection that crosses it. Thread-safe. */
final class Link {
  private static final long MIN_RETRANSMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_RETRANSMIT_NANOS = TimeUnit.SECONDS.toNanos(120);

  private final Outage outage = new Outage();
  // Apart, so that how the bytes happen to be split does not change which messages are lost.
  private final Random jitter;
  private final Random fates;
  private final Random packetFates;
  private volatile LinkSettings settings = LinkSettings.PERFECT;
  private volatile Cap cap = new Cap();
  private boolean lostLastPacket;

  Link(long seed) {
    fates = new Random(seed);
    jitter = new Random(fates.nextLong());
    packetFates = new Random(~seed);
  }

  void set(LinkSettings settings, Cap cap) {
    this.cap = cap;
    this.settings = settings;
  }

  Outage outage() {
    return outage;
  }

  /** Draws the time that one packet takes to cross. */
  long delayNanos() {
    LinkSettings now = settings;
    double extraMs = now.jitterMs() == 0 ? 0 : jitter.nextDouble(now.jitterMs());
    return (long) ((now.rttMs() + extraMs) / 2 * 1e6);
  }

  /** Queues bytes behind those that the cap is holding back, and returns when they will be sent. */
  long departureNanos(long nowNanos, int bytes) {
    double mbitPerSecond = settings.mbitPerSecond();
    return mbitPerSecond == 0 ? nowNanos : cap.departureNanos(nowNanos, bytes, mbitPerSecond);
  }

  /** Draws how many times one message arrives: 0, 1 or 2. */
  int copies() {
    LinkSettings now = settings;
    if (outage.dark() || fates.nextDouble() < now.loss()) {
      return 0;
    }
    return fates.nextDouble() < now.duplicate() ? 2 : 1;
  }

  boolean carriesUdp() {
    return settings.udp();
  }

  /** Draws how many times one packet arrives. A loss makes the next likelier: Gilbert's model. */
  synchronized int packetCopies() {
    double loss = settings.loss();
    double afterLoss = loss == 0 ? 0 : Math.max(loss, 1 - 1 / settings.burst());
    double afterArrival = loss == 1 ? 1 : loss * (1 - afterLoss) / (1 - loss);
    lostLastPacket = packetFates.nextDouble() < (lostLastPacket ? afterLoss : afterArrival);
    if (lostLastPacket) {
      return 0;
    }
    return packetFates.nextDouble() < settings.duplicate() ? 2 : 1;
  }

  /** Returns how long the cap holds a packet back, or -1 if the queue has no room for it. */
  long queuePacket(long nowNanos, int payloadBytes) {
    double mbitPerSecond = settings.mbitPerSecond();
    return mbitPerSecond == 0 ? 0 : cap.queuePacket(nowNanos, payloadBytes, mbitPerSecond);
  }

  /** How long Linux waits to resend a segment that has been lost {@code losses} times in a row. */
  long retransmitNanos(int losses) {
    return backoffNanos(MIN_RETRANSMIT_NANOS + (long) (settings.rttMs() * 1e6), losses);
  }

  /** The same for a SYN, whose sender has yet to measure the round trip. */
  static long redialNanos(int losses) {
    return backoffNanos(TimeUnit.SECONDS.toNanos(1), losses);
  }

  private static long backoffNanos(long firstNanos, int losses) {
    return Math.min((long) Math.scalb((double) firstNanos, losses - 1), MAX_RETRANSMIT_NANOS);
  }
}
