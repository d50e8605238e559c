package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import custody.api.DrainPlan;
import custody.api.Policy;
import custody.api.SetPolicyRequest;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import custody.core.zone.Drains;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DrainIT {
  @AutoClose private static final Cluster CLUSTER = Cluster.up();

  @AfterEach
  void emptyAndOpenEveryZone() {
    try (CustodyClient client = CLUSTER.client()) {
      for (String name : List.of("z01", "z02", "z03")) {
        ZoneClient zone = client.zone(name);
        var noRules = SetPolicyRequest.newBuilder().setPolicy(Policy.getDefaultInstance());
        var _ = await(zone.setPolicy(noRules.build()));
        var _ = await(zone.reopen());
        zone.jobs(Map.of())
            .map(job -> client.retire(job.getJob(), ""))
            .toList()
            .forEach(CustodyClient::await);
      }
    }
  }

  @Test
  void aDrainIsPreviewedPausedRepacedResumedAndTheZoneReopened() throws IOException {
    create("z01", "night", 200);
    CLUSTER.ok("drain", "z01", "--dry-run").says("200 jobs", "100  to z02", "100  to z03");
    assertThat(held("z01")).isEqualTo(200);

    CLUSTER
        .ok("drain", "z01", "--per-minute", 30, "--reason", "new disks", "--detach")
        .says("running");
    CLUSTER.ok("drain", "z01", "--detach");
    assertThat(unfinishedDrains()).as("running it again joins the first").isEqualTo(1);
    CLUSTER.run("drain", "z01", "--to", "z03").exits(1).says("already taking these jobs");
    eventually(() -> CLUSTER.ok("status").says("draining"));
    CLUSTER.run("job", "create", "late", "--zone", "z01").exits(1);
    CLUSTER.run("drain", "reopen", "z01").exits(1).says("emptying");

    CLUSTER.ok("drain", "pause", "z01").says("paused");
    eventually(() -> CLUSTER.ok("transfers").says("No unsettled"));
    long whenPaused = held("z01");
    CLUSTER.ok("drain", "pace", "z01", "--per-minute", 0).says("paused", "uncapped");
    assertThat(held("z01")).isEqualTo(whenPaused).isPositive();

    String id =
        CLUSTER
            .ok("drain", "resume", "z01", "--json")
            .json()
            .getAsJsonObject("plan")
            .get("id")
            .getAsString();
    CLUSTER.ok("drain", "watch", "z01", id).says("finished", "200 of 200");
    assertThat(held("z01")).isZero();
    CLUSTER.ok("lineage", "show", "night-7").says("new disks");

    CLUSTER.run("move", "night-7", "--to", "z01").exits(1).says("destination closed");
    CLUSTER.ok("drain", "reopen", "z01");
    eventually(() -> CLUSTER.ok("move", "night-7", "--to", "z01"));
    CLUSTER.run("drain", "z01", "--id", id).exits(1).says("another plan");
    CLUSTER.run("drain", "z01", "--id", id, "--reason", "new disks").exits(1).says("already ended");
  }

  @Test
  void aDrainsListOfJobsUndoesItOnceTheZoneIsOpen() throws IOException {
    create("z02", "undo", 20);
    CLUSTER.ok("drain", "z02", "-l", "set=undo", "--id", "undo", "--to", "z03");
    CLUSTER.ok("drain", "jobs", "undo").says("undo-0", "undo-19", "z03");
    String back = CLUSTER.ok("drain", "jobs", "undo", "--back", "--csv").out();
    var file = Files.writeString(CLUSTER.file("back.csv"), back);

    CLUSTER.ok("zone", "close", "z02").says("closed");
    eventually(() -> CLUSTER.ok("status", "z02").says("closed"));
    CLUSTER.run("job", "create", "shut-out", "--zone", "z02").exits(1).says("closed");
    CLUSTER.ok("zone", "open", "z02");
    CLUSTER.ok("move", "--file", file);
    assertThat(held("z02")).isEqualTo(20);
  }

  @Test
  void aZoneIsEmptiedStoppedAndRefilledWithItsOwnCredentials() throws IOException {
    create("z03", "guest", 30);
    create("z02", "host", 5);
    CLUSTER.ok("drain", "z03", "--credentials", ".custody/z03/operator");

    awaitKnownAsEmptied("z03", List.of("z01", "z02"));
    var machines = CLUSTER.processes().nodes("z03");
    machines.forEach(CLUSTER.processes()::kill);
    eventually(() -> CLUSTER.ok("status", "z01").says("silent"));
    eventually(() -> CLUSTER.ok("status").says("stopped"));
    eventually(() -> CLUSTER.ok("status", "z03").says("stopped"));
    machines.forEach(CLUSTER.processes()::start);
    CLUSTER.processes().awaitReady();

    CLUSTER.ok("drain", "undo", "z03", "--dry-run").says("30 would be asked back");
    CLUSTER
        .ok("drain", "undo", "z03", "--per-minute", 6000, "--credentials", ".custody/z03/operator")
        .says("z03 is open", "brought back 30 of the 30 jobs");
    assertThat(List.of(held("z01"), held("z02"), held("z03"))).containsExactly(0L, 5L, 30L);
    CLUSTER.ok("drain", "undo", "z03").says("brought back 0 of the 30 jobs");
  }

  @Test
  void anUndoNamesTheJobsThatAreStillAway() throws IOException {
    create("z01", "early", 3);
    CLUSTER.ok("drain", "z01", "-l", "set=early", "--id", "early", "--to", "z02");
    create("z01", "late", 5);
    CLUSTER.ok("drain", "z01", "--id", "late", "--to", "z02");
    CLUSTER.ok("move", "late-0", "--to", "z03");
    CLUSTER.ok("job", "retire", "late-1");

    Result undo = CLUSTER.run("drain", "undo", "z01").exits(1);

    undo.says("brought back 3 of the 5 jobs", "drain jobs late --zone z01 --back");
    assertThat(undo.out()).containsPattern("late-0 +z03").doesNotContain("late-1");
    undo.says("3 jobs that early moved", "custody drain undo z01 early");
    CLUSTER.ok("drain", "undo", "z01", "early").says("brought back 3 of the 3 jobs");
  }

  /** A zone tells its peers a moment after its drain has ended. */
  private static void awaitKnownAsEmptied(String zone, List<String> peers) {
    try (CustodyClient client = CLUSTER.client()) {
      for (String peer : peers) {
        eventually(() ->
            assertThat(await(client.zone(peer).info()).getLinksList())
                .anyMatch(link -> link.getZone().equals(zone) && link.getEmptied()));
      }
    }
  }

  @Test
  void aDrainsIdIsLookedUpInEveryZoneHoweverOldTheDrainIs() {
    try (CustodyClient client = CLUSTER.client()) {
      drainNothing(client.zone("z01"), "twin");
      drainNothing(client.zone("z02"), "twin");
      for (int i = 0; i < 25; i++) {
        drainNothing(client.zone("z01"), "later-" + i);
      }
    }
    CLUSTER.run("drain", "jobs", "twin").exits(2).says("z01, z02", "--zone");
    CLUSTER.ok("drain", "jobs", "later-0");
    CLUSTER.run("drain", "jobs", "never").exits(2).says("no zone has");
  }

  private static void drainNothing(ZoneClient zone, String id) {
    var _ = await(zone.startDrain(DrainPlan.newBuilder().setId(id).putLabels("set", id).build()));
    eventually(() -> assertThat(Drains.hasEnded(await(zone.drain(id)))).isTrue());
  }

  @Test
  void aCancelledDrainLeavesTheRestAtHome() throws IOException {
    create("z02", "slow", 50);
    CLUSTER.ok("drain", "z02", "-l", "set=slow", "--id", "slow", "--per-minute", 1, "--detach");
    CLUSTER.ok("drain", "cancel", "z02").says("cancelled");

    CLUSTER.run("drain", "watch", "z02", "slow").exits(1).says("cancelled");
    assertThat(held("z02")).isGreaterThan(40);
  }

  @Test
  void aDrainNamesTheJobsThatItCouldNotMove() throws IOException {
    create("z01", "free", 20);
    create("z01", "bound", 3);
    CLUSTER.ok("policy", "set", "z01", "--leave", "labels.set != 'bound'");

    CLUSTER
        .ok("drain", "z01", "--dry-run")
        .says("3  blocked", "leave rule", "bound-0, bound-1, bound-2");
    CLUSTER.run("drain", "z01").exits(1).says("20 of 23", "bound-2", "leave rule");
    CLUSTER.run("move", "bound-0", "--to", "z02").exits(1).says("forbidden", "leave rule");
  }

  @Test
  void crossingDrainsEndAndOneThatOverlapsIsRefused() throws IOException {
    create("z01", "east", 300);
    create("z02", "west", 300);
    CLUSTER.ok("drain", "z01", "--id", "some", "-l", "set=east", "--per-minute", 1, "--detach");
    CLUSTER.run("drain", "z01", "--id", "all-z01").exits(1).says("drain some", "such as east-");
    CLUSTER.ok("drain", "cancel", "z01");
    CLUSTER.ok("drain", "z01", "--id", "all-z01", "--per-minute", 1200, "--detach");
    CLUSTER.ok("drain", "z02", "--id", "all-z02", "--per-minute", 2400, "--detach");

    CLUSTER.run("drain", "watch", "z01", "some").exits(1).says("east-", "was cancelled");
    CLUSTER.ok("drain", "watch", "z01", "all-z01");
    CLUSTER.ok("drain", "watch", "z02", "all-z02");
    assertThat(held("z03")).isEqualTo(600);
    CLUSTER.ok("audit");
  }

  @Test
  void aResidencyRuleIsPreviewedAppliedAndRecordedAsEachSealsReason() throws IOException {
    create("z01", "eu", 40);
    create("z01", "us", 30);
    String rule = "labels.set != 'us'";
    CLUSTER.ok("policy", "set", "z02", "--enter", rule);
    eventually(() ->
        CLUSTER
            .ok("policy", "set", "z01", "--stay", rule, "--dry-run")
            .says("30 jobs", "30  to z03", "us-0"));
    assertThat(held("z01")).isEqualTo(70);

    JsonObject drain =
        CLUSTER
            .ok("policy", "set", "z01", "--stay", rule, "--per-minute", 1200, "--json")
            .jsonLines()
            .getLast()
            .getAsJsonObject("drain");

    assertThat(drain.get("ended_ms").getAsLong() - drain.get("started_ms").getAsLong())
        .as("30 jobs at 20 a second")
        .isGreaterThan(1000);
    assertThat(List.of(held("z01"), held("z02"), held("z03"))).containsExactly(40L, 0L, 30L);
    CLUSTER.ok("lineage", "show", "us-3").says(rule);
    CLUSTER.ok("policy", "show", "z01").says(rule, "z01/operator");
    CLUSTER.run("move", "us-3", "--to", "z01").exits(1).says("stay rule");

    CLUSTER.ok("policy", "set", "z01", "--enter", "kind != 'other'");
    CLUSTER.ok("policy", "set", "z01", "--stay", rule).says("30 of 30 jobs moved");
  }

  private static void create(String zone, String set, int count) throws IOException {
    String rows = IntStream.range(0, count).mapToObj(i -> set + "-" + i + "\n").collect(joining());
    CLUSTER.ok(
        "job",
        "import",
        Files.writeString(CLUSTER.file(set), "job\n" + rows),
        "--zone",
        zone,
        "--count=" + count,
        "-l",
        "set=" + set);
    // A zone that an earlier test closed has to be heard from again.
    eventually(
        () -> assertThat(CLUSTER.ok("status", zone).out()).doesNotContain("closed", "silent"));
  }

  private static long held(String zone) {
    return CLUSTER.ok("job", "list", "--zone", zone, "--json").jsonLines().size();
  }

  private static long unfinishedDrains() {
    return CLUSTER.ok("drain", "list", "--json").jsonLines().stream()
        .filter(drain -> drain.get("state").getAsString().equals("RUNNING"))
        .count();
  }
}
