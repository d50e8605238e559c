package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.drill.Node;
import custody.drill.Signals;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The console on bad days, each of which takes a cluster of its own. */
@Tag("chromium")
class ConsoleAlarmsIT {
  @Test
  void showsADisputeAnAlarmAndABrokenLineage() throws Exception {
    try (var cluster = Cluster.up("--zones=2", "--set=witness_every_ms=200");
        var client = cluster.client();
        var processes = cluster.processes();
        var console = cluster.custody().start("console", "--no-browser", "--timeout=5s");
        var browser = new Browser()) {
      List<Node> replicas = processes.nodes("z01").stream().filter(Node::isReplica).toList();
      cluster.ok("job", "create", "twice", "--zone=z01", "--every=1h");
      replicas.forEach(processes::saveDisk);
      cluster.ok("job", "create", "forgotten", "--zone=z01", "--every=1h");
      cluster.ok("job", "create", "unpaid", "--zone=z01", "--every=1h");
      cluster.ok("job", "retire", "forgotten");
      cluster.ok("move", "twice", "--to=z02");
      long size = zone(client, "z01").getTreeSize();
      eventually(() ->
          assertThat(zone(client, "z02").getLinks(0).getWitnessed().getSize()).isEqualTo(size));

      processes.nodes("z01").forEach(processes::kill);
      replicas.forEach(processes::restoreDisk);
      cluster.ok("up");

      browser.driver.get(Browser.linkOf(console));
      browser.awaitText(".attention .bad", "restored from a backup");
      browser.awaitText(".sites .badge.bad", "zone restored");
      browser.awaitText(".forgotten", "z01 has forgotten: 1", "unpaid");
      browser.awaitText(".figures", "1 forgotten");
      browser.screenshot("alarms");
      browser.trace("forgotten");
      browser.awaitText(".verdict.warn", "Verified", "retired in z01", "z01 was restored");
      browser.trace("twice");
      browser.awaitText(".verdict.warn", "By the sink's head it is held by z02.", "was restored");

      // Only a zone that misses its restore forks a job, and gives its peer cause for an alarm.
      processes.nodes("z01").forEach(processes::kill);
      replicas.forEach(processes::restoreDisk);
      HiddenRestore.start(cluster, processes, client, "z01");
      processes.startAll();
      browser.click("Custody");
      browser.awaitText(".attention .bad", "ALARM about z01", "1 job in dispute");
      browser.awaitText(".sites .badge.bad", "alarm");
      browser.trace("twice");
      browser.awaitText(".timeline .badge.bad", "(false branch)");
      browser.awaitText(".verdict.bad", "By the sink's head it is held by z02.");
      browser.screenshot("broken-lineage");
      assertThat(browser.errors()).isEmpty();
    }
  }

  @Test
  void aDrainSaysWhatItWaitsForAndAPausedConsoleSaysThatItIsLate() throws Exception {
    try (var cluster = Cluster.up("--zones=2");
        var client = cluster.client();
        var processes = cluster.processes();
        var console = cluster.custody().start("console", "--no-browser", "--timeout=5s");
        var browser = new Browser()) {
      List.of("a", "b").forEach(job -> cluster.ok("job", "create", job, "--zone=z01"));
      List<Node> workers = processes.nodes("z02").stream().filter(it -> !it.isReplica()).toList();
      workers.forEach(processes::kill);
      browser.driver.get(Browser.linkOf(console));
      eventually(() -> assertThat(zone(client, "z01").getLinks(0).getUnfit()).isNotEmpty());

      browser.awaitText(".sites [data-key=z02]", "no worker");

      try (var drain = cluster.custody().start("drain", "z01")) {
        browser.awaitText(".drain", "stalled", "z02 has no worker");
        eventually(() -> assertThat(drain.err()).contains("z02 has no worker"));

        processes.nodes("sink").forEach(processes::kill);
        eventually(() -> assertThat(drain.err()).contains("z01 cannot reach the sink"));
        browser.awaitText(".figures", "sink pays nothing");
        workers.forEach(processes::start);
        browser.awaitText(".drain", "z01 cannot reach the sink, which each move waits for");
        browser.awaitText(".transfers", "z01 → z02", "the sink");
        // Only the canary is sealed, since it cannot prove the new worker without the sink.
        eventually(() ->
            assertThat(browser.texts(".transfers tbody tr"))
                .hasSize(1)
                .noneMatch(row -> row.contains("not sealed")));
        assertThat(cluster.ok("transfers", "--json").jsonLines()).hasSize(1);
      }

      Signals.pause(console.process().toHandle());
      browser.awaitText("#notice", "The console is not answering, so what is shown");
      Signals.resume(console.process().toHandle());
      eventually(() -> assertThat(browser.texts("#notice")).isEmpty());
    }
  }

