package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Federation;
import custody.api.Payment;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The worker protocol, spoken from another language by examples/node-worker. */
@Tag("node")
@Tag("downloads")
@ExtendWith(Cluster.Shared.class)
class NodeWorkerIT {
  private static final Path EXAMPLE = Custody.ROOT.resolve("examples/node-worker").normalize();

  @TempDir static Path scratch;

  @BeforeAll
  static void install() throws IOException {
    Programs.run(scratch, "npm", "--prefix", EXAMPLE, "ci", "--ignore-scripts", "--no-audit")
        .exits(0);
  }

  @Test
  void passesItsTypeCheckAndLinter() throws IOException {
    Programs.run(scratch, "npm", "--prefix", EXAMPLE, "run", "check").exits(0);
  }

  @Test
  void passesItsOwnTests() throws IOException {
    Programs.run(scratch, "npm", "--prefix", EXAMPLE, "test").exits(0);
  }

  @Test
  void paysEachInstalmentOnceThroughAMoveAndAKill(Cluster cluster) throws IOException {
    try (CustodyClient client = cluster.client();
        var _ = worker(cluster, "z01")) {
      try (var _ = worker(cluster, "z02")) {
        create(cluster, "node-long", "{\"owed\":1000000,\"instalment\":7,\"everyMs\":20}");
        awaitPaymentIn(client, 1);
        cluster.ok("move", "node-long", "--to", "z02");
        awaitPaymentIn(client, 2);
      }
      try (var _ = worker(cluster, "z02")) {
        awaitPaymentIn(client, 3);
        cluster.ok("job", "retire", "node-long");
      }
      List<Payment> paid = client.sink().payments("node-long").toList();
      for (int step = 1; step <= paid.size(); step++) {
        assertThat(paid.get(step - 1).getEffects(0).getReference()).isEqualTo("instalment " + step);
      }

      create(cluster, "node-short", "{\"owed\":250,\"instalment\":100,\"everyMs\":1}");
      create(cluster, "node-broken", "{}");
      eventually(() -> cluster.ok("job", "show", "node-short").says("retired"));
      assertThat(client.sink().payments("node-short").map(step -> step.getEffects(0).getAmount()))
          .containsExactly(100L, 100L, 50L);
      eventually(() -> cluster.ok("job", "show", "node-broken").says("failed", "the state needs"));
      cluster.ok("job", "retire", "node-broken");
    }
  }

  @Test
  void aDrainNamesACanaryThatFailsAndGoesOnAfterOneThatPasses(Cluster cluster) throws IOException {
    var bad = ByteString.copyFromUtf8("{}");
    var hourly = ByteString.copyFromUtf8("{\"owed\":9,\"instalment\":1,\"everyMs\":3600000}");
    List<String> sound = IntStream.range(0, 12).mapToObj(i -> "node-hourly-" + i).toList();
    try (CustodyClient client = cluster.client();
        var _ = worker(cluster, "z01");
        var _ = worker(cluster, "z02")) {
      await(client.create("z01", "node-canary", "loan", Map.of("set", "bad"), bad));
      sound.forEach(
          job -> await(client.create("z01", job, "loan", Map.of("set", "sound"), hourly)));
      sound.forEach(job -> eventually(() -> assertThat(client.sink().payments(job)).hasSize(1)));
      eventually(() -> cluster.ok("drain", "z01", "--to=z02", "--dry-run").says("13  to z02"));

      cluster
          .run("drain", "z01", "--to=z02", "--label=set=bad")
          .exits(1)
          .says("MAY HAVE STOPPED", "node-canary");
      cluster.ok("drain", "z01", "--to=z02", "--label=set=sound").says("12 of 12");

      cluster.ok("job", "retire", "node-canary");
      sound.forEach(job -> cluster.ok("job", "retire", job));
    }
  }

