package custody.cli.local;

import static custody.client.CustodyClient.await;
import static java.util.stream.Collectors.joining;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.Payment;
import custody.api.Protection;
import custody.api.ZoneInfo;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.evidence.Timeline;
import custody.cli.output.Output;
import custody.cli.output.Style;
import custody.cli.zone.DrainWatch;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import custody.client.audit.AuditReport;
import custody.client.audit.Auditor;
import custody.drill.Await;
import custody.drill.ClusterPlan;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.drill.proxy.Fault;
import custody.drill.proxy.LinkSettings;
import custody.drill.proxy.Network;
import custody.keys.Rotation;
import custody.lineage.StandbyNote;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The demo's story. Each claim that it prints is first read from the cluster, or checked. */
final class Demo {
  static final ClusterPlan PLAN = ClusterPlan.ofZones(3).withJobs(1000, 1);

  private static final int JOBS = 600;
  private static final int STATE_BYTES = 256;
  private static final int STEP_MS = 3000;
  private static final int ROUND_TRIP_MS = 40;
  private static final int DRAIN_PER_MINUTE = 12_000;
  private static final Duration CUT = Duration.ofSeconds(2);
  private static final Duration POLL = Duration.ofMillis(50);

  private final LocalCluster cluster;
  private final Network network;
  private final CustodyClient client;
  private final List<String> jobs =
      IntStream.rangeClosed(1, JOBS).mapToObj("pay-%03d"::formatted).toList();
  private final String traveller = jobs.getFirst();
  private final long startNanos = System.nanoTime();
  private int chapter;

  Demo(LocalCluster cluster, Network network) {
    this.cluster = cluster;
    this.network = network;
    this.client =
        CustodyClient.open(
            cluster.layout().federationFile(),
            PLAN.siteNames().stream()
                .map(site -> cluster.layout().credentials(site, Caller.Role.OPERATOR))
                .toArray(Path[]::new));
  }

  void run() {
    try (client) {
      start();
      createJobs();
      moveOne();
      moveThroughACut();
      drainWhileTheLeaderDies();
      verifyLineages();
      destroyAZone();
      checkLedger();
    }
    System.out.printf(
        "%n%s in %s. For a cluster that stays, run `custody up`.%n",
        Style.GREEN.on("Every check passed"), since(startNanos));
  }

  private void start() {
    heading(
        "Start three zones and a sink: %d processes, with fsync and mutual TLS"
            .formatted(cluster.nodes().size()));
    var link = new LinkSettings(ROUND_TRIP_MS, 0, 0, 0, 0);
    network.setLink("z01", "z02", link);
    network.setLink("z01", "z03", link);
    network.setLink("z02", "z03", link);
    cluster.startAll();
    cluster.awaitReady();
    say("Up in %s. The zones are %d ms apart.".formatted(since(startNanos), ROUND_TRIP_MS));
  }

  private void createJobs() {
    heading("Create %d jobs in z01, each paying every %d seconds".formatted(JOBS, STEP_MS / 1000));
    jobs.stream()
        .map(job -> client.create("z01", job, SettlementJob.KIND, Map.of(), initialState(job)))
        .toList()
        .forEach(CustodyClient::await);
    awaitRunning();
    say(holdings());
  }

  private void moveOne() {
    heading("Move %s to z02".formatted(traveller));
    long start = System.nanoTime();
    MoveReply reply = done(client.move(traveller, "z02", "demo"));
    say(
        "Done in %s. z02 holds epoch %d, and the sink has ended epoch %d."
            .formatted(since(start), reply.getEpoch(), reply.getEpoch() - 1));
  }

  private void moveThroughACut() {
    heading("Cut the link between z02 and z03, and move %s across it".formatted(traveller));
    List<Fault> cut = List.of(network.cut("z02", "z03"), network.cut("z03", "z02"));
    CompletableFuture<MoveReply> move = client.move(traveller, "z03", "across a cut link");
    Uninterruptibles.sleepUninterruptibly(CUT);
    say(
        await(client.zone("z02").jobWithoutSink(traveller)).getStatus() == JobInfo.Status.SEALED
            ? "It is sealed, and runs nowhere. No timeout gives it back: only z03 may decide."
            : "z02 noticed the silence before sealing, so the job still runs there.");
    cut.forEach(Fault::heal);
    long healed = System.nanoTime();
    MoveReply reply = await(move);
    say(
        "The link heals. %s later the move is %s: %s holds epoch %d."
            .formatted(
                since(healed), Text.words(reply.getOutcome()), reply.getZone(), reply.getEpoch()));
  }

  private void drainWhileTheLeaderDies() {
    heading("Drain z01, and kill its leader on the way");
    ZoneClient zone = client.zone("z01");
    Node leader = cluster.leader("z01");
    DrainInfo drain =
        await(
            zone.startDrain(
                DrainPlan.newBuilder()
                    .setId("maintenance")
                    .setPerMinute(DRAIN_PER_MINUTE)
                    .setReason("maintenance")
                    .build()));
    var killing =
        CompletableFuture.supplyAsync(
            () -> killPartWay(leader, zone, drain), Thread::startVirtualThread);
    if (new DrainWatch("z01", zone, new Output()).follow(drain) != Exit.OK) {
      throw Failure.failed("the drain left jobs behind");
    }
    say(
        "%s got SIGKILL after %s, and %s became the leader."
            .formatted(leader, Text.count(await(killing), "move"), cluster.leader("z01")));
    awaitRunning();
    say(holdings());
  }

