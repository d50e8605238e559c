package custody.cli.e2e;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.client.CustodyClient;
import custody.drill.Footprint;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.check.Spread;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Offers z01 a multiple of the rate at which it drains, in an open loop, and then a trickle. Every
 * call is timed from when it was due. `lab/benchmarks/overload` runs it.
 */
final class OverloadBenchmark {
  private static final int JOBS = 150_000;
  private static final int CALM_SECONDS = 12;
  private static final int CALM_PER_SECOND = 500;
  private static final long PROMISED_US = 500_000;

  private record Sample(long dueUs, long lagUs, long tookUs, boolean isRefused) {}

  private final CustodyClient client;
  private final Queue<JobInfo> atHome = new ConcurrentLinkedQueue<>();
  private final Queue<Sample> samples = new ConcurrentLinkedQueue<>();
  private final Queue<Object> surprises = new ConcurrentLinkedQueue<>();
  private final Semaphore ended = new Semaphore(0);
  private final long startNanos;
  private int offered;

  private OverloadBenchmark(CustodyClient client) {
    this.client = client;
    client.zone("z01").jobs(Map.of()).forEach(atHome::add);
    startNanos = System.nanoTime();
  }

  /** Takes the cores for this process, which leaves the cluster's; the multiples; and seconds. */
  public static void main(String[] args) throws IOException, InterruptedException {
    try (Cluster cluster = Cluster.up("--zones", 2);
        LocalCluster local = cluster.processes();
        CustodyClient client = cluster.client()) {
      Map<Node, Custody.Running> servers = relaunch(cluster, local);
      String pid = Long.toString(ProcessHandle.current().pid());
      var pin = new ProcessBuilder("taskset", "-acp", args[0], pid);
      if (pin.redirectOutput(ProcessBuilder.Redirect.DISCARD).start().waitFor() != 0) {
        throw new IllegalArgumentException("cannot run on cores " + args[0]);
      }
      var shuttle = new Shuttle(client, JOBS);
      shuttle.drain();
      long beganNanos = System.nanoTime();
      shuttle.drain();
      long capacity = SECONDS.toNanos(JOBS) / (System.nanoTime() - beganNanos);
      System.out.printf("A drain moves %,d a second.%n", capacity);

      ProcessHandle leader = requireNonNull(servers.get(local.leader("z01"))).process().toHandle();
      long mibBefore = Footprint.rss(leader) >> 20;
      for (String multiple : Splitter.on(',').split(args[1])) {
        long perSecond = Math.round(capacity * Double.parseDouble(multiple));
        new OverloadBenchmark(client).run(perSecond, Integer.parseInt(args[2]));
        // This brings every job home again.
        shuttle.drain();
        shuttle.drain();
      }
      System.out.printf(
          "The leader's memory: %d MiB before, %d after%n", mibBefore, Footprint.rss(leader) >> 20);
    }
  }

  /** Gives every process the launcher's JVM flags, as in a deployment. */
  private static Map<Node, Custody.Running> relaunch(Cluster cluster, LocalCluster local) {
    local.stopAll();
    var servers = new HashMap<Node, Custody.Running>();
    for (Node node : local.nodes()) {
      String command = node.isOfSink() ? "sink" : node.isReplica() ? "node" : "worker";
      servers.put(node, cluster.serve(command, local.layout().home(node).toString()));
    }
    local.awaitReady();
    return servers;
  }

  private void run(long perSecond, int seconds) {
    offer(0, seconds, perSecond);
    offer(seconds, seconds + CALM_SECONDS, CALM_PER_SECOND);
    ended.acquireUninterruptibly(offered);
    if (!surprises.isEmpty()) {
      throw new IllegalStateException(surprises.size() + " calls ended as " + surprises.peek());
    }
    System.out.println("By the second in which they were due: count, p50, p99 and slowest in ms");
    for (int second = 0; second < seconds + CALM_SECONDS; second++) {
      report("%6d".formatted(second), second, second + 1);
    }
    report(" flood", 0, seconds);
    report("  late", seconds / 2, seconds);
    // The first second is left out, since it fills the pipeline.
    long done =
        samples.stream()
            .filter(sample -> !sample.isRefused())
            .mapToLong(sample -> sample.dueUs() + sample.tookUs())
            .filter(
                endedUs -> endedUs >= SECONDS.toMicros(1) && endedUs < SECONDS.toMicros(seconds))
            .count();
    System.out.printf(
        "Offered %,d a second, and did %,d%n", perSecond, done / Math.max(1, seconds - 1));
    long lastBadUs =
        samples.stream()
            .filter(sample -> sample.isRefused() || sample.tookUs() > PROMISED_US)
            .mapToLong(Sample::dueUs)
            .max()
            .orElse(0);
    System.out.printf(
        "Every move was taken, and done within 500 ms, from %.1f s after the flood%n",
        Math.max(0, lastBadUs / 1e6 - seconds));
    System.out.println(
        "This program's own lag: "
            + format(Spread.ofMicros(samples.stream().mapToLong(Sample::lagUs))));
  }

  private void offer(int fromSecond, int toSecond, long perSecond) {
    for (long index = 0; index < (toSecond - fromSecond) * perSecond; index++) {
      long dueUs = SECONDS.toMicros(fromSecond) + SECONDS.toMicros(index) / perSecond;
      while (nowUs() < dueUs) {
        Uninterruptibles.sleepUninterruptibly(1, MILLISECONDS);
      }
      JobInfo job = atHome.poll();
      if (job == null) {
        throw new IllegalStateException("the jobs ran out: use fewer cores, or fewer seconds");
      }
      move(job, dueUs);
    }
  }

  private void move(JobInfo job, long dueUs) {
    var move =
        MoveRequest.newBuilder()
            .setJob(job.getJob())
            .setEpoch(job.getEpoch())
            .setTo("z02")
            .setRequestId("flood-" + startNanos + "-" + ++offered);
    long lagUs = nowUs() - dueUs;
    var _ =
        client
            .exchange("z01", Request.newBuilder().setMove(move).build(), Duration.ofMinutes(2))
            .whenComplete((reply, failure) -> {
              if (failure == null && isRefusal(reply)) {
                samples.add(new Sample(dueUs, lagUs, nowUs() - dueUs, true));
                atHome.add(job);
              } else if (failure == null
                  && reply.getMove().getOutcome() == MoveReply.Outcome.DONE) {
                samples.add(new Sample(dueUs, lagUs, nowUs() - dueUs, false));
              } else {
                surprises.add(failure == null ? reply : failure);
              }
              ended.release();
            });
  }

  private static boolean isRefusal(Reply reply) {
    return reply.getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED;
  }

  private void report(String label, int fromSecond, int toSecond) {
    Predicate<Sample> isDue =
        it -> it.dueUs() >= SECONDS.toMicros(fromSecond) && it.dueUs() < SECONDS.toMicros(toSecond);
    System.out.printf(
        "%s  done %s   refused %s%n",
        label, took(isDue.and(it -> !it.isRefused())), took(isDue.and(Sample::isRefused)));
  }

  private String took(Predicate<Sample> which) {
    return format(Spread.ofMicros(samples.stream().filter(which).mapToLong(Sample::tookUs)));
  }

  private static String format(Spread spread) {
    return "%,9d %6.0f %6.0f %6.0f"
        .formatted(spread.count(), spread.p50(), spread.p99(), spread.max());
  }

  private long nowUs() {
    return (System.nanoTime() - startNanos) / 1000;
  }
}
