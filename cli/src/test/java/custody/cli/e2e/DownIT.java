package custody.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.disk.DataDirectory;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DownIT {
  @AutoClose private final Cluster cluster = Cluster.up("--zones", 1);

  @Test
  void erasesNothingWhileAReplicaThatWasStartedByHandRuns() throws IOException {
    try (var _ = new DataDirectory(cluster.home().resolve("z01/replica-4/data"))) {
      cluster.run("down", "--delete").exits(1).says("Nothing was erased", "replica-4");
      assertThat(cluster.home().resolve("z01/replica-1/data/replica")).isNotEmptyDirectory();
    }
    cluster.ok("down", "--delete");
    assertThat(cluster.home()).doesNotExist();
  }
}
