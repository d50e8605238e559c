package custody.server.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import custody.transport.Addresses;
import custody.transport.Listener;
import custody.transport.Strangers;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server. It has a thread of its own, so its handshakes hold up no move. */
@SuppressWarnings("FutureReturnValueIgnored") // Nobody waits for a socket to close.
public final class HttpListener implements AutoCloseable {
  /** Room for the largest state, in base64. */
  static final int BODY_BYTES = 8 << 20;

  static final int CONNECTIONS_OF_A_CALLER = 512;
  private static final int CONNECTIONS = 4 * CONNECTIONS_OF_A_CALLER;
  private static final int HEADER_BYTES = 16 << 10;

  /** Answers on a virtual thread, which is interrupted if the caller hangs up. */
  public interface Handler {
    Response answer(HttpCall call) throws IOException, InterruptedException;
  }

  final Handler handler;
  final Budget connections = new Budget(CONNECTIONS, CONNECTIONS_OF_A_CALLER);
  // Parsing holds several copies of a body, so this bounds the heap that callers can take.
  final Budget bodies = new Budget(3 * BODY_BYTES, 2 * BODY_BYTES);
  final Budget unreadAnswers = new Budget(4 * BODY_BYTES, 2 * BODY_BYTES);

  private final EventLoopGroup thread =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final Channel socket;
  private final Strangers strangers = new Strangers(CONNECTIONS / 2);
  private int open;

  /**
   * Listens until closed, under TLS if that is given.
   *
   * @throws java.io.UncheckedIOException if the address is taken or is not this machine's
   */
  public HttpListener(String address, @Nullable SslContext tls, Handler handler) {
    this.handler = handler;
    var bound =
        new ServerBootstrap()
            .group(thread)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.ALLOCATOR, UnpooledByteBufAllocator.DEFAULT)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel accepted) {
                    accept(accepted, tls);
                  }
                })
            .bind(Addresses.resolve(address))
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      thread.shutdownGracefully(0, 0, SECONDS);
      throw Listener.cannotListen(address, new IOException(bound.cause()));
    }
    socket = bound.channel();
  }

  public int port() {
    return ((InetSocketAddress) socket.localAddress()).getPort();
  }

  /** Ends every call, and returns once the port is free. */
  @Override
  public void close() {
    thread.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly(5, SECONDS);
  }

  private void accept(Channel accepted, @Nullable SslContext tls) {
    accepted.closeFuture().addListener(_ -> open--);
    strangers.add(accepted);
    if (++open > CONNECTIONS) {
      accepted.close();
      return;
    }
    if (tls != null) {
      accepted.pipeline().addLast(tls.newHandler(accepted.alloc()));
    }
    accepted
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(HEADER_BYTES)),
            new HttpServerKeepAliveHandler(),
            new HttpServerExpectContinueHandler(),
            new HttpConnection(this, accepted));
  }
}