  /** The console's federation file never notes the write-off. */
  @Test
  void aLostZoneIsShownAsDeclaredLostAndThenAsWrittenOffWithItsStrandedJobs() throws Exception {
    try (var cluster = Cluster.up("--zones=2");
        var processes = cluster.processes();
        var browser = new Browser()) {
      List.of("loan-1", "loan-2").forEach(job -> cluster.ok("job", "create", job, "--zone=z01"));
      cluster.ok("job", "create", "stays", "--zone=z02");
      cluster.ok("move", "loan-1", "loan-2", "--to=z02");
      Path old = Files.copy(cluster.home().resolve("federation.json"), cluster.file("old.json"));
      processes.nodes("z02").forEach(processes::kill);
      processes.nodes("z01").forEach(processes::pause);
      cluster
          .run("federation", "write-off", "z02", "--accept-risk", "--force", "--timeout=10s")
          .exits(3);

      try (var console = cluster.custody().start("console", "--no-browser", "--federation", old)) {
        browser.driver.get(Browser.linkOf(console));
        browser.awaitText(".sites [data-key=z02]", "declared lost");
        browser.awaitText(".write-offs", "Create none of its jobs again");
        browser.awaitText(".attention", "write-off of z02 is not final", "records of z01");
        browser.screenshot("declared-lost");

        processes.nodes("z01").forEach(processes::resume);
        browser.awaitText(".sites [data-key=z02]", "written off");
        browser.awaitText(".write-offs", "still owe: 3", "loan-1", "loan-2", "stays");
        browser.awaitText(".figures", "3 more stranded", "all are up");
        eventually(() -> assertThat(browser.texts(".attention")).isEmpty());
        browser.screenshot("written-off");
        browser.click("loan-1");
        browser.awaitText(".verdict.bad", "Stranded", "z02 is written off");
        assertThat(browser.texts(".verdict.good")).isEmpty();
        browser.screenshot("stranded-job");
      }

      cluster.ok("federation", "write-off", "z02");
      assertThat(cluster.run("lineage", "visits", "loan-1", "--json").exits(3).jsonLines())
          .map(row -> row.get("stranded_by").getAsString())
          .containsExactly("", "z02");
      try (var console = cluster.custody().start("console", "--no-browser")) {
        assertThat(browser.errors()).allMatch(error -> error.contains("ERR_CONNECTION"));
        browser.driver.get(Browser.linkOf(console) + "&site=z02");
        browser.awaitText("h1", "z02", "written off");
        browser.awaitText(".write-offs", "still owe: 3");
      }
    }
  }

  @Test
  void aLossThatIsNotFinalIsShownEverywhereAsThatEvenWhileTheSinkIsDownOrWaiting()
      throws Exception {
    try (var cluster = Cluster.up("--zones=3", "--set=offsite=none");
        var processes = cluster.processes();
        var console = cluster.custody().start("console", "--no-browser", "--timeout=1h");
        var browser = new Browser()) {
      cluster.ok("job", "create", "there", "--zone=z01", "--every=1h");
      cluster.ok("job", "create", "left", "--zone=z02", "--every=1h");
      cluster.ok("move", "there", "--to=z02");
      cluster.ok("move", "left", "--to=z01");
      List.of("z02", "z03").forEach(zone -> processes.nodes(zone).forEach(processes::kill));
      cluster
          .run("federation", "write-off", "z02", "--accept-risk", "--force", "--timeout=10s")
          .exits(3)
          .says("z02 is declared lost at sink");

      browser.driver.get(Browser.linkOf(console) + "&site=z01");
      browser.awaitText(".links .badge", "declared lost");
      browser.trace("there");
      browser.awaitText(".verdict.warn", "held by z02", "declared lost, so the job pays nothing");
      browser.trace("left");
      browser.awaitText(".verdict.warn", "held by z01", "z02 is declared lost");
      browser.awaitText("nav", "records 0 to 2");

      processes.nodes("sink").forEach(processes::kill);
      browser.click("Custody");
      browser.awaitText(".sites [data-key=sink]", "no leader");
      browser.awaitText(".sites [data-key=z02]", "declared lost");

      processes.nodes("sink").forEach(processes::start);
      browser.awaitText(".attention li:first-child", "The sink is waiting");
      browser.trace("there");
      browser.awaitText(".verdict.warn", "Incomplete", "the head is missing");

      cluster.ok("up").says("2 zones", "z02 is left out, since the sink has given it up");
      assertThat(processes.nodes("z02")).noneMatch(processes::isRunning);
      cluster.ok("federation", "write-off", "z02", "--timeout=2m").says("there");
    }
  }

  @Test
  void aSinkThatIsRestoredToBeforeAWriteOffIsBlamedFirstAndUndoesNothing() throws Exception {
    try (var cluster = Cluster.up("--zones=2", "--set=offsite=none");
        var processes = cluster.processes();
        var console = cluster.custody().start("console", "--no-browser");
        var browser = new Browser()) {
      List<Node> sink = processes.nodes("sink");
      cluster.ok("job", "create", "pays", "--zone=z01", "--every=200ms");
      cluster.ok("job", "create", "stays", "--zone=z02");
      sink.forEach(processes::saveDisk);
      // This puts a newer mark of the sink's on z01's disks.
      cluster.ok("job", "create", "newer", "--zone=z01");
      processes.nodes("z02").forEach(processes::kill);
      cluster.ok("federation", "write-off", "z02", "--accept-risk", "--force", "--timeout=2m");
      browser.driver.get(Browser.linkOf(console));
      browser.awaitText(".write-offs", "still owe: 1");

      sink.forEach(processes::kill);
      sink.forEach(processes::restoreDisk);
      sink.forEach(processes::start);

      browser.awaitText(".attention li:first-child", "has halted");
      browser.awaitText(".sites [data-key=z02]", "written off");
      browser.awaitText(".write-offs", "z02 is written off", "still owe: 1", "stays");
      assertThat(browser.texts(".attention li"))
          .noneMatch(it -> it.contains("write-off z02") || it.contains("Check its log"));
    }
  }

  private static ZoneInfo zone(CustodyClient client, String name) {
    return await(client.zone(name).info());
  }
}
