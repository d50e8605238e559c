package custody.cli.e2e;

import static custody.client.CustodyClient.await;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;

import custody.api.Limits;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.MoveTimes;
import custody.api.Request;
import custody.client.CustodyClient;
import custody.client.audit.Auditor;
import custody.client.audit.Lineage;
import custody.drill.ClusterPlan;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/**
 * Measures what reads and big states add to small moves between z01 and z02, on real processes
 * whose jobs pay once a minute. The arguments are the numbers of zones, jobs, runs and moves a
 * second, and then the loads to put beside them in turn. With "changed-big-states", each big job
 * pays between its moves, so its sender must log a new state.
 */
final class QueriesBenchmark {
  private static final int ROVERS = 50;
  private static final int HOPS = 1000;
  private static final int SHUTTLES = 5000;
  private static final int BIG_JOBS = 5;
  private static final int STEP_MS = 60_000;
  private static final int PHASE_SECONDS = 15;

  private final Cluster cluster;
  private final CustodyClient client;
  private final int perSecond;
  private int moves;
  private int bigMoves;

  private record Handoff(long ms, MoveTimes times) {}

  private QueriesBenchmark(Cluster cluster, CustodyClient client, int perSecond) {
    this.perSecond = perSecond;
    this.cluster = cluster;
    this.client = client;
  }

  public static void main(String[] args) throws IOException {
    int zones = Integer.parseInt(args[0]);
    try (Cluster cluster = Cluster.up("--zones", zones);
        CustodyClient operator = cluster.client();
        CustodyClient reader = cluster.client()) {
      restartWithTheLaunchersFlags(cluster);
      var benchmark = new QueriesBenchmark(cluster, operator, Integer.parseInt(args[3]));
      Map<String, Supplier<String>> loads =
          Map.of(
              "nothing", QueriesBenchmark::idle,
              "big-states", benchmark::bigStates,
              "changed-big-states", benchmark::bigStates,
              "lineages", () -> lineages(new Auditor(reader)),
              "audit", () -> cluster.ok("audit").out().lines().findFirst().orElse(""),
              "departures", benchmark::departures);
      List<String> chosen = List.of(args).subList(4, args.length);
      benchmark.populate(
          zones,
          Integer.parseInt(args[1]),
          chosen.contains("lineages") ? ROVERS : 0,
          chosen.contains("changed-big-states") ? BIG_JOBS * 900 : STEP_MS);
      benchmark.beside("warm-up", QueriesBenchmark::idle);
      for (int run = 0; run < Integer.parseInt(args[2]); run++) {
        chosen.forEach(name -> benchmark.beside(name, requireNonNull(loads.get(name), name)));
      }
    }
  }

  private static void restartWithTheLaunchersFlags(Cluster cluster) {
    cluster.ok("down");
    try (LocalCluster local = cluster.processes()) {
      for (Node node : local.nodes()) {
        String command = node.isOfSink() ? "sink" : node.isReplica() ? "node" : "worker";
        var _ = cluster.serve(command, local.layout().home(node).toString());
      }
      local.awaitReady();
    }
  }

  private void populate(int zones, int jobs, int rovers, int bigStepMs) {
    String[] route =
        IntStream.rangeClosed(0, HOPS).mapToObj(hop -> zone(hop, 2)).toArray(String[]::new);
    each(rovers, rover -> Journeys.travel(client, "rover-" + rover, "", route));
    each(SHUTTLES, shuttle -> create("z01", "shuttle-" + shuttle, 256, STEP_MS));
    each(BIG_JOBS, big -> create("z01", "big-" + big, Limits.STATE_BYTES, bigStepMs));
    // Scattered, as real ids are, so that a page of jobs is spread over every zone's whole tree.
    each(
        jobs,
        job ->
            create(zone(job, zones), "job-" + Integer.toHexString(job * 0x9E3779B1), 256, STEP_MS));
  }

  private void create(String zone, String job, int stateBytes, int stepMs) {
    var state = SettlementJob.initialState(job, stateBytes, stepMs);
    var _ = await(client.create(zone, job, SettlementJob.KIND, Map.of(), state));
  }

