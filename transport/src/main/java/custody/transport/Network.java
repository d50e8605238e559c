package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import custody.api.Limits;
import io.grpc.netty.GrpcSslContexts;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLException;

/** The threads, buffers and settings that all of a process's connections share. */
public final class Network {
  /** Fixed and large, so that a big state never waits a round trip for HTTP/2's permission. */
  static final int WINDOW_BYTES = Limits.MESSAGE_BYTES;

  private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());
  private static final int HANDSHAKE_THREADS = 2;
  private static final int PAGE_BYTES = 8192;
  // Chunks of 2^7 pages: 1 MiB, where Netty's default is 4.
  private static final int CHUNK_ORDER = 7;

  static final EventLoopGroup LOOPS = loops(THREADS, "network");

  /** For the slow parts of a handshake: reading keys, and checking certificates. */
  static final Executor HANDSHAKES =
      Executors.newFixedThreadPool(HANDSHAKE_THREADS, new DefaultThreadFactory("handshake", true));

  static final PooledByteBufAllocator BUFFERS =
      new PooledByteBufAllocator(true, 1, THREADS, PAGE_BYTES, CHUNK_ORDER, 64, 16, false);

  private Network() {}

  /** For a process that is about to exit: the JVM would wait 300 ms for these threads. */
  public static void stop() {
    LOOPS.shutdownGracefully(0, 0, SECONDS).awaitUninterruptibly(100, MILLISECONDS);
  }

  /** One of the process's network threads. */
  public static EventLoop sharedLoop() {
    return LOOPS.next();
  }

  /** A thread that can run sockets. The caller shuts it down. */
  public static EventLoop newLoop(String name) {
    return loops(1, name).next();
  }

  private static EventLoopGroup loops(int threads, String name) {
    return new MultiThreadIoEventLoopGroup(
        threads,
        new DefaultThreadFactory(name, true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  static Channel newSocket() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  static ServerChannel newServerSocket() {
    return Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  static SslContext tls(SslContextBuilder builder) {
    try {
      var context = GrpcSslContexts.configure(builder).protocols("TLSv1.3").build();
      if (context.sessionContext() instanceof OpenSslSessionContext sessions) {
        // Our dials never resume, which would present a certificate that has since been replaced.
        // Other clients may, by a ticket: Listener checks each call.
        sessions.setSessionCacheEnabled(false);
      }
      return context;
    } catch (SSLException e) {
      throw new IllegalStateException("cannot set up TLS: " + e, e);
    }
  }
}
