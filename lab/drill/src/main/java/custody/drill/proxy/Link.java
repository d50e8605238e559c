package custody.drill.proxy;

import com.google.common.primitives.Longs;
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
  private final Losses packetLosses;

  private final Uplink sender;
  private final Uplink recipient;
  private volatile LinkSettings settings = LinkSettings.PERFECT;
  private volatile Cap cap = new Cap();

  /** One that passes through no site's uplink. */
  Link(long seed) {
    this(seed, new Uplink(seed), new Uplink(seed));
  }

  Link(long seed, Uplink sender, Uplink recipient) {
    this.sender = sender;
    this.recipient = recipient;
    fates = new Random(seed);
    jitter = new Random(fates.nextLong());
    packetFates = new Random(~seed);
    packetLosses = new Losses(packetFates);
  }

  Uplink sender() {
    return sender;
  }

  Uplink recipient() {
    return recipient;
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

  /**
   * Queues a connection's bytes at each cap on their way, and returns when the last lets them go.
   */
  long departureNanos(long nowNanos, int bytes) {
    return Longs.max(
        sender.departureNanos(nowNanos, bytes),
        cap.departureNanos(nowNanos, bytes, settings.mbitPerSecond()),
        recipient.departureNanos(nowNanos, bytes));
  }

  /** Draws how many times one message arrives: 0, 1 or 2. */
  int copies() {
    LinkSettings now = settings;
    if (outage.dark()
        || fates.nextDouble() < now.loss()
        || sender.losesMessage()
        || recipient.losesMessage()) {
      return 0;
    }
    return fates.nextDouble() < now.duplicate() ? 2 : 1;
  }

  boolean carriesUdp() {
    return settings.udp();
  }

  /** Draws how many times one packet arrives, unless a queue drops it: 0, 1 or 2. */
  int packetCopies() {
    LinkSettings now = settings;
    // Each of the three sees every packet, so that its bursts have the length that was asked for.
    boolean lostOnLink = packetLosses.losesNext(now.loss(), now.burst());
    boolean lostAtSender = sender.losesPacket();
    boolean lostAtRecipient = recipient.losesPacket();
    if (lostOnLink || lostAtSender || lostAtRecipient) {
      return 0;
    }
    return packetFates.nextDouble() < now.duplicate() ? 2 : 1;
  }

  /** See {@link Cap#queuePacket}. */
  long queuePacket(long arrivedNanos, long nowNanos, int payloadBytes) {
    return cap.queuePacket(arrivedNanos, nowNanos, payloadBytes, settings.mbitPerSecond());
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
