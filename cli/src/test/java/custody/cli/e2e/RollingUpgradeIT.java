package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.FinalizeRequest;
import custody.api.Payment;
import custody.api.Site;
import custody.cli.Sites;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.server.health.Health;
import custody.server.health.SiteReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * The procedures of docs/upgrading.md, on a cluster of an earlier release that drains and pays
 * throughout. It fails if this build writes anything that that release cannot apply before its site
 * is finalized.
 */
class RollingUpgradeIT {
  private static final int JOBS = 60;
  private static final int LATE_MS = 2000;
  private static final int LATE_AFTER_A_KILL_MS = 30_000;
  private static final String OLD_RELEASE = "0.5.0";
  private static final int OLD_FORMAT = 7;
  private static final int NEW_FORMAT = 8;
  private static final String SHARD = "sink-1-of-2";
  private static final List<String> ZONES = List.of("z01", "z02");

  @AutoClose private final Cluster cluster = Cluster.empty();

  /** By the time at which it began, what the test was doing. */
  private final NavigableMap<Long, String> story = new TreeMap<>();

  /** The times from each kill of a worker until its jobs had paid again. */
  private final RangeSet<Long> withoutAWorker = TreeRangeSet.create();

  private final Custody oldCommand;
  private final FairClock clock;
  private final CustodyClient client;
  private final LocalCluster older;
  private final LocalCluster newer;
  private int drains;

  RollingUpgradeIT() throws IOException {
    Path release = checkoutOfTheOldRelease();
    oldCommand = new Custody(release.resolve("custody"), cluster.custody().directory());
    oldCommand.ok("up", "--zones=2", "--shards=2", "--workers=2");
    clock = new FairClock(cluster.file("clock"));
    client = cluster.client();
    older = LocalCluster.open(cluster.home(), Launcher.ofBuild(release).shortLived());
    newer = LocalCluster.open(cluster.home(), Launcher.likeThisProcess().shortLived());
  }

  @BeforeEach
  void upgrade() throws IOException {
    Stream<String> rows = IntStream.range(0, JOBS).mapToObj(RollingUpgradeIT::rowOf);
    Files.write(
        cluster.file("jobs.csv"), Stream.concat(Stream.of("job,state_base64"), rows).toList());
    oldCommand.ok("job", "import", "jobs.csv", "--zone=z01", "--count=" + JOBS);
    cluster
        .run("status")
        .says("The release is %s, and the format is %d".formatted(OLD_RELEASE, OLD_FORMAT));
    warmUp();
    awaitPaidThrough(client, System.currentTimeMillis());
    List<Node> firstReplicas = List.of(Node.replica("z01", 1), Node.replica(SHARD, 1));
    List<Node> others = newer.nodes().stream().filter(it -> !firstReplicas.contains(it)).toList();

    restartEach(firstReplicas, newer, "upgrading");
    checkFinalizeNamesTheOthers();
    restartEach(others, newer, "upgrading");
    cluster
        .ok("finalize", "sink", "z01", "--dry-run")
        .says("z01 can go from format " + OLD_FORMAT + " to " + NEW_FORMAT);
  }

  @AfterEach
  void close() {
    try (clock;
        client;
        older) {
      newer.close();
    }
  }

  @Test
  void aClusterGoesBackAndIsUpgradedAgain() {
    killAWorker();
    restartEach(newer.nodes().reversed(), older, "taking back");
    oldCommand.ok("audit");
    checkPayments();

    older.stopAll();
    cluster.ok("up").says("`custody finalize ");
    eventually(() -> cluster.ok("finalize", "z01", "z02", "sink"));
    awaitPaidThrough(client, System.currentTimeMillis());
    paymentsByJob(client).forEach(RollingUpgradeIT::checkEachStepIsThereOnce);
    cluster.ok("audit");
  }

