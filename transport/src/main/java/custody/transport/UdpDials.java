package custody.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.InetAddresses;
import custody.api.Caller;
import custody.transport.quic.QuicConnection;
import custody.transport.quic.QuicDialer;
import custody.transport.quic.Udp;
import io.grpc.ClientInterceptors;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.quic.Quic;
import io.netty.handler.codec.quic.QuicSslContext;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** A dialer's QUIC side, which remembers where UDP seems not to get through. Thread-safe. */
final class UdpDials implements AutoCloseable {
  private static final long DOUBT_NANOS = SECONDS.toNanos(1);

  /** Where UDP has worked, silence is more often a cut or a busy peer than a new firewall. */
  private static final double DOUBTFUL_SHARE = 0.25;

  private static final class Far {
    final QuicSslContext tls;
    final Map<String, Long> unansweredSince = new HashMap<>();
    boolean hasAnswered;

    Far(QuicSslContext tls) {
      this.tls = tls;
    }
  }

  private final Credentials credentials;
  private final Directory directory;
  private final Route route;
  private final Connections connections;
  private final Map<String, Far> sites = new HashMap<>();
  private @Nullable QuicDialer socket;

  UdpDials(Credentials credentials, Directory directory, Route route, Connections connections) {
    this.credentials = credentials;
    this.directory = directory;
    this.route = route;
    this.connections = connections;
  }

  /** Whether this machine has the native libraries. */
  static boolean isAvailable() {
    return Epoll.isAvailable() && Quic.isAvailable();
  }

  /** Replicas and workers use UDP between sites, unless a proxy is in its way. */
  boolean mayReach(String site) {
    Caller self = credentials.caller();
    return (self.role() == Caller.Role.PEER || self.role() == Caller.Role.WORKER)
        && !self.site().equals(site)
        && (route.proxy() == null || route.proxyUdp())
        && isAvailable();
  }

  String whyNot(String site) {
    if (mayReach(site)) {
      return "UDP does not get through";
    }
    return isAvailable() ? "--proxy is set" : "this machine lacks the QUIC library";
  }

  /** Whether UDP is the better carrier to try: it has not gone unanswered there. */
  synchronized boolean isPromising(String site, String address) {
    Far far = sites.get(site);
    Long since = far == null ? null : far.unansweredSince.get(address);
    if (far == null || since == null || System.nanoTime() - since < DOUBT_NANOS || isBusy()) {
      return mayReach(site);
    }
    return far.hasAnswered && ThreadLocalRandom.current().nextDouble() >= DOUBTFUL_SHARE;
  }

  synchronized boolean isBusy() {
    return socket != null && Udp.isBusy();
  }

  /** Nothing listens there, so its silence said nothing of UDP. */
  synchronized void onRefused(String site, String address) {
    Far far = sites.get(site);
    if (far != null) {
      far.unansweredSince.remove(address);
    }
  }

  synchronized Connection dial(String site, String address, Runnable onReached) {
    Far far = sites.computeIfAbsent(site, this::newFar);
    far.unansweredSince.putIfAbsent(address, System.nanoTime());
    if (socket == null) {
      socket = new QuicDialer(Network.BUFFERS, RelayedDatagrams.on(route), connections::add);
    }
    QuicConnection dialled =
        socket.dial(
            resolve(address),
            far.tls,
            () -> {
              onAnswer(far);
              onReached.run();
            });
    return new Connection.Quic(
        credentials.caller().role() == Caller.Role.PEER
            ? ClientInterceptors.intercept(dialled, new Protocol.Towards(site))
            : dialled,
        dialled);
  }

  @Override
  public synchronized void close() {
    if (socket != null) {
      socket.close();
    }
  }

  private synchronized void onAnswer(Far far) {
    far.hasAnswered = true;
    far.unansweredSince.clear();
  }

  private Far newFar(String site) {
    return new Far(QuicDialer.tls(credentials.keyManager(), directory.trust().ofReplicas(site)));
  }

  /** Looking a name up may block. */
  private static CompletionStage<InetSocketAddress> resolve(String address) {
    return InetAddresses.isInetAddress(Addresses.parse(address).getHost())
        ? completedFuture(Addresses.resolve(address))
        : supplyAsync(() -> Addresses.resolve(address), Thread::startVirtualThread);
  }
}
