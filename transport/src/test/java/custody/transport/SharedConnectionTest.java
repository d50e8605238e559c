package custody.transport;

import static custody.transport.Fixture.next;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.Replies;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.transport.coded.CodedLink;
import custody.transport.quic.Udp;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What streams cost in QUIC handshakes, as a relay sees them. */
class SharedConnectionTest {
  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

  /** Each end of each handshake names itself by an id of its own. */
  private final Set<String> ends = ConcurrentHashMap.newKeySet();

  private Fixture zone;
  private UdpRelay relay;
  private Route route;
  private volatile Runnable whenConnected = () -> {};

  @BeforeEach
  void start(@TempDir Path home) throws Exception {
    zone = new Fixture(home);
    var tcp = zone.keep(new BlackHole());
    tcp.cut();
    InetSocketAddress proxy = requireNonNull(tcp.route().proxy());
    relay = zone.keep(new UdpRelay(proxy));
    relay.tamper = this::watch;
    route = new Route(proxy, false, true);
  }

  @AfterEach
  void stop() throws Exception {
    zone.close();
  }

  @Test
  void streamsInBothDirectionsShareOneHandshake() throws Exception {
    Dialer caller = zone.dialer("z02/replica-1", route);
    caller.udp().served().add(zone.guarded(zone.echo(zone.leader)));
    // Nothing listens at z02's address, so only z02's own connection leads there.
    Dialer callee = zone.dialer("z01/replica-3", Route.DIRECT);
    zone.startReplica(3, callee);

    echo(open(caller, "z01", zone.leader));
    echo(open(caller, "z01", zone.leader));
    echo(open(callee, "z02", zone.addresses.getFirst()));

    assertThat(ends).hasSize(2);
  }

