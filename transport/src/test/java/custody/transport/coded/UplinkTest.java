package custody.transport.coded;

import static custody.transport.coded.Wan.MS;
import static custody.transport.coded.Wan.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import custody.transport.coded.Wan.End;
import custody.transport.coded.Wan.Flow;
import custody.transport.coded.Wan.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A drain that keeps 10 ms queued on each of its routes, through one uplink. Times are simulated.
 */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class UplinkTest {
  private static final long DRAIN_US = 10 * SECOND;

  private record Route(End end, int delayMs, Flow big, Flow small) {}

  private final Wan wan = new Wan(Long.getLong("seed", 1));
  private final Wire uplink = wan.new Wire();
  private final Crowd process = new Crowd();

  UplinkTest(boolean hasLargePackets) {
    wan.hasLargePackets = hasLargePackets;
  }

  @ParameterizedTest
  @CsvSource({"600,0.01,1,0,0.75,100", "600,0.01,1,50,0.75,150", "150,0.04,3,0,0.6,300"})
  void aDrainFillsItAndNothingWaitsLong(
      int mbit, double loss, int burst, int stallMs, double leastShare, int bigOverMs) {
    uplink.mbit = mbit;
    uplink.loss = loss;
    uplink.burst = burst;
    uplink.bufferPackets = Integer.MAX_VALUE;
    if (stallMs > 0) {
      uplink.stallFor(2 * DRAIN_US, 80 * MS, stallMs * MS);
    }
    List<Route> routes = List.of(drain(10), drain(120), drain(230), drain(340));
    wan.run(3 * SECOND + DRAIN_US);
    long bytes = arrivedBytes(routes);
    wan.run(5 * SECOND);

    assertThat(bytes * 8.0 / mbit / DRAIN_US).isGreaterThan(leastShare);
    assertThat(routes.stream().mapToDouble(it -> it.big.over(it.delayMs + (long) bigOverMs)).sum())
        .isLessThan(0.01 * routes.stream().mapToInt(it -> it.big.sent).sum());
    for (Route route : routes) {
      assertThat(route.big.percentileMs(99)).isLessThan(route.delayMs + (long) bigOverMs);
      assertThat(route.small.percentileMs(99)).isLessThan(route.delayMs + 60L + stallMs);
    }
  }

  @Test
  void aHealthyDrainFillsItFromItsSecondSecond() {
    uplink.losing(0.01, 1).mbit = 1000;
    List<Route> routes = List.of(drain(10), drain(120), drain(230), drain(340));

    wan.run(4 * SECOND);
    double firstMbit = arrivedBytes(routes) * 8e-6;
    wan.run(SECOND);
    double secondMbit = arrivedBytes(routes) * 8e-6 - firstMbit;

    assertThat(firstMbit).isGreaterThan(450);
    assertThat(secondMbit).isGreaterThan(800);
  }

  /** Three workers of a zone of a million jobs each pay 5.4 Mbit/s, in four bursts a second. */
  @Test
  void workersPayOnTimeBesideADrainThatFillsIt() {
    uplink.losing(0.04, 1).mbit = 150;
    uplink.bufferPackets = Integer.MAX_VALUE;
    uplink.stallFor(2 * DRAIN_US, 300 * MS, 80 * MS);
    List<Route> routes = List.of(drain(175), drain(175), drain(175), drain(175));
    List<Flow> payments = List.of(pay(), pay(), pay());
    wan.run(8 * SECOND + DRAIN_US);

    assertThat(arrivedBytes(routes) * 8.0 / uplink.mbit / DRAIN_US).isGreaterThan(0.6);
    payments.forEach(flow -> assertThat(flow.over(1500)).as("batches that were late").isZero());
  }

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 4 << 20})
  void aNearRouteThatIsNarrowDoesNotHoldUpAFarOne(int messageBytes) {
    Wire narrow = wan.new Wire();
    narrow.mbit = 5;
    End near = wan.connect(process, narrow, new Crowd(), wan.new Wire(), 10 * MS);
    for (int sent = 0; sent < 8 << 20; sent += messageBytes) {
      near.send(new Flow(), messageBytes);
    }
    wan.run(3 * SECOND);
    var lone = new Flow();
    wan.connect(process, uplink, new Crowd(), wan.new Wire(), 340 * MS).send(lone, 1 << 20);
    wan.run(SECOND);

    assertThat(lone.percentileMs(100)).isLessThan(170 + 200);
  }

  @Test
  void aHugeMessageCrossesAtMostOfItsSpeed() {
    uplink.losing(0.01, 1).mbit = 1000;
    List<Route> routes = List.of(drain(10), drain(120), drain(230), drain(340));
    Flow huge = sendHuge(routes.getLast());
    wan.run(8 * SECOND + DRAIN_US);

    // A quarter of the uplink would carry it in 150 ms.
    assertThat(huge.percentileMs(75)).isLessThan(170 + 100);
    assertThat(arrivedBytes(routes) + huge.bytes).isGreaterThan(100 * DRAIN_US);
  }

  @Test
  void hugeMessagesDoNotKeepOverflowingARouteThatHasItsOwnCap() {
    var routes = new ArrayList<Route>();
    for (int tripMs : new int[] {10, 120, 230, 340}) {
      Wire own = wan.new Wire();
      own.mbit = 150;
      routes.add(drain(own, tripMs));
    }
    Flow huge = sendHuge(routes.getLast());
    wan.run(8 * SECOND + DRAIN_US);

    // The route carries it in 250 ms, and a second trip would add 340.
    assertThat(huge.percentileMs(75)).isLessThan(170 + 400);
  }

  @Test
  void aLinkThatIsBehindItsPaceLetsItsThreadGoBetweenBatches() {
    int[] datagrams = {0};
    var link = new CodedLink(process, _ -> datagrams[0]++, () -> {});
    link.send(new byte[1 << 20], SECOND);
    var _ = link.flush(SECOND);
    datagrams[0] = 0;

    assertThat(link.flush(SECOND + 20 * MS)).isEqualTo(SECOND + 20 * MS);
    assertThat(datagrams[0]).isEqualTo(128);
  }

  @Test
  void thePaceStaysNearWhatASlowThreadCanSend() {
    End end = wan.connect(process, uplink, new Crowd(), wan.new Wire(), 120 * MS);
    end.wakesLateUs = 10 * MS;
    Flow backlog = end.sendBacklog(new Flow(), 128 << 20);
    wan.run(1500 * MS);
    long before = backlog.bytes;
    wan.run(500 * MS);
    long bytesPerSecond = 2 * (backlog.bytes - before);

    assertThat(end.link.bytesPerSecond(wan.now)).isBetween(bytesPerSecond, bytesPerSecond * 3 / 2);
  }

  /** Sends 4 MiB twice a second, once the drain has found its pace. */
  private Flow sendHuge(Route route) {
    var huge = new Flow();
    for (long at = 3 * SECOND; at < DRAIN_US; at += SECOND / 2) {
      wan.after(3 * SECOND + at, () -> route.end.send(huge, 4 << 20));
    }
    return huge;
  }

  private Flow pay() {
    End worker = wan.connect(new Crowd(), uplink, new Crowd(), wan.new Wire(), 175 * MS);
    var batches = new Flow();
    for (long at = wan.random.nextLong(250 * MS); at < 3 * SECOND + DRAIN_US; at += 250 * MS) {
      for (int batch = 0; batch < 7; batch++) {
        wan.after(at + batch * MS, () -> worker.send(batches, 24_000));
      }
    }
    return batches;
  }

  private static long arrivedBytes(List<Route> routes) {
    return routes.stream().mapToLong(it -> it.big.bytes).sum();
  }

  private Route drain(int tripMs) {
    return drain(uplink, tripMs);
  }

  private Route drain(Wire out, int tripMs) {
    End end = wan.connect(process, out, new Crowd(), wan.new Wire(), tripMs * MS);
    var big = new Flow();
    for (long at = 0; at < DRAIN_US; at += 5 * MS) {
      wan.after(
          3 * SECOND + at,
          () -> {
            while (end.link.unsentBytes() < end.link.bytesPerSecond(wan.now) / 100) {
              end.send(big, 256 << 10);
            }
          });
    }
    return new Route(end, tripMs / 2, big, end.sendFor(3 * SECOND + DRAIN_US, 50, () -> 1700));
  }
}
