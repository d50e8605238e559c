package custody.transport;

import static com.google.common.base.Preconditions.checkState;
import static custody.transport.Fixture.next;
import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.Limits;
import custody.api.Refusal;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.transport.LeaderStream.Timing;
import io.grpc.Status;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A worker uses QUIC unless a proxy is in its way, and an operator always uses gRPC. */
@ParameterizedClass
@ValueSource(strings = {"z02/worker", "z02/operator"})
class LeaderStreamTest {
  private static final Timing WATCHFUL = new Timing(ofMillis(50), ofMillis(500));
  private static final Timing TRUSTING = new Timing(ofMillis(50), Duration.ofMinutes(5));
  private static final Timing IDLE = new Timing(Duration.ZERO, Duration.ofMinutes(5));
  private static final long FATAL_ID = 666_666;

  private final BlockingQueue<String> events = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> failures = new LinkedBlockingQueue<>();
  @Parameter String holder = "";
  private Fixture zone;
  private Listener third;

  @BeforeEach
  void startZone(@TempDir Path home) throws Exception {
    zone = new Fixture(home);
    zone.startReplica(1);
    zone.startReplica(2);
    third = zone.startReplica(3);
  }

  @AfterEach
  void stopZone() throws Exception {
    zone.close();
  }

  @Test
  void findsTheLeaderAndHidesHeartbeats() throws Exception {
    var stream = connect(Route.DIRECT, TRUSTING);
    assertThat(stream.address()).isEqualTo(zone.leader);
    Fixture.await("a heartbeat", () -> zone.heartbeats.get() > 0);
    assertThat(stream.send(request(7, Limits.STATE_BYTES))).isTrue();
    assertThat(next(events)).isEqualTo("reply 7");
  }

  @Test
  void keepsAskingForMessages() throws Exception {
    // On a busy machine the burst lags, and a detour by gRPC would drop what is under way.
    var stream = connect(oneCarrier(), TRUSTING);
    for (int id = 1; id <= 5000; id++) {
      assertThat(stream.send(request(id, 1))).isTrue();
    }
    var replies = new HashSet<String>();
    for (int id = 1; id <= 5000; id++) {
      replies.add(next(events));
    }
    for (int id = 1; id <= 5000; id++) {
      assertThat(replies.remove("reply " + id)).as("reply %d", id).isTrue();
    }
  }

  /** With both carriers open, a busy machine may cause a detour. The owner then sends again. */
  @Test
  void aBurstIsAnsweredWholeWhicheverCarrierItTakes() throws Exception {
    var stream = connect(Route.DIRECT, TRUSTING);
    var unanswered = new TreeMap<String, Requests>();
    IntStream.rangeClosed(1, 5000).forEach(id -> unanswered.put("reply " + id, request(id, 1)));

    unanswered.values().forEach(stream::send);
    int streams = 1;
    while (!unanswered.isEmpty()) {
      String event = next(events);
      if (event.equals("connected")) {
        streams++;
        assertThat(streams).as("streams").isLessThan(10);
        unanswered.values().forEach(stream::send);
      }
      unanswered.remove(event);
    }
  }

  @Test
  void waitsOutAnElectionOnTheFollowersConnections() throws Exception {
    var stream = connect(Route.DIRECT, TRUSTING);
    zone.leader = "";
    third.close();
    assertThat(next(events)).isEqualTo("disconnected");
    assertThat(stream.send(request(1, 0))).isFalse();
    Thread.sleep(300);
    zone.leader = zone.addresses.get(1);
    assertThat(next(events)).isEqualTo("connected");
    assertThat(stream.address()).isEqualTo(zone.leader);
  }

  @Test
  void followsANewLeaderThatAnnouncesItselfButNotAnOlderOne() throws Exception {
    var stream = connect(Route.DIRECT, IDLE);
    stream.keepStandbys();
    assertThat(zone.standbysHeld.tryAcquire(2, 60, SECONDS)).isTrue();
    String heir = zone.addresses.get(0);

    requireNonNull(zone.standbys.get(heir)).accept(3);
    assertThat(next(events)).isEqualTo("disconnected");
    assertThat(next(events)).isEqualTo("connected");
    assertThat(stream.address()).isEqualTo(heir);

    requireNonNull(zone.standbys.get(zone.addresses.get(1))).accept(2);
    assertThat(zone.standbysDropped.tryAcquire(60, SECONDS)).isTrue();
    assertThat(stream.address()).isEqualTo(heir);
    assertThat(events).isEmpty();
  }

