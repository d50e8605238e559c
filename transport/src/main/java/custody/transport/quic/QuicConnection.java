package custody.transport.quic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;

import custody.api.carrier.Frame;
import io.grpc.Metadata;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.handler.codec.quic.QuicChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** A connection between two processes, on which both may make calls. Used on the UDP thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a connection to close.
final class QuicConnection implements Wire.Owner {
  /** The dialling end keeps a firewall's state alive, and closes what has had no call so long. */
  private static final long UPKEEP_US = 20_000_000;

  private static final long REPLY_CHECK_US = 1_000_000;

  final Wire wire = new Wire(this).waitingForPeer();

  private final Channel channel;
  private final ServedCalls served;
  private final List<MadeCall<?, ?>> made = new ArrayList<>();
  private @Nullable QuicPeer peer;
  private int lastCall;
  private boolean wasUnused;

  QuicConnection(QuicChannel channel, Methods methods) {
    this(channel, () -> requireNonNull(channel.sslEngine()).getSession(), methods);
  }

  QuicConnection(Channel channel, Supplier<SSLSession> session, Methods methods) {
    this.channel = channel;
    this.served = new ServedCalls(this, session, methods);
    channel.pipeline().addLast(wire);
  }

  void belongTo(QuicPeer owner) {
    peer = owner;
  }

  void keepUp() {
    repeat(this::upkeep, UPKEEP_US);
    repeat(wire::confirmReplies, REPLY_CHECK_US);
  }

  /** All connections keep the same beat, and so share a wake-up. */
  private void repeat(Runnable task, long periodUs) {
    long firstUs = periodUs - Udp.nowUs() % periodUs;
    Future<?> timer = Udp.LOOP.scheduleAtFixedRate(task, firstUs, periodUs, MICROSECONDS);
    channel.closeFuture().addListener(_ -> timer.cancel(false));
  }

  private void upkeep() {
    boolean isUnused = made.isEmpty() && served.isEmpty();
    if (isUnused && wasUnused) {
      close();
    } else {
      wasUnused = isUnused;
      wire.keepAlive(UPKEEP_US / 4);
    }
  }

  void open(MadeCall<?, ?> call) {
    wasUnused = false;
    made.add(call);
    call.openOn(this, ++lastCall);
  }

  void forget(MadeCall<?, ?> call) {
    made.remove(call);
  }

  List<MadeCall<?, ?>> madeCalls() {
    return List.copyOf(made);
  }

  /** A reader has asked for messages that were waiting. Any thread may call this. */
  void deliverSoon(Mailbox mailbox) {
    Udp.LOOP.execute(() -> {
      try {
        mailbox.deliver();
        wire.resume();
      } catch (RuntimeException e) {
        channel.pipeline().fireExceptionCaught(e);
      }
    });
  }

  boolean isOpen() {
    return peer != null;
  }

  /** Its calls end now, though QUIC may linger. */
  void close() {
    onClosed();
    channel.close();
  }

  @Override
  public boolean wantsFrame() {
    for (MadeCall<?, ?> call : made) {
      if (call.isFull()) {
        return false;
      }
    }
    return !served.isFull();
  }

  @Override
  public void onFrame(Frame frame) {
    if (!frame.getAnswer()) {
      served.onFrame(frame);
      return;
    }
    for (MadeCall<?, ?> call : made) {
      if (call.number() == frame.getCall()) {
        call.onFrame(frame);
        return;
      }
    }
  }

  @Override
  public void onReady() {
    made.forEach(MadeCall::onReady);
    served.onReady();
  }

  @Override
  public void onSilence() {
    if (peer != null) {
      peer.onSilence();
    }
  }

  @Override
  public void onClosed() {
    if (peer != null) {
      peer.remove(this);
      peer = null;
    }
    Status closed = Status.UNAVAILABLE.withDescription("the connection was closed");
    madeCalls().forEach(call -> call.end(closed, new Metadata()));
    served.onClosed();
  }
}
