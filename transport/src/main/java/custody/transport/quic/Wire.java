package custody.transport.quic;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import com.google.protobuf.MessageLite;
import custody.api.carrier.Datagram;
import custody.api.carrier.Frame;
import custody.transport.coded.CodedLink;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.quic.QuicConnectionCloseEvent;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link CodedLink} on a QUIC connection, on the UDP thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A datagram that fails is one more that is lost.
final class Wire extends SimpleChannelInboundHandler<ByteBuf> {
  /** Called on the UDP thread. */
  interface Owner {
    /** Whether it has room for another frame. If not, it calls {@link #resume} once it has. */
    boolean wantsFrame();

    void onFrame(Frame frame);

    /** A caller that found it not ready may go on. */
    void onReady();

    /** The far end owes an answer, and has for a second. */
    default void onSilence() {}

    void onClosed();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Wire.class);
  private static final int READY_BYTES = 256 << 10;
  private static final long LEAST_SLEEP_US = 500;
  private static final long EARLY_US = 2000;
  private static final long UNCONFIRMED_REPLY_US = 2_000_000;

  /** QUIC would put two such datagrams in one packet, and lose data and parity together. */
  private static final int HALF_PACKET_BYTES = CodedLink.LARGE_PACKET_BYTES / 2;

  /**
   * RFC 9001, appendix B.1, allows 2^28 packets of our size under one key, and quiche never renews
   * it. Those that are read count too, since each may draw an acknowledgement.
   */
  private static final long DATAGRAMS_PER_KEY = 1 << 27;

  private final Owner owner;
  private final CodedLink link = new CodedLink(Udp.CROWD, this::write, this::onTurn);
  private final Runnable takeTurn = this::takeTurn;
  private final Runnable wake = this::wake;
  private final AtomicLong postedBytes = new AtomicLong();
  private final AtomicBoolean owesReady = new AtomicBoolean();
  private volatile long unsentBytes;
  private volatile long bytesPerSecond;
  private volatile CodedLink.@Nullable Health health;
  private @Nullable Channel connection;
  private @Nullable Future<?> timer;
  private long wakeAt = Long.MAX_VALUE;
  private long datagramsLeft;
  private boolean isWorking;
  private boolean hasTurn;
  private boolean isSendingMore;
  private boolean hasLargePackets;

  Wire(Owner owner) {
    this(owner, DATAGRAMS_PER_KEY);
  }

  /** It closes the connection after so many datagrams, and its callers then dial again. */
  Wire(Owner owner, long mostDatagrams) {
    this.owner = owner;
    this.datagramsLeft = mostDatagrams;
  }

  Wire waitingForPeer() {
    link.waitForPeer();
    return this;
  }

  /** Whether the far end owes an answer, and has for a second. */
  boolean isSilent() {
    return link.isSilent(Udp.nowUs());
  }

  /** Any thread may call this. */
  void send(Frame.Builder frame) {
    send(frame, null);
  }

  /** The same, with a message. It is encoded on the UDP thread, which spares the caller's. */
  void send(Frame.Builder heading, @Nullable MessageLite message) {
    Frame frame = heading.build();
    int bytes = Frames.sizeOf(frame, message);
    postedBytes.addAndGet(bytes);
    Udp.LOOP.execute(() -> {
      long topic =
          message == null ? CodedLink.NO_TOPIC : topicOf(frame.getCall(), frame.getAnswer());
      link.send(encode(frame, message), topic, Udp.nowUs());
      unsentBytes = link.unsentBytes();
      postedBytes.addAndGet(-bytes);
      workSoon();
    });
  }

  /** As {@link CodedLink#sendInBackground}. Any thread may call this. */
  void sendInBackground(Frame heading, MessageLite message) {
    Udp.LOOP.execute(() -> {
      long topic = topicOf(heading.getCall(), heading.getAnswer());
      link.sendInBackground(encode(heading, message), topic);
      workSoon();
    });
  }

  /** As {@link CodedLink#afterTurn}. Any thread may call this. */
  void afterTurn(int bytes, Runnable write) {
    Udp.LOOP.execute(() -> {
      if (connection == null) {
        write.run();
      } else {
        link.afterTurn(bytes, write);
        workSoon();
      }
    });
  }

  private byte[] encode(Frame heading, @Nullable MessageLite message) {
    byte[] bytes = Frames.encode(heading, message);
    if (!hasLargePackets
        && bytes.length > CodedLink.LARGE_MESSAGE_BYTES
        && connection != null
        && LargePackets.areCarriedBy(connection)) {
      hasLargePackets = true;
      link.useLargePackets();
    }
    return bytes;
  }

  /**
   * Drops what a cancelled call has yet to send. Its caller sends all that again on its next call,
   * which would wait behind it.
   */
  void withdraw(int call, boolean isAnswer) {
    // After the messages that have been posted.
    Udp.LOOP.execute(() -> {
      link.withdraw(topicOf(call, isAnswer));
      workSoon();
    });
  }

  private static long topicOf(int call, boolean isAnswer) {
    return 2L * Integer.toUnsignedLong(call) + (isAnswer ? 1 : 2);
  }

  /** As {@link CodedLink#afterDelivery}. Any thread may call this. */
  void afterDelivery(Runnable action) {
    Udp.LOOP.execute(() -> {
      link.afterDelivery(action);
      workSoon();
    });
  }