  @Test
  void findsANewLeaderWhoseStandbyStaysSilent() throws Exception {
    var stream = connect(Route.DIRECT, TRUSTING);
    stream.keepStandbys();
    assertThat(zone.standbysHeld.tryAcquire(2, 60, SECONDS)).isTrue();
    zone.leader = zone.addresses.getFirst();
    third.close();
    assertThat(next(events)).isEqualTo("disconnected");
    assertThat(next(events)).isEqualTo("connected");
    stream.send(request(1, 0));
    assertThat(next(events)).isEqualTo("reply 1");

    stream.close();
    assertThat(zone.standbysDropped.tryAcquire(2, 60, SECONDS)).isTrue();
  }

  @Test
  void keepsDiallingThroughACutAndKeepsTheSuspectStreamUntilReplaced() throws Exception {
    var link = zone.keep(new BlackHole());
    var stream = connect(link.route(), WATCHFUL);
    link.cut();
    assertThat(link.swallowed.tryAcquire(7, 60, SECONDS)).isTrue();
    assertThat(stream.address()).isEqualTo(zone.leader);
    link.heal();
    assertThat(next(events)).isEqualTo("disconnected");
    assertThat(next(events)).isEqualTo("connected");
    stream.send(request(2, 0));
    assertThat(next(events)).isEqualTo("reply 2");
  }

  @Test
  void aRequestThatCrossesSlowlyKeepsItsStream() throws Exception {
    var link = zone.keep(new BlackHole());
    var stream = connect(link.route(), new Timing(Duration.ZERO, ofMillis(700)));
    link.narrow(60);
    stream.send(request(1, 1 << 20));
    assertThat(next(events)).isEqualTo("reply 1");
  }

  @Test
  void aReplyThatCrossesSlowlyKeepsItsStream() throws Exception {
    var link = zone.keep(new BlackHole());
    var stream = connect(link.route(), WATCHFUL);
    var page = Refusal.newBuilder().setMessage("x".repeat(1 << 20));
    zone.reply = Reply.newBuilder().setRefusal(page).build();
    link.narrow(40);
    stream.send(request(1, 0));
    assertThat(next(events)).isEqualTo("reply 1");
  }

  @Test
  void aHandlerThatFailsGetsANewStreamAndSoAsksAgain() throws Exception {
    var stream = connect(Route.DIRECT, TRUSTING);
    stream.send(request(FATAL_ID, 0));
    assertThat(next(events)).isEqualTo("disconnected");
    assertThat(next(events)).isEqualTo("connected");
  }

  @Test
  void findsALeaderWhoseAcceptanceWasLost() throws Exception {
    zone.losesAcceptances = true;
    // Only a proxy that passes on whole messages can lose one.
    assertThat(connect(zone.keep(new BlackHole()).route(), IDLE).address()).isEqualTo(zone.leader);
  }

  @Test
  void aHandshakeSlowerThanTheRedialsStillFinishes() throws Exception {
    var link = zone.keep(new BlackHole());
    link.delayHandshakes(4500);
    assertThat(connect(link.route(), TRUSTING).address()).isEqualTo(zone.leader);
  }