  @Test
  void netsItsInstructionsThroughAKillAndPaysAtTheCutOff(Cluster cluster) throws IOException {
    String state = "{\"net\":0,\"cutOffMs\":9000000000000}";
    try (CustodyClient client = cluster.client()) {
      try (var _ = worker(cluster, "z01")) {
        cluster.ok("job", "create", "node-net", "--zone=z01", "--kind=netting", "--state", state);
        cluster.ok("job", "send", "node-net", "--key=a", "--body=100");
        eventually(() -> cluster.ok("job", "show", "node-net").says("1 consumed"));
      }
      cluster.ok("job", "send", "node-net", "--key=b", "--body=20");
      try (var _ = worker(cluster, "z01")) {
        cluster.ok("job", "send", "node-net", "--key=c", "--body=close");
        eventually(() -> cluster.ok("job", "show", "node-net").says("retired"));
      }
      List<Payment> paid = client.sink().payments("node-net").toList();
      long closedMs = await(client.locate("node-net")).getLive().getNewestMs();
      assertThat(paid)
          .flatMap(Payment::getEffectsList)
          .map(Effect::getAmount)
          .containsExactly(120L);
      assertThat(paid.getLast().getTimeMs()).isGreaterThanOrEqualTo(closedMs + 1000);
    }
  }

  @Test
  void paysAtEachJobsShardInWhateverOrderTheFileListsThem() throws IOException {
    try (var cluster = Cluster.up("--zones=1", "--shards=2", "--workers=0");
        CustodyClient client = cluster.client()) {
      Federation federation = client.directory().federation();
      FederationFile.write(
          cluster.home().resolve("federation.json"),
          federation.toBuilder()
              .clearSinkShards()
              .addAllSinkShards(federation.getSinkShardsList().reversed())
              .build());
      List<String> jobs = IntStream.range(0, 16).mapToObj(i -> "prêt-" + i).toList();
      assertThat(jobs).map(client.directory().shards()::indexOf).contains(0, 1);
      var state = ByteString.copyFromUtf8("{\"owed\":2,\"instalment\":1,\"everyMs\":1}");
      try (var worker = worker(cluster, "z01")) {
        jobs.forEach(job -> await(client.create("z01", job, "loan", Map.of(), state)));
        eventually(() ->
            assertThat(jobs).allSatisfy(job -> assertThat(client.sink().payments(job)).hasSize(2)));
        // Node warns of an IP address as a server's name, and from release 25 refuses it.
        assertThat(worker.err()).doesNotContain("TLS ServerName");
      }
    }
  }

  @Test
  void paysOnAfterALeadersRestartAndUnderANewAuthority() throws IOException {
    try (var cluster = Cluster.up("--zones=1", "--workers=0");
        var _ = worker(cluster, "z01")) {
      create(cluster, "node-long", "{\"owed\":1000000,\"instalment\":7,\"everyMs\":200}");
      try (CustodyClient client = cluster.client()) {
        awaitPaymentIn(client, 1);
      }
      cluster.ok("keys", "rotate-tls", "sink");
      eventually(() -> cluster.ok("keys", "revoke-old-tls", "sink"));
      try (LocalCluster processes = cluster.processes()) {
        processes.stop(processes.leader("sink"));
      }
      try (CustodyClient client = cluster.client()) {
        long paid = client.sink().payments("node-long").count();
        eventually(() ->
            assertThat(client.sink().payments("node-long")).hasSizeGreaterThan((int) paid + 3));
      }
    }
  }

  private static Custody.Running worker(Cluster cluster, String zone) throws IOException {
    return Programs.start(
        scratch,
        "node",
        EXAMPLE.resolve("worker.js"),
        Custody.ROOT.resolve("api/src/main/protobuf"),
        cluster.home().resolve(zone).resolve("worker"),
        cluster.home().resolve("federation.json"));
  }

  private static void create(Cluster cluster, String job, String state) {
    cluster.ok("job", "create", job, "--zone", "z01", "--kind", "loan", "--state", state);
  }

  private static void awaitPaymentIn(CustodyClient client, long epoch) {
    eventually(() ->
        assertThat(client.sink().payments("node-long")).anyMatch(step -> step.getEpoch() >= epoch));
  }
}
