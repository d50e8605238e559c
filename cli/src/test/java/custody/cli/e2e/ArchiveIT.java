package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.Shards;
import custody.cli.local.PaymentCheck;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ArchiveIT {
  private static final int JOBS = 200;

  @Test
  void paymentsAuditsAndReplaysOutliveArchivingAndCrashesDuringIt(@TempDir Path mounts)
      throws IOException {
    Path archive = mounts.resolve("archive");
    try (Cluster cluster = Cluster.up("--zones=2", "--set=archive=" + archive);
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      IntStream.range(0, JOBS)
          .mapToObj(
              i -> client.create("z01", "j" + i, SettlementJob.KIND, Map.of(), state("j" + i)))
          .toList()
          .forEach(CustodyClient::await);
      eventually(() -> assertThat(await(client.sink().info()).getPayments()).isGreaterThan(JOBS));
      cluster.run("ledger", "archive", "--older-than=1ms").exits(1).says("is not a directory");
      // An empty mount point looks like this too.
      Files.createDirectory(archive);
      cluster.run("ledger", "archive", "--older-than=1ms").exits(1).says("ledger init-archive");
      assertThat(archive).isEmptyDirectory();
      cluster.ok("ledger", "init-archive", archive);

      try (var _ =
          cluster.custody().start("ledger", "archive", "--older-than=1ms", "--every=1ms")) {
        for (int crash = 0; crash < 3; crash++) {
          long archived = archived(client);
          eventually(() -> assertThat(archived(client)).isGreaterThan(archived));
          Node leader = processes.leader("sink");
          processes.kill(leader);
          processes.start(leader);
          processes.awaitReady();
        }
      }

      // Its successor must replay steps that are only in the archive.
      List<Node> workers = processes.nodes("z01").stream().filter(it -> !it.isReplica()).toList();
      workers.forEach(processes::kill);
      eventually(() -> {
        cluster.ok("ledger", "archive", "--older-than=1ms").says("in its archive");
        assertThat(archived(client)).isEqualTo(await(client.sink().info()).getPayments());
      });
      long archived = archived(client);
      workers.forEach(processes::start);
      eventually(() ->
          assertThat(
                  client
                      .sink()
                      .shard("sink")
                      .paymentsAfter(archived)
                      .map(Payment::getJob)
                      .distinct())
              .hasSize(JOBS));

      client
          .sink()
          .payments("")
          .collect(groupingBy(Payment::getJob))
          .forEach((job, payments) -> PaymentCheck.check(state(job), payments));
      assertThat(
              cluster.ok("payments", "j7", "--json").jsonLines().getFirst().get("step").getAsLong())
          .isOne();
      cluster.ok("audit");
    }
  }

  @Test
  void aShardThatHasLostAFileKeepsNoOtherFromArchiving(@TempDir Path archive) throws IOException {
    String first = "sink-1-of-2";
    try (Cluster cluster = Cluster.up("--zones=1", "--shards=2", "--set=archive=" + archive)) {
      cluster.ok("ledger", "init-archive", archive);
      eventually(() -> assertThat(archive.resolve(first)).isDirectoryContaining("glob:**/label-*"));
      String job =
          Stream.iterate("j", id -> id + "j")
              .filter(id -> new Shards(2).siteOf(id).equals(first))
              .findFirst()
              .orElseThrow();
      cluster.ok("job", "create", job, "--zone=z01", "--every=200ms");
      eventually(() -> {
        cluster.ok("ledger", "archive", "--older-than=1s");
        assertThat(archive.resolve(first)).isDirectoryRecursivelyContaining("glob:**.zip");
      });

      Files.move(archive.resolve(first), archive.resolve("lost"));

      eventually(() ->
          cluster
              .run("ledger", "archive", "--older-than=1d")
              .exits(1)
              .says(first + " cannot read all of them", "sink-2-of-2 has"));
      cluster.run("payments", job, "--timeout=3s").exits(3).says("cannot read");

      cluster
          .run("ledger", "archive", "--older-than=1s", "--accept-lost-files")
          .exits(2)
          .says("name the one shard");
      cluster
          .run("ledger", "archive", "--older-than=1s", "--accept-lost-files=sink-2-of-2")
          .exits(3)
          .says(first + " is left out");
      assertThat(archive.resolve(first)).doesNotExist();
      cluster
          .ok("ledger", "archive", "--older-than=1s", "--accept-lost-files=" + first)
          .says("in lost files");
    }
  }

  @Test
  void aCommandThatKeepsRunningOutlastsAFederationFileThatIsHalfCopied(@TempDir Path home)
      throws IOException {
    Files.writeString(home.resolve("federation.json"), "{\"zones\": [");
    try (var command =
        Custody.in(home)
            .start("ledger", "archive", "--older-than=1d", "--every=10ms", "--home=" + home)) {
      eventually(() ->
          assertThat(command.err().lines().filter(it -> it.contains("federation.json")))
              .hasSizeGreaterThan(2));
    }
  }

  private static long archived(CustodyClient client) {
    return await(client.sink().info()).getArchived();
  }

  private static ByteString state(String job) {
    return SettlementJob.initialState(job, 64, 200);
  }
}
