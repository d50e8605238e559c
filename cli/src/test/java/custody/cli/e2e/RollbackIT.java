package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.GetConsistencyRequest;
import custody.api.MoveReply;
import custody.api.Request;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.lineage.Proofs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RollbackIT {
  private static final String ZONE = "z01";

  private final List<Certificate> signed = new ArrayList<>();

  @Test
  void everyCheckpointStaysConsistentWhileEachReplicaInTurnIsRestoredFromABackup()
      throws IOException {
    try (Cluster cluster = Cluster.up("--zones", 2);
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      await(
          client.create(
              ZONE,
              "job",
              SettlementJob.KIND,
              Map.of(),
              SettlementJob.initialState("job", 64, 1000)));
      for (Node replica : processes.nodes(ZONE).stream().filter(Node::isReplica).toList()) {
        processes.saveDisk(replica);
        growTree(client);

        processes.restoreDisk(replica);
        processes.start(replica);

        growTree(client);
        processes.awaitReady();
      }

      // The last replica to be restored must now sign, or the zone has no quorum.
      processes.kill(processes.nodes(ZONE).getFirst());
      growTree(client);

      assertThat(signed)
          .extracting(Certificate::getSize)
          .hasSize(14)
          .isSorted()
          .doesNotHaveDuplicates();
      for (Certificate old : signed) {
        ConsistencyReply now = consistency(client, old.getSize());
        Certificate newest = now.getCertificate();
        Proofs.checkConsistency(
            old.getSize(), old.getRoot(), newest.getSize(), newest.getRoot(), now.getProofList());
      }
    }
  }

  private void growTree(CustodyClient client) {
    for (String to : List.of("z02", ZONE)) {
      assertThat(await(client.move("job", to, "test")).getOutcome())
          .isEqualTo(MoveReply.Outcome.DONE);
      signed.add(consistency(client, 0).getCertificate());
    }
  }

  private static ConsistencyReply consistency(CustodyClient client, long oldSize) {
    var ask = GetConsistencyRequest.newBuilder().setOldSize(oldSize);
    return await(client.call(ZONE, Request.newBuilder().setGetConsistency(ask).build()))
        .getGetConsistency();
  }
}
