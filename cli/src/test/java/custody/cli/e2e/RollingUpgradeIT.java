package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.FinalizeRequest;
import custody.api.Payment;
import custody.api.Site;
import custody.cli.Sites;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.server.health.Health;
import custody.server.health.SiteReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * The procedures of docs/upgrading.md, on a cluster of an earlier release that drains and pays
 * throughout. It fails if this build writes anything that that release cannot apply before its site
 * is finalized.
 */
class RollingUpgradeIT {
  private static final int JOBS = 60;
  private static final int LATE_MS = 2000;
  private static final String SHARD = "sink-1-of-2";
  private static final List<String> ZONES = List.of("z01", "z02");

  @AutoClose private final Cluster cluster = Cluster.empty();

  /** By the time at which it began, what the test was doing. */
  private final NavigableMap<Long, String> story = new TreeMap<>();

  private final List<LocalCluster> builds = new ArrayList<>();
  private int drains;

  RollingUpgradeIT() throws IOException {}

  /** {@code shown} is what this build calls it. */
  private record Release(String shown, int format, String commit, String variable) {}

  @Test
  void from040() throws IOException {
    upgradeGoBackUpgradeAgainAndFinalize(new Release("0.4.0", 5, "5cd2c71e", "CUSTODY_0_4_0"));
  }

  @Test
  void from031() throws IOException {
    upgradeGoBackUpgradeAgainAndFinalize(
        new Release("0.3.1 or earlier", 4, "b6e5f822", "CUSTODY_0_3_1"));
  }

  private void upgradeGoBackUpgradeAgainAndFinalize(Release old) throws IOException {
    Path release = checkoutOf(old);
    var oldCommand = new Custody(release.resolve("custody"), cluster.custody().directory());
    oldCommand.ok("up", "--zones=2", "--shards=2", "--workers=2");
    Stream<String> ids = IntStream.range(0, JOBS).mapToObj(i -> "job-" + i);
    Files.write(cluster.file("jobs.csv"), Stream.concat(Stream.of("job"), ids).toList());
    oldCommand.ok("job", "import", "jobs.csv", "--zone=z01", "--every=1s");
    cluster
        .run("status")
        .says("The release is %s, and the format is %d".formatted(old.shown(), old.format()));

    try (var clock = new FairClock(cluster.file("clock"));
        CustodyClient client = cluster.client();
        var older = LocalCluster.open(cluster.home(), Launcher.ofBuild(release).shortLived());
        var newer = LocalCluster.open(cluster.home(), Launcher.likeThisProcess().shortLived())) {
      builds.addAll(List.of(older, newer));
      warmUp(client);
      awaitPaidThrough(client, System.currentTimeMillis());
      List<Node> processes = newer.nodes();
      List<Node> firstReplicas = List.of(Node.replica("z01", 1), Node.replica(SHARD, 1));
      List<Node> others = processes.stream().filter(it -> !firstReplicas.contains(it)).toList();

      restartEach(client, firstReplicas, newer, "upgrading");
      checkFinalizeNamesTheOthers(old);
      restartEach(client, others, newer, "upgrading");
      cluster
          .ok("finalize", "sink", "z01", "--dry-run")
          .says("z01 can go from format " + old.format() + " to 6");
      restartEach(client, processes.reversed(), older, "taking back");
      oldCommand.ok("audit");
      restartEach(client, processes, newer, "upgrading again");
      List<Node> followers = List.of(follower(newer, "z02"), follower(newer, SHARD));
      followers.forEach(
          replica -> checkOneReplicaHoldsItsSiteBack(client, replica, old, older, newer));
      finalizeAll(client, old);
      checkPayments(client, clock);

      followers.forEach(replica -> checkTheOldReleaseRefuses(client, replica, old, older, newer));
      cluster.ok("audit");
    }
  }

  /** Builds it from this repository's history, unless its variable names a built checkout. */
  private Path checkoutOf(Release old) {
    String given = System.getenv(old.variable());
    var script =
        new Custody(Custody.ROOT.resolve("lab/release/build"), cluster.custody().directory());
    return Path.of(given != null ? given : script.ok(old.commit()).out().strip());
  }

  /**
   * A cluster that is upgraded has moved jobs before. A new one's first moves run interpreted, and
   * take seconds while another JVM starts on the same few cores.
   */
  private static void warmUp(CustodyClient client) {
    for (String zone : List.of("z02", "z01", "z02", "z01")) {
      for (int i = 0; i < JOBS; i++) {
        assertThat(await(client.move("job-" + i, zone, "warming up")).getZone()).isEqualTo(zone);
      }
    }
  }

  private void restartEach(CustodyClient client, List<Node> nodes, LocalCluster build, String why) {
    for (Node node : nodes) {
      keepDraining(client);
      story.put(System.currentTimeMillis(), why + " " + node);
      stop(node);
      // A JVM that starts would slow the fair clock just while this process hands over.
      awaitPaidThrough(client, System.currentTimeMillis());
      build.start(node);
      awaitWell(client, build, node.site());
    }
  }

  /** The build that started a process would take any other's stop for a crash. */
  private void stop(Node node) {
    builds.forEach(build -> build.stop(node));
  }

