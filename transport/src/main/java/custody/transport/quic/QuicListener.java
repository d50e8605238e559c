package custody.transport.quic;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.Attributes;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicServerCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.ssl.ClientAuth;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Serves the services' two-way streams on a UDP port. Their handlers run on the UDP thread. */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a connection to close.
public final class QuicListener implements AutoCloseable {
  /**
   * An attribute of a served call: whether its caller has long confirmed nothing that was sent to
   * it. To be asked on the UDP thread.
   */
  public static final Attributes.Key<BooleanSupplier> IS_SILENT = Attributes.Key.create("silent");

  /** Anybody can begin one. Past this many the oldest makes way. */
  private static final int MOST_HANDSHAKES = 1024;

  private static final int HANDSHAKE_SECONDS = 20;

  private final Methods methods;
  private final Function<SSLSession, @Nullable QuicPeer> peers;
  private final Consumer<Channel> onConnection;
  private final SequencedSet<Channel> handshakes = new LinkedHashSet<>();
  private final Channel socket;

  /** A caller for which {@code peers} gives one can be called back on its own connection. */
  public QuicListener(
      InetSocketAddress address,
      ByteBufAllocator buffers,
      List<ChannelHandler> outer,
      KeyManager keys,
      TrustManager trust,
      Methods methods,
      Function<SSLSession, @Nullable QuicPeer> peers,
      Consumer<Channel> onConnection)
      throws IOException {
    this.onConnection = onConnection;
    this.methods = methods;
    this.peers = peers;
    var notices = new RestartNotices();
    var codec =
        Udp.configure(new QuicServerCodecBuilder())
            .connectionIdAddressGenerator(notices)
            .sslContext(
                QuicSslContextBuilder.forServer(keys, null)
                    .trustManager(trust)
                    .clientAuth(ClientAuth.REQUIRE)
                    .applicationProtocols(LargePackets.PROTOCOL)
                    .build())
            .option(ChannelOption.ALLOCATOR, buffers)
            .handler(new Accept());
    var handlers = Stream.concat(outer.stream(), Stream.of(notices, codec.build()));
    ChannelFuture bound =
        Udp.bind(address, buffers, handlers.toArray(ChannelHandler[]::new)).awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause());
    }
    socket = bound.channel();
  }

  @Override
  public void close() {
    socket.close().awaitUninterruptibly(5, SECONDS);
  }

  private final class Accept extends ChannelInitializer<QuicChannel> {
    @Override
    protected void initChannel(QuicChannel connection) {
      handshakes.add(connection);
      if (handshakes.size() > MOST_HANDSHAKES) {
        handshakes.removeFirst().close();
      }
      var deadline = Udp.LOOP.schedule(() -> connection.close(), HANDSHAKE_SECONDS, SECONDS);
      Runnable over =
          () -> {
            handshakes.remove(connection);
            deadline.cancel(false);
          };
      connection.closeFuture().addListener(_ -> over.run());
      var calls = new QuicConnection(connection, methods);
      var onHandshake =
          new ChannelInboundHandlerAdapter() {
            @Override
            public void channelActive(ChannelHandlerContext context) {
              over.run();
              onConnection.accept(connection);
              context.fireChannelActive();
              // The dialer learns that the handshake is done from our next packet. QUIC would
              // take seconds to repeat a lost one, and a probe is repeated at once.
              Udp.LOOP.execute(() -> calls.wire.keepAlive(0));
              QuicPeer caller = peers.apply(requireNonNull(connection.sslEngine()).getSession());
              if (caller != null) {
                caller.add(calls);
              }
            }
          };
      connection.pipeline().addFirst(onHandshake);
    }
  }
}
