package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.cli.Sites;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.LiveSettlementJob;
import custody.drill.job.SettlementJob;
import custody.transport.Directory;
import io.grpc.Status;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What an operator is told without asking: by logs, probes and a real Prometheus. */
class MonitoringIT {
  @AutoClose private static final Cluster CLUSTER = Cluster.up("--zones", 2);

  @AutoClose private final HttpClient http = HttpClient.newHttpClient();
  @AutoClose private final LocalCluster processes = CLUSTER.processes();

  @BeforeEach
  void startWhatIsDown() {
    CLUSTER.ok("up");
  }

  @Test
  void theLogsNameWhoChangedAZoneAndWhoWasDenied() throws Exception {
    CLUSTER.ok("keys", "issue", "z01", "operator", "alice");
    CLUSTER.ok("keys", "issue", "z01", "auditor", "bob");
    String alice = "--credentials=.custody/z01/alice";
    CLUSTER.ok("policy", "set", "z01", "--enter", "kind != 'x'", alice);
    CLUSTER.ok("drain", "reopen", "z01", alice);
    String bob = "--credentials=.custody/z01/bob";
    CLUSTER.run("drain", "z01", bob).exits(1);
    try (var holder = new Holder(CLUSTER, "z01/bob", "z01")) {
      assertThat(holder.knock("custody.v1.Replica/Vouch")).isEqualTo(Status.Code.PERMISSION_DENIED);
    }

    var logs = new StringBuilder();
    for (Node node : processes.nodes("z01")) {
      logs.append(Files.readString(processes.layout().log(node)));
    }
    assertThat(logs)
        .contains(
            "z01/operator/alice calls set_policy",
            "The set_policy of z01/operator/alice is done",
            "z01/operator/alice calls reopen",
            "Denied: z01/auditor/bob may not call start_drain",
            "Denied: z01/auditor/bob may not call vouch");
  }

  @Test
  void metricsCountInboxesPausesAndWorkersByKind() {
    try (var client = CLUSTER.client()) {
      ByteString state =
          LiveSettlementJob.initialState(SettlementJob.initialState("net", 64, 3_600_000));
      await(client.create("z01", "net", LiveSettlementJob.KIND, Map.of(), state));
      await(client.create("z01", "bad", SettlementJob.KIND, Map.of(), ByteString.EMPTY));
      await(client.job("net").send("consumed", ByteString.EMPTY));
      eventually(() -> assertThat(client.sink().payments("net")).hasSize(2));
      await(client.job("net").pause(""));
      List.of("a", "b").forEach(key -> await(client.job("net").send(key, ByteString.EMPTY)));

      eventually(() ->
          assertThat(metrics("sink") + metrics("z01"))
              .contains(
                  "sink_kind_jobs_paused{kind=\"live-settlement\",site=\"sink\"} 1.0",
                  "sink_kind_jobs_paused{kind=\"settlement\",site=\"sink\"} 0.0",
                  "sink_kind_inbox_instructions{kind=\"live-settlement\",site=\"sink\"} 2.0",
                  "kind_workers{kind=\"settlement\",site=\"z01\"} 1.0",
                  "kind_jobs_failed{kind=\"settlement\",site=\"z01\"} 1.0"));
      List.of("net", "bad").forEach(job -> await(client.retire(job, "")));
      eventually(
          () -> assertThat(metrics("sink")).contains("sink_kinds_age").doesNotContain("kind=\""));
    }
  }

  private String metrics(String site) throws Exception {
    return CLUSTER.curl(
        site,
        Sites.site(new Directory(processes.federation()), site)
            .getReplicas(processes.leader(site).number() - 1),
        "/metrics");
  }

  @Test
  void aProbeNeedsNoCertificateAndLearnsNothingElse() throws Exception {
    String probes = processes.freeAddress();
    List.of(1, 2, 3).forEach(number -> processes.kill(Node.replica("z02", number)));
    try (var _ =
        CLUSTER
            .custody()
            .start(
                "node",
                "--dir=.custody/z02/replica-1",
                "--federation=.custody/federation.json",
                "--health=" + probes)) {
      eventually(() -> assertThat(get(probes + "/healthz").statusCode()).isEqualTo(200));
      assertThat(get(probes + "/readyz").statusCode()).isEqualTo(503);
      assertThat(get(probes + "/metrics").statusCode()).isEqualTo(404);

      List.of(2, 3).forEach(number -> processes.start(Node.replica("z02", number)));
      eventually(() -> assertThat(get(probes + "/readyz").body()).isEqualTo("ok\n"));
    }
  }

  @Test
  @Tag("promtool")
  void prometheusScrapesEverySiteThroughARotationAndSeesWhatStatusSees() throws Exception {
    Path config = Files.createDirectory(CLUSTER.file("prometheus"));
    Files.createSymbolicLink(config.resolve("auditor"), CLUSTER.home().resolve("z01/auditor"));
    String address = processes.freeAddress();
    try (var targets =
        CLUSTER.custody().start("federation", "targets", "prometheus/targets", "--follow")) {
      eventually(() -> assertThat(targets.out()).contains("lists 3 sites"));
      try (var prometheus = new Prometheus(config, address)) {
        watch(prometheus);
      }
    }
  }

  private void watch(Prometheus prometheus) throws IOException {
    awaitTrue(prometheus, "sum(up) == 9 and sum(custody_problem) == 0");
    for (String site : List.of("z01", "sink")) {
      CLUSTER.ok("keys", "rotate-tls", site);
      CLUSTER.ok("keys", "revoke-old-tls", site);
    }
    // Connections that were open would hide a handshake that fails.
    CLUSTER.ok("down");
    awaitTrue(prometheus, "count(ALERTS{alertname='CustodySiteDown'}) == 3");
    CLUSTER.ok("up");
    awaitTrue(prometheus, "sum(up) == 9 and sum(custody_replica_leading) == 3");

    List<Path> keys =
        List.of(2, 3).stream()
            .map(it -> CLUSTER.home().resolve("z01/replica-" + it + "/signing/0001.key"))
            .toList();
    for (Path key : keys) {
      Files.move(key, key.resolveSibling("away"));
    }
    try {
      eventually(() -> CLUSTER.run("status").exits(1).says("failing", "needs 2 signers and has 1"));
      awaitTrue(prometheus, "ALERTS{alertname='CustodyFailing',site='z01',problem='cannot_sign'}");
    } finally {
      for (Path key : keys) {
        Files.move(key.resolveSibling("away"), key);
      }
    }
  }

  private static void awaitTrue(Prometheus prometheus, String expression) {
    eventually(() -> assertThat(prometheus.query(expression)).as(expression).isNotEmpty());
  }

  private HttpResponse<String> get(String target) throws IOException, InterruptedException {
    try {
      return http.send(
          HttpRequest.newBuilder(URI.create("http://" + target)).build(), BodyHandlers.ofString());
    } catch (ConnectException e) {
      throw new AssertionError("nothing listens yet", e);
    }
  }
}