  @Test
  void aReplicaThatIsReachedAndSlowIsLeftToFinish() throws Exception {
    var address = Addresses.resolve(zone.addresses.getFirst());
    try (var slow = new ServerSocket(0, 50, address.getAddress())) {
      var site = zone.sites.get(1).toBuilder().setVersion(2).clearReplicas();
      site.addReplicasBuilder()
          .setNumber(1)
          .setAddress(address.getHostString() + ":" + slow.getLocalPort());
      slow.setSoTimeout(60_000);
      zone.directory.learn(site.build());
      long start = System.nanoTime();
      open("z01/operator", "z02", Route.DIRECT, TRUSTING);
      zone.keep(slow.accept());
      zone.keep(slow.accept());
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(4));
    }
  }

  @Test
  void refusesToBufferWithoutBound() throws Exception {
    var link = zone.keep(new BlackHole());
    var stream = connect(link.route(), TRUSTING);
    link.cut();
    int taken = 0;
    while (taken < 100 && stream.send(request(taken, Limits.STATE_BYTES))) {
      taken++;
    }
    assertThat(taken).isBetween(4, 12);
  }

  @Test
  void anIdleLaneSendsNothingAndFollowsHints() throws Exception {
    var stream = connect(oneCarrier(), IDLE);
    // A search prods a replica that is slow to accept. The reply comes after those heartbeats.
    stream.send(request(1, 0));
    assertThat(next(events)).isEqualTo("reply 1");
    zone.heartbeats.set(0);
    zone.leader = zone.addresses.getFirst();
    Thread.sleep(400);
    stream.hint(zone.leader);
    assertThat(next(events)).isEqualTo("disconnected");
    assertThat(next(events)).isEqualTo("connected");
    assertThat(stream.address()).isEqualTo(zone.leader);
    assertThat(zone.heartbeats.get()).isZero();
  }

  @Test
  void anIdleLaneIsReplacedWhenAMessageGoesUnanswered() throws Exception {
    var link = zone.keep(new BlackHole());
    var stream = connect(link.route(), new Timing(Duration.ZERO, ofMillis(200)));
    link.cut();
    link.heal();
    stream.send(request(1, 0));
    assertThat(next(events)).isEqualTo("disconnected");
    assertThat(next(events)).isEqualTo("connected");
  }

  @Test
  void anotherSitesReplicaIsNotTheOneDialled() throws Exception {
    open(holder, "z02", Route.DIRECT, TRUSTING);
    assertThat(next(failures)).contains("is not a replica of z02");
    assertThat(events).isEmpty();
  }

  @Test
  void revokingAnAuthorityEndsItsConnectionsAndRenewalRestoresThem() throws Exception {
    connect(Route.DIRECT, TRUSTING);
    Issuer next = zone.replaceAuthority("z02");
    assertThat(next(events)).isEqualTo("disconnected");
    assertThat(events.poll(1, SECONDS)).isNull();
    zone.issue(next, zone.credentials(holder).caller());
    assertThat(next(events)).isEqualTo("connected");
  }

  private boolean isWorker() {
    return holder.endsWith("worker");
  }

  /** A route on which the holder has only its usual carrier. */
  private Route oneCarrier() throws IOException {
    if (!isWorker()) {
      return Route.DIRECT;
    }
    var tcp = zone.keep(new BlackHole());
    tcp.cut();
    var proxy = requireNonNull(tcp.route().proxy());
    zone.keep(new UdpRelay(proxy));
    return new Route(proxy, false, true);
  }

  private LeaderStream<Requests, Replies> connect(Route route, Timing timing) throws Exception {
    var stream = open(holder, "z01", route, timing);
    assertThat(next(events)).isEqualTo("connected");
    if (isWorker() && route.equals(Route.DIRECT)) {
      Fixture.awaitQuic(stream);
      events.clear();
    }
    return stream;
  }

  private LeaderStream<Requests, Replies> open(String as, String site, Route route, Timing timing) {
    var handler =
        new LeaderStream.Handler<Replies>() {
          @Override
          public void onConnected() {
            events.add("connected");
          }

          @Override
          public void onMessage(Replies message) {
            checkState(
                message.getReplies(0).getId() != FATAL_ID, "a failure that the test asks for");
            events.add("reply " + message.getReplies(0).getId());
          }

          @Override
          public void onDisconnected() {
            events.add("disconnected");
          }

          @Override
          public void onAttemptFailed(String address, Status status) {
            failures.add(Throwables.getStackTraceAsString(status.asException()));
          }
        };
    var stream =
        new LeaderStream<>(
            zone.dialer(as, route), site, SessionGrpc.getOpenMethod(), timing, handler);
    zone.keep(stream).start();
    return stream;
  }

  private static Requests request(long id, int bytes) {
    var create = CreateJobRequest.newBuilder().setState(ByteString.copyFrom(new byte[bytes]));
    return Requests.newBuilder()
        .addRequests(Request.newBuilder().setId(id).setCreateJob(create))
        .build();
  }
}
