package custody.drill;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JvmFlagsTest {
  private static final Node REPLICA = Node.replica("z01", 1);

  private static ClusterPlan plan(long jobs, long stateMib) {
    return ClusterPlan.ofZones(3).withJobs(jobs, stateMib);
  }

  /** The machine's cores decide which of these a process gets. */
  private static List<List<String>> bothCollectors(Node node, ClusterPlan plan) {
    return List.of(JvmFlags.usualCollector(node, plan), JvmFlags.crowdedCollector(node, plan));
  }

  private static long heapLimitMib(List<String> flags) {
    return flags.stream()
        .filter(flag -> flag.startsWith("-Xmx"))
        .mapToLong(flag -> Long.parseLong(flag.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }

  @ParameterizedTest
  @CsvSource({"50000, 16", "150000, 37", "40, 160", "50000, 4000"})
  void aCrowdedReplicasFullHeapLeavesRoomUnderOneGibibyte(long jobs, long stateMib) {
    assertThat(heapLimitMib(JvmFlags.crowdedCollector(REPLICA, plan(jobs, stateMib))))
        .isLessThanOrEqualTo(1024 - 300);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4, 5, 40})
  void everyFlagIsTheLaunchersOrInTheManual(int zones) throws IOException {
    String known =
        Files.readString(Path.of("../../docs/servers.md"))
            + Files.readString(Path.of("../../cli/src/main/sh/custody"));
    for (Node node : List.of(REPLICA, Node.replica("sink", 1), Node.worker("z01", 1))) {
      ClusterPlan plan = ClusterPlan.ofZones(zones);
      var flags = new ArrayList<>(JvmFlags.of(node, plan, /* isRestart= */ false));
      bothCollectors(node, plan).forEach(flags::addAll);
      assertThat(flags)
          .allSatisfy(flag -> assertThat(known).contains(flag.replaceAll("\\d+m?$", "")));
    }
  }

  @ParameterizedTest
  @CsvSource({"z01, zone_inlining", "sink, sink_inlining"})
  void theCompilerHasExactlyTheLaunchersFlags(String site, String inlining) throws IOException {
    assertAreLaunchers(JvmFlags.compiler(Node.replica(site, 1)), "optimizing|" + inlining);
  }

  @Test
  void soDoesTheCollectorUnlessTheMachineIsCrowded() throws IOException {
    assertAreLaunchers(JvmFlags.collector(REPLICA), "heap|node_heap");
    assertAreLaunchers(JvmFlags.collector(Node.replica("sink", 1)), "heap|sink_heap");
    assertAreLaunchers(JvmFlags.collector(Node.worker("z01", 1)), "heap|worker_heap");
  }

  private static void assertAreLaunchers(List<String> flags, String arrays) throws IOException {
    String launchers =
        Pattern.compile("(?m)^(?:" + arrays + ")=\\(([^)]*)")
            .matcher(Files.readString(Path.of("../../cli/src/main/sh/custody")))
            .results()
            .map(array -> array.group(1))
            .collect(Collectors.joining(" "));
    assertThat(String.join(" ", flags)).isEqualToNormalizingWhitespace(launchers);
  }

  @Test
  void aWorkerStillHasRoomForEveryStateAndAHugeZoneForEveryJob() {
    assertThat(bothCollectors(Node.worker("z01", 1), plan(1000, 4000)))
        .allSatisfy(flags -> assertThat(heapLimitMib(flags)).isGreaterThan(4000));
    assertThat(bothCollectors(REPLICA, plan(1_000_000, 16)))
        .allSatisfy(flags -> assertThat(heapLimitMib(flags)).isGreaterThan(2000));
  }
}