  /** Until `custody status SITE` would exit with 0, and a zone has both its workers. */
  private static void awaitWell(CustodyClient client, LocalCluster build, String name) {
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
  private void keepDraining(CustodyClient client) {
    if (drains > 0) {
      ZoneClient last = client.zone(ZONES.get((drains - 1) % 2));
      DrainInfo drain = await(last.drain("drain-" + (drains - 1)));
      if (drain.getState() == DrainInfo.State.RUNNING) {
        return;
      }
      assertThat(drain.getMoved()).as("%s", drain).isEqualTo(JOBS);
      await(last.reopen());
    }
    var plan = DrainPlan.newBuilder().setId("drain-" + drains).setPerMinute(3 * JOBS);
    await(client.zone(ZONES.get(drains % 2)).startDrain(plan.build()));
    drains++;
  }

  private void checkFinalizeNamesTheOthers(Release old) {
    cluster
        .run("finalize", "z01", "sink")
        .exits(1)
        .says("z01 cannot take format 6")
        .says("replica 2 runs %s; replica 3 runs %s".formatted(old.shown(), old.shown()));
    cluster.run("status").says("upgrade or start its other replicas");
  }

  private void checkOneReplicaHoldsItsSiteBack(
      CustodyClient client, Node replica, Release old, LocalCluster older, LocalCluster newer) {
    story.put(System.currentTimeMillis(), "holding back " + replica);
    stop(replica);
    newer.saveDisk(replica);
    checkTheLeaderRefuses(client, replica, "is down");
    older.start(replica);
    awaitWell(client, older, replica.site());
    // An old replica that happened to lead would not know the call.
    if (!older.leader(replica.site()).equals(replica)) {
      checkTheLeaderRefuses(client, replica, "runs " + old.shown());
    }
    restartEach(client, List.of(replica), newer, "upgrading once more");
  }

  private void finalizeAll(CustodyClient client, Release old) {
    story.put(System.currentTimeMillis(), "finalizing");
    cluster.run("status").says("`custody finalize " + SHARD + "`");
    // A zone may go first or last.
    cluster
        .ok("finalize", "z01", "sink")
        .says(SHARD + " has gone from format " + old.format() + " to 6");
    keepDraining(client);
    awaitPaidThrough(client, System.currentTimeMillis() + 1000);
    cluster.ok("finalize", "z01", "z02").says("z01 already has format 6");
    cluster.run("status").says("and the format is 6");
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

  private void checkPayments(CustodyClient client, FairClock clock) {
    long beganMs = story.firstKey();
    long endedMs = System.currentTimeMillis();
    awaitPaidThrough(client, endedMs);
    var delays = new TreeMap<Long, String>();
    long worstWallMs = 0;
    for (List<Payment> steps : paymentsByJob(client)) {
      assertThat(steps.stream().map(Payment::getStep))
          .containsExactlyElementsOf(LongStream.rangeClosed(1, steps.size()).boxed().toList());
      for (int i = 1; i < steps.size(); i++) {
        Payment paid = steps.get(i);
        long dueMs = steps.get(i - 1).getNextDueMs();
        if (dueMs >= beganMs) {
          worstWallMs = Math.max(worstWallMs, paid.getTimeMs() - dueMs);
          delays.put(
              clock.betweenMs(dueMs, paid.getTimeMs()),
              "step %d of %s, while %s"
                  .formatted(paid.getStep(), paid.getJob(), story.floorEntry(dueMs).getValue()));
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

  private static Node follower(LocalCluster build, String site) {
    return Node.replica(site, build.leader(site).number() % 3 + 1);
  }

  /** An old disk stands for a replica that went back just before the entry reached it. */
  private void checkTheOldReleaseRefuses(
      CustodyClient client, Node replica, Release old, LocalCluster older, LocalCluster newer) {
    stop(replica);
    checkEnds(replica, older, "has format 6 and this release reads up to " + old.format());
    newer.restoreDisk(replica);
    checkTakesNothingNew(replica, older);
    newer.start(replica);
    awaitWell(client, newer, replica.site());
  }

  /** It ends at the first new entry, or is refused a copy if the log has been compacted since. */
  private void checkTakesNothingNew(Node replica, LocalCluster older) {
    older.start(replica);
    eventually(() ->
        assertThat(older.layout().log(replica))
            .content()
            .contains(
                older.crash(replica).isPresent()
                    ? "the log has entries of format 6; run a newer release"
                    : "these rows have format 6, and the caller reads up to"));
    stop(replica);
  }

  private void checkEnds(Node replica, LocalCluster build, String message) {
    build.start(replica);
    eventually(() -> assertThat(build.crash(replica)).isPresent());
    assertThat(build.layout().log(replica)).content().contains(message);
    stop(replica);
  }

  /** The command would refuse this by itself, so the call is made without it. */
  private static void checkTheLeaderRefuses(CustodyClient client, Node replica, String reason) {
    var request = FinalizeRequest.getDefaultInstance();
    assertThatThrownBy(() -> await(client.finalizeSite(replica.site(), request)))
        .hasMessageContaining("replica %d %s", replica.number(), reason);
  }
}
