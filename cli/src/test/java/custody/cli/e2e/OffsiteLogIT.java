package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.Request;
import custody.cli.local.PaymentCheck;
import custody.client.CustodyClient;
import custody.core.MemoryStore;
import custody.core.sink.Shard;
import custody.core.sink.restore.Rebuild;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.server.offsite.OffsiteLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The off-site log that {@code custody up} makes. There is no database, to expose anything. */
class OffsiteLogIT {
  private static final ByteString STATE = SettlementJob.initialState("job", 64, 100);

  @Test
  void restoringEverySiteFromOlderDisksPaysNoStepTwiceAndSaysWhy() throws IOException {
    try (Cluster cluster = Cluster.up("--zones=1");
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      await(client.create("z01", "job", SettlementJob.KIND, Map.of(), STATE));
      awaitPayments(client);
      List<Node> replicas = processes.nodes().stream().filter(Node::isReplica).toList();
      replicas.forEach(processes::saveDisk);
      awaitPayments(client);
      long seen = client.sink().payments("").count();
      processes.stopAll();
      replicas.forEach(processes::restoreDisk);
      Path offsite = processes.layout().offsite();
      Files.move(offsite, cluster.file("unmounted"));
      Files.createDirectory(offsite);

      processes.startAll();
      eventually(() -> {
        cluster.run("status", "sink").exits(1).says("no log is there");
        assertThat(await(client.sink().info()).getAwaiting()).endsWith("from its off-site log");
      });
      long restored = await(client.sink().info()).getPayments();
      assertThat(offsite).isEmptyDirectory();
      Files.delete(offsite);
      Files.move(cluster.file("unmounted"), offsite);

      eventually(() ->
          cluster.run("status", "sink").exits(1).says("has halted", "restore", "the off-site log"));
      assertThat(await(client.sink().info()).getPayments()).isEqualTo(restored).isLessThan(seen);
      cluster.run("payments").exits(3).says("has halted");
      List<Payment> logged = rebuilt(offsite, 0);
      assertThat(logged).hasSizeGreaterThanOrEqualTo((int) seen);
      PaymentCheck.check(STATE, logged);
    }
  }

  @Test
  void aLostLogHoldsReadersBackUntilANewOneIsMadeWhichBeginsWithABackup() throws IOException {
    try (Cluster cluster = Cluster.up("--zones=1");
        CustodyClient client = cluster.client();
        LocalCluster processes = cluster.processes()) {
      Path offsite = processes.layout().offsite();
      await(client.create("z01", "job", SettlementJob.KIND, Map.of(), STATE));
      awaitPayments(client);
      cluster.ok("job", "create", "ending", "--zone=z01", "--kind=unpaid", "--state=x");
      cluster.run("ledger", "init-offsite", offsite).exits(2).says("already");
      cluster.ok("ledger", "archive", "--older-than=200ms");

      Files.move(offsite.resolve("sink/log"), cluster.file("lost"));
      awaitPayments(client);
      eventually(() ->
          cluster
              .run("status")
              .exits(1)
              .says("cannot use its off-site log", "readers get no payment"));
      cluster.run("payments", "--timeout=5s").exits(3).says("not in the off-site log");
      eventually(() -> {
        cluster.run("job", "retire", "ending", "--timeout=2s").exits(3);
        assertThat(await(client.sink().heads(List.of("ending"))).getFirst().getPaused()).isTrue();
      });
      cluster.run("job", "retire", "ending", "--timeout=2s").exits(3);

      cluster.ok("ledger", "init-offsite", offsite);
      eventually(() -> cluster.ok("status", "sink").says("backup of"));
      eventually(() -> cluster.ok("job", "show", "ending").says("retired"));
      cluster.ok("job", "retire", "ending").says("had already ended");
      processes.kill(processes.leader("sink"));
      awaitPayments(client);

      List<Payment> listed = client.sink().payments("").toList();
      PaymentCheck.check(STATE, listed);
      int archived = (int) await(client.sink().info()).getArchived();
      assertThat(archived).isPositive();
      assertThat(rebuilt(offsite, archived))
          .startsWith(listed.subList(archived, listed.size()).toArray(Payment[]::new));
    }
  }

  private static List<Payment> rebuilt(Path offsite, long after) throws IOException {
    var storage = OffsiteLocation.of(offsite).storage("sink");
    var shard = Rebuild.from(storage, Shard.WHOLE, new MemoryStore());
    var payments = new ArrayList<Payment>();
    for (boolean more = true; more; ) {
      var list = ListPaymentsRequest.newBuilder().setAfter(after + payments.size());
      var page = shard.read(Request.newBuilder().setListPayments(list).build()).getListPayments();
      page.getPaymentsList().stream().map(PaymentIds::addedTo).forEach(payments::add);
      more = page.getNext() != 0;
    }
    return payments;
  }

  private static void awaitPayments(CustodyClient client) {
    long before = await(client.sink().info()).getPayments();
    eventually(
        () -> assertThat(await(client.sink().info()).getPayments()).isGreaterThan(before + 10));
  }
}
