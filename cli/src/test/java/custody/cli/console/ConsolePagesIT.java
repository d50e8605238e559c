package custody.cli.console;

import static custody.api.RecordType.CREATE;
import static custody.api.RecordType.REASSIGN;
import static custody.api.RecordType.SEAL;
import static custody.api.RecordType.TAKEOVER;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.DrainProgress;
import custody.api.Histogram;
import custody.api.RecordType;
import custody.cli.console.LineageView.Entry;
import custody.cli.e2e.Browser;
import custody.cli.e2e.Cluster;
import custody.cli.job.HistoryRows;
import custody.client.audit.Lineage.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.WindowType;

/**
 * The real pages, server and health checks in a real browser, with no cluster. Each test makes up
 * what the sites answer. Screenshots go to target/screenshots.
 */
@Tag("chromium")
class ConsolePagesIT {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final int PHONE = 390;
  private static final int LAPTOP = 1280;
  private static final int DESKTOP = 1440;

  @AutoClose private static final Browser BROWSER = new Browser();

  private final Map<String, LineageView> lineages = new ConcurrentHashMap<>();
  private volatile List<HistoryRows.Row> history = List.of();
  private FakeFederation sites;
  private ConsoleServer server;

  @BeforeEach
  void serve(@TempDir Path keys) throws IOException {
    sites = new FakeFederation(keys);
    server = new ConsoleServer(sites::read, this::lineageOf, _ -> history, 0);
    BROWSER.resize(DESKTOP);
  }

  @AfterEach
  void noScriptFailed() {
    BROWSER.driver.get("about:blank");
    server.close();
    assertThat(BROWSER.errors()).allMatch(error -> error.contains("Failed to load resource"));
  }

  @Test
  void aHaltedSinkIsBlamedForOverdueStepsAndNoJobIsCalledRunning() throws IOException {
    sites.editSink(sink -> sink.setHalted("it has lost payments that it confirmed"));
    sites.editZone("z01", zone -> zone.getWorkersBuilder(0).setOverdueMs(42_000));
    open("");
    BROWSER.awaitText(".attention .bad", "it has halted: it has lost payments");
    BROWSER.awaitText(".attention", "its steps are overdue because of sink");
    BROWSER.awaitText(".sites [data-key=sink] .bad", "sink halted");
    BROWSER.awaitText(".figures", "but sink pays nothing", "42.0 s", "still unpaid in z01");
    assertThat(text("main")).doesNotContain("running", "started", "worker");
    screenshots("halted-sink");
  }

  @Test
  void aFailingDatabaseFeedShowsHowFarItGot() throws IOException {
    sites.editSink(sink ->
        sink.setPayments(9000).getDatabaseBuilder().setSequence(7500).setProblem("disk full"));
    open("&site=sink");
    BROWSER.awaitText("h1 .warn", "database behind");
    BROWSER.awaitText(".attention", "it pays, but cannot feed its database: disk full");
    BROWSER.awaitText(".ledger dl div", "Payments9,000", "In the database7,500");
    BROWSER.awaitText(".offsite", "It has no off-site log");
    screenshots("failing-feed");
  }

  @Test
  void nothingOldIsShownWhileReadsFail() {
    open("");
    BROWSER.awaitText(".figures", "all are up");
    sites.failReads("the credentials cannot be read");
    BROWSER.awaitText("#notice", "the credentials cannot be read");
    assertThat(text(".figures, .sites")).isEmpty();
    sites.failReads("");
    BROWSER.awaitText(".figures", "all are up");
    assertThat(text("main")).doesNotContain("credentials");
  }

  @Test
  void anAbsentZoneIsShownWithItsStandbys() throws IOException {
    sites.kill("z02");
    sites.editZone("z01", zone -> zone.setHeld(1800).getProtectionBuilder().setProtectedJobs(950));
    sites.editSink(sink ->
        sink.addAbsencesBuilder()
            .setZone("z02")
            .addStandbys("z01")
            .setRequestedBy("sink/operator/ops"));
    open("");
    BROWSER.awaitText(".sites [data-key=z02] .bad", "absent");
    BROWSER.awaitText(".takeovers", "z02 is absent at sink, by order of sink/operator/ops");
    BROWSER.awaitText(
        ".takeovers", "Standby z01 healthy holds 1,800 jobs in all, and has started 1,000");
    assertThat(text(".takeovers")).doesNotContain("z03");
    BROWSER.awaitText(".sites [data-key=z01] [data-name=Protected]", "950");
    screenshots("absent-zone");
    open("&site=z02");
    BROWSER.awaitText("h1", "z02", "absent");
    BROWSER.awaitText(".takeovers code", "custody takeover z02");
  }

