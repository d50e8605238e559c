package custody.drill;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JvmFlagsTest {
  private static final Node REPLICA = Node.replica("z01", 1);

  private static long heapLimitMib(Node node, long jobs, long stateMib) {
    return JvmFlags.of(node, ClusterPlan.ofZones(3).withJobs(jobs, stateMib)).stream()
        .filter(flag -> flag.startsWith("-Xmx"))
        .mapToLong(flag -> Long.parseLong(flag.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({"50000, 16", "150000, 37", "40, 160", "50000, 4000"})
  void aReplicasFullHeapLeavesRoomUnderOneGibibyte(long jobs, long stateMib) {
    assertThat(heapLimitMib(REPLICA, jobs, stateMib)).isLessThanOrEqualTo(1024 - 300);
  }

  @Test
  void aWorkerStillHasRoomForEveryStateAndAHugeZoneForEveryJob() {
    assertThat(heapLimitMib(Node.worker("z01", 1), 1000, 4000)).isGreaterThan(4000);
    assertThat(heapLimitMib(REPLICA, 1_000_000, 16)).isGreaterThan(2000);
  }
}