  /** Each end has the other's dial a round trip before it hears that its own is done. */
  @Test
  void twoReplicasThatDialEachOtherAtOnceNeedNoSecondDial() throws Exception {
    var tcp = zone.keep(new BlackHole());
    tcp.cut();
    InetSocketAddress proxy = requireNonNull(tcp.route().proxy());
    var bothAreAnswered = new CountDownLatch(2);
    for (UdpRelay way : List.of(relay, zone.keep(new UdpRelay(proxy)))) {
      way.delayMs = 300;
      var hasReplied = new AtomicBoolean();
      way.beforeSending =
          packet -> {
            if (packet[5] == Long.BYTES && !hasReplied.getAndSet(true)) {
              bothAreAnswered.countDown();
              var _ = Uninterruptibles.awaitUninterruptibly(bothAreAnswered, 60, SECONDS);
            }
          };
    }
    Dialer one = zone.dialer("z01/replica-3", route);
    Dialer other = zone.dialer("z02/replica-1", new Route(proxy, false, true));
    String othersAddress = zone.addresses.getFirst();
    for (Dialer dialer : List.of(one, other)) {
      dialer.udp().served().add(zone.guarded(zone.echo(zone.leader)));
    }
    zone.startReplica(3, one);
    var options = new Listener.Options(Route.DIRECT, Network.LOOPS, _ -> null, other);
    zone.keep(
        Listener.start(othersAddress, other.credentials(), zone.directory, List.of(), options));

    var streams = List.of(begin(one, "z02", othersAddress), begin(other, "z01", zone.leader));

    for (var stream : streams) {
      Fixture.awaitQuic(stream);
    }
    assertThat(ends).as("the ends of one replica's dials").hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void aReplicaThatIsSlowToAnswerIsAskedAgainForTheSameHandshake() throws Exception {
    zone.startReplica(3);
    var hellos = new Semaphore(0);
    relay.delayMs = 700;
    relay.tamper =
        packet -> {
          hellos.release(packet[0] < 0 ? 1 : 0);
          return watch(packet);
        };

    echo(open(zone.dialer("z02/worker", route), "z01", zone.leader));

    assertThat(hellos.tryAcquire(6, 0, SECONDS)).isTrue();
    assertThat(ends).hasSize(2);
  }

  /** A replica that is stopping could answer a quicker dial, and never finish the handshake. */
  @Test
  void aReplicaThatHasHungUpIsDialledAgainOnlyAfterAPause() throws Exception {
    Listener replica = zone.startReplica(3);
    var stream = open(zone.dialer("z02/worker", route), "z01", zone.leader);
    echo(stream);
    int before = ends.size();
    long stoppingNanos = System.nanoTime();

    replica.close();
    // If the close is lost, the silence after this leads to a dial.
    stream.send(Requests.newBuilder().addRequests(Request.newBuilder().setId(2)).build());

    Fixture.await("another dial", () -> ends.size() > before);
    assertThat(Duration.ofNanos(System.nanoTime() - stoppingNanos))
        .isGreaterThan(Duration.ofMillis(400));
  }

  @Test
  void aHelloIsRepeatedOnADirectRouteToo() throws Exception {
    try (var late = new DatagramSocket(Addresses.resolve(zone.leader))) {
      late.setSoTimeout(60_000);
      dial(Route.DIRECT);

      // QUIC's own repeats are encrypted afresh. Only a packet's last bytes are not QUIC's.
      var seen = new HashSet<String>();
      var packet = new DatagramPacket(new byte[2000], 2000);
      for (int i = 0; i < 6; i++) {
        late.receive(packet);
        seen.add(HexFormat.of().formatHex(packet.getData(), 0, 1000));
      }
      assertThat(seen).hasSizeLessThan(6);
    }
  }

  /**
   * Only the order of two timers on one thread decides this. A dial is replaced after 10 s. QUIC
   * alone would repeat the certificate after three times the dial's age, which is over 6 s.
   */
  @Test
  void aDialThatHasWaitedOutACutRepeatsItsCertificateIfThatIsLost() throws Exception {
    zone.startReplica(3);
    var hellos = ConcurrentHashMultiset.<String>create();
    var firstSeen = new HashMap<String, Long>();
    relay.tamper =
        packet -> {
          // RFC 9000, section 17.2. Only a hello has an id that is longer than ours.
          if (packet[0] < 0 && packet[5] > Long.BYTES) {
            if (hellos.add(HexFormat.of().formatHex(packet, 6, 6 + packet[5]), 1) == 0) {
              relay.losesAnswers = false;
              events.add("dial");
            }
            long now = System.nanoTime();
            long seen =
                firstSeen.computeIfAbsent(HexFormat.of().formatHex(packet, 0, 1000), _ -> now);
            return now - seen > SECONDS.toNanos(6) ? List.of(packet) : List.of();
          } else if (!relay.losesAnswers) {
            relay.losesAnswers = true;
            return List.of(packet);
          } else if ((packet[0] & 0xf0) == 0xe0 && packet.length > 200) {
            events.add("certificate");
          }
          return List.of();
        };

    dial(route);

    // On a busy machine a dial may be replaced before it has come as far as its certificate.
    for (int dial = 0; !next(events).equals("certificate"); dial++) {
      assertThat(dial).as("dials that sent no certificate").isLessThan(20);
    }
    assertThat(next(events)).as("what follows a lost certificate").isEqualTo("certificate");
    assertThat(hellos.entrySet())
        .as("each dial's hellos, which must leave room in a trickle")
        .allMatch(dial -> dial.getCount() <= 30);
  }

  /**
   * The dialer repeats its reply four times a second, and those repeats are this test's clock. QUIC
   * alone would be silent for 6 s.
   */
  @Test
  void aReplicaSpeaksAgainIfTheEndOfItsHandshakeIsLost() throws Exception {
    zone.startReplica(3);
    relay.tamper =
        packet -> {
          boolean isOfHandshake = packet[0] < 0;
          // QUIC's one speed test of a large packet leaves with the end of the handshake.
          if (packet.length < CodedLink.LARGE_PACKET_BYTES) {
            events.add(isOfHandshake ? "handshake" : "lost");
          }
          return isOfHandshake ? List.of(packet) : List.of();
        };

    dial(route);

    while (!next(events).equals("lost")) {}
    for (int repeats = 0; !next(events).equals("lost"); repeats++) {
      assertThat(repeats).as("the dialer's packets until the replica speaks again").isLessThan(20);
    }
  }

  private void dial(Route by) {
    zone.dialer("z02/worker", by)
        .udp()
        .connection("z01", zone.leader)
        .calls()
        .newCall(SessionGrpc.getOpenMethod(), CallOptions.DEFAULT.withExecutor(Runnable::run))
        .start(new ClientCall.Listener<>() {}, new Metadata());
  }

  @Test
  void aReplicaThatRestartedUnseenIsDialledAgain() throws Exception {
    Listener first = zone.startReplica(3);
    var stream = open(zone.dialer("z02/worker", route), "z01", zone.leader);
    echo(stream);

    relay.tamper = _ -> List.of();
    first.close();
    zone.startReplica(3);
    relay.tamper = this::watch;
    stream.send(Requests.getDefaultInstance());

    assertThat(next(events)).isEqualTo("connected");
    assertThat(stream.isOverQuic()).isTrue();
    echo(stream);
  }

  /** One that only kept silent would be dialled after 9 s. The clock is the link's own thread. */
  @Test
  void itSaysSoAndIsNotTakenForASlowOne() throws Exception {
    Listener first = zone.startReplica(3);
    var stream = open(zone.dialer("z02/worker", route), "z01", zone.leader);
    echo(stream);
    relay.tamper = _ -> List.of();
    first.close();
    zone.startReplica(3);

    relay.tamper = this::watch;
    stream.send(Requests.getDefaultInstance());

    for (int tenths = 0; ends.size() == 2; tenths++) {
      assertThat(tenths).as("tenths of a second until it is dialled").isLessThan(60);
      Udp.LOOP.schedule(() -> {}, 100, MILLISECONDS).sync();
    }
    assertThat(next(events)).isEqualTo("connected");
  }

  /**
   * The link leaves it to the peer to ask for a lost reply, which a dead peer never does. The
   * connection's upkeep alone would take at least 7 s. This test's clock is the link's own thread,
   * so a busy machine slows both.
   */
  @Test
  void aReplicaThatDiesBetweenItsMessageAndOurReplyIsMissed() throws Exception {
    String replica = zone.leader;
    zone.leader = "";
    zone.startReplica(3);
    Dialer dialer = zone.dialer("z02/worker", route);
    var stream = begin(dialer, "z01", replica);
    assertThat(zone.standbysHeld.tryAcquire(60, SECONDS)).isTrue();
    // So that the acceptance is no reply itself.
    Thread.sleep(300);
    whenConnected =
        () -> {
          relay.tamper = _ -> List.of();
          stream.send(Requests.getDefaultInstance());
        };

    requireNonNull(zone.standbys.get(replica)).accept(1);

    assertThat(next(events)).isEqualTo("connected");
    for (int tenths = 0; dialer.udp().reaches("z01", replica); tenths++) {
      assertThat(tenths).as("tenths of a second until it is missed").isLessThan(65);
      Udp.LOOP.schedule(() -> {}, 100, MILLISECONDS).sync();
    }
  }

  @Test
  void aCallThatIsNotReadHoldsUpNoOther() throws Exception {
    String follower = zone.addresses.getFirst();
    zone.startReplica(1);
    Dialer dialer = zone.dialer("z02/worker", route);
    var held =
        dialer
            .udp()
            .connection("z01", follower)
            .calls()
            .newCall(SessionGrpc.getOpenMethod(), CallOptions.DEFAULT.withExecutor(Runnable::run));
    var headers = new Metadata();
    headers.put(Listener.STANDBY, "1");
    held.start(new ClientCall.Listener<>() {}, headers);
    assertThat(zone.standbysHeld.tryAcquire(60, SECONDS)).isTrue();
    held.sendMessage(Requests.getDefaultInstance());

    zone.leader = follower;
    echo(open(dialer, "z01", follower));

    held.cancel(null, null);
    assertThat(zone.standbysDropped.tryAcquire(60, SECONDS)).isTrue();
  }

  /** RFC 9000, section 17.2: a long header has two ids, each after its length. */
  private List<byte[]> watch(byte[] packet) {
    if (packet[0] < 0) {
      int source = 7 + packet[5];
      ends.add(HexFormat.of().formatHex(packet, source, source + packet[source - 1]));
    }
    return List.of(packet);
  }

  private void echo(LeaderStream<Requests, Replies> stream) throws InterruptedException {
    stream.send(Requests.newBuilder().addRequests(Request.newBuilder().setId(1)).build());
    String event;
    do {
      event = next(events);
    } while (!event.equals("reply"));
  }

  private LeaderStream<Requests, Replies> open(Dialer dialer, String site, String address)
      throws InterruptedException {
    var stream = begin(dialer, site, address);
    assertThat(next(events)).isEqualTo("connected");
    assertThat(stream.isOverQuic()).isTrue();
    return stream;
  }

  private LeaderStream<Requests, Replies> begin(Dialer dialer, String site, String address) {
    var handler =
        new LeaderStream.Handler<Replies>() {
          @Override
          public void onConnected() {
            whenConnected.run();
            events.add("connected");
          }

          @Override
          public void onMessage(Replies message) {
            events.add("reply");
          }

          @Override
          public void onDisconnected() {}
        };
    var timing = new LeaderStream.Timing(Duration.ZERO, Duration.ofMinutes(1));
    var stream =
        zone.keep(new LeaderStream<>(dialer, site, SessionGrpc.getOpenMethod(), timing, handler));
    stream.callOnlyHinted(true);
    stream.hint(address);
    stream.start();
    return stream;
  }
}
