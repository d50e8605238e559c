package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.MoreExecutors;
import custody.api.Caller;
import custody.api.Limits;
import custody.transport.quic.Udp;
import custody.transport.tcp.Tcp;
import custody.transport.tcp.TcpRoute;
import io.grpc.HttpConnectProxiedSocketAddress;
import io.grpc.ManagedChannel;
import io.grpc.ProxiedSocketAddress;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Opens connections to replicas, as one holder of credentials. Thread-safe. */
public final class Dialer implements AutoCloseable {
  // Finds an idle connection that the far end gave up in a cut. A live server pings sooner itself.
  private static final int PING_AFTER_SECONDS = 30;

  private final Credentials credentials;
  private final Directory directory;
  private final Route route;
  private final EventLoopGroup loops;
  private final Connections connections;
  private final Map<String, SslContext> tlsBySite = new ConcurrentHashMap<>();
  private final Map<String, SslContext> tlsBySibling = new ConcurrentHashMap<>();
  private final UdpPeers udp;
  private final Carriers carriers;
  private volatile boolean closed;

  /** Its connections run on the process's shared network threads. */
  public Dialer(Credentials credentials, Directory directory, Route route) {
    this(credentials, directory, route, Network.LOOPS);
  }

  public Dialer(Credentials credentials, Directory directory, Route route, EventLoopGroup loops) {
    this.loops = loops;
    this.credentials = credentials;
    this.directory = directory;
    this.route = route;
    this.connections = new Connections(credentials, directory);
    this.udp = new UdpPeers(credentials, directory, route, connections);
    this.carriers = new Carriers(udp);
  }

  /**
   * A new connection, made on the first call, whose far end must be a replica of that site. Its
   * callbacks run on a network thread and must not block. The caller shuts it down.
   */
  public ManagedChannel dial(String site, String address) {
    return dial(site, address, loops.next(), () -> {});
  }

  /** The same, to the replica of its own site that has that name. Copies are big, and go apart. */
  public ManagedChannel dialSibling(String name, String address) {
    return dial(
        credentials.caller().site(), address, siblingTls(name), Network.LOOPS.next(), () -> {});
  }

  /**
   * A bare TLS socket to that replica, which its {@link Listener} hands to a handler of its own.
   */
  public void connectSibling(
      String name, String address, ChannelHandler handler, Runnable onReached) {
    Diag.count("sibling");
    connections.add(
        BareSockets.dial(
            BareSockets.SIBLING,
            loops.next(),
            siblingTls(name),
            address,
            route.proxyFor(true),
            handler,
            onReached));
  }

  /** A bare TLS socket to another site's replica, for a {@link TcpRoute}. */
  void connectBulk(String site, String address, ChannelHandler handler) {
    connections.add(
        BareSockets.dial(
            BareSockets.BULK,
            Tcp.SENDING,
            siteTls(site),
            address,
            route.proxyFor(false),
            handler,
            () -> {}));
  }

  private SslContext siteTls(String site) {
    return tlsBySite.computeIfAbsent(site, _ -> tls(directory.trust().ofReplicas(site)));
  }

  private SslContext siblingTls(String name) {
    return tlsBySibling.computeIfAbsent(
        name, _ -> tls(directory.trust().ofReplica(credentials.caller().site(), name)));
  }

  ManagedChannel dial(String site, String address, EventLoop loop, Runnable onReached) {
    return dial(site, address, siteTls(site), loop, onReached);
  }

  private ManagedChannel dial(
      String site, String address, SslContext tls, EventLoop loop, Runnable onReached) {
    Diag.count(site.equals(credentials.caller().site()) ? "g.own" : "g.dial");
    var target = Addresses.parse(address);
    var proxy = route.proxyFor(site.equals(credentials.caller().site()));
    var builder =
        NettyChannelBuilder.forAddress(target.getHost(), target.getPort())
            .proxyDetector(unresolved -> through(proxy, unresolved))
            .eventLoopGroup(loop)
            .channelFactory(() -> newSocket(new Reach(proxy != null, onReached)))
            .withOption(ChannelOption.ALLOCATOR, Network.BUFFERS)
            .sslContext(tls)
            .flowControlWindow(Network.WINDOW_BYTES)
            .maxInboundMessageSize(Limits.MESSAGE_BYTES)
            .keepAliveTime(PING_AFTER_SECONDS, SECONDS)
            .directExecutor()
            .disableRetry()
            .disableServiceConfigLookUp();
    if (proxy != null ? !proxy.isUnresolved() : InetAddresses.isInetAddress(target.getHost())) {
      // There is no name to look up, so nothing can block and no thread is needed.
      builder.offloadExecutor(MoreExecutors.directExecutor());
    }
    if (credentials.caller().role() == Caller.Role.PEER) {
      builder.intercept(new Protocol.Stating());
    }
    return builder.build();
  }

  /** The threads that run its connections. Tasks must not block. */
  public ScheduledExecutorService scheduler() {
    return loops;
  }

  /** For a stream to that site. Unless the owner chose a thread, QUIC's spares it two wake-ups. */
  EventLoop loopFor(String site) {
    return loops.equals(Network.LOOPS) && udp.mayReach(site) ? Udp.LOOP : loops.next();
  }

  public Carriers carriers() {
    return carriers;
  }

  public Directory directory() {
    return directory;
  }

  public Credentials credentials() {
    return credentials;
  }

  /** Drops this dialer's open connections, and ends its leader streams. */
  @Override
  public void close() {
    closed = true;
    connections.close();
    udp.close();
  }

  UdpPeers udp() {
    return udp;
  }

  boolean isClosed() {
    return closed;
  }

  private Channel newSocket(Reach reach) {
    Channel socket = Network.newSocket();
    socket.pipeline().addFirst(reach);
    return connections.add(socket);
  }

  private SslContext tls(TrustManager trust) {
    return Network.tls(
        SslContextBuilder.forClient().keyManager(credentials.keyManager()).trustManager(trust));
  }

  /** gRPC calls this for each dial, where it would look the target's name up. */
  private static @Nullable ProxiedSocketAddress through(
      @Nullable InetSocketAddress proxy, SocketAddress target) throws UnknownHostException {
    if (proxy == null) {
      return null;
    }
    InetAddress host =
        proxy.isUnresolved() ? InetAddress.getByName(proxy.getHostString()) : proxy.getAddress();
    return HttpConnectProxiedSocketAddress.newBuilder()
        .setProxyAddress(new InetSocketAddress(host, proxy.getPort()))
        .setTargetAddress((InetSocketAddress) target)
        .build();
  }
}
