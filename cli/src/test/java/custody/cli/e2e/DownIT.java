package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import custody.drill.LocalCluster;
import custody.replication.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

  @Test
  void stopsAndErasesAHomeThatWasRenamedAndIsNamedThroughALink() throws IOException {
    try (LocalCluster processes = cluster.processes()) {
      // A replica that runs ends by itself once it finds its directory gone.
      processes.nodes().forEach(processes::pause);
    }
    Path moved = Files.move(cluster.home(), cluster.file("moved"));
    Path link = Files.createSymbolicLink(cluster.file("link"), moved);
    // Another cluster has taken its place.
    Files.createFile(
        Files.createDirectories(cluster.home().resolve("z01")).resolve("worker-1.pid"));
    cluster.ok("down", "--delete", "--home", link).says("Stopped 7 processes");
    assertThat(moved).isEmptyDirectory();
  }

  @Test
  void upGoesOnWithoutAReplicaThatWasReplaced() throws IOException {
    try (LocalCluster processes = cluster.processes()) {
      cluster.ok("replica", "add", "z01", processes.freeAddress());
      var _ = cluster.serve("node", "z01/replica-4");
      eventually(() -> cluster.ok("replica", "remove", "z01", 1));
      Path link = Files.createSymbolicLink(cluster.file("link"), cluster.home());
      cluster.ok("down", "--home", link);
      assertThat(processes.nodes()).noneMatch(processes::isRunning);

      cluster.ok("up").says("6 processes");
      eventually(() -> cluster.ok("status"));
    }
  }

  @Test
  void upWaitsForTheSinksCheckAfterAColdStart() {
    cluster.ok("job", "create", "a", "--zone", "z01");
    cluster.ok("down");

    cluster.ok("up");

    assertThat(cluster.run("status", "sink").says("Payments").out())
        .doesNotContain("has restarted");
    eventually(() -> cluster.ok("status", "sink"));
  }

  @Test
  void erasesWhatAnInterruptedUpLeft() throws IOException {
    cluster.ok("down");
    Files.move(cluster.home().resolve("cluster.json"), cluster.home().resolve("cluster.json.new"));
    cluster.run("up").exits(2).says("custody down --delete");
    cluster.ok("down", "--delete");
    assertThat(cluster.home()).doesNotExist();
  }
}
