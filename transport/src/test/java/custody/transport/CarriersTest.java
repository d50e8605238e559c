package custody.transport;

import static custody.transport.Fixture.next;
import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.Refusal;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Real QUIC and gRPC, through a relay that tampers with UDP. */
class CarriersTest {
  private static final Duration NEVER = Duration.ofMinutes(5);
  private static final int IP_AND_UDP_BYTES = 28;

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final Random random = new Random(1);
  private Fixture zone;
  private BlackHole tcp;
  private UdpRelay relay;
  private Route route;

  @BeforeEach
  void start(@TempDir Path home) throws Exception {
    zone = new Fixture(home);
    zone.startReplica(3);
    tcp = zone.keep(new BlackHole());
    InetSocketAddress proxy = requireNonNull(tcp.route().proxy());
    relay = zone.keep(new UdpRelay(proxy));
    route = new Route(proxy, false, true);
  }

  @AfterEach
  void stop() throws Exception {
    zone.close();
  }

  /** If loss shrank QUIC's window, as a new version's might, this would take minutes. */
  @Test
  void everyMessageArrivesOnceThroughLoss() throws Exception {
    tcp.cut();
    var stream = overQuic(open(route, NEVER));
    relay.tamper = packet -> random.nextInt(20) == 0 ? List.of() : List.of(packet);

    echo(stream, 300, 100_000);
    assertThat(requireNonNull(stream.health()).loss()).isGreaterThan(0.02);
  }

  @Test
  void damagedReplayedAndInventedPacketsChangeNothing() throws Exception {
    tcp.cut();
    var stream = overQuic(open(route, NEVER));
    var seen = new ArrayList<byte[]>();
    relay.tamper =
        packet -> {
          synchronized (seen) {
            seen.add(packet);
            byte[] damaged = packet.clone();
            damaged[random.nextInt(damaged.length)] ^= (byte) (1 << random.nextInt(8));
            var invented = new byte[1 + random.nextInt(1400)];
            random.nextBytes(invented);
            byte[] cut = Arrays.copyOf(packet, 1 + random.nextInt(packet.length));
            return List.of(damaged, cut, invented, packet, seen.get(random.nextInt(seen.size())));
          }
        };

    echo(stream, 1000, 3000);
    assertThat(events).isEmpty();
  }

  @Test
  void aStrangerThatReplaysAPacketIsSentNothing() throws Exception {
    var seen = new CopyOnWriteArrayList<byte[]>();
    relay.tamper =
        packet -> {
          seen.add(packet);
          return List.of(packet);
        };
    var stream = overQuic(open(route, NEVER));
    relay.tamper = List::of;

    var anyPort = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    try (var stranger = DatagramChannel.open().bind(anyPort)) {
      for (int round = 0; round < 20; round++) {
        for (byte[] packet : seen) {
          relay.fromServer(stranger.getLocalAddress(), packet);
        }
        echo(stream, 1, 100);
      }
      stranger.configureBlocking(false);
      assertThat(stranger.receive(ByteBuffer.allocate(2000))).isNull();
    }
  }

  @Test
  void theCarrierFollowsWhetherUdpGetsThrough() throws Exception {
    relay.tamper = _ -> List.of();
    var stream = open(route, ofMillis(500));
    assertThat(stream.health()).isNull();

    relay.tamper = List::of;
    overQuic(stream);

    relay.tamper = _ -> List.of();
    while (stream.health() != null || stream.address() == null) {
      next(events);
    }
    events.clear();
    assertThat(stream.send(request(1, 10))).isTrue();
    while (!next(events).equals("1")) {
      stream.send(request(1, 10));
    }
  }

  @Test
  void whatIsSentAfterDeliveryDoesNotOvertakeABigMessage() throws Exception {
    tcp.cut();
    var stream = overQuic(open(route, NEVER));

    stream.send(request(1, 4 << 20));
    stream.afterDelivery(() -> stream.send(request(2, 1)));

    assertThat(List.of(next(events), next(events))).containsExactly("1", "2");
  }

  @Test
  void aStreamLeavesUdpThatIsPolicedToATrickle() throws Exception {
    var stream = overQuic(open(route, ofMillis(500)));
    police(16_000);

    assertThat(ask(stream, request(1, 1 << 20))).isEqualTo("1");
    assertThat(stream.isOverQuic()).isFalse();
  }

  @Test
  void soDoesOneWhoseRepliesAre() throws Exception {
    var stream = overQuic(open(route, NEVER));
    var refusal = Refusal.newBuilder().setMessage("x".repeat(1 << 20));
    zone.reply = Reply.newBuilder().setRefusal(refusal).build();
    police(16_000);

    assertThat(ask(stream, request(1, 1))).isEqualTo("1");
    assertThat(stream.isOverQuic()).isFalse();
  }

  @Test
  void itReturnsToThatTrickleIfTcpThenFails() throws Exception {
    var stream = overQuic(open(route, ofMillis(500)));
    police(16_000);
    ask(stream, request(1, 1 << 20));

    var handshakes = new Semaphore(0);
    var policer = relay.tamper;
    relay.tamper =
        packet -> {
          handshakes.release(packet[0] < 0 ? 1 : 0);
          return policer.apply(packet);
        };

    tcp.cut();

    assertThat(handshakes.tryAcquire(25, SECONDS)).as("a dial before the detour's end").isTrue();
    assertThat(ask(stream, request(2, 1))).isEqualTo("2");
    assertThat(stream.isOverQuic()).isTrue();
  }

