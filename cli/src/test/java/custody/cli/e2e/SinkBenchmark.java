package custody.cli.e2e;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.ArchivePaymentsReply;
import custody.api.Caller;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.client.CustodyClient;
import custody.client.ShardClient;
import custody.drill.ClusterLayout;
import custody.drill.ClusterPlan;
import custody.drill.LocalPostgres;
import custody.drill.Node;
import custody.drill.check.Spread;
import custody.keys.SiteKeys;
import custody.server.offsite.OffsiteLocation;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Loads a sink of three processes a shard, with the launcher's flags, from stand-ins for the zones.
 * Takes the launcher, an empty directory, the numbers of shards, zones and jobs, and then loads. A
 * number offers so many payments a second for 20 s, "wide" adds a GB of big ones, "archive"
 * archives them all, and each "drain", after those, moves the jobs of one more zone to the next.
 * "due" is a drain in which each also pays its first step. "outage" and "rebuild" recover a
 * follower beside 33,000 payments a second. With "database" among them, the sink feeds PostgreSQL.
 * With "offsite", it ships to an off-site log, and that word reports on the log so far.
 */
final class SinkBenchmark {
  private static final int SECONDS = 20;
  private static final int TICKS_PER_SECOND = 100;

  /** As a worker does, each zone pays four times a second. */
  private static final int TICKS_PER_BATCH = 25;

  private static final int RUNS_IN_FLIGHT = 32;

  private static final int DESIGN_RATE = 33_000;

  private final ClusterPlan plan;
  private final ClusterLayout layout;
  private final SinkProcesses replicas;
  private final List<StandInZone> zones = new ArrayList<>();
  private int drained;

  private SinkBenchmark(ClusterPlan plan, ClusterLayout layout, SinkProcesses replicas) {
    this.plan = plan;
    this.layout = layout;
    this.replicas = replicas;
  }

  public static void main(String[] args) throws IOException {
    var plan = ClusterPlan.ofZones(Integer.parseInt(args[3])).withShards(Integer.parseInt(args[2]));
    var layout = new ClusterLayout(Path.of(args[1]));
    List<String> loads = List.of(args).subList(5, args.length);
    var options = new ArrayList<>(List.of("--set=archive=" + archiveIn(layout)));
    try (var database = loads.contains("database") ? LocalPostgres.create() : null;
        var replicas = new SinkProcesses(args[0], layout, options)) {
      if (database != null) {
        options.add("--set=ledger=" + database.url("postgres"));
      }
      if (loads.contains("offsite")) {
        options.add("--set=offsite=" + layout.offsite());
        Files.createDirectories(layout.offsite());
        for (String shard : plan.shards().sites()) {
          var _ = OffsiteLocation.of(layout.offsite()).initialize(shard);
        }
      } else {
        options.add("--set=offsite=none");
      }
      new SinkBenchmark(plan, layout, replicas).run(Integer.parseInt(args[4]), loads);
    }
  }

  private void run(int jobs, List<String> loads) throws IOException {
    try {
      start(jobs);
      for (String load : loads) {
        switch (load) {
          case "database" -> printLag();
          case "offsite" -> printShipping();
          case "drain", "due" -> drain(jobs / plan.zones(), load.equals("due"));
          case "archive" -> archive();
          case "outage", "rebuild" -> recover(load.equals("rebuild"));
          case "wide" -> offer(DESIGN_RATE * 3 / 2, true);
          default -> offer(Integer.parseInt(load), false);
        }
      }
    } finally {
      zones.forEach(StandInZone::close);
    }
  }

  private void recover(boolean empty) {
    try (var client = operator()) {
      var recovery = CompletableFuture.runAsync(() -> replicas.recover(client.directory(), empty));
      while (!recovery.isDone()) {
        offer(DESIGN_RATE, false);
      }
      recovery.join();
    }
  }

  private void printLag() {
    try (var client = operator()) {
      SinkInfo info = CustodyClient.await(client.sink().shard(plan.shards().site(0)).info());
      System.out.printf(
          "The database lacks %,d of %,d payments%n",
          info.getPayments() - info.getDatabase().getSequence(), info.getPayments());
    }
  }

