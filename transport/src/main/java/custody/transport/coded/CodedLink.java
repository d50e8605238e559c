package custody.transport.coded;

import custody.api.Limits;
import custody.api.carrier.Datagram;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a link. Each message arrives once, for as long as both ends live, but small ones
 * overtake big ones. The datagrams beneath must be authenticated, and never repeated.
 */
public final class CodedLink {
  public static final int MESSAGE_BYTES = Limits.MESSAGE_BYTES + (64 << 10);

  public static final long NO_TOPIC = 0;

  /** A QUIC packet of this size fits an MTU of 1,500, with its number, UDP and IPv6. */
  public static final int LARGE_PACKET_BYTES = 1448;

  /** Shorter messages keep to small packets, since a burst of losses then costs fewer bytes. */
  public static final int LARGE_MESSAGE_BYTES = Cut.PIECE_BYTES;

  /** Of IP, UDP and QUIC. */
  private static final int HEADER_BYTES = 60;

  /** A process with a core to spare runs its timers this late. */
  private static final long TIMER_SLACK_US = 2000;

  /**
   * What the link has shown of itself, from this end.
   *
   * @param laggingBytesPerSecond what a direction that {@linkplain Lag lags} carries, or zero
   */
  public record Health(
      long roundTripUs, double loss, double mbitPerSecond, long laggingBytesPerSecond) {
    public boolean lags() {
      return laggingBytesPerSecond > 0;
    }
  }

  /** The bytes of messages that wait to be sent, and how fast they would leave. */
  public record Unsent(long bytes, long bytesPerSecond) {
    public Unsent plus(long moreBytes) {
      return new Unsent(bytes + moreBytes, bytesPerSecond);
    }
  }

  /** After a cut, a speed test would only take a narrow link from the backlog. */
  private static final long LEAST_CUT_US = 2_000_000;

  private static final long LONGEST_RESPITE_US = 10_000_000;

  /** A path that keeps falling silent must still be found to lag. */
  private static final long RESPITE_EVERY_US = 60_000_000;

  private final Crowd crowd;
  private final CodedSender sender;
  private final CodedReceiver receiver;
  private long heardAt;
  private long caughtUpAt = Long.MIN_VALUE;
  private long dueAt = Long.MAX_VALUE;

  /** For how long this process has been late with its part, since the link was last heard. */
  private long stalledUs;

  /** {@code onTurn} must have the link flushed soon, but not before it returns. */
  public CodedLink(Crowd crowd, Consumer<Datagram> out, Runnable onTurn) {
    this.crowd = crowd;
    receiver = new CodedReceiver(crowd);
    sender = new CodedSender(crowd, receiver, out, onTurn);
  }

  /** Leaves it to the other end to find the end of a silence, since that end may have gone. */
  public void waitForPeer() {
    sender.waitsForPeer = true;
  }

  /** Big messages go in large packets from now on. Both the path and the peer must take those. */
  public void useLargePackets() {
    sender.hasLargePackets = true;
  }

  /** Queues a message that is not empty. The caller bounds {@link #unsentBytes}. */
  public void send(byte[] message, long now) {
    send(message, NO_TOPIC, now);
  }

  /** The same, for one that may be withdrawn. */
  public void send(byte[] message, long topic, long now) {
    sender.add(message, topic, now);
  }

  /**
   * Queues a message that is begun only when the link has nothing else to send, and no other link
   * of the process waits for the uplink. It counts for {@link #afterDelivery} only from then, and
   * never for {@link #unsentBytes}.
   */
  public void sendInBackground(byte[] message, long topic) {
    sender.addInBackground(message, topic);
  }

  /**
   * Runs the action once the pace lets so many bytes go to the peer over TCP, or the link is
   * closed. They take their turn as a message in the background does. The action must not call this
   * link itself.
   */
  public void afterTurn(int bytes, Runnable write) {
    sender.addTurn(bytes, write);
  }

  /** Drops the queued messages on this topic, but for those that have begun to leave. */
  public void withdraw(long topic) {
    sender.withdraw(topic);
  }

  /**
   * Runs the action once the peer has all that is queued now, or the link is closed. What the
   * action has sent later therefore overtakes none of that. It must not call this link itself.
   */
  public void afterDelivery(Runnable action) {
    sender.undelivered.await(action);
  }

  /**
   * Keeps none of the datagram's bytes. Throws IllegalArgumentException if the peer breaks the
   * protocol, and the link is then useless.
   */
  public void receive(Datagram datagram, long now) {
    long silentUs = sender.askingUs(now);
    receiver.accept(datagram, now);
    sender.onHeard(datagram, now);
    if (silentUs >= LEAST_CUT_US && !isSilent(now) && now >= caughtUpAt + RESPITE_EVERY_US) {
      caughtUpAt = now + Math.min(silentUs, LONGEST_RESPITE_US);
    }
    noteStall(now);
    // Neither a cut, nor its backlog, nor a wait for a core is lag.
    long heardUs =
        isSilent(now) || now < caughtUpAt
            ? 0
            : Math.clamp(now - heardAt - stalledUs, 0, CodedSender.SILENT_US);
    heardAt = now;
    stalledUs = 0;
    sender.noteLag(heardUs);
    receiver.noteLag(heardUs);
  }

  /** The next whole message. While it is not taken, the sender has that much less room. */
  public byte @Nullable [] take() {
    return receiver.take();
  }

  /** Sends what is due, and returns when more will be. To be called after each of the others. */
  public long flush(long now) {
    noteStall(now);
    dueAt = sender.send(now);
    return dueAt;
  }

  private void noteStall(long now) {
    stalledUs += now - dueAt > TIMER_SLACK_US ? now - dueAt : 0;
    dueAt = now;
  }

  /** For when the link may have widened: both ends find their rates again, and so does its lag. */
  public void startAfresh(long now) {
    sender.startAfresh(now);
    receiver.startAfresh();
  }

  /** Asks for a sign of life, unless something was sent in this time. */
  public void probeIfIdle(long idleUs, long now) {
    if (now - sender.path.lastSentAt() >= idleUs) {
      sender.probe(now);
    }
  }

  /** Whether a message may be lost without this end finding out, should the peer have died. */
  public boolean reliesOnPeer() {
    return sender.reliesOnPeer();
  }

  /** Whether the peer has owed a report for a second. */
  public boolean isSilent(long now) {
    return sender.isSilent(now);
  }

  public long unsentBytes() {
    return sender.unsentBytes();
  }

  /** The pace, less what headers and parity take of it in big messages. */
  public long bytesPerSecond(long now) {
    return (long) (1e6 * sender.path.usefulRate(now));
  }

  public Health health(long now) {
    Path path = sender.path;
    return new Health(
        path.leastTripUs(),
        path.lostShare(),
        path.rate(now) / CongestionControl.MBIT,
        Math.max(sender.lag.bytesPerSecond(), receiver.lag.bytesPerSecond()));
  }

  public void close() {
    crowd.setLeaving(sender, false);
    sender.undelivered.clear();
    sender.close();
    receiver.close();
  }

  static boolean isProbe(Datagram datagram) {
    return datagram.getSequence() != 0 && !datagram.hasShard();
  }

  static int wireBytes(Datagram datagram) {
    return datagram.getSerializedSize() + HEADER_BYTES;
  }

  static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