  /** Runs the action once {@link #health} is of the fresh start. Any thread may call this. */
  void afterFreshStart(Runnable action) {
    Udp.LOOP.execute(() -> {
      link.startAfresh(Udp.nowUs());
      work();
      action.run();
    });
  }

  /** Whether little waits to be sent. Any thread may call this. */
  boolean isReady() {
    if (hasRoom()) {
      return true;
    }
    owesReady.set(true);
    return hasRoom();
  }

  /** Any thread may call this. */
  void resume() {
    if (!Udp.LOOP.inEventLoop() || !isWorking) {
      Udp.LOOP.execute(this::work);
    }
  }

  /** Null until the handshake is done. Any thread may call this. */
  CodedLink.@Nullable Health health() {
    return health;
  }

  /** The link leaves it to the peer to ask for a lost reply, which a dead peer never does. */
  void confirmReplies() {
    if (link.reliesOnPeer()) {
      keepAlive(UNCONFIRMED_REPLY_US);
    }
  }

  /** Any thread may call this. */
  CodedLink.Unsent unsent() {
    return new CodedLink.Unsent(postedBytes.get() + unsentBytes, bytesPerSecond);
  }

  void keepAlive(long idleUs) {
    if (connection != null) {
      link.probeIfIdle(idleUs, Udp.nowUs());
      work();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    connection = context.channel();
    resume();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connection = null;
    sleepUntil(Long.MAX_VALUE, 0);
    link.close();
    Udp.publishUplinkLoad(Udp.nowUs());
    owner.onClosed();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf datagram) throws IOException {
    datagramsLeft--;
    link.receive(Datagrams.read(datagram), Udp.nowUs());
    // The end of the read, which would do both, is held back by DelayedAcks.
    context.read();
    workSoon();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    // QUIC would linger for three times the delay of its acknowledgements.
    if (event instanceof QuicConnectionCloseEvent) {
      Udp.LOOP.execute(context::close);
    }
    context.fireUserEventTriggered(event);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable failure) {
    // Before the handshake is done anybody can cause one, and it must not fill the log.
    if (connection != null) {
      LOG.warn("Closing a QUIC connection: {}", failure.toString());
    }
    context.close();
  }

  /** After the other datagrams and frames of this turn, so that they share a report. */
  private void workSoon() {
    if (!hasTurn) {
      hasTurn = true;
      if (isSendingMore) {
        // Netty runs plain tasks for up to a second before it looks at its sockets again.
        Udp.LOOP.schedule(takeTurn, 0, MICROSECONDS);
      } else {
        Udp.LOOP.execute(takeTurn);
      }
    }
  }

  /** Links hand the uplink on to each other, which must not keep the thread from its sockets. */
  private void onTurn() {
    isSendingMore = true;
    workSoon();
  }

  private void takeTurn() {
    hasTurn = false;
    work();
  }

  private void work() {
    Channel open = connection;
    if (open == null || isWorking) {
      return;
    }
    isWorking = true;
    try {
      for (byte[] frame; owner.wantsFrame() && (frame = link.take()) != null; ) {
        owner.onFrame(Frames.parse(frame));
      }
      long now = Udp.nowUs();
      long dueAt = link.flush(now);
      isSendingMore = dueAt <= now + EARLY_US;
      sleepUntil(dueAt, now);
      open.flush();
      tellOwner(now);
      if (datagramsLeft <= 0) {
        open.close();
      }
    } catch (IOException | RuntimeException e) {
      open.pipeline().fireExceptionCaught(e);
    } finally {
      isWorking = false;
    }
  }

  private void tellOwner(long now) {
    unsentBytes = link.unsentBytes();
    bytesPerSecond = link.bytesPerSecond(now);
    health = link.health(now);
    Udp.publishUplinkLoad(now);
    if (hasRoom() && owesReady.getAndSet(false)) {
      owner.onReady();
    }
    if (link.isSilent(now)) {
      owner.onSilence();
    }
  }

  private void write(Datagram datagram) {
    Channel open = connection;
    if (open == null) {
      return;
    }
    custody.transport.Diag.count(datagram.hasShard() ? "d.shard" : datagram.getSequence() == 0 ? "d.report" : isSilent() ? "d.sprobe" : "d.probe");
    datagramsLeft--;
    open.write(Datagrams.write(datagram, open.alloc()));
    if (datagram.getSerializedSize() <= HALF_PACKET_BYTES && datagram.hasShard()) {
      open.flush();
    }
  }

  private void sleepUntil(long dueAt, long now) {
    // A timer that is a little early is left alone, or each datagram would set a new one.
    if (wakeAt <= dueAt && dueAt - wakeAt < EARLY_US && dueAt != Long.MAX_VALUE) {
      return;
    }
    if (timer != null) {
      timer.cancel(false);
    }
    wakeAt = dueAt;
    timer =
        dueAt == Long.MAX_VALUE
            ? null
            : Udp.LOOP.schedule(wake, Math.max(LEAST_SLEEP_US, dueAt - now), MICROSECONDS);
  }

  private void wake() {
    wakeAt = Long.MAX_VALUE;
    timer = null;
    work();
  }

  private boolean hasRoom() {
    return postedBytes.get() + unsentBytes < READY_BYTES;
  }
}
