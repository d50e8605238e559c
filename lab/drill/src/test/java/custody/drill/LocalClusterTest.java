package custody.drill;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import custody.api.Member;
import custody.api.Shards;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterTest {
  /** Making an off-site log takes the command, which this module lacks. */
  private static final ClusterPlan PLAN = ClusterPlan.ofZones(1).withoutOffsiteLog();

  private final Launcher launcher = Launcher.likeThisProcess();

  @TempDir Path directory;

  @Test
  void aClusterKeepsTheShardsThatItWasFoundedWith() {
    LocalCluster.create(directory, PLAN.withShards(2), launcher).close();

    try (var cluster = LocalCluster.open(directory, launcher)) {
      assertThat(Shards.of(cluster.federation()).count()).isEqualTo(2);
      assertThat(cluster.plan().siteNames()).containsExactly("z01", "sink-1-of-2", "sink-2-of-2");
      assertThat(cluster.nodes("sink-2-of-2")).hasSize(3).allMatch(Node::isReplica);
    }
  }

  @Test
  void nobodyIsGivenTheAddressOfAClusterThatIsDown() {
    String address;
    try (var cluster = LocalCluster.create(directory, PLAN, launcher)) {
      cluster.detach();
      // The first of its block, where anybody else would begin.
      address =
          Shards.sitesIn(cluster.federation()).stream()
              .flatMap(site -> site.getReplicasList().stream())
              .map(Member::getAddress)
              .min(Comparator.comparingInt(it -> HostAndPort.fromString(it).getPort()))
              .orElseThrow();
    }

    for (int draw = 0; draw < 2000; draw++) {
      try (var ports = new Ports()) {
        assertThat(ports.freeAddress()).isNotEqualTo(address);
      }
    }
  }

  @Test
  void aPlanFileThatNamesNoShardsHasOneSink() throws IOException {
    LocalCluster.create(directory, PLAN, launcher).close();
    Path file = new ClusterLayout(directory).planFile();
    Files.writeString(file, Files.readString(file).replace(",\"shards\":{\"count\":1}", ""));
    assertThat(file).content().doesNotContain("shards");

    try (var cluster = LocalCluster.open(directory, launcher)) {
      assertThat(cluster.plan().siteNames()).containsExactly("z01", "sink");
    }
  }
}
