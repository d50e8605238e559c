package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import custody.drill.DrillException;
import custody.drill.record.Relayed;
import custody.transport.quic.Segments;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketProtocolFamily;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The proxy ports, each for TCP and for UDP, and the threads that serve them all. */
final class Gates implements AutoCloseable {
  // Epoll's timers are exact to microseconds; those of NIO, the fallback, to a millisecond.
  private static final boolean EPOLL = Epoll.isAvailable();

  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");
  private static final int ATTEMPTS = 100;
  private static final int SOCKET_BUFFER_BYTES = 16 << 20;

  /** A row of packets that was sent as one arrives as one. */
  private static final int READ_BYTES = 64 << 10;

  private static final int PACKETS_PER_READ = 8;
  private static final int MOST_READ_AT_ONCE = 256;

  private final EventLoopGroup loops = loops(/* coresEach= */ 4, "proxy");

  /** Apart, or gates would take threads in turn with their TCP twins, and use only every other. */
  private final EventLoopGroup packetLoops = loops(/* coresEach= */ 2, "packets");

  private final Tally tally = new Tally();
  private volatile long lostBeforeReset;

  /** As /proc/net/udp writes their ports. */
  private final Set<String> ports = ConcurrentHashMap.newKeySet();

  /** Opens a free loopback port, from which the two functions decide what can be reached. */
  InetSocketAddress open(Function<String, @Nullable Way> wayTo, PacketRelay.Ways packetWays) {
    for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
      Channel listener = listen(wayTo);
      var address = (InetSocketAddress) listener.localAddress();
      if (relay(address, packetWays).awaitUninterruptibly().isSuccess()) {
        ports.add(":%04X".formatted(address.getPort()));
        return address;
      }
      var _ = listener.close();
    }
    throw new DrillException("No loopback port is free for both TCP and UDP. Stop other drills.");
  }

  private static EventLoopGroup loops(int coresEach, String name) {
    return new MultiThreadIoEventLoopGroup(
        Math.clamp(Runtime.getRuntime().availableProcessors() / coresEach, 1, 32 / coresEach),
        new DefaultThreadFactory(name, true),
        EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
  }

  private Channel listen(Function<String, @Nullable Way> wayTo) {
    return new ServerBootstrap()
        .group(loops)
        .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel caller) {
                Tunnel.serve(caller, wayTo);
              }
            })
        .bind(LOOPBACK, 0)
        .syncUninterruptibly()
        .channel();
  }

  private ChannelFuture relay(InetSocketAddress address, PacketRelay.Ways ways) {
    var ipv4 = SocketProtocolFamily.INET;
    Bootstrap socket =
        new Bootstrap()
            .group(packetLoops)
            .channelFactory(
                () -> EPOLL ? new EpollDatagramChannel(ipv4) : new NioDatagramChannel(ipv4))
            .option(ChannelOption.SO_RCVBUF, SOCKET_BUFFER_BYTES)
            .option(ChannelOption.SO_SNDBUF, SOCKET_BUFFER_BYTES)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new FixedRecvByteBufAllocator(READ_BYTES * (EPOLL ? PACKETS_PER_READ : 1))
                    .maxMessagesPerRead(MOST_READ_AT_ONCE))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel gate) {
                    gate.pipeline()
                        .addLast(new Segments(() -> EPOLL), new PacketRelay(ways, tally));
                  }
                });
    if (EPOLL) {
      socket.option(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, READ_BYTES);
      socket.option(EpollChannelOption.UDP_GRO, true);
    }
    return socket.bind(address);
  }

  /** Returns once a timer of this length has run on each thread. */
  void awaitTimers(long millis) {
    var timers = new ArrayList<Future<?>>();
    for (var loop : Iterables.concat(loops, packetLoops)) {
      timers.add(loop.schedule(() -> {}, millis, MILLISECONDS));
    }
    for (Future<?> timer : timers) {
      var _ = timer.syncUninterruptibly();
    }
  }

  /** Counts from now. */
  void resetCounts() {
    lostBeforeReset = packetsMishandled();
    tally.reset();
  }

  Relayed counts() {
    return Relayed.newBuilder()
        .setPackets(tally.delivered.sum())
        .setLost(packetsMishandled() - lostBeforeReset)
        .setLate(tally.late.sum())
        .setLagUsMax(tally.lagNanosMax.get() / 1000)
        .build();
  }

  /** How many packets were lost here, and not by any link's settings. Only Linux tells of all. */
  private long packetsMishandled() {
    try (var sockets = Files.lines(Path.of("/proc/net/udp"))) {
      return tally.unsent.sum()
          + sockets
              .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
              .filter(row -> ports.contains(row.get(1).replaceFirst("^0100007F", "")))
              .mapToLong(row -> Long.parseLong(row.getLast()))
              .sum();
    } catch (IOException notLinux) {
      return tally.unsent.sum();
    }
  }

  @Override
  public void close() {
    var _ = packetLoops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
    var _ = loops.shutdownGracefully(0, 5, SECONDS).awaitUninterruptibly();
  }
}
