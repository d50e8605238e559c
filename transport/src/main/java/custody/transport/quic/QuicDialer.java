package custody.transport.quic;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** One UDP socket, and the handshakes that are begun from it. */
@SuppressWarnings("FutureReturnValueIgnored") // Each failure is told to its peer.
public final class QuicDialer implements AutoCloseable {
  private static final AttributeKey<QuicSslContext> TLS = AttributeKey.valueOf("tls");

  /** TLS's first message fits in this many. */
  static final int HELLO_PACKETS = 2;

  /** The reply to the far end's answer, which has our certificates, fits in this many. */
  private static final int REPLY_PACKETS = 8;

  private record Sent(ByteString bytes, InetSocketAddress to) {}

  private final ByteBufAllocator buffers;
  private final Methods methods;
  private final Consumer<Channel> onConnection;
  private final Map<InetSocketAddress, Dial> dials = new HashMap<>();
  private final Map<InetSocketAddress, QuicPeer> dialled = new HashMap<>();
  private final Copier copier = new Copier();
  private final ChannelFuture socket;
  private volatile boolean hasConnected;

  /** Datagrams pass through {@code outer}, which is empty unless they are to be relayed. */
  public QuicDialer(
      ByteBufAllocator buffers,
      List<ChannelHandler> outer,
      Methods methods,
      Consumer<Channel> onConnection) {
    this.buffers = buffers;
    this.methods = methods;
    this.onConnection = onConnection;
    var handlers = new ArrayList<>(outer);
    handlers.add(new Notices());
    handlers.add(copier);
    // An engine that names no host never resumes a session, with a certificate since replaced.
    handlers.add(
        Udp.configure(new QuicClientCodecBuilder())
            .sslEngineProvider(it -> requireNonNull(it.attr(TLS).get()).newEngine(buffers))
            .build());
    socket = Udp.bind(new InetSocketAddress(0), buffers, handlers.toArray(ChannelHandler[]::new));
  }

  public static QuicSslContext tls(KeyManager keys, TrustManager trust) {
    return QuicSslContextBuilder.forClient()
        .keyManager(keys, null)
        .trustManager(trust)
        .endpointIdentificationAlgorithm(null)
        .applicationProtocols(LargePackets.PROTOCOL)
        .build();
  }

  boolean hasConnected() {
    return hasConnected;
  }

  /** The peer hears of the outcome later, unless it abandons the dial. */
  Dial dial(QuicPeer peer, CompletionStage<InetSocketAddress> address, QuicSslContext tls) {
    var dial = new Dial(peer);
    address.thenAcceptAsync(far -> socket.addListener(_ -> dial.connect(far, tls)), Udp.LOOP);
    return dial;
  }

  @Override
  public void close() {
    Udp.LOOP.execute(socket.channel()::close);
  }

  /** One handshake. Used on the UDP thread. */
  final class Dial {
    private final QuicPeer peer;

    /** The hello, until that is answered, and then the reply. */
    private final Queue<Sent> unanswered = new ArrayDeque<>();

    private @Nullable QuicConnection connection;
    private long waitingSinceUs = Udp.nowUs();
    private long sentUs = waitingSinceUs;
    private boolean isAnswered;
    private boolean isOver;

    private Dial(QuicPeer peer) {
      this.peer = peer;
    }

    /** Whether the far end has answered the hello. */
    boolean isAnswered() {
      return isAnswered;
    }

    /** When it sent the hello or, once that is answered, the reply. */
    long waitingSinceUs() {
      return waitingSinceUs;
    }

    /**
     * Sends one packet again, since a policer would pass only the first of several. The far end
     * ignores a packet that it has had.
     *
     * <p>QUIC's own repeats come too late. They back off from a second, and after a cut QUIC takes
     * the dial's whole age for the round trip.
     */
    void repeatIfOlderThan(long ageUs) {
      if (Udp.nowUs() - sentUs > ageUs && !unanswered.isEmpty()) {
        sentUs = Udp.nowUs();
        copier.repeat(unanswered.element());
        unanswered.add(unanswered.remove());
      }
    }

    private void onSent(DatagramPacket packet) {
      if (!isAnswered && !Udp.isHello(packet.content())) {
        isAnswered = true;
        waitingSinceUs = Udp.nowUs();
        unanswered.clear();
      }
      sentUs = Udp.nowUs();
      if (unanswered.size() < (isAnswered ? REPLY_PACKETS : HELLO_PACKETS)) {
        unanswered.add(
            new Sent(ByteString.copyFrom(packet.content().nioBuffer()), packet.recipient()));
      }
    }

    void abandon() {
      if (end() && connection != null) {
        connection.close();
      }
    }

    private boolean end() {
      dials.values().remove(this);
      boolean wasOver = isOver;
      isOver = true;
      return !wasOver;
    }

    private void connect(InetSocketAddress far, QuicSslContext tls) {
      if (isOver) {
        return;
      }
      if (far.isUnresolved() || !socket.channel().isActive()) {
        end();
        peer.onDialFailed(Status.UNAVAILABLE.withDescription("no route to " + far));
        return;
      }
      dials.put(far, this);
      dialled.put(far, peer);
      QuicChannel.newBootstrap(socket.channel())
          .attr(TLS, tls)
          .option(ChannelOption.ALLOCATOR, buffers)
          .remoteAddress(far)
          .handler(
              new ChannelInitializer<QuicChannel>() {
                @Override
                protected void initChannel(QuicChannel channel) {
                  connection = new QuicConnection(channel, methods);
                  onConnection.accept(channel);
                }
              })
          .connect()
          .addListener(handshake -> onHandshake(handshake.cause()));
    }

    private void onHandshake(@Nullable Throwable failure) {
      if (!end()) {
        if (connection != null) {
          connection.close();
        }
      } else if (failure != null) {
        peer.onDialFailed(Status.UNAVAILABLE.withDescription("QUIC").withCause(failure));
      } else {
        hasConnected = true;
        requireNonNull(connection).keepUp();
        peer.onDialled(connection);
      }
    }
  }

  /** Takes {@link RestartNotices} to their peers. */
  private final class Notices extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      var packet = (DatagramPacket) message;
      if (RestartNotices.isNotice(packet.content())) {
        Optional.ofNullable(dialled.get(packet.sender())).ifPresent(QuicPeer::onRestartNotice);
        packet.release();
      } else {
        context.fireChannelRead(packet);
      }
    }
  }

  /** Shows each dial the packets that QUIC sends for it, and sends its copies. */
  private final class Copier extends ChannelOutboundHandlerAdapter {
    private @Nullable ChannelHandlerContext own;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      own = context;
      if (message instanceof DatagramPacket packet && Udp.isOfHandshake(packet.content())) {
        Dial dial = dials.get(packet.recipient());
        if (dial != null) {
          dial.onSent(packet);
        }
      }
      context.write(message, promise);
    }

    void repeat(Sent sent) {
      ByteBuf copy =
          buffers.directBuffer(sent.bytes().size()).writeBytes(sent.bytes().toByteArray());
      requireNonNull(own).writeAndFlush(new DatagramPacket(copy, sent.to()));
    }
  }
}
