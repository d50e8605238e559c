package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Packets through sites' uplinks, on a clock that the test turns. Each is 1,250 bytes on the wire.
 */
class FlightsTest {
  private static final int PAYLOAD_BYTES = 1222;
  private static final long MS = MILLISECONDS.toNanos(1);

  private record Arrival(int packet, long atNanos) {}

  private final Uplink site = new Uplink(1);
  private final Flights<Integer> flights = new Flights<>(packet -> packet, _ -> {});
  private final List<Arrival> arrivals = new ArrayList<>();

  /** Later than any cap was made. */
  private final long startNanos = System.nanoTime() + MILLISECONDS.toNanos(3_600_000);

  @Test
  void allOfASitesLinksShareItsUplink() {
    site.set(settings(0, 0, 1, 10));

    offer(List.of(from(site, 10), from(site, 340)), 20_000, MS / 2, MS / 2);

    assertThat(arrivals).hasSizeBetween(10_000, 10_051);
    assertThat(site.offeredBytes()).isEqualTo(20_000 * 1250);
  }

  @Test
  void whatArrivesFromNearAndFarSharesTheCapAndWastesNoneOfIt() {
    site.set(settings(0, 0, 1, 10));

    offer(List.of(to(site, 10), to(site, 340)), 20_000, MS / 2, MS / 2);

    assertThat(
            arrivals.stream().filter(it -> it.atNanos() >= 1000 * MS && it.atNanos() < 9000 * MS))
        .hasSize(8000);
  }

  @Test
  void aPacketIsDelayedByItsLinkAndByEachCapOnItsWay() {
    var far = new Uplink(2);
    site.set(settings(0, 0, 1, 10));
    far.set(settings(0, 0, 1, 5));
    var link = new Link(3, site, far);
    link.set(settings(100, 0, 1, 2.5), new Cap());

    offer(List.of(link), 1, MS, MS);

    assertThat(arrivals).containsExactly(new Arrival(0, (1 + 4 + 50 + 2) * MS));
  }

  @Test
  void aProxyThatFallsBehindDropsNothingThatTheCapHadRoomFor() {
    site.set(settings(0, 0, 1, 10));

    offer(List.of(to(site, 10), to(site, 340)), 10_000, MS + MS / 10, 200 * MS);

    assertThat(arrivals).hasSize(10_000);
  }

  @Test
  void aSitesLossComesInBurstsAcrossAllOfItsLinks() {
    site.set(settings(0, 0.03, 5, 0));
    int sent = 1_000_000;

    offer(List.of(from(site, 0), from(site, 0)), sent, 1000, 1000);

    long runs =
        IntStream.range(1, arrivals.size())
            .filter(i -> arrivals.get(i).packet() > arrivals.get(i - 1).packet() + 1)
            .count();
    double lost = sent - arrivals.size();
    assertThat(lost / sent).isCloseTo(0.03, withinPercentage(5));
    assertThat(lost / runs).isCloseTo(5, withinPercentage(5));
  }

  @Test
  void theLossesOfBothSitesAddToTheLinksForPacketsAndForMessages() {
    var far = new Uplink(2);
    site.set(settings(0, 0.5, 1, 0));
    far.set(settings(0, 0.2, 1, 0));
    var link = new Link(3, site, far);
    link.set(settings(0, 0.1, 1, 0), new Cap());

    assertThat(IntStream.range(0, 100_000).map(_ -> link.packetCopies()).sum())
        .isCloseTo(36_000, withinPercentage(2));
    assertThat(IntStream.range(0, 100_000).map(_ -> link.copies()).sum())
        .isCloseTo(36_000, withinPercentage(2));
  }

  @Test
  void connectionsAndPacketsQueueBehindEachOther() {
    site.set(settings(0, 0, 1, 10));

    assertThat(from(site, 0).departureNanos(startNanos, 12_500)).isEqualTo(startNanos + 10 * MS);
    offer(List.of(from(site, 0)), 1, MS, MS);

    assertThat(arrivals).containsExactly(new Arrival(0, 11 * MS));
    assertThat(site.offeredBytes()).isEqualTo(12_500 + 1250);
  }

  /** Sends over the links in turn, and looks for arrivals only so often. */
  private void offer(List<Link> links, int packets, long gapNanos, long pollNanos) {
    long polledNanos = 0;
    for (int tick = 0; tick < packets || !flights.isEmpty(); tick++) {
      long atNanos = tick * gapNanos;
      if (tick < packets) {
        flights.send(tick, PAYLOAD_BYTES, links.get(tick % links.size()), startNanos + atNanos);
      }
      if (atNanos >= polledNanos + pollNanos) {
        polledNanos = atNanos;
        for (Flights.Flight<Integer> it; (it = flights.poll(startNanos + atNanos)) != null; ) {
          arrivals.add(new Arrival(it.packet, it.dueNanos - startNanos));
        }
      }
    }
  }

  private static Link from(Uplink site, int rttMs) {
    return delayed(new Link(rttMs, site, new Uplink(rttMs)), rttMs);
  }

  private static Link to(Uplink site, int rttMs) {
    return delayed(new Link(rttMs, new Uplink(rttMs), site), rttMs);
  }

  private static Link delayed(Link link, int rttMs) {
    link.set(settings(rttMs, 0, 1, 0), new Cap());
    return link;
  }

  private static LinkSettings settings(int rttMs, double loss, double burst, double mbitPerSecond) {
    return new LinkSettings(rttMs, 0, loss, burst, 0, mbitPerSecond, true);
  }
}