  @Test
  void anEmptiedZoneThatIsDownRaisesNoAlarm() throws IOException {
    sites.kill("z03");
    for (String peer : List.of("z01", "z02")) {
      sites.editZone(peer, zone -> zone.getLinksBuilder(1).setSilent(true).setEmptied(true));
    }
    open("");
    BROWSER.awaitText(".sites [data-key=z03]", "stopped");
    BROWSER.awaitText(".figures", "9 / 9", "2,000 started");
    assertThat(BROWSER.texts(".attention, section :is(.warn, .bad, .down, .silent)")).isEmpty();
    screenshots("stopped-zone");
    open("&site=z03");
    BROWSER.awaitText(".verdict", "z03 was emptied", "custody drain reopen z03");
  }

  @Test
  void aDrainHasATimeLeftOnlyWhileItCanMoveJobs() throws IOException {
    sites.editZone(
        "z01",
        zone -> {
          var drain = zone.addDrainsBuilder().setState(DrainInfo.State.RUNNING);
          drain.setTotal(9000).setMoved(3000).getPlanBuilder().setId("night-7").addTo("z02");
          drain
              .getProgressBuilder()
              .setJobsPerSecond(25)
              .setBytesPerSecond(108_000_000)
              .setLeftMs(240_000)
              .setLimit(DrainProgress.Limit.LINK);
        });
    open("");
    BROWSER.awaitText(
        ".drain", "About 4 min left", "1,500 jobs a minute", "108 MB/s", "limited by the links");
    screenshots("drain-forecast");
    sites.kill("z02");
    BROWSER.awaitText(".drain", "stalled", "z02 is down");
    assertThat(text(".drain")).doesNotContain("left");
  }

  @Test
  void latenessIsUnknownWhileAZoneWithJobsHasNoWorker() {
    sites.editZone("z01", zone -> zone.clearWorkers());
    open("");
    BROWSER.awaitText(".figures", "Payments' latenessunknown", "no worker reports from z01");
  }

  @Test
  void latenessCountsOnlyRecentPayments() {
    sites.editSink(sink -> sink.setLateness(lateness(0, 0, 5000)));
    open("");
    BROWSER.awaitText(".figures", "Payments' lateness–");
    sites.editSink(sink -> sink.setLateness(lateness(900, 99, 5001)));
    BROWSER.awaitText(".figures", "Payments' lateness≤ 250 ms");
    BROWSER.driver.executeScript("location.hash = 'site=sink'");
    BROWSER.awaitText(".lateness", "p50≤ 50 ms", "p99≤ 250 ms", "Worst> 250 ms");
    // A replica that was started again counts from nothing.
    sites.editSink(sink -> sink.setLateness(lateness(9000, 0, 0)));
    BROWSER.awaitText(".lateness", "p99–");
  }

  @Test
  void theOffsiteLogShowsItsLagAndItsNewestBackup() throws IOException {
    sites.editSink(sink -> sink.setPayments(9000).getOffsiteBuilder().setBegun(true).setLagMs(120));
    open("");
    BROWSER.awaitText(".figures", "120 ms", "no backup yet");
    assertThat(text(".figures .warn")).isEmpty();
    sites.editSink(sink ->
        sink.getOffsiteBuilder()
            .setLagMs(45_000)
            .setSequence(8200)
            .setBackupTimeMs(NOW_MS)
            .setBackupAgeMs(10_800_000)
            .setBackupEveryMs(86_400_000));
    BROWSER.awaitText(".figure:has(.warn)", "45.0 s", "backed up 3.0 h ago");
    open("&site=sink");
    BROWSER.awaitText(".offsite", "45.0 s", "8,200", "3.0 h old", "2027-01-15 08:00");
    screenshots("offsite-log");
  }

  @Test
  void aWorkerWhoseCodeIsRefusedIsMarked() throws IOException {
    sites.editZone(
        "z01",
        zone -> {
          zone.addCodeBuilder().setKind("loan").setVersion(2);
          zone.getWorkersBuilder(0).addRefusedKinds("loan");
        });
    open("&site=z01");
    BROWSER.awaitText(".attention", "worker-1 lacks version 2 of loan");
    BROWSER.awaitText(".workers .bad", "loan: code refused");
    screenshots("refused-code");
  }

