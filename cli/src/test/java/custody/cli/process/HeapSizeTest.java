package custody.cli.process;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizeTest {
  private static final long MIB = 1 << 20;
  private static final long BYTES_PER_JOB = 430;

  private final HeapSize size = new HeapSize();
  private long heapBytes = 176 * MIB;
  private long nowNanos;

  /** Resizes as G1 does after marking, once a second. */
  private long heapMibAfter(int seconds, long jobs, double shareInUse) {
    for (int i = 0; i < seconds; i++) {
      nowNanos += SECONDS.toNanos(1);
      HeapSize.FreeShare free = size.shareFor(jobs * BYTES_PER_JOB, heapBytes, nowNanos);
      double used = Math.max(80 * MIB, shareInUse * heapBytes);
      double least = used * 100 / (100 - free.least());
      double most = used * 100 / (100 - free.most());
      heapBytes = (long) Math.clamp((double) heapBytes, least, most);
    }
    return heapBytes / MIB;
  }

  @ParameterizedTest
  @CsvSource({"50000, 176, 200", "150000, 300, 410", "1000000, 900, 1200"})
  void drainsThatNeverEndGrowTheHeapOnlyToFitItsJobs(long jobs, long leastMib, long mostMib) {
    assertThat(heapMibAfter(1000, jobs, 0.8)).isBetween(leastMib, mostMib);
  }

  @Test
  void aHeapThatIsNearlyFullGrowsHoweverFewItsJobs() {
    assertThat(heapMibAfter(10, 0, 0.95)).isGreaterThan(250);
  }

  @Test
  void aDrainedZoneKeepsItsRoomForAMinuteAndThenGivesItBack() {
    long fullMib = heapMibAfter(100, 1_000_000, 0.8);
    assertThat(heapMibAfter(55, 0, 0)).isEqualTo(fullMib);
    assertThat(heapMibAfter(10, 0, 0)).isLessThan(176);
  }
}
