package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.JobInfo;
import custody.cli.local.PaymentCheck;
import custody.client.CustodyClient;
import custody.drill.ClusterPlan;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.drill.proxy.Fault;
import custody.drill.proxy.Network;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves that are sealed while their link is cut. */
class TransfersIT {
  @TempDir static Path directory;
  @AutoClose private static LocalCluster processes;
  @AutoClose private static Network network;
  @AutoClose private static CustodyClient client;
  private static Custody custody;
  private static int scouts;

  @BeforeAll
  static void start() {
    // The sender must go on sealing through a cut, however long a busy machine makes it.
    var plan = ClusterPlan.ofZones(2).withSettings(Map.of("silent_after_ms", "600000"));
    processes =
        LocalCluster.create(directory.resolve(".custody"), plan, Launcher.likeThisProcess());
    network = new Network(processes.federation(), Map.of(), Set.of(), 1);
    processes.routeBy(node -> network.route(node.site(), node.name(), false));
    processes.startAll();
    processes.awaitReady();
    custody = Custody.in(directory);
    client =
        CustodyClient.open(
            processes.layout().federationFile(),
            processes.layout().credentials(Caller.SINK, Caller.Role.AUDITOR),
            processes.layout().credentials("z01", Caller.Role.AUDITOR));
  }

  /** A cut freezes what z01 has heard of z02, and it seals only if a job could pay there. */
  @BeforeEach
  void awaitOpenRoute() {
    String scout = "scout-" + ++scouts;
    custody.ok("job", "create", scout, "--zone", "z01");
    custody.ok("move", scout, "--to", "z02", "--timeout", "5m");
  }

  @Test
  void aReceiverWhosePolicyRefusesAbortsAndTheJobPaysAgainAtHome() {
    custody.ok(
        "job", "create", "unwelcome", "--zone", "z01", "-l", "region=us", "--every", "200ms");
    List<Fault> cut = cut();
    custody.ok("policy", "set", "z02", "--enter", "!has(labels.region)");

    try (var move = custody.start("move", "unwelcome", "--to", "z02", "--timeout", "5m")) {
      awaitSealed("unwelcome");
      custody.ok("transfers", "--to", "z02").says("unwelcome");
      cut.forEach(Fault::heal);
      move.await().exits(1).says("returned", "enter rule", "runs again in z01");
    }

    custody.ok("lineage", "show", "unwelcome").says("abort", "return");
    assertThat(custody.ok("lineage", "departures", "z01", "--csv").out().lines())
        .anyMatch(row -> row.matches(".*,unwelcome,1,z02,ABORTED,.*enter rule.*"));
    eventually(() ->
        assertThat(client.sink().payments("unwelcome"))
            .anyMatch(it -> it.getEpoch() == 2 && it.getZone().equals("z01")));
    PaymentCheck.check(
        SettlementJob.initialState("unwelcome", 256, 200),
        client.sink().payments("unwelcome").toList());
  }

  @Test
  void anOperatorListsAStuckTransferAndAsksForItBack() {
    custody.ok("job", "create", "stuck", "--zone", "z01");
    List<Fault> cut = cut();
    // Without a leader to take it, the envelope is lost rather than held up.
    List<Node> receivers = processes.nodes("z02");
    receivers.forEach(processes::kill);

    try (var move =
        custody.start("move", "stuck", "--to", "z02", "--reason", "closer", "--timeout", "5m")) {
      awaitSealed("stuck");
      custody.ok("transfers", "--from", "z01").says("stuck", "z02", "closer");
      custody.run("transfers", "--timeout", "10s").exits(3).says("stuck", "z02 is left out");
      custody.ok("abort", "stuck").says("asking for stuck back");
      custody.ok("job", "show", "stuck").says("sealed");

      receivers.forEach(processes::start);
      cut.forEach(Fault::heal);
      move.await().exits(1).says("returned");
    }
    processes.awaitReady();
    eventually(() -> custody.ok("job", "show", "stuck").says("z01", "running"));
    custody.ok("transfers").says("No unsettled");
  }

  @Test
  void aCreateThatIsStillWaitingWhenItsClientIsClosedDoesNotBegin() {
    List<Fault> cut = List.of(network.cut("z01", Caller.SINK), network.cut(Caller.SINK, "z01"));
    try (var gone =
        CustodyClient.open(
            processes.layout().federationFile(),
            processes.layout().credentials("z01", Caller.Role.OPERATOR))) {
      var _ = gone.create("z01", "unwanted", "first", Map.of(), ByteString.EMPTY);
      // The leader reads one client's calls in order.
      await(gone.zone("z01").info());
    }
    custody.ok("policy", "show", "z01");

    cut.forEach(Fault::heal);

    custody.ok("job", "create", "later", "--zone", "z01");
    custody.ok("job", "create", "unwanted", "--zone", "z01").says("Created");
  }

  /** The list of transfers also has moves that still wait. */
  private static void awaitSealed(String job) {
    eventually(() ->
        assertThat(await(client.zone("z01").job(job)).getStatus())
            .isEqualTo(JobInfo.Status.SEALED));
  }

  private static List<Fault> cut() {
    return List.of(network.cut("z01", "z02"), network.cut("z02", "z01"));
  }
}