  @Test
  void aBrokenLineageMarksItsFalseBranchAndIsNotBelievedAboutAPause() throws IOException {
    openLineage(
        Status.BROKEN,
        "z01 certified two records at position 1",
        entry(0, CREATE, ""),
        entry(1, REASSIGN, "paused=true"),
        new Entry(1, SEAL, "z01", "z03", 1, NOW_MS, "", "", "", "bad0bad0bad0", 2, "false branch"));
    BROWSER.awaitText(".verdict.bad", "Broken", "z01 certified two records at position 1");
    assertThat(BROWSER.texts("td[data-name=Record]"))
        .containsExactly("seal to z03 (false branch)", "pause", "create");
    assertThat(text(".verdict.good, .paused")).isEmpty();
    screenshots("false-branch");
  }

  @Test
  void aLineageNamesPausesVersionsAndTakeovers() throws IOException {
    openLineage(
        Status.VERIFIED,
        "",
        entry(0, CREATE, "version=9"),
        entry(1, REASSIGN, "first_version=2"),
        entry(2, REASSIGN, "paused=true"),
        entry(3, REASSIGN, "version=3"),
        new Entry(4, TAKEOVER, "z02", "z01", 1L << 32, NOW_MS, "", "", "", "0123456789ab", 2, ""));
    BROWSER.awaitText(".paused", "Paused", "z01/operator/ops paused it");
    BROWSER.awaitText("h1", "version 3");
    assertThat(BROWSER.texts("td[data-name=Record]"))
        .containsExactly(
            "takeover after z01", "upgrade to version 3", "pause", "start at version 2", "create");
    screenshots("paused-job");

    openLineage(
        Status.VERIFIED,
        "",
        entry(0, CREATE, ""),
        entry(1, REASSIGN, "paused=true"),
        entry(2, REASSIGN, "paused=false"),
        new Entry(
            2, REASSIGN, "z01", "", 3, NOW_MS, "", "", "paused=true", "bad0", 2, "false branch"));
    BROWSER.awaitText(".timeline", "resume");
    assertThat(text(".paused")).isEmpty();
  }

  /** Loads the page afresh, which a change of the fragment alone would not do. */
  private void open(String view) {
    BROWSER.driver.get("about:blank");
    BROWSER.driver.get(server.link() + view);
  }

  private void openLineage(Status status, String problem, Entry... records) {
    lineages.put(
        "loan-7",
        new LineageView(
            "loan-7",
            status,
            problem,
            "",
            "",
            "",
            List.of(),
            NOW_MS,
            "loan",
            "",
            List.of(records)));
    open("&job=loan-7");
  }

  @Test
  void aJobsPageShowsWhatItsStepsWereToldAndPaid() {
    history =
        List.of(
            new HistoryRows.Row(
                2, NOW_MS, "instruction", 1, "inv-1", "z01/operator/ada", "", 0, "", "<b>5", ""),
            new HistoryRows.Row(2, NOW_MS, "payment", 0, "T-2-1", "a", "b", 5, "EUR", "fee", ""));
    Entry create = entry(0, RecordType.CREATE, "");
    lineages.put(
        "till",
        new LineageView(
            "till",
            Status.VERIFIED,
            "",
            "",
            "",
            "It has failed",
            List.of(),
            NOW_MS,
            "",
            "",
            List.of(create)));

    open("&job=till");

    BROWSER.awaitText(".steps", "instruction 1", "z01/operator/ada", "<b>5", "T-2-1", "5 EUR");
    BROWSER.awaitText(".trouble", "It has failed");
    assertThat(BROWSER.box(".steps").width).isEqualTo(BROWSER.box(".timeline").width);
  }

  @Test
  void stepsCanBeReadWhateverASenderWrites() throws IOException {
    String forged = "pay\n\u202e" + "x".repeat(60_000);
    history =
        List.of(
            new HistoryRows.Row(
                2,
                NOW_MS,
                "instruction",
                1,
                "invoice-2027-0001",
                "z01/sender/gateway",
                "",
                0,
                "",
                forged,
                ""),
            new HistoryRows.Row(
                2,
                NOW_MS,
                "payment",
                0,
                "0123456789abcdef-2-1",
                "nostro-eur",
                "acme-ltd",
                1_250_000,
                "EUR",
                "fee",
                ""));
    BROWSER.resize(LAPTOP);
    openLineage(Status.VERIFIED, "", entry(0, CREATE, ""));

    BROWSER.awaitText(".steps", "pay\\u000a\\u202ex", "more characters", "1,250,000 EUR");
    BROWSER.screenshot("steps");
    assertThat(BROWSER.box(".steps tbody tr:first-child").height).isLessThan(400);
    assertThat(BROWSER.box(".steps tbody tr:last-child").height).isLessThan(60);
    assertInside(".steps tbody tr:last-child [data-name=Amount]", ".steps");
  }

