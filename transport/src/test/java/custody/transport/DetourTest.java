package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DetourTest {
  private final Detour detour = new Detour(0);
  private long second;

  @Test
  void speedTestsThatFailGrowRareUntilTheLagIsOver() {
    assertThat(speedTestsUntil(500)).containsExactly(0L, 10L, 30L, 70L, 150L, 310L, 470L);

    second = 1000;
    assertThat(speedTestsUntil(1040)).containsExactly(1000L, 1010L, 1030L);
  }

  @Test
  void eachDetourInARowIsLongerSoThatAnyMessageFitsOne() {
    assertThat(List.of(lasts(true), lasts(true), lasts(true), lasts(true)))
        .containsExactly(30L, 120L, 480L, 600L);

    second += 600;
    assertThat(lasts(true)).isEqualTo(30);
  }

  @Test
  void itEndsOnceGrpcIsSilent() {
    assertThat(lasts(false)).isEqualTo(5);
  }

  @Test
  void aWinCountsOnceAndOnlyAgainstALinkThatSoonLagsAsBadly() {
    assertThat(detour.isDue(1000, 0)).as("with no win").isFalse();

    detour.onWon(1000, 0);
    assertThat(detour.isDue(1200, SECONDS.toNanos(2))).isTrue();
    assertThat(detour.isDue(4000, SECONDS.toNanos(2))).as("on a link that has widened").isFalse();
    assertThat(detour.isDue(1000, SECONDS.toNanos(20))).as("in a later narrowing").isFalse();

    detour.take(SECONDS.toNanos(2));
    assertThat(detour.isDue(1000, SECONDS.toNanos(9))).as("after gRPC has failed").isFalse();
  }

  private List<Long> speedTestsUntil(long end) {
    var speedTests = new ArrayList<Long>();
    for (; second < end; second++) {
      if (detour.isSpeedTestDue(SECONDS.toNanos(second))) {
        detour.onSpeedTest(SECONDS.toNanos(second));
        speedTests.add(second);
      }
    }
    return speedTests;
  }

  private long lasts(boolean isWell) {
    long began = second;
    detour.take(SECONDS.toNanos(second));
    while (detour.isTaken()) {
      detour.tick(isWell, SECONDS.toNanos(++second));
    }
    return second - began;
  }
}
