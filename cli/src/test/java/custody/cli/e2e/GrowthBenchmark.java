package custody.cli.e2e;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.Quantiles;
import custody.api.ReplicaInfo;
import custody.client.CustodyClient;
import custody.drill.Await;
import custody.drill.Footprint;
import custody.drill.LocalCluster;
import custody.drill.Node;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Drains 50,000 jobs to and fro between two zones, and reports on the cluster after each number of
 * moves that is given as an argument. The replicas of z01 and the sink have a local cluster's JVM
 * flags, and those of z02 have the launcher's. Only z02's third is ever restarted, so the memory of
 * the others is that of processes that have seen every move. A heap's size swings with each
 * collection, so memory is read after every drain since the last report.
 */
final class GrowthBenchmark {
  private static final int JOBS = 50_000;
  private static final int TRICKLE_PER_SECOND = 200;
  private static final int TRICKLE_MOVES = 2000;
  private static final int RESTARTS = 3;
  private static final Node RESTARTED = Node.replica("z02", 3);

  private final Cluster cluster;
  private final LocalCluster local;
  private final Map<Node, Custody.Running> launched = new HashMap<>();
  private final ListMultimap<Node, Long> residentMib = ArrayListMultimap.create();

  private GrowthBenchmark(Cluster cluster, LocalCluster local) {
    this.cluster = cluster;
    this.local = local;
  }

  public static void main(String[] args) throws IOException {
    try (Cluster cluster = Cluster.up("--zones", 2);
        LocalCluster local = cluster.processes();
        CustodyClient client = cluster.client()) {
      new GrowthBenchmark(cluster, local).run(client, List.of(args));
    }
  }

  private void run(CustodyClient client, List<String> goals) {
    for (Node replica : replicas("z02")) {
      local.kill(replica);
      launch(replica);
    }
    var shuttle = new Shuttle(client, JOBS);
    readMemory();
    report("holding the jobs in z01");
    for (String goal : goals) {
      long movesBefore = shuttle.moves();
      long cpuUsBefore = cpuUs();
      do {
        shuttle.drain();
        readMemory();
      } while (shuttle.moves() < Long.parseLong(goal));
      long cpuUsPerMove = (cpuUs() - cpuUsBefore) / (shuttle.moves() - movesBefore);
      report("after %,d moves, at %,d us of CPU each".formatted(shuttle.moves(), cpuUsPerMove));
      System.out.println(
          "  handoff, ms: " + shuttle.trickle(TRICKLE_PER_SECOND, TRICKLE_MOVES, () -> false));
      for (int restart = 0; restart < RESTARTS; restart++) {
        timeRestart();
      }
    }
  }

  private void readMemory() {
    local.nodes().forEach(node -> residentMib.put(node, Footprint.rss(process(node)) >> 20));
  }

  private void report(String when) {
    System.out.println(when + ":");
    for (Node node : local.nodes()) {
      System.out.printf(
          "  %-15s %-8s %,5.0f MiB resident at the median, %,5d at its peak, %,d bytes on disk%n",
          node,
          node.isReplica() ? local.describe(node).map(it -> it.getRole().name()).orElse("") : "",
          Quantiles.median().compute(residentMib.removeAll(node)),
          Footprint.peakRss(process(node)) >> 20,
          Footprint.bytesIn(local.layout().data(node).toFile()));
    }
  }

  private void timeRestart() {
    var _ = launched.get(RESTARTED).process().destroyForcibly().onExit().join();
    long startNanos = System.nanoTime();
    launch(RESTARTED);
    System.out.printf(
        "  restart after SIGKILL: %,d ms, %,d ms of CPU%n",
        (System.nanoTime() - startNanos) / 1_000_000, Footprint.cpuUs(process(RESTARTED)) / 1000);
  }

  /** Returns once it may vote, and has applied all that the others had when it started. */
  private void launch(Node replica) {
    long applied =
        replicas(replica.site()).stream()
            .filter(other -> !other.equals(replica))
            .flatMap(other -> local.describe(other).stream())
            .mapToLong(ReplicaInfo::getAppliedIndex)
            .max()
            .orElseThrow();
    launched.put(replica, cluster.serve("node", replica.toString()));
    var _ =
        Await.value(
            Duration.ofMinutes(5),
            Duration.ofMillis(20),
            () ->
                local
                    .describe(replica)
                    .filter(info -> info.getRole() != ReplicaInfo.Role.WAITING)
                    .filter(info -> info.getAppliedIndex() >= applied),
            replica + " did not rejoin");
  }

  private long cpuUs() {
    return local.nodes().stream().map(this::process).mapToLong(Footprint::cpuUs).sum();
  }

  private List<Node> replicas(String site) {
    return local.nodes(site).stream().filter(Node::isReplica).toList();
  }

  private ProcessHandle process(Node node) {
    Custody.Running running = launched.get(node);
    return running == null ? local.process(node).orElseThrow() : running.process().toHandle();
  }
}
