package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import custody.drill.LocalCluster;
import custody.drill.Node;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** S5. */
class CitiesIT {
  @Test
  void theLeadMovesToThePreferredCityAndStatusWarnsOfACityWithAMajority() throws IOException {
    try (Cluster cluster = Cluster.up("--zones=1", "--set=city=bergen", "--set=leader_city=oslo");
        LocalCluster processes = cluster.processes()) {
      cluster
          .run("status", "z01")
          .says("3 of its 3 replicas are in bergen", "oslo, where it has no replica");
      Node moved = Node.replica("sink", processes.leader("sink").number() % 3 + 1);
      processes.stop(moved);

      try (var _ =
          cluster
              .custody()
              .start(
                  "sink",
                  "--dir=" + cluster.home().resolve("sink/replica-" + moved.number()),
                  "--federation=" + cluster.home().resolve("federation.json"),
                  "--set=offsite=" + processes.layout().offsite(),
                  "--set=city=oslo",
                  "--set=leader_city=oslo")) {
        eventually(() ->
            assertThat(cluster.run("status", "sink").out()).containsPattern("\\(oslo\\) +leader"));
        cluster.run("status", "sink").says("2 of its 3 replicas are in bergen");
      }
    }
  }
}
