package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The proxy ports, and the threads that serve all their connections. */
final class Gates implements AutoCloseable {
  // Epoll's timers are exact to microseconds; those of NIO, the fallback, to a millisecond.
  private static final boolean EPOLL = Epoll.isAvailable();

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 8),
          new DefaultThreadFactory("proxy", true),
          EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

  /** Opens a free loopback port, from which {@code wayTo} decides what can be reached. */
  InetSocketAddress open(Function<String, @Nullable Way> wayTo) {
    return (InetSocketAddress)
        new ServerBootstrap()
            .group(loops)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel caller) {
                    Tunnel.serve(caller, wayTo);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel()
            .localAddress();
  }

  @Override
  public void close() {
    var _ = loops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }
}
