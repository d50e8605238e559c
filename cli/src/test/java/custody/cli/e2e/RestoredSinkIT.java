package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.cli.local.LedgerCheck;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Follows "The sink has halted" in the runbook. */
class RestoredSinkIT {
  private static final ByteString STATE = SettlementJob.initialState("job", 64, 100);

  @Test
  void itPaysOnOnceAMajorityOfItsTrueDataIsBack() throws IOException {
    try (Cluster cluster = Cluster.up("--zones=2");
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      List<Node> sink = processes.nodes("sink");
      await(client.create("z01", "job", SettlementJob.KIND, Map.of(), STATE));
      awaitPayments(client);
      sink.forEach(processes::saveDisk);
      awaitPayments(client);
      sink.forEach(processes::kill);
      for (Node replica : sink) {
        Files.move(processes.layout().data(replica), trueData(cluster, replica));
        processes.restoreDisk(replica);
      }
      sink.forEach(processes::start);
      eventually(() -> cluster.run("status", "sink").says("has halted"));
      cluster.ok("payments", "--csv").says("job");

      sink.forEach(processes::wipe);
      for (Node replica : sink.subList(0, 2)) {
        Files.move(trueData(cluster, replica), processes.layout().data(replica), REPLACE_EXISTING);
      }
      sink.forEach(processes::start);

      awaitPayments(client);
      cluster.ok("move", "job", "--to=z02");
      awaitPayments(client);
      LedgerCheck.check(STATE, client.sink().payments("job").toList());
      cluster.ok("audit");
    }
  }

  private static Path trueData(Cluster cluster, Node replica) {
    return cluster.file("true-" + replica.name());
  }

  private static void awaitPayments(CustodyClient client) {
    long before = await(client.sink().info()).getPayments();
    eventually(
        () -> assertThat(await(client.sink().info()).getPayments()).isGreaterThan(before + 5));
  }
}