  @Test
  void aStreamStaysOnSlowUdpIfTcpIsNoFaster() throws Exception {
    var stream = overQuic(open(route, NEVER));
    police(32_000);
    tcp.narrow(1000);

    stream.send(request(1, 300_000));

    assertThat(events.poll(120, SECONDS)).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"1500,true", "1300,false"})
  void aBigMessageGoesInLargePacketsOnlyIfThePathCarriesThem(int mtu, boolean carriesThem)
      throws Exception {
    var large = new AtomicLong();
    relay.tamper =
        packet -> {
          large.addAndGet(packet.length > 1400 ? 1 : 0);
          return packet.length + IP_AND_UDP_BYTES > mtu ? List.of() : List.of(packet);
        };
    tcp.cut();
    var stream = overQuic(open(route, NEVER));
    echo(stream, 10, 100);

    assertThat(ask(stream, request(1, 1 << 20))).isEqualTo("1");

    assertThat(large.get() > 700).as("%s large packets", large).isEqualTo(carriesThem);
  }

  @Test
  void aPathThatStopsCarryingLargePacketsGetsSmallOnesAgain() throws Exception {
    tcp.cut();
    var stream = overQuic(open(route, NEVER));
    echo(stream, 10, 100);

    relay.tamper = packet -> packet.length > 1300 ? List.of() : List.of(packet);

    assertThat(ask(stream, request(1, 1 << 20))).isEqualTo("1");
  }

  @Test
  void aNewStreamDoesNotWaitBehindWhatAClosedOneHadQueued() throws Exception {
    var dialer = zone.dialer("z02/worker", route);
    var old = overQuic(open(dialer, NEVER));
    var next = overQuic(open(dialer, NEVER));
    tcp.cut();
    relay.tamper = _ -> List.of();
    for (int id = 1; id <= 60; id++) {
      assertThat(old.send(request(id, 200_000))).isTrue();
    }
    old.close();
    next.send(request(61, 200_000));
    var carried = new AtomicLong();
    relay.tamper =
        packet -> {
          carried.addAndGet(packet.length);
          return List.of(packet);
        };

    assertThat(next(events)).isEqualTo("61");
    assertThat(carried.get()).as("of 12 MB, a first flight may have begun").isLessThan(8 << 20);
  }

  private void police(int bytesPerSecond) {
    var policer = RateLimiter.create(bytesPerSecond);
    relay.tamper = packet -> policer.tryAcquire(packet.length) ? List.of(packet) : List.of();
  }

  /** Asks again on each new stream, and returns the id of the first reply. */
  private String ask(LeaderStream<Requests, Replies> stream, Requests request)
      throws InterruptedException {
    String event;
    do {
      stream.send(request);
      event = next(events);
    } while (event.equals("connected"));
    return event;
  }

  @Test
  void aProxyMayBeGivenByANameThatIsYetToBeLookedUp() throws Exception {
    InetSocketAddress proxy = requireNonNull(route.proxy());
    var named = InetSocketAddress.createUnresolved(proxy.getHostString(), proxy.getPort());
    echo(open(new Route(named, false), NEVER), 10, 100);
  }

  @Test
  void aProxyThatRelaysNoUdpMeansGrpc() throws Exception {
    var stream = open(new Route(route.proxy(), false), NEVER);
    echo(stream, 10, 100);
    assertThat(stream.health()).isNull();
  }

  private void echo(LeaderStream<Requests, Replies> stream, int count, int mostBytes)
      throws InterruptedException {
    for (int id = 1; id <= count; id++) {
      assertThat(stream.send(request(id, id * 7919 % mostBytes))).isTrue();
    }
    var replies = new ArrayList<String>();
    while (replies.size() < count) {
      replies.add(next(events));
    }
    assertThat(replies)
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, count).mapToObj(String::valueOf).toList());
  }

  private LeaderStream<Requests, Replies> overQuic(LeaderStream<Requests, Replies> stream)
      throws InterruptedException {
    Fixture.awaitQuic(stream);
    stream.send(request(0, 1));
    String event;
    do {
      event = next(events);
    } while (!event.equals("0"));
    return stream;
  }

  private LeaderStream<Requests, Replies> open(Route route, Duration suspectAfter)
      throws InterruptedException {
    return open(zone.dialer("z02/worker", route), suspectAfter);
  }

  private LeaderStream<Requests, Replies> open(Dialer dialer, Duration suspectAfter)
      throws InterruptedException {
    var handler =
        new LeaderStream.Handler<Replies>() {
          @Override
          public void onConnected() {
            events.add("connected");
          }

          @Override
          public void onMessage(Replies message) {
            events.add(String.valueOf(message.getReplies(0).getId()));
          }

          @Override
          public void onDisconnected() {}
        };
    var timing = new LeaderStream.Timing(ofMillis(50), suspectAfter);
    var stream = new LeaderStream<>(dialer, "z01", SessionGrpc.getOpenMethod(), timing, handler);
    zone.keep(stream).start();
    assertThat(next(events)).isEqualTo("connected");
    return stream;
  }

  private static Requests request(long id, int bytes) {
    var create = CreateJobRequest.newBuilder().setState(ByteString.copyFrom(new byte[bytes]));
    return Requests.newBuilder()
        .addRequests(Request.newBuilder().setId(id).setCreateJob(create))
        .build();
  }
}
