package custody.transport;

import static custody.transport.Fixture.await;
import static custody.transport.Fixture.next;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.CreateJobRequest;
import custody.api.Limits;
import custody.api.Replies;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.loopback.Loopback;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Messages in bulk, over real TLS, TCP and QUIC, through a proxy that tampers with TCP. */
class TcpRouteTest {
  private static final String BY_TCP = "tcp-in";

  private record Arrival(ByteString state, String thread) {}

  private final Map<Long, Arrival> arrived = new ConcurrentHashMap<>();
  private final BlockingQueue<Long> answered = new LinkedBlockingQueue<>();
  private final AtomicInteger openCalls = new AtomicInteger();
  private final Random random = new Random(1);
  private Fixture zone;
  private TcpProxy tcp;
  private Route route;
  private long lastId;

  @BeforeEach
  void start(@TempDir Path home) throws Exception {
    zone = new Fixture(home);
    zone.keep(
        Listener.start(
            zone.leader,
            zone.credentials("z01/replica-3"),
            zone.directory,
            List.of(new Recorder().bindService())));
    InetSocketAddress proxy = Addresses.resolve(Loopback.freeAddress());
    tcp = zone.keep(new TcpProxy(proxy));
    zone.keep(new UdpRelay(proxy));
    route = new Route(proxy, false, true);
  }

  @AfterEach
  void stop() throws Exception {
    zone.close();
  }

  @Test
  void messagesOfAnySizeArriveWholeOnTheCarriersOwnThread() throws Exception {
    var stream = overTcp();
    for (int bytes : List.of(0, 1, 16 << 10, (64 << 10) + 1, 1 << 20, Limits.STATE_BYTES)) {
      await("TCP to carry " + bytes, () -> echo(stream, bytes).startsWith(BY_TCP));
    }
  }

  @Test
  void whereTcpIsBlockedTheCodedLinkCarriesEverything() throws Exception {
    tcp.refuses = true;
    var stream = open("z02/replica-1");
    for (int i = 0; i < 20; i++) {
      assertThat(echo(stream, 200_000)).startsWith("udp");
    }

    tcp.refuses = false;
    await("TCP to be tried again", () -> echo(stream, 20_000).startsWith(BY_TCP));
  }

  @Test
  void whatASocketHoldsWhenItStallsOrIsResetStillArrives() throws Exception {
    var stream = overTcp();
    tcp.stallsAfterBytes = 300_000;
    sendBacklog(stream);
    tcp.stallsAfterBytes = Long.MAX_VALUE;

    await("TCP to be tried again", () -> echo(stream, 20_000).startsWith(BY_TCP));
    tcp.resetsAfterBytes = 300_000;
    sendBacklog(stream);
  }

  @Test
  void aLaterMessageCanBeMadeToWaitForThoseThatASocketHolds() throws Exception {
    var stream = overTcp();
    tcp.stallsAfterBytes = 300_000;
    long id = lastId + 1;
    var _ = send(stream, 1 << 20);
    var inTurn = new LinkedBlockingQueue<Boolean>();

    stream.afterBulkDelivery(() ->
        inTurn.add(stream.sendInBackground(request(0, ByteString.copyFrom(new byte[2 << 20])))));

    assertThat(next(inTurn)).isTrue();
    await("the later message", () -> arrived.containsKey(0L));
    assertThat(arrived.keySet()).contains(id);
  }

  @Test
  void onlyAReplicaMaySendByTcp() throws Exception {
    var stream = open("z02/worker");
    await("a second dial", () -> echo(stream, 20_000).startsWith("udp") && tcp.dials.get() > 4);

    assertThat(arrived.values()).allMatch(it -> it.thread().startsWith("udp"));
  }

  @Test
  void socketsEndWithTheirStreamAndWithTheirCertificate() throws Exception {
    overTcp().close();
    await("the calls of a closed stream to end", () -> openCalls.get() == 0);

    var _ = overTcp();
    assertThat(openCalls).hasValueGreaterThan(1);
    zone.replaceAuthority("z02");
    await("the calls of a revoked caller to end", () -> openCalls.get() == 0);
  }

  /** Each is larger than what a socket may carry, so none can arrive by TCP. */
  private void sendBacklog(LeaderStream<Requests, Replies> stream) throws InterruptedException {
    long before = tcp.bytes.get();
    var sent = new ConcurrentHashMap<Long, ByteString>();
    for (int i = 0; i < 12; i++) {
      sent.put(lastId + 1, send(stream, 500_000));
    }
    await("the backlog", () -> arrived.keySet().containsAll(sent.keySet()));
    sent.forEach(
        (id, state) -> assertThat(requireNonNull(arrived.get(id)).state()).isEqualTo(state));
    assertThat(tcp.bytes.get() - before).as("bytes that TCP tried to carry").isGreaterThan(50_000);
  }

  private LeaderStream<Requests, Replies> overTcp() throws InterruptedException {
    var stream = open("z02/replica-1");
    await("TCP", () -> echo(stream, 20_000).startsWith(BY_TCP));
    return stream;
  }

  /** Returns the thread on which the message arrived. */
  private String echo(LeaderStream<Requests, Replies> stream, int bytes) {
    ByteString state = send(stream, bytes);
    try {
      while (next(answered) != lastId) {
        // An earlier message's.
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    Arrival arrival = requireNonNull(arrived.get(lastId));
    assertThat(arrival.state().equals(state)).as("whether it is whole").isTrue();
    return arrival.thread();
  }

  private ByteString send(LeaderStream<Requests, Replies> stream, int bytes) {
    var state = new byte[bytes];
    random.nextBytes(state);
    assertThat(stream.sendInBulk(request(++lastId, ByteString.copyFrom(state)))).isTrue();
    return ByteString.copyFrom(state);
  }

  private static Requests request(long id, ByteString state) {
    var create = CreateJobRequest.newBuilder().setState(state);
    return Requests.newBuilder()
        .addRequests(Request.newBuilder().setId(id).setCreateJob(create))
        .build();
  }

  private LeaderStream<Requests, Replies> open(String credentials) throws InterruptedException {
    var handler =
        new LeaderStream.Handler<Replies>() {
          @Override
          public void onConnected() {}

          @Override
          public void onMessage(Replies message) {
            answered.add(message.getReplies(0).getId());
          }

          @Override
          public void onDisconnected() {}
        };
    var timing = new LeaderStream.Timing(Duration.ZERO, Duration.ofMinutes(5));
    Dialer dialer = zone.dialer(credentials, route);
    var stream = new LeaderStream<>(dialer, "z01", SessionGrpc.getOpenMethod(), timing, handler);
    stream.hint(zone.leader);
    zone.keep(stream).start();
    Fixture.awaitQuic(stream);
    return stream;
  }

  private final class Recorder extends SessionGrpc.SessionImplBase {
    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> out) {
      openCalls.incrementAndGet();
      out.onNext(Replies.getDefaultInstance());
      return new StreamObserver<>() {
        @Override
        public void onNext(Requests requests) {
          var replies = Replies.newBuilder();
          for (Request request : requests.getRequestsList()) {
            arrived.put(
                request.getId(),
                new Arrival(request.getCreateJob().getState(), Thread.currentThread().getName()));
            replies.addRepliesBuilder().setId(request.getId());
          }
          out.onNext(replies.build());
        }

        @Override
        public void onError(Throwable failure) {
          openCalls.decrementAndGet();
        }

        @Override
        public void onCompleted() {}
      };
    }
  }
}
