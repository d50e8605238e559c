package custody.transport;

import static custody.transport.Fixture.next;
import static java.time.Duration.ofMillis;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Replies;
import custody.api.SessionGrpc;
import io.grpc.ServerInterceptors;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HearingTest {
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> connected = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> standbys = new LinkedBlockingQueue<>();
  private Fixture zone;

  @BeforeEach
  void startLeader(@TempDir Path home) throws Exception {
    zone = new Fixture(home);
    var service =
        ServerInterceptors.intercept(
            zone.echo(zone.leader), new Hearing("z01", heard::add, standbys::add));
    zone.keep(
        Listener.start(
            zone.leader, zone.credentials("z01/replica-3"), zone.directory, List.of(service)));
  }

  @AfterEach
  void stop() throws Exception {
    zone.close();
  }

  @ParameterizedTest
  @CsvSource({
    "z02/replica-1,z02",
    "z02/worker,the workers of z02",
    "z01/worker,the workers of z01"
  })
  void eachKindOfCallerThatNeedsTheLeaderIsHeardApart(String holder, String party)
      throws Exception {
    connect(holder, Route.DIRECT);

    assertThat(next(heard)).isEqualTo(party);
  }

  @Test
  void aFollowerLearnsFromAStandbyThatItsCallerIsWithinReach() throws Exception {
    String follower = zone.addresses.getFirst();
    var service =
        ServerInterceptors.intercept(
            zone.echo(follower), new Hearing("z01", _ -> {}, standbys::add));
    zone.keep(
        Listener.start(
            follower, zone.credentials("z01/replica-1"), zone.directory, List.of(service)));

    connect("z02/worker", Route.DIRECT);

    assertThat(next(standbys)).isEqualTo("the workers of z02");
  }

  @Test
  void anOperatorHasNoBearingOnWhoLeads() throws Exception {
    connect("z01/operator", Route.DIRECT);

    assertThat(heard).isEmpty();
  }

  @Test
  void aCallerThatCannotHearUsIsNotHeardThoughItsMessagesArrive() throws Exception {
    InetSocketAddress proxy = requireNonNull(zone.keep(new BlackHole()).route().proxy());
    var relay = zone.keep(new UdpRelay(proxy));
    var stream = connect("z02/replica-1", new Route(proxy, false, true));
    Fixture.awaitQuic(stream);

    relay.losesAnswers = true;
    int arrivedUnheard = 0;
    for (int i = 0; i < 300 && arrivedUnheard < 5; i++) {
      heard.clear();
      int before = zone.heartbeats.get();
      Thread.sleep(100);
      arrivedUnheard = heard.isEmpty() ? arrivedUnheard + zone.heartbeats.get() - before : 0;
    }
    assertThat(arrivedUnheard).isGreaterThanOrEqualTo(5);

    relay.losesAnswers = false;
    assertThat(heard.poll(30, SECONDS)).isEqualTo("z02");
  }

  private LeaderStream<?, ?> connect(String holder, Route route) throws InterruptedException {
    var handler =
        new LeaderStream.Handler<Replies>() {
          @Override
          public void onConnected() {
            connected.add(holder);
          }

          @Override
          public void onMessage(Replies message) {}

          @Override
          public void onDisconnected() {}
        };
    var timing = new LeaderStream.Timing(ofMillis(50), Duration.ofMinutes(5));
    var stream =
        new LeaderStream<>(
            zone.dialer(holder, route), "z01", SessionGrpc.getOpenMethod(), timing, handler);
    zone.keep(stream).start();
    next(connected);
    return stream;
  }
}
