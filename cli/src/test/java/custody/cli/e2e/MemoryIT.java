package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Limits;
import custody.api.ReplicaInfo;
import custody.client.CustodyClient;
import custody.drill.Footprint;
import custody.drill.LocalCluster;
import custody.drill.Node;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** z01, which takes in the jobs, has the launcher's JVM flags, and z02 a local cluster's. */
@EnabledOnOs(OS.LINUX)
class MemoryIT {
  @AutoClose private final Cluster cluster = Cluster.up("--zones", 2);

  @Test
  void drainsOfTheBiggestStatesKeepEveryReplicaUnderOneGibibyte() {
    try (LocalCluster local = cluster.processes();
        CustodyClient client = cluster.client()) {
      Map<Node, ProcessHandle> replicas = new HashMap<>();
      for (int number = 1; number <= 3; number++) {
        Node untouched = Node.replica("z02", number);
        replicas.put(untouched, local.process(untouched).orElseThrow());
        Node launched = Node.replica("z01", number);
        replicas.put(launched, relaunch(local, launched));
      }

      var shuttle = new Shuttle(client, 40, Limits.STATE_BYTES);
      for (int drain = 0; drain < 4; drain++) {
        shuttle.drain();
      }

      assertThat(shuttle.moves()).isEqualTo(160);
      replicas.forEach((replica, process) ->
          assertThat(Footprint.peakRss(process) >> 20).as("%s, MiB", replica).isBetween(1L, 1023L));
    }
  }

  private ProcessHandle relaunch(LocalCluster local, Node replica) {
    local.kill(replica);
    Process process = cluster.serve("node", replica.toString()).process();
    eventually(() ->
        assertThat(local.describe(replica).map(ReplicaInfo::getRole))
            .hasValueSatisfying(role -> assertThat(role).isNotEqualTo(ReplicaInfo.Role.WAITING)));
    return process.toHandle();
  }
}