  private long killPartWay(Node leader, ZoneClient zone, DrainInfo drain) {
    long moved =
        Await.value(
            client.timeout(),
            POLL,
            () ->
                Optional.of(await(zone.drain(drain.getPlan().getId())).getMoved())
                    .filter(count -> count >= JOBS / 3),
            "the drain to get under way");
    cluster.kill(leader);
    return moved;
  }

  private void verifyLineages() {
    heading("Verify the signed history of %s, and then of every job".formatted(traveller));
    var auditor = new Auditor(client::call, cluster.federation(), client.timeout());
    Timeline.print(auditor.lineage(traveller));
    AuditReport report = auditor.audit(null, (_, _) -> {});
    if (report.verdict() != AuditReport.Verdict.PASSED || report.jobs() != JOBS) {
      throw Failure.failed("the audit did not pass: %s", report);
    }
    say(
        "All %d chains verify, %s in all, and each job has one holder."
            .formatted(report.jobs(), Text.count(report.records(), "record")));
  }

  private void destroyAZone() {
    heading("Copy the jobs of z02 to z03, and then destroy z02");
    ZoneClient zone = client.zone("z02");
    StandbyNote note = Rotation.signStandbyNote(cluster.layout().site("z02"), 1, List.of("z03"), 0);
    var _ = await(zone.setStandbys(note.note()));
    Protection protection =
        Await.value(
            client.timeout(),
            POLL,
            () ->
                Optional.of(await(zone.info()).getProtection())
                    .filter(it -> it.getKnownToSink() && it.getWaitingJobs() == 0),
            "every job of z02 to be copied");
    cluster.nodes("z02").forEach(cluster::kill);
    cluster.nodes("z02").stream().filter(Node::isReplica).forEach(cluster::wipe);
    say(
        "z03 has copies of %s. The processes of z02 are killed, and its disks erased."
            .formatted(Text.count(protection.getProtectedJobs(), "job")));
    long ordered = System.nanoTime();
    client.sink().takeover("z02", _ -> {}).order();
    Await.until(
        client.timeout(),
        POLL,
        () ->
            Optional.of("z03 to run every job")
                .filter(_ -> await(client.zone("z03").info()).getRunning() != JOBS));
    say(
        "The sink's operator orders a takeover. %s later z03 runs all %d jobs."
            .formatted(since(ordered), JOBS));
  }

  private void checkLedger() {
    heading("Recompute every job's payments, and compare them with the ledger");
    Map<String, List<Payment>> ledger =
        Await.value(
            client.timeout(),
            Duration.ofMillis(500),
            () ->
                Optional.of(
                        client.sink().payments("").collect(Collectors.groupingBy(Payment::getJob)))
                    .filter(Demo::hasPaidSinceMoving),
            "every job to pay from its new zone");
    ledger.forEach((job, payments) -> PaymentCheck.check(initialState(job), payments));
    say(
        "%s: none doubled, none missing, and every job has paid from its new zone."
            .formatted(
                Text.count(ledger.values().stream().mapToLong(List::size).sum(), "payment")));
  }

  private static boolean hasPaidSinceMoving(Map<String, List<Payment>> ledger) {
    return ledger.size() == JOBS
        && ledger.values().stream().allMatch(paid -> paid.getLast().getZone().equals("z03"));
  }

  private void awaitRunning() {
    Await.until(
        client.timeout(),
        POLL,
        () ->
            Optional.of("every job to run")
                .filter(_ -> zones().mapToLong(ZoneInfo::getRunning).sum() != JOBS));
  }

  private String holdings() {
    return zones()
        .map(zone -> zone.getSite().getName() + " runs " + zone.getRunning())
        .collect(joining(", ", "", "."));
  }

  private Stream<ZoneInfo> zones() {
    return PLAN.zoneNames().stream().map(zone -> await(client.zone(zone).info()));
  }

  private static MoveReply done(CompletableFuture<MoveReply> move) {
    MoveReply reply = await(move);
    if (reply.getOutcome() != MoveReply.Outcome.DONE) {
      throw Failure.failed(
          "the move ended as \"%s\": %s", Text.words(reply.getOutcome()), reply.getDetail());
    }
    return reply;
  }

  private static ByteString initialState(String job) {
    return SettlementJob.initialState(job, STATE_BYTES, STEP_MS);
  }

  private void heading(String text) {
    chapter++;
    System.out.println((chapter > 1 ? "\n" : "") + Style.BOLD.on(chapter + ". " + text));
  }

  private static void say(String text) {
    System.out.println(text);
  }

  private static String since(long nanos) {
    return Text.duration(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos));
  }
}
