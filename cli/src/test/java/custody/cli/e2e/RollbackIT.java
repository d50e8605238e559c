package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.GetConsistencyRequest;
import custody.api.MoveReply;
import custody.api.MoveRequest;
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
import java.util.UUID;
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

  /** Follows the runbook's "A zone was restored". */
  @Test
  void aZoneThatIsRestoredWholeSaysSoAndItsWriteOffListsTheJobThatItForgot() throws IOException {
    try (Cluster cluster = Cluster.up("--zones", 2);
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      List<Node> replicas = processes.nodes(ZONE).stream().filter(Node::isReplica).toList();
      cluster.ok("job", "create", "kept", "--zone", ZONE, "--every=200ms");
      cluster.ok("job", "create", "outside", "--zone", "z02", "--every=1h");
      replicas.forEach(processes::kill);
      replicas.forEach(processes::saveDisk);
      processes.nodes("sink").forEach(processes::pause);
      replicas.forEach(processes::start);
      String notCompared = "has not heard from the sink and its peers since it restarted";
      eventually(() -> assertThat(whyItWaits(client, "kept", ZONE, "z02")).contains(notCompared));
      // A leader that is only elected has the comparison from its predecessor.
      Node leader = processes.leader("z02");
      processes.kill(leader);
      eventually(() ->
          assertThat(whyItWaits(client, "outside", "z02", ZONE))
              .contains("the sink has not said that it knows z01"));
      processes.start(leader);
      processes.nodes("sink").forEach(processes::resume);
      cluster.ok("job", "create", "forgotten", "--zone", ZONE, "--every=1h", "--timeout=2m");
      eventually(() -> cluster.ok("status"));

      processes.nodes(ZONE).forEach(processes::kill);
      replicas.forEach(processes::restoreDisk);
      processes.startAll();

      eventually(() -> cluster.run("status").exits(1).says("z01: it was restored from a backup"));
      cluster.run("job", "create", "forgotten", "--zone", ZONE).exits(1).says("restored");
      cluster.run("move", "kept", "--to=z02").exits(1).says("restored");
      cluster.run("move", "outside", "--to", ZONE).exits(1).says(ZONE);
      long paid = client.sink().payments("kept").count();
      eventually(() -> assertThat(client.sink().payments("kept").count()).isGreaterThan(paid));

      processes.nodes(ZONE).forEach(processes::kill);
      Result listed =
          cluster.run("federation", "write-off", ZONE, "--accept-risk", "--force", "--json");
      assertThat(listed.exits(0).jsonLines())
          .map(row -> row.get("job").getAsString())
          .containsExactlyInAnyOrder("kept", "forgotten");
      eventually(() -> cluster.ok("status"));
    }
  }

  private static String whyItWaits(CustodyClient client, String job, String from, String to) {
    var move =
        MoveRequest.newBuilder()
            .setJob(job)
            .setEpoch(await(client.zone(from).job(job)).getEpoch())
            .setTo(to)
            .setRequestId(UUID.randomUUID().toString())
            .setPatienceMs(500);
    return await(client.call(from, Request.newBuilder().setMove(move).build()))
        .getMove()
        .getDetail();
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
