package custody.transport.coded;

import static custody.transport.coded.Wan.MS;
import static custody.transport.coded.Wan.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import custody.knownbug.KnownBug;
import custody.transport.coded.Wan.End;
import custody.transport.coded.Wan.Flow;
import custody.transport.coded.Wan.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A process's routes, and its bytes over TCP, share one pace. Times are simulated. */
class OneClockTest {
  private static final List<Integer> TRIPS_MS = List.of(10, 35, 87, 340);

  private final Wan wan = new Wan(Long.getLong("seed", 1));
  private final Wire uplink = wan.new Wire().losing(0.01, 1);
  private final Crowd process = new Crowd();

  /** It sends all that it may over TCP, in turns of a millisecond of the uplink. */
  private final class Route {
    final End end;
    long arrivedBytes;

    private final Wire out;
    private final long tripUs;

    Route(Wire out, int tripMs) {
      this.out = out;
      tripUs = tripMs * MS;
      end = wan.connect(process, out, new Crowd(), wan.new Wire(), tripUs);
      end.sendFor(60 * SECOND, 5, () -> 900);
      for (int i = 0; i < 4; i++) {
        wan.after(2 * SECOND, this::askForTurn);
      }
    }

    private void askForTurn() {
      int bytes = (int) (uplink.mbit * MS / 8);
      end.link.afterTurn(
          bytes,
          () -> {
            out.carry(bytes * 104 / 100, tripUs / 2, () -> arrivedBytes += bytes);
            wan.after(100, this::askForTurn);
          });
      end.flush();
    }
  }

  @ParameterizedTest
  @CsvSource({"100,4", "1000,1", "1000,4", "1000,39", "10000,4"})
  void tcpFillsTheUplinkAndKeepsItsQueueShort(int mbit, int routeCount) {
    uplink.mbit = mbit;
    List<Route> routes = connect(routeCount);
    wan.run(7 * SECOND);
    long before = arrivedBytes(routes);
    long overflowed = uplink.overflowed;
    var queuesUs = new ArrayList<Long>();
    for (int i = 0; i < 1000; i++) {
      wan.run(10 * MS);
      queuesUs.add(uplink.queuedUs());
    }

    assertThat((arrivedBytes(routes) - before) * 8e-7 / mbit).isGreaterThan(0.9);
    assertThat(queuesUs.stream().sorted().toList().get(990)).isLessThan(20 * MS);
    assertThat(uplink.overflowed).isEqualTo(overflowed);
    assertThat(process.uplinkLoad(wan.now).isThreadFull()).isFalse();
  }

  @Test
  void theQueueDoesNotCreepUpInALongDrain() {
    uplink.mbit = 1000;
    var _ = connect(4);
    wan.run(100 * SECOND);
    long leastUs = Long.MAX_VALUE;
    for (int i = 0; i < 300; i++) {
      wan.run(10 * MS);
      leastUs = Math.min(leastUs, uplink.queuedUs());
    }

    assertThat(leastUs).isLessThan(2 * MS);
  }

  @Test
  void aRunOvertakesAllRoutesAndCrossesAtTheWholeRate() {
    uplink.mbit = 200;
    List<Route> routes = connect(39);
    wan.run(5 * SECOND);
    Flow runs = routes.get(2).end.sendFor(10 * SECOND, 4, () -> 256 << 10);
    wan.run(11 * SECOND);

    // It needs 12 ms of the uplink, and would need 470 of an even share.
    assertThat(runs.percentileMs(90)).isLessThan(87 / 2 + 40);
  }