  /** Moves are timed from when they were due. */
  private void beside(String name, Supplier<String> reads) {
    System.err.println("Beginning " + name);
    long beganNanos = System.nanoTime();
    var read = CompletableFuture.supplyAsync(reads, Thread::startVirtualThread);
    var handoffs = new ArrayList<CompletableFuture<Handoff>>();
    for (long due = beganNanos; !read.isDone(); due += SECONDS.toNanos(1) / perSecond) {
      LockSupport.parkNanos(due - System.nanoTime());
      handoffs.add(move("shuttle-", moves++, SHUTTLES, due));
    }
    double seconds = (System.nanoTime() - beganNanos) / 1e9;
    List<Handoff> sorted =
        handoffs.stream().map(CompletableFuture::join).sorted(comparingLong(Handoff::ms)).toList();
    List<Handoff> slowest = sorted.subList(sorted.size() * 99 / 100, sorted.size());
    System.out.printf(
        "beside %s, for %.1f s: p50 %d ms, p99 %d ms. %s%n  The slowest hundredth: %s%n",
        name,
        seconds,
        sorted.get(sorted.size() / 2).ms(),
        slowest.getFirst().ms(),
        read.join(),
        meanTimes(slowest));
  }

  private static String meanTimes(List<Handoff> handoffs) {
    return MoveTimes.getDescriptor().getFields().stream()
        .map(field ->
            field.getName()
                + " "
                + handoffs.stream().mapToInt(it -> (int) it.times().getField(field)).sum()
                    / handoffs.size())
        .collect(joining(", "));
  }

  /** Takes a number of jobs in turn, back and forth. */
  private CompletableFuture<Handoff> move(String prefix, int turn, int jobs, long dueNanos) {
    int lap = turn / jobs;
    var move =
        MoveRequest.newBuilder()
            .setJob(prefix + turn % jobs)
            .setEpoch(lap + 1L)
            .setTo(zone(lap + 1, 2))
            .setRequestId("lap-" + lap);
    return client
        .call(zone(lap, 2), Request.newBuilder().setMove(move).build())
        .thenApply(reply -> {
          if (reply.getMove().getOutcome() != MoveReply.Outcome.DONE) {
            throw new IllegalStateException(move.getJob() + " did not move: " + reply);
          }
          return new Handoff(
              (System.nanoTime() - dueNanos) / 1_000_000, reply.getMove().getTimes());
        });
  }

  private String bigStates() {
    var handoffs = new ArrayList<Handoff>();
    long beganNanos = System.nanoTime();
    for (int second = 1; second <= PHASE_SECONDS; second++) {
      handoffs.add(move("big-", bigMoves++, BIG_JOBS, System.nanoTime()).join());
      LockSupport.parkNanos(beganNanos + SECONDS.toNanos(second) - System.nanoTime());
    }
    handoffs.sort(comparingLong(Handoff::ms));
    return "They took %d ms at the median: %s"
        .formatted(handoffs.get(handoffs.size() / 2).ms(), meanTimes(handoffs));
  }

  private static String idle() {
    new CompletableFuture<>().completeOnTimeout("", PHASE_SECONDS, SECONDS).join();
    return "";
  }

  private static String lineages(Auditor auditor) {
    var took = new ArrayList<CompletableFuture<Long>>();
    long beganNanos = System.nanoTime();
    for (int i = 0; i < 10 * PHASE_SECONDS; i++) {
      long due = beganNanos + MILLISECONDS.toNanos(100L * i);
      String job = "rover-" + i % ROVERS;
      LockSupport.parkNanos(due - System.nanoTime());
      took.add(
          CompletableFuture.supplyAsync(
              () -> {
                if (auditor.lineage(job).status() != Lineage.Status.VERIFIED) {
                  throw new IllegalStateException(job + " was not verified");
                }
                return (System.nanoTime() - due) / 1_000_000;
              },
              Thread::startVirtualThread));
    }
    List<Long> ms = took.stream().map(CompletableFuture::join).sorted().toList();
    return "A lineage took " + ms.get(ms.size() / 2) + " ms at the median";
  }

  private String departures() {
    Instant until = Instant.now().minusSeconds(2);
    String sender = zone((moves - 5 * perSecond / 2) / SHUTTLES, 2);
    var result =
        cluster.ok(
            "lineage",
            "departures",
            sender,
            "--csv",
            "--from",
            until.minusSeconds(1),
            "--until",
            until);
    return result.out().lines().count() + " lines for one second";
  }

  private static void each(int count, IntConsumer action) {
    IntStream.range(0, count)
        .boxed()
        .gather(
            Gatherers.mapConcurrent(
                8000,
                number -> {
                  action.accept(number);
                  return number;
                }))
        .forEach(_ -> {});
  }

  private static String zone(int number, int zones) {
    return ClusterPlan.zoneName(1 + number % zones);
  }
}
