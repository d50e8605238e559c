package custody.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.RateLimiter;
import custody.api.Caller;
import custody.api.Site;
import custody.transport.quic.Methods;
import custody.transport.quic.Patience;
import custody.transport.quic.QuicDialer;
import custody.transport.quic.QuicPeer;
import custody.transport.quic.Udp;
import io.grpc.ClientInterceptors;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.quic.Quic;
import io.netty.handler.codec.quic.QuicSslContext;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** The replicas that a process reaches over QUIC. Thread-safe. */
final class UdpPeers implements AutoCloseable {
  private static final int QUESTIONS_PER_SECOND = 5;
  private static final int SPEED_TESTS_PER_SECOND = 2;

  /** Loaded only where the native libraries are. */
  private static final class Dials {
    static final Pacer PACER = Pacer.withoutRest(Udp.LOOP);
  }

  private record Replica(String site, String address) {}

  private final Credentials credentials;
  private final Directory directory;
  private final Route route;
  private final Connections connections;
  private final Map<Replica, QuicPeer> peers = new ConcurrentHashMap<>();
  private final Map<String, QuicSslContext> tlsBySite = new ConcurrentHashMap<>();
  private final RateLimiter questions = RateLimiter.create(QUESTIONS_PER_SECOND);
  private final RateLimiter speedTests = RateLimiter.create(SPEED_TESTS_PER_SECOND);
  private final Patience patience = new Patience();
  private final Methods served = new Methods();
  private @Nullable QuicDialer socket;

  UdpPeers(Credentials credentials, Directory directory, Route route, Connections connections) {
    this.credentials = credentials;
    this.directory = directory;
    this.route = route;
    this.connections = connections;
  }

  /** Whether this machine has the native libraries. */
  static boolean isAvailable() {
    return Epoll.isAvailable() && Quic.isAvailable();
  }

  static boolean usesUdp(Caller caller) {
    return caller.role() == Caller.Role.PEER || caller.role() == Caller.Role.WORKER;
  }

  Patience patience() {
    return patience;
  }

  /** What those that it dials may call in return. */
  Methods served() {
    return served;
  }

  /** Replicas and workers use UDP between sites, unless a proxy is in its way. */
  boolean mayReach(String site) {
    Caller self = credentials.caller();
    return usesUdp(self)
        && !self.site().equals(site)
        && (route.proxy() == null || route.proxyUdp())
        && isAvailable();
  }

  String whyNot(String site) {
    if (mayReach(site)) {
      return "UDP does not get through, or too little does";
    }
    return isAvailable() ? "--proxy is set" : "this machine lacks the QUIC library";
  }

  /** Whether UDP is still the carrier to wait for. */
  boolean reaches(String site, String address) {
    return mayReach(site) && !peer(site, address).isUnreachable();
  }

  /**
   * A process that misses many leaders at once is slow or cut off itself, and must not add load.
   */
  boolean mayAskFollowers() {
    return questions.tryAcquire((int) patience.stretch(1));
  }

  /** Nor may one whose links all lag make many handshakes to compare them with gRPC. */
  boolean mayGauge() {
    return speedTests.tryAcquire();
  }

  /** Drops what is queued for that replica, which would hold up the calls that it makes to us. */
  void hangUp(String site, String address) {
    peer(site, address).hangUp();
  }

  Connection connection(String site, String address) {
    QuicPeer peer = peer(site, address);
    return new Connection.Quic(
        credentials.caller().role() == Caller.Role.PEER
            ? ClientInterceptors.intercept(peer, new Protocol.Stating())
            : peer);
  }

  /** The one at the far end of a connection, if that is a listed replica of another site. */
  @Nullable QuicPeer callerOf(SSLSession session) {
    try {
      Caller caller = directory.trust().identify(session);
      Site site = directory.site(caller.site());
      String address = site == null ? null : Addresses.of(caller, site);
      return address != null && mayReach(caller.site()) ? peer(caller.site(), address) : null;
    } catch (CertificateException _) {
      // Its calls are refused too.
      return null;
    }
  }

  @Override
  public synchronized void close() {
    if (socket != null) {
      socket.close();
    }
  }

  private QuicPeer peer(String site, String address) {
    return peers.computeIfAbsent(
        new Replica(site, address),
        _ ->
            new QuicPeer(
                socket(),
                patience,
                Dials.PACER::add,
                () -> resolve(address),
                () -> tlsBySite.computeIfAbsent(site, this::tls)));
  }

  private synchronized QuicDialer socket() {
    if (socket == null) {
      socket =
          new QuicDialer(Network.BUFFERS, RelayedDatagrams.on(route), served, connections::add);
    }
    return socket;
  }

  private QuicSslContext tls(String site) {
    return QuicDialer.tls(credentials.keyManager(), directory.trust().ofReplicas(site));
  }

  /** Looking a name up may block. */
  private static CompletionStage<InetSocketAddress> resolve(String address) {
    return InetAddresses.isInetAddress(Addresses.parse(address).getHost())
        ? completedFuture(Addresses.resolve(address))
        : supplyAsync(() -> Addresses.resolve(address), Thread::startVirtualThread);
  }
}