  @Test
  void aClusterIsFinalizedAndThenOutlivesAZoneAndAShard() {
    List<Node> followers = List.of(follower(newer, "z02"), follower(newer, SHARD));
    followers.forEach(this::checkOneReplicaHoldsItsSiteBack);
    finalizeAll();
    checkPayments();

    followers.forEach(this::checkTheOldReleaseRefuses);
    cluster.ok("audit");
    takeOverAZone();
    recoverAShard();
  }

  /** Each third state is of over 4 KiB, which is stored in another way. */
  private static String rowOf(int number) {
    String job = "job-" + number;
    ByteString state = SettlementJob.initialState(job, number % 3 == 0 ? 8192 : 256, 1000);
    return job + "," + Base64.getEncoder().encodeToString(state.toByteArray());
  }

  /** Builds it from this repository's history, unless CUSTODY_0_5_0 names a built checkout. */
  private Path checkoutOfTheOldRelease() {
    String given = System.getenv("CUSTODY_0_5_0");
    var script =
        new Custody(Custody.ROOT.resolve("lab/release/build"), cluster.custody().directory());
    return Path.of(given != null ? given : script.ok().out().strip());
  }

  /**
   * A cluster that is upgraded has moved jobs before. A new one's first moves run interpreted, and
   * take seconds while another JVM starts on the same few cores.
   */
  private void warmUp() {
    for (String zone : List.of("z02", "z01", "z02", "z01")) {
      for (int i = 0; i < JOBS; i++) {
        assertThat(await(client.move("job-" + i, zone, "warming up")).getZone()).isEqualTo(zone);
      }
    }
  }

  private void restartEach(List<Node> nodes, LocalCluster build, String why) {
    for (Node node : nodes) {
      keepDraining();
      story.put(System.currentTimeMillis(), why + " " + node);
      stop(node);
      // A JVM that starts would slow the fair clock just while this process hands over.
      awaitPaidThrough(client, System.currentTimeMillis());
      story.put(System.currentTimeMillis(), why + " " + node + ", whose JVM starts");
      build.start(node);
      awaitWell(build, node.site());
    }
  }

  /** The leader of z02 must hand the worker's jobs to another in entries that 0.5.0 can apply. */
  private void killAWorker() {
    eventually(() -> {
      keepDraining();
      assertThat(await(client.zone("z02").info()).getWorkersList())
          .allMatch(worker -> worker.getRunning() >= JOBS / 6);
    });
    Node worker = newer.nodes("z02").getLast();
    long killedMs = System.currentTimeMillis();
    story.put(killedMs, "killing " + worker);
    newer.kill(worker);
    awaitPaidThrough(client, killedMs + 1000);
    withoutAWorker.add(Range.closed(killedMs, System.currentTimeMillis()));
    newer.start(worker);
    awaitWell(newer, "z02");
  }

  /** The build that started a process would take any other's stop for a crash. */
  private void stop(Node node) {
    older.stop(node);
    newer.stop(node);
  }

  /** Until `custody status SITE` would exit with 0, and a zone has both its workers. */
  private void awaitWell(LocalCluster build, String name) {
    Site site = Sites.site(client.directory(), name);
    eventually(() -> {
      failOnCrash(build);
      SiteReport report = SiteReports.ask(client, site, Duration.ofSeconds(10));
      assertThat(new Health(List.of(report)).of(report)).as(name).isEmpty();
      if (report.zone() != null) {
        assertThat(report.zone().getWorkersCount()).isEqualTo(2);
      }
    });
  }

  /** This is no assertion, so that a wait ends at once. */
  private static void failOnCrash(LocalCluster build) {
    for (Node node : build.nodes()) {
      if (!build.isRunning(node)) {
        throw new IllegalStateException(node + " has ended:\n" + build.logTail(node));
      }
    }
  }

  /** The zones take turns to drain into each other. */
  private void keepDraining() {
    if (drains > 0) {
      DrainInfo drain = lastDrain();
      if (drain.getState() == DrainInfo.State.RUNNING) {
        return;
      }
      assertThat(drain.getMoved()).as("%s", drain).isEqualTo(JOBS);
      await(client.zone(ZONES.get((drains - 1) % 2)).reopen());
    }
    var plan = DrainPlan.newBuilder().setId("drain-" + drains).setPerMinute(3 * JOBS);
    await(client.zone(ZONES.get(drains % 2)).startDrain(plan.build()));
    drains++;
  }

