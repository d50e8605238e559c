package custody.drill.proxy;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The fates of packets, with no sockets. */
class LinkTest {
  private final Link link = new Link(1);

  @ParameterizedTest
  @CsvSource({"0.01, 1", "0.03, 1", "0.01, 3", "0.03, 10"})
  void losesTheShareAskedForInRunsOfTheLengthAskedFor(double loss, double burst) {
    link.set(new LinkSettings(0, 0, loss, burst, 0, 0, true), new Cap());
    int packets = 2_000_000;
    double lost = 0;
    int runs = 0;
    boolean inRun = false;
    for (int i = 0; i < packets; i++) {
      boolean isLost = link.packetCopies() == 0;
      lost += isLost ? 1 : 0;
      runs += isLost && !inRun ? 1 : 0;
      inRun = isLost;
    }

    assertThat(lost / packets).isCloseTo(loss, withinPercentage(5));
    assertThat(lost / runs).isCloseTo(burst, withinPercentage(5));
  }

  @Test
  void aCapPassesItsRateAndDropsWhatOverflowsAShortQueue() {
    link.set(new LinkSettings(0, 0, 0, 0, 10), new Cap());
    long startNanos = System.nanoTime();
    int passed = 0;
    // Twice the cap for 10 s, in packets of 1,250 bytes with their headers.
    for (int i = 0; i < 20_000; i++) {
      long nowNanos = startNanos + i * 500_000L;
      long leavesNanos = link.queuePacket(nowNanos, nowNanos, 1222);
      assertThat(leavesNanos).isLessThanOrEqualTo(nowNanos + MILLISECONDS.toNanos(51));
      passed += leavesNanos == Cap.DROPPED ? 0 : 1;
    }

    assertThat(passed).isBetween(10_000, 10_051);
  }

  @Test
  void linksThatShareACapQueueBehindEachOther() {
    var other = new Link(2);
    var cap = new Cap();
    link.set(new LinkSettings(0, 0, 0, 0, 10), cap);
    other.set(new LinkSettings(0, 0, 0, 0, 10), cap);
    long nowNanos = System.nanoTime();

    assertThat(link.queuePacket(nowNanos, nowNanos, 1222) - nowNanos)
        .isEqualTo(MILLISECONDS.toNanos(1));
    assertThat(other.queuePacket(nowNanos, nowNanos, 1222) - nowNanos)
        .isEqualTo(MILLISECONDS.toNanos(2));
  }
}