  @Test
  void shortTurnsGetAsManyBytesAsBigMessagesInTheBackground() {
    uplink.mbit = 100;
    var overTcp = new Route(uplink, 40);
    var copies = new Flow();
    copies.inBackground = true;
    End other = wan.connect(process, uplink, new Crowd(), wan.new Wire(), 40 * MS);
    wan.after(2 * SECOND, () -> other.sendBacklog(copies, 50 << 20));
    wan.run(8 * SECOND);

    assertThat(overTcp.arrivedBytes / (double) copies.bytes).isBetween(0.7, 1.4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void narrowRoutesNearbyNeitherSlowTheOthersNorAreFlooded(int narrowCount) {
    uplink.mbit = 300;
    var routes = new ArrayList<Route>();
    var narrow = new ArrayList<Wire>();
    for (int tripMs : TRIPS_MS) {
      if (narrow.size() < narrowCount) {
        narrow.add(wan.new Wire());
        narrow.getLast().mbit = 40;
        narrow.getLast().behind = uplink;
        routes.add(new Route(narrow.getLast(), tripMs));
      } else {
        routes.add(new Route(uplink, tripMs));
      }
    }
    wan.run(7 * SECOND);
    long before = arrivedBytes(routes);
    long narrowBefore = routes.getFirst().arrivedBytes;
    long overflowed = narrow.getFirst().overflowed;
    wan.run(10 * SECOND);

    assertThat((arrivedBytes(routes) - before) * 8e-7).as("Mbit/s").isGreaterThan(0.85 * 300);
    assertThat((routes.getFirst().arrivedBytes - narrowBefore) * 8e-7).isGreaterThan(0.7 * 40);
    assertThat(narrow.getFirst().overflowed - overflowed).isLessThan(20);
  }

  @Test
  void norDoTheySlowARouteThatSeldomSends() {
    Wire narrow = wan.new Wire();
    narrow.mbit = 4;
    narrow.behind = uplink;
    for (int tripMs : List.of(20, 40)) {
      End end = wan.connect(process, narrow, new Crowd(), wan.new Wire(), tripMs * MS);
      wan.after(2 * SECOND, () -> end.sendBacklog(new Flow(), 12 << 20));
    }
    End sound = wan.connect(process, uplink, new Crowd(), wan.new Wire(), 80 * MS);
    sound.sendFor(40 * SECOND, 2, () -> 900);
    wan.run(10 * SECOND);
    Flow states = sound.sendFor(30 * SECOND, 0.3, () -> 256 << 10);
    wan.run(35 * SECOND);

    assertThat(states.percentileMs(100)).isLessThan(40 + 150);
  }

  @Test
  @KnownBug(value = "narrow-routes-slow-a-quiet-one", failsWith = "the state's time")
  void norOneThatHasSentNothing() {
    Wire narrow = wan.new Wire();
    narrow.mbit = 4;
    narrow.behind = uplink;
    for (int tripMs : List.of(20, 40)) {
      wan.connect(process, narrow, new Crowd(), wan.new Wire(), tripMs * MS)
          .sendBacklog(new Flow(), 12 << 20);
    }
    End sound = wan.connect(process, uplink, new Crowd(), wan.new Wire(), 80 * MS);
    wan.run(8 * SECOND);
    var state = new Flow();
    sound.send(state, 256 << 10);
    wan.run(5 * SECOND);

    assertThat(state.percentileMs(100)).as("the state's time").isLessThan(40 + 150);
  }

  @ParameterizedTest
  @CsvSource({"20,50", "100,50", "100,300"})
  void whatYieldsToMovesIsNotStarvedByAnotherProgramsCubic(int mbit, int queueMs) {
    uplink.losing(0, 1).mbit = mbit;
    uplink.queueUs = queueMs * MS;
    var cubic = new Cubic(wan, uplink, 40 * MS);
    List<Route> routes = connect(4);
    wan.run(20 * SECOND);

    for (int spell = 0; spell < 4; spell++) {
      long before = arrivedBytes(routes);
      long cubicBefore = cubic.bytes;
      wan.run(20 * SECOND);
      assertThat((arrivedBytes(routes) - before) * 4e-7 / mbit).isGreaterThan(0.1);
      assertThat((cubic.bytes - cubicBefore) * 4e-7 / mbit).isGreaterThan(0.1);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itTellsAFullThreadFromAFullUplink(boolean isThreadSlow) {
    uplink.mbit = 150;
    End end = wan.connect(process, uplink, new Crowd(), wan.new Wire(), 40 * MS);
    end.wakesLateUs = isThreadSlow ? 30 * MS : 0;
    end.readsOnlyWhenWoken = isThreadSlow;
    end.sendBacklog(new Flow(), 64 << 20);
    wan.run(3 * SECOND);

    assertThat(process.uplinkLoad(wan.now).isThreadFull()).isEqualTo(isThreadSlow);
  }

  @Test
  void neitherTheBackgroundNorACutRouteCountsAsAQueue() {
    Wire cut = wan.new Wire();
    cut.cutUntil = Long.MAX_VALUE;
    wan.connect(process, cut, new Crowd(), wan.new Wire(), 40 * MS)
        .sendBacklog(new Flow(), 8 << 20);
    wan.run(2 * SECOND);
    End end = wan.connect(process, uplink, new Crowd(), wan.new Wire(), 40 * MS);
    var copies = new Flow();
    copies.inBackground = true;
    end.send(copies, 4 << 20);
    assertThat(end.link.unsentBytes()).isZero();
    assertThat(process.uplinkLoad(wan.now).unsent().bytes()).isZero();

    end.send(new Flow(), 1 << 20);
    assertThat(process.uplinkLoad(wan.now).unsent().bytes()).isBetween(1L << 19, 1L << 20);
  }

  private List<Route> connect(int routes) {
    return IntStream.range(0, routes)
        .mapToObj(i -> new Route(uplink, TRIPS_MS.get(i % TRIPS_MS.size())))
        .toList();
  }

  private static long arrivedBytes(List<Route> routes) {
    return routes.stream().mapToLong(route -> route.arrivedBytes).sum();
  }
}