  private DrainInfo lastDrain() {
    return await(client.zone(ZONES.get((drains - 1) % 2)).drain("drain-" + (drains - 1)));
  }

  private void checkFinalizeNamesTheOthers() {
    cluster
        .run("finalize", "z01", "sink")
        .exits(1)
        .says("z01 cannot take format " + NEW_FORMAT)
        .says("replica 2 runs %s; replica 3 runs %s".formatted(OLD_RELEASE, OLD_RELEASE));
    cluster.run("status").says("upgrade or start its other replicas");
  }

  private void checkOneReplicaHoldsItsSiteBack(Node replica) {
    story.put(System.currentTimeMillis(), "holding back " + replica);
    stop(replica);
    newer.saveDisk(replica);
    checkTheLeaderRefuses(replica, "is down");
    older.start(replica);
    awaitWell(older, replica.site());
    // An old replica that happened to lead would not know the call.
    if (!older.leader(replica.site()).equals(replica)) {
      checkTheLeaderRefuses(replica, "runs " + OLD_RELEASE);
    }
    if (!replica.isOfSink()) {
      killAWorker();
      awaitWell(older, replica.site());
    }
    restartEach(List.of(replica), newer, "upgrading once more");
  }

  private void finalizeAll() {
    story.put(System.currentTimeMillis(), "finalizing");
    cluster.run("status").says("`custody finalize " + SHARD + "`");
    // A zone may go first or last.
    cluster
        .ok("finalize", "z01", "sink")
        .says(SHARD + " has gone from format " + OLD_FORMAT + " to " + NEW_FORMAT);
    keepDraining();
    awaitPaidThrough(client, System.currentTimeMillis() + 1000);
    cluster.ok("finalize", "z01", "z02").says("z01 already has format " + NEW_FORMAT);
    eventually(() -> cluster.run("status").says("and the format is " + NEW_FORMAT));
  }

  private static Collection<List<Payment>> paymentsByJob(CustodyClient client) {
    return client.sink().payments("").collect(groupingBy(Payment::getJob)).values();
  }

  private static void awaitPaidThrough(CustodyClient client, long timeMs) {
    eventually(() ->
        assertThat(client.sink().heads().map(job -> job.getDueMs() > timeMs))
            .hasSize(JOBS)
            .containsOnly(true));
  }

  private void checkPayments() {
    long beganMs = story.firstKey();
    long endedMs = System.currentTimeMillis();
    awaitPaidThrough(client, endedMs);
    var delays = new TreeMap<Long, String>();
    long worstWallMs = 0;
    for (List<Payment> steps : paymentsByJob(client)) {
      checkEachStepIsThereOnce(steps);
      for (int i = 1; i < steps.size(); i++) {
        Payment paid = steps.get(i);
        long dueMs = steps.get(i - 1).getNextDueMs();
        if (withoutAWorker.intersects(Range.closed(dueMs, Math.max(dueMs, paid.getTimeMs())))) {
          assertThat(clock.betweenMs(dueMs, paid.getTimeMs())).isLessThan(LATE_AFTER_A_KILL_MS);
        } else if (dueMs >= beganMs) {
          worstWallMs = Math.max(worstWallMs, paid.getTimeMs() - dueMs);
          String step =
              "step %d of %s, due at %s and paid %d ms later, while %s"
                  .formatted(
                      paid.getStep(),
                      paid.getJob(),
                      Instant.ofEpochMilli(dueMs),
                      paid.getTimeMs() - dueMs,
                      story.floorEntry(dueMs).getValue());
          long lateMs = clock.betweenMs(dueMs, paid.getTimeMs());
          delays.put(lateMs, step);
          if (paid.getTimeMs() - dueMs > LATE_MS / 2) {
            System.out.printf("%d ms by the fair clock: %s%n", lateMs, step);
          }
        }
      }
    }
    System.out.printf(
        "In %d s and %d drains, the latest payment was %d ms late. The fair clock ran for %d s, and by it the worst was %s%n",
        (endedMs - beganMs) / 1000,
        drains,
        worstWallMs,
        clock.betweenMs(beganMs, endedMs) / 1000,
        delays.lastEntry());
    assertThat(delays.lastKey()).as(delays.lastEntry().getValue()).isLessThanOrEqualTo(LATE_MS);
  }