  @Test
  void aLongBadgeCutsOffNoColumn() throws IOException {
    sites.editSink(sink -> sink.setPayments(9000).getDatabaseBuilder().setProblem("disk full"));
    sites.editZone(
        "z01",
        zone ->
            zone.setOutOfPlace(3).setHeld(1_000_000).setHandoffP50Ms(1200).setHandoffP99Ms(12_000));
    BROWSER.resize(LAPTOP);
    open("");

    BROWSER.awaitText(".sites", "database behind");
    BROWSER.screenshot("long-badge");
    assertInside(".sites td[data-name=p99]", ".sites");
  }

  @Test
  void amongFortyZonesTheOneInTroubleComesFirst(@TempDir Path keys) throws IOException {
    sites.found(keys, 40);
    sites.kill("z37");
    open("");

    BROWSER.awaitText(".sites", "40 and the sink");
    assertThat(BROWSER.texts(".sites td[data-name=Site]")).hasSize(41).startsWith("z37");
    screenshots("forty-zones");
  }

  @Test
  void theLinkThatTheCommandOpensWorksOnce() {
    String link = server.singleUseLink();
    BROWSER.driver.get(link);
    BROWSER.awaitText(".figures", "all are up");

    BROWSER.driver.executeScript("sessionStorage.clear()");
    BROWSER.driver.get("about:blank");
    BROWSER.driver.get(link);

    BROWSER.awaitText("#notice", "Open the link");
  }

  private static void assertInside(String inner, String outer) {
    assertThat(BROWSER.box(inner).x + BROWSER.box(inner).width)
        .isLessThanOrEqualTo(BROWSER.box(outer).x + BROWSER.box(outer).width);
  }

  @Test
  void aZoneThatIsBackAndTheDeliveryAreShownAsByStatus() {
    sites.editZone("z02", zone -> zone.setHeld(0));
    sites.editSink(sink -> {
      sink.addEndedAbsencesBuilder().setZone("z02");
      sink.getDeliveryBuilder().setThrough(8200).setLagMs(120);
    });
    open("");
    BROWSER.awaitText(".takeovers code", "custody takeover undo z02");

    open("&site=sink");

    BROWSER.awaitText(".ledger", "Delivered8,200", "120 ms behind");
  }

  @Test
  void lookupsThatHangHoldUpNoOther() {
    openLineage(Status.VERIFIED, "", entry(0, CREATE, ""));
    BROWSER.awaitText(".verdict", "Verified");
    for (int i = 0; i < 8; i++) {
      BROWSER.trace("hangs-" + i);
    }

    BROWSER.trace("loan-7");

    BROWSER.awaitText(".verdict", "Verified");
    BROWSER.driver.navigate().back();
    Cluster.eventually(() ->
        assertThat(
                BROWSER.driver.executeScript(
                    "return document.querySelector('#search input').value"))
            .isEqualTo("hangs-7"));
  }

  @Test
  void aNewTabGetsTheKeyFromAnother() {
    open("");
    BROWSER.awaitText(".figures", "all are up");
    String first = BROWSER.driver.getWindowHandle();

    BROWSER
        .driver
        .switchTo()
        .newWindow(WindowType.TAB)
        .get(server.link().replaceFirst("key=.*", "site=z01"));

    try {
      BROWSER.awaitText("h1", "z01");
    } finally {
      BROWSER.driver.close();
      BROWSER.driver.switchTo().window(first);
    }
  }

  /** Closing the server ends the wait. */
  private LineageView lineageOf(String job) {
    while (job.startsWith("hangs") && !Thread.currentThread().isInterrupted()) {
      LockSupport.park();
    }
    return requireNonNull(lineages.get(job));
  }

  private static Entry entry(int position, RecordType type, String labels) {
    return new Entry(
        position,
        type,
        "z01",
        "",
        position + 1,
        NOW_MS,
        "z01/operator/ops",
        "",
        labels,
        "0123456789ab",
        2,
        "");
  }

  private static Histogram lateness(long within50Ms, long within250Ms, long later) {
    return Histogram.newBuilder()
        .addAllBoundsMs(List.of(50L, 250L))
        .addAllCounts(List.of(within50Ms, within250Ms, later))
        .build();
  }

  private static String text(String selector) {
    return String.join("\n", BROWSER.texts(selector));
  }

  /** Also checks that the page is no wider than a phone. */
  private static void screenshots(String name) throws IOException {
    BROWSER.screenshot(name);
    BROWSER.resize(PHONE);
    BROWSER.screenshot("phone-" + name);
    assertThat(BROWSER.driver.executeScript("return document.documentElement.scrollWidth"))
        .isEqualTo((long) PHONE);
    BROWSER.resize(DESKTOP);
  }
}
