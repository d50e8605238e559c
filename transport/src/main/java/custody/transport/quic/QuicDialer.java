package custody.transport.quic;

import static java.util.Objects.requireNonNull;

import io.grpc.Status;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicClientCodecBuilder;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import javax.net.ssl.KeyManager;
import javax.net.ssl.TrustManager;

/** One UDP socket, and the connections that are dialled from it. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // Each failure ends its connection's call.
public final class QuicDialer implements AutoCloseable {
  private static final AttributeKey<QuicSslContext> TLS = AttributeKey.valueOf("tls");

  private final ByteBufAllocator buffers;
  private final Consumer<Channel> onConnection;
  private final ChannelFuture socket;

  /** Datagrams pass through {@code outer}, which is empty unless they are to be relayed. */
  public QuicDialer(
      ByteBufAllocator buffers, List<ChannelHandler> outer, Consumer<Channel> onConnection) {
    this.buffers = buffers;
    this.onConnection = onConnection;
    var handlers = new ArrayList<>(outer);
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
        .applicationProtocols(Udp.PROTOCOL)
        .build();
  }

  /** A call may be started on the result at once, and waits for the handshake. */
  public QuicConnection dial(
      CompletionStage<InetSocketAddress> address, QuicSslContext tls, Runnable onHandshake) {
    var dialled = new QuicConnection();
    address.thenAccept(far -> socket.addListener(_ -> connect(dialled, far, tls, onHandshake)));
    return dialled;
  }

  @Override
  public void close() {
    Udp.LOOP.execute(socket.channel()::close);
  }

  private void connect(
      QuicConnection dialled, InetSocketAddress far, QuicSslContext tls, Runnable onHandshake) {
    if (far.isUnresolved() || !socket.channel().isActive()) {
      dialled.fail(Status.UNAVAILABLE.withDescription("no route to " + far));
      return;
    }
    QuicChannel.newBootstrap(socket.channel())
        .attr(TLS, tls)
        .option(ChannelOption.ALLOCATOR, buffers)
        .remoteAddress(far)
        .handler(
            new ChannelInitializer<QuicChannel>() {
              @Override
              protected void initChannel(QuicChannel connection) {
                connection.pipeline().addLast(dialled.wire);
                dialled.attach(connection);
                onConnection.accept(connection);
              }
            })
        .connect()
        .addListener(handshake -> {
          if (handshake.isSuccess()) {
            Udp.onHandshake();
            onHandshake.run();
          } else {
            dialled.fail(Status.UNAVAILABLE.withDescription("QUIC").withCause(handshake.cause()));
          }
        });
  }
}