  /** Samples the lag beside the design's rate of payments. */
  private void printShipping() throws IOException {
    try (var client = operator()) {
      ShardClient shard = client.sink().shard(plan.shards().site(0));
      SinkInfo before = CustodyClient.await(shard.info());
      long mibBefore = mibIn(layout.offsite());
      var load = CompletableFuture.runAsync(() -> offer(DESIGN_RATE, false));
      var lagsUs = LongStream.builder();
      while (!load.isDone()) {
        lagsUs.add(1000 * CustodyClient.await(shard.info()).getOffsite().getLagMs());
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(37));
      }
      SinkInfo after = CustodyClient.await(shard.info());
      System.out.printf(
          "  shipped %,d payments in %d files of %d MiB; lag, ms: %s%n",
          after.getOffsite().getSequence() - before.getOffsite().getSequence(),
          after.getOffsite().getFiles() - before.getOffsite().getFiles(),
          mibIn(layout.offsite()) - mibBefore,
          Spread.ofMicros(lagsUs.build()));
    }
  }

  private CustodyClient operator() {
    return CustodyClient.open(
        layout.federationFile(), layout.credentials(plan.shards().site(0), Caller.Role.OPERATOR));
  }

  private void start(int jobs) throws IOException {
    List<String> sites = plan.siteNames().reversed();
    FederationFile.write(
        layout.federationFile(),
        FederationFile.of(
            IntStream.range(0, sites.size())
                .mapToObj(at -> found(layout, sites.get(at), at))
                .toList()));
    for (String shard : plan.shards().sites()) {
      Files.createDirectories(archiveIn(layout).resolve(shard));
    }
    plan.shards().sites().forEach(site -> plan.nodes(site).forEach(replicas::start));
    for (String name : plan.zoneNames()) {
      zones.add(new StandInZone(layout, name, jobs / plan.zones()));
    }
    long beganNanos = System.nanoTime();
    zones.stream()
        .map(zone -> CompletableFuture.runAsync(zone::createJobs, Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
    System.out.printf("Created %,d jobs in %.0f s%n", jobs, secondsSince(beganNanos));
  }

  /** Only the sink's ports are ever used. */
  private static Site found(ClusterLayout layout, String site, int index) {
    return SiteKeys.create(
        layout.site(site),
        site,
        IntStream.of(0, 2, 4).mapToObj(at -> "127.0.0.1:" + (14_000 + 6 * index + at)).toList());
  }

  private void offer(int perSecond, boolean wide) {
    var advances = new ArrayList<CompletableFuture<Long>>();
    var firstPayments = new ArrayList<CompletableFuture<Long>>();

    long cpuUsBefore = replicas.cpuUs();
    long beganNanos = System.nanoTime();
    long paid = 0;
    for (int tick = 0; tick < SECONDS * TICKS_PER_SECOND; tick++) {
      LockSupport.parkNanos(
          beganNanos + tick * 1_000_000_000L / TICKS_PER_SECOND - System.nanoTime());
      int shard = tick % plan.shards().count();
      advances.add(microsOf(zones.get(tick % zones.size()).probeAdvance(shard)));
      firstPayments.add(microsOf(zones.get(tick % zones.size()).probeFirstPayment(shard)));
      for (int zone = tick % TICKS_PER_BATCH; zone < zones.size(); zone += TICKS_PER_BATCH) {
        int due = perSecond / zones.size() * TICKS_PER_BATCH / TICKS_PER_SECOND;
        paid += zones.get(zone).pay(due, wide);
      }
    }
    zones.forEach(StandInZone::awaitPayments);
    System.out.printf(
        "Offered %,d a second, paid %,.0f, at %.1f us of CPU a payment a replica; resident MiB %s%n",
        perSecond,
        paid / secondsSince(beganNanos),
        (double) (replicas.cpuUs() - cpuUsBefore) / paid / plan.replicas(),
        replicas.residentMib());
    System.out.println("  advance, ms: " + spread(advances));
    System.out.println("  first payment, ms: " + spread(firstPayments));
  }

  /** CPU is read again after a pause, so that work which was put off counts. */
  private void drain(int jobs, boolean due) {
    var runs = zones.get(drained++).prepareDrain(zones.get(drained % zones.size()), due);
    var window = new Semaphore(RUNS_IN_FLIGHT);
    var calls = new ArrayList<CompletableFuture<?>>();
    long cpuUsBefore = replicas.cpuUs();
    long beganNanos = System.nanoTime();
    for (var run : runs) {
      window.acquireUninterruptibly();
      calls.add(run.get().whenComplete((_, _) -> window.release()));
    }
    calls.forEach(CompletableFuture::join);
    double seconds = secondsSince(beganNanos);
    long duringUs = replicas.cpuUs() - cpuUsBefore;
    Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(5));
    System.out.printf(
        "Drained %,d jobs in %.2f s, at %.1f us of CPU a move a replica, and %.1f by 5 s later%n",
        jobs,
        seconds,
        (double) duringUs / jobs / plan.replicas(),
        (double) (replicas.cpuUs() - cpuUsBefore) / jobs / plan.replicas());
  }

  /** Then watches the disk come back, and reads the archive through the sink. */
  private void archive() throws IOException {
    String site = plan.shards().site(0);
    Path rows = layout.home(Node.replica(site, 1)).resolve("data");
    try (var client = operator()) {
      ShardClient shard = client.sink().shard(site);
      long beganNanos = System.nanoTime();
      ArchivePaymentsReply reply;
      do {
        reply = CustodyClient.await(shard.archivePayments(Instant.now()));
      } while (reply.getNext() == ArchivePaymentsReply.Next.MORE);
      System.out.printf(
          "Archived %,d payments in %.1f s, to %d MiB%n",
          reply.getArchived(), secondsSince(beganNanos), mibIn(archiveIn(layout)));
      beganNanos = System.nanoTime();
      long read = shard.paymentsAfter(0).count();
      System.out.printf("  read %,d back in %.1f s%n", read, secondsSince(beganNanos));
    }
    for (int minute = 0; minute <= 5; minute++) {
      System.out.printf("  after %d min a replica has %d MiB%n", minute, mibIn(rows));
      Uninterruptibles.sleepUninterruptibly(Duration.ofMinutes(minute < 5 ? 1 : 0));
    }
  }

  private static Path archiveIn(ClusterLayout layout) {
    return layout.federationFile().toAbsolutePath().resolveSibling("archive");
  }

  private static long mibIn(Path directory) throws IOException {
    try (var paths = Files.walk(directory)) {
      return paths.mapToLong(path -> path.toFile().length()).sum() >> 20;
    }
  }

  private static CompletableFuture<Long> microsOf(CompletableFuture<?> call) {
    long sentNanos = System.nanoTime();
    return call.thenApply(_ -> (System.nanoTime() - sentNanos) / 1000);
  }

  private static Spread spread(List<CompletableFuture<Long>> micros) {
    return Spread.ofMicros(micros.stream().mapToLong(CompletableFuture::join));
  }

  private static double secondsSince(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
