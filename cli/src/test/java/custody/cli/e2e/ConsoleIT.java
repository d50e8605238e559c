package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.MoveReply;
import custody.client.CustodyClient;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.By;

/** The console in a real browser, on a real cluster. Screenshots go to target/screenshots. */
@Tag("chromium")
class ConsoleIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)>&amp;\"#?+%41";

  // A long silence keeps z01 sealing towards a zone that the test has just paused.
  @AutoClose private static final Cluster CLUSTER = Cluster.up("--set=silent_after_ms=600000");

  @AutoClose private final CustodyClient client = CLUSTER.client();
  @AutoClose private final Browser browser = new Browser();

  @AutoClose
  private final Custody.Running console =
      CLUSTER
          .custody()
          .start("console", "--no-browser", "--timeout=5s", "--credentials=.custody/z01/auditor");

  private String link;

  @BeforeEach
  void readLink() {
    link = Browser.linkOf(console);
  }

  @Test
  void strangersSeeNothing() {
    URI address = URI.create(link);
    assertThat(address.getHost()).isEqualTo("127.0.0.1");
    for (String page :
        List.of("/", "/#key=guess", "/api/overview", "/api/lineage?job", "/api/key")) {
      browser.driver.get(address.resolve(page).toString());
      browser.awaitText("body", "Open the link");
      assertThat(browser.driver.getPageSource()).doesNotContain("z01");
    }
    CLUSTER.run("console", "--no-browser", "--port", address.getPort()).exits(2).says("--port");

    browser.driver.get(link);
    browser.awaitText(".sites", "z01");
    assertThat(browser.driver.getCurrentUrl()).doesNotContain("key");
    browser.driver.navigate().refresh();
    browser.awaitText(".sites", "z01");
  }

  @Test
  void aStoppedConsoleShowsNothingOldAndItsNewLinkKeepsTheView() throws Exception {
    create("z01", "bookmarked", Map.of());
    browser.driver.get(URI.create(link).resolve("/#job=bookmarked").toString());
    browser.awaitText("#notice", "Open the link");
    browser.driver.get(link);
    browser.awaitVerdict("Verified");
    browser.click("Custody");
    browser.awaitText(".figures", "all are up");

    console.close();
    browser.awaitText("#notice", "The console has stopped");
    assertThat(browser.texts(".figures, .sites")).isEmpty();
    int port = URI.create(link).getPort();
    try (var again = CLUSTER.custody().start("console", "--no-browser", "--port", port)) {
      String newLink = Browser.linkOf(again);
      browser.awaitText("#notice", "link is void");
      browser.screenshot("void-link");
      browser.driver.get(newLink + "&site=z02");
      browser.awaitText("h1", "z02");
      assertThat(browser.texts("#notice")).isEmpty();
    }
  }

  @Test
  void aDrainNamesWhatItLeftAndAFailedJobIsShownAsStatusShowsIt() throws Exception {
    IntStream.range(0, 60).forEach(i -> create("z03", "kept-" + i, Map.of("desk", "kept")));
    create("z03", "unwanted", Map.of("desk", "kept", "unwanted", "yes"));
    CLUSTER.ok("job", "create", "garbled", "--zone=z03", "--kind=settlement", "--state=junk");
    CLUSTER.ok("policy", "set", "z03", "--leave", "labels.desk != 'kept' || has(labels.unwanted)");
    for (String zone : List.of("z01", "z02")) {
      CLUSTER.ok("policy", "set", zone, "--enter", "!has(labels.unwanted)");
    }
    try {
      var plan = DrainPlan.newBuilder().setId("night-7").setReason("Storage maintenance");
      await(client.zone("z03").startDrain(plan.putLabels("desk", "kept").build()));
      browser.driver.get(link);
      browser.awaitText(".drain", "night-7", "Storage maintenance", "61 could not move");
      browser.awaitText(".drain", "custody drain watch z03 night-7 --json");
      browser.awaitText(".drain .left", "kept-1", "leave", "and 40 more", "unwanted", "enter");
      browser.awaitText(".sites .badge.bad", "jobs failed");
      // A site that was slow to answer one reading is listed for a moment, and perhaps first.
      eventually(() -> {
        String shown = browser.texts(".attention li").getFirst().replace("z03", "z03: ");
        assertThat(shown).startsWith("z03: ").contains("failed");
        assertThat(CLUSTER.run("status").exits(1).out().replace("`", "")).contains(shown);
      });
      browser.screenshot("left-jobs");
    } finally {
      CLUSTER.ok("policy", "set", "z03", "--leave", "");
      CLUSTER.ok("job", "retire", "garbled");
    }
  }

  @Test
  void aDrainAloneGivesAZoneItsLatencyAndAWaitingMoveIsListed() throws Exception {
    try (var own = Cluster.up("--zones=2");
        var ownClient = own.client();
        var processes = own.processes();
        var ownConsole = own.custody().start("console", "--no-browser")) {
      own.ok("job", "create", "drained", "--zone=z01");
      own.ok("drain", "z01");
      browser.driver.get(Browser.linkOf(ownConsole));
      eventually(() ->
          assertThat(browser.texts(".sites [data-key=z01] [data-name=p99]"))
              .singleElement()
              .asString()
              .matches("[\\d.]+ m?s"));
      browser.click("z01");
      browser.awaitText(".links [data-name='p99 handoff']", "≤");

      // Until z02 hears that z01 has reopened, it takes its silence for a planned stop.
      eventually(
          () -> assertThat(await(ownClient.zone("z02").info()).getLinks(0).getEmptied()).isTrue());
      own.ok("drain", "reopen", "z01");
      eventually(
          () -> assertThat(await(ownClient.zone("z02").info()).getLinks(0).getEmptied()).isFalse());
      processes.nodes("z01").forEach(processes::kill);
      browser.click("Custody");
      browser.awaitText(".attention", "it hears nothing from z01");
      try (var _ = own.custody().start("move", "drained", "--to=z01")) {
        browser.awaitText(".transfers", "drained", "z02 → z01", "not sealed");
        browser.screenshot("waiting-move");
      }
    }
  }

  @Test
  void aZoneThatDiesKeepsItsDrainAndStallsOneTowardsIt() throws Exception {
    for (String zone : List.of("z01", "z02")) {
      IntStream.range(0, 20).forEach(i -> create(zone, zone + "-slow-" + i, Map.of("desk", zone)));
      var plan = DrainPlan.newBuilder().setId("slow-" + zone).putLabels("desk", zone);
      plan.setPerMinute(1).addTo(zone.equals("z01") ? "z02" : "z03");
      await(client.zone(zone).startDrain(plan.build()));
    }
    browser.driver.get(link);
    browser.awaitText(".drains", "slow-z01", "slow-z02");
    try (var processes = CLUSTER.processes()) {
      List.of(1, 2).forEach(number -> processes.kill(Node.replica("z02", number)));
      browser.awaitText(
          ".attention", "it has no leader", "replica 2 is down", "start its replicas");
      browser.awaitText("[data-key='z02 slow-z02']", "unknown", "z02 does not answer");
      browser.awaitText("[data-key='z01 slow-z01']", "stalled", "z02 is down");
      browser.screenshot("dead-zone");
    } finally {
      CLUSTER.ok("up");
      List.of("z01", "z02").forEach(zone -> CLUSTER.ok("drain", "cancel", zone));
    }
  }

  @Test
  void showsFlowsADrainAndADeadReplicaAsTheyHappen() throws Exception {
    browser.driver.get(link);
    browser.awaitText(".figures", "12 / 12");
    IntStream.range(0, 60).forEach(i -> create("z01", "drained-" + i, Map.of("desk", "fx")));
    var plan = DrainPlan.newBuilder().setId("d").putLabels("desk", "fx").setPerMinute(300);
    await(client.zone("z01").startDrain(plan.setReason(MARKUP).build()));
    browser.awaitText(".flow title", "z01 → z0");
    browser.awaitText(".drain", MARKUP, "60 of 60 moved", "finished");
    eventually(() ->
        assertThat(browser.texts(".sites tbody tr"))
            .anyMatch(row -> row.matches("z01.*\\d m?s.*")));
    browser.screenshot("overview");

    try (var processes = CLUSTER.processes()) {
      browser.driver.executeScript("document.querySelector('.sites [data-key=z02] a').focus()");
      processes.kill(Node.replica("z02", 2));
      browser.awaitText("main", "11 / 12", "replica 2 is down", "one more failure stops it");
      browser.awaitText(".sites tbody tr:first-child", "z02", "replica down");
      assertThat(browser.driver.switchTo().activeElement().getText()).isEqualTo("z02");
      browser.resize(390);
      var state = browser.box(".sites .badge");
      assertThat(state.x + state.width).isLessThan(390);
      browser.screenshot("phone");
      browser.resize(1440);
      browser.driver.get(URI.create(link).resolve("/#site=z02").toString());
      browser.awaitText(".replicas", "down", "leader");
      browser.awaitText(".links", "sink", "z01", "QUIC", "%");
      browser.awaitText(".workers", "settlement", "MiB of");
      browser.screenshot("zone");
      browser.resize(390);
      var data = browser.box(".replicas td[data-name=Data]");
      assertThat(data.x + data.width).isLessThan(390);
      browser.screenshot("phone-zone");
    } finally {
      CLUSTER.ok("up");
    }
    assertThat(browser.texts("main img")).isEmpty();
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void aSilentZoneShowsAsAnUnsettledTransferAndASilentSinkAsAnIncompleteLineage() throws Exception {
    browser.driver.get(link);
    // Both ends of a hop keep its records, but only z03 and the sink have the Create.
    create("z03", MARKUP, Map.of());
    move(MARKUP, "z01", MARKUP);
    try (var processes = CLUSTER.processes()) {
      List<Node> replicas = processes.nodes("z03").stream().filter(Node::isReplica).toList();
      replicas.forEach(processes::pause);
      var stuck = client.move(MARKUP, "z03", "");
      try {
        browser.awaitText(".transfers", MARKUP, "z01 → z03");
        browser.awaitText(".sites", "no leader");
        browser.screenshot("silent-zone");
        browser.click(MARKUP);
        browser.awaitVerdict("Verified", "Hops: 1.");
        processes.nodes("sink").forEach(processes::pause);
        browser.driver.findElement(By.id("check-again")).click();
        browser.awaitText(".verdict", "Incomplete", "sink");
      } finally {
        processes.nodes("sink").forEach(processes::resume);
        replicas.forEach(processes::resume);
      }
      assertThat(await(stuck).getOutcome()).isEqualTo(MoveReply.Outcome.DONE);
    }
    browser.driver.findElement(By.id("check-again")).click();
    browser.awaitVerdict("Verified", "Hops: 2.", "Checked at");
    assertThat(browser.texts("h1 bdi, .timeline bdi"))
        .filteredOn(MARKUP::equals)
        .hasSizeGreaterThan(1);
    assertThat(browser.texts("main img")).isEmpty();
    browser.trace("never created");
    browser.awaitText(".verdict", "Not found");
    assertThat(browser.errors()).isEmpty();
  }

  @Test
  void aLongLineageIsVerifiedWholeAndDrawnAPageAtATime() throws Exception {
    create("z01", "traveller", Map.of("desk", "rates"));
    for (int hop = 1; hop <= 100; hop++) {
      move("traveller", "z0" + (hop % 3 + 1), "hop " + hop);
    }
    browser.driver.get(link);
    browser.awaitText(".sites", "z01");
    browser.trace("traveller");
    browser.awaitVerdict("Verified", "Hops: 100.");
    browser.awaitText(".timeline", "hop 100");
    assertThat(browser.texts(".timeline tbody tr")).hasSize(50);
    browser.screenshot("lineage");
    browser.resize(1100);
    assertThat(browser.box(".timeline td[data-name=Reason]:has(bdi:not(:empty))").width)
        .isGreaterThan(300);
    browser.screenshot("narrow-lineage");
    browser.resize(390);
    assertThat(browser.box(".lanes text").height).isGreaterThan(9);
    browser.screenshot("phone-lineage");
    browser.resize(1100);
    browser.click("First");
    browser.awaitText(".timeline tbody tr:last-child", "create", "z01/operator/operator");
    browser.click("Later");
    browser.awaitText("nav", "records 50 to 99");
    assertThat(browser.errors()).isEmpty();
  }

  private void create(String zone, String job, Map<String, String> labels) {
    var state = SettlementJob.initialState(job, 64, 1000);
    assertThat(await(client.create(zone, job, SettlementJob.KIND, labels, state)).getCreated())
        .isTrue();
  }

  private void move(String job, String to, String reason) {
    assertThat(await(client.move(job, to, reason)).getOutcome()).isEqualTo(MoveReply.Outcome.DONE);
  }
}