  private static void checkEachStepIsThereOnce(List<Payment> steps) {
    assertThat(steps.stream().map(Payment::getStep))
        .containsExactlyElementsOf(LongStream.rangeClosed(1, steps.size()).boxed().toList());
  }

  private void takeOverAZone() {
    eventually(() -> assertThat(lastDrain().getState()).isEqualTo(DrainInfo.State.FINISHED));
    String empty = ZONES.get((drains - 1) % 2);
    String lost = ZONES.get(drains % 2);
    await(client.zone(empty).reopen());
    eventually(() -> cluster.ok("standby", "set", lost, "--in", empty));
    cluster.ok("standby", "show", lost, "--wait", "--timeout=2m");
    newer.nodes(lost).forEach(newer::kill);

    cluster.ok("takeover", lost, "--patience=2m").says("No job is left in " + lost);

    awaitPaidThrough(client, System.currentTimeMillis());
  }

  /** Its off-site log was begun by the old release. */
  private void recoverAShard() {
    newer.nodes(SHARD).forEach(newer::kill);
    Path log = newer.layout().offsite();
    cluster.ok(
        "ledger",
        "recover",
        SHARD,
        "--from",
        log,
        "--accept-risk",
        newer.freeAddress(),
        newer.freeAddress(),
        newer.freeAddress());
    for (int number = 4; number <= 6; number++) {
      cluster.serve("sink", SHARD + "/replica-" + number, "--set=offsite=" + log);
    }
    eventually(() -> cluster.ok("federation", "excuse", ZONES.get(drains % 2), "--accept-risk"));
    cluster.ok("ledger", "recover", SHARD).says(SHARD + " is recovered");

    try (CustodyClient informed = cluster.client()) {
      awaitPaidThrough(informed, System.currentTimeMillis());
      paymentsByJob(informed).forEach(RollingUpgradeIT::checkEachStepIsThereOnce);
    }
  }

  private static Node follower(LocalCluster build, String site) {
    return Node.replica(site, build.leader(site).number() % 3 + 1);
  }

  /** An old disk stands for a replica that went back just before the entry reached it. */
  private void checkTheOldReleaseRefuses(Node replica) {
    stop(replica);
    checkEnds(replica, older, "has format 8 and this release reads up to 7");
    newer.restoreDisk(replica);
    checkTakesNothingNew(replica);
    newer.start(replica);
    awaitWell(newer, replica.site());
  }

  /** It ends at the first new entry, or is refused a copy if the log has been compacted since. */
  private void checkTakesNothingNew(Node replica) {
    older.start(replica);
    eventually(() ->
        assertThat(older.layout().log(replica))
            .content()
            .contains(
                older.crash(replica).isPresent()
                    ? "the log has entries of format 8; run a newer release"
                    : "these rows have format 8, and the caller reads up to"));
    stop(replica);
  }

  private void checkEnds(Node replica, LocalCluster build, String message) {
    build.start(replica);
    eventually(() -> assertThat(build.crash(replica)).isPresent());
    assertThat(build.layout().log(replica)).content().contains(message);
    stop(replica);
  }

  /** The command would refuse this by itself, so the call is made without it. */
  private void checkTheLeaderRefuses(Node replica, String reason) {
    var request = FinalizeRequest.getDefaultInstance();
    assertThatThrownBy(() -> await(client.finalizeSite(replica.site(), request)))
        .hasMessageContaining("replica %d %s", replica.number(), reason);
  }
}
