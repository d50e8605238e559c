package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import custody.api.Payment;
import custody.api.Shards;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** The command before a sink of two shards. The tests share a cluster, and the last loses z02. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ShardsIT {
  private static final String FIRST = "sink-1-of-2";
  private static final String SECOND = "sink-2-of-2";
  private static final String OF_FIRST = jobOf(FIRST);
  private static final String OF_SECOND = jobOf(SECOND);
  private static final String FIRSTS_OPERATOR = "--credentials=.custody/" + FIRST + "/operator";

  @AutoClose private final Cluster cluster = Cluster.up("--zones=2", "--shards=2");

  @BeforeAll
  void populate() {
    for (String job : List.of(OF_FIRST, OF_SECOND)) {
      cluster.ok("job", "create", job, "--zone=z01", "--every=200ms");
    }
    cluster.ok("move", OF_FIRST, OF_SECOND, "--to=z02");
    awaitMorePayments(OF_FIRST);
    awaitMorePayments(OF_SECOND);
  }

  @Test
  void readsCoverEveryShard() {
    eventually(() -> cluster.ok("status").says(FIRST, SECOND, "payments by 2 jobs."));
    eventually(() ->
        assertThat(cluster.ok("status", "sink").says(FIRST, SECOND).out()).doesNotContain("z01"));
    cluster.ok("audit", "--credentials=.custody/z01/auditor").says("passed", "2 jobs");
    cluster.ok("lineage", "export", OF_FIRST, OF_SECOND, "--out=both.jsonl");
    cluster.ok("verify", "both.jsonl").says(OF_FIRST, OF_SECOND);

    List<JsonObject> paid =
        cluster
            .ok(
                "payments",
                "--json",
                "--credentials=.custody/z01/auditor",
                "--credentials=.custody/" + SECOND + "/auditor")
            .jsonLines();
    assertThat(paid).map(ShardsIT::jobIn).containsOnly(OF_FIRST, OF_SECOND);
    cluster.run("up", "--shards=3").exits(2).says("other options");
  }

  @Test
  @Tag("chromium")
  void theConsoleTellsShardsFromZones() {
    try (var browser = new Browser();
        var console = cluster.custody().start("console", "--no-browser")) {
      String link = Browser.linkOf(console);
      browser.driver.get(link);
      browser.awaitText(".sites", "2 and a sink of 2 shards", FIRST, SECOND);
      browser.driver.get(URI.create(link).resolve("/#site=" + SECOND).toString());
      browser.awaitText(".ledger", "Payments");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aShardsStolenCertificateIsRevokedAtEveryShard() throws IOException {
    cluster.ok("keys", "issue", FIRST, "auditor", "alice");
    Path stolen = Files.move(cluster.home().resolve(FIRST + "/alice"), cluster.file("stolen"));
    cluster.ok("payments", OF_SECOND, "--credentials", stolen);

    cluster.ok("keys", "rotate-tls", FIRST);
    cluster.ok("keys", "revoke-old-tls", FIRST).says("z01, z02, " + SECOND);
    cluster.run("payments", OF_SECOND, "--credentials", stolen).exits(1).says("certificate");
    awaitMorePayments(OF_FIRST);
  }

  @Test
  void aDeadShardAffectsOnlyItsOwnJobsAndIsNamed() {
    kill(SECOND);
    try {
      cluster.ok("move", OF_FIRST, "--to=z01");
      cluster.ok("move", OF_FIRST, "--to=z02");
      awaitMorePayments(OF_FIRST);
      cluster.ok("lineage", "show", OF_FIRST).says("Verified");
      cluster.run("job", "show", OF_SECOND).exits(3).says("z02", "running or paused", SECOND);

      cluster.run("lineage", "show", OF_SECOND, "--timeout=2s").exits(3).says("incomplete", SECOND);
      eventually(() -> cluster.run("status").exits(1).says("by 1 job, not counting " + SECOND));
      cluster.run("job", "list").exits(3).says(OF_FIRST, OF_SECOND, SECOND);
      cluster.run("payments", "--timeout=10s").exits(3).says(OF_FIRST, SECOND + " is left out");
      cluster
          .run("audit", "--timeout=10s")
          .exits(3)
          .says("Checked 1 job", "incomplete", "has not checked the jobs of " + SECOND + ".");
    } finally {
      cluster.ok("up");
    }
    awaitMorePayments(OF_SECOND);
    cluster.ok("audit").says("2 jobs");
  }

  @Test
  @Order(Order.DEFAULT + 1)
  void aWriteOffSucceedsOnlyOnceEveryShardHasTakenIt() throws IOException {
    kill("z02");
    kill(SECOND);
    Result unfinished =
        cluster.run("federation", "write-off", "z02", "--accept-risk", "--force", "--timeout=10s");
    unfinished
        .exits(3)
        .says(
            SECOND + " is left out",
            "z02 is declared lost at " + FIRST + ".",
            "Create none of its jobs again");
    assertThat(unfinished.out()).isEmpty();

    try (LocalCluster processes = cluster.processes();
        CustodyClient client = cluster.client()) {
      processes.nodes(SECOND).forEach(processes::start);
      // After a cold start, a shard pays for a zone only once it has heard from it.
      processes.nodes("z02").stream().filter(Node::isReplica).forEach(processes::start);
      awaitMorePayments(OF_SECOND);
      kill("z02");
      awaitMorePayments(OF_SECOND);
      cluster
          .run("status", "sink")
          .exits(1)
          .says(SECOND + ": it has not taken the write-off of z02");
      cluster.run("federation", "write-off", "z02").exits(2).says("--accept-risk");
      processes.nodes(SECOND).forEach(processes::pause);
      cluster
          .run("federation", "write-off", "z02", "--accept-risk", "--timeout=10s")
          .exits(3)
          .says(SECOND + " is left out", "z02 is declared lost at " + FIRST + ".");
      processes.nodes(SECOND).forEach(processes::resume);

      List<JsonObject> stranded =
          cluster
              .ok("federation", "write-off", "z02", "--accept-risk", "--json", FIRSTS_OPERATOR)
              .jsonLines();
      assertThat(stranded).map(ShardsIT::jobIn).containsExactlyInAnyOrder(OF_FIRST, OF_SECOND);
      eventually(() -> cluster.ok("status", "sink"));
      for (JsonObject row : stranded) {
        assertThat(client.sink().payments(jobIn(row))).hasSize(row.get("last_step").getAsInt());
      }
    }
  }

  /** Kills the replicas. A zone's worker goes on paying. */
  private void kill(String site) {
    try (LocalCluster processes = cluster.processes()) {
      processes.nodes(site).stream().filter(Node::isReplica).forEach(processes::kill);
    }
  }

  private void awaitMorePayments(String job) {
    try (CustodyClient client = cluster.client()) {
      long paid = client.sink().payments(job).count();
      eventually(
          () -> assertThat(client.sink().payments(job).map(Payment::getStep)).contains(paid + 2));
    }
  }

  private static String jobIn(JsonObject row) {
    return row.get("job").getAsString();
  }

  private static String jobOf(String shard) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "pay-" + i)
        .filter(job -> new Shards(2).siteOf(job).equals(shard))
        .findFirst()
        .orElseThrow();
  }
}
