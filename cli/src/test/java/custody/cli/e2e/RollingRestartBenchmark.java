package custody.cli.e2e;

import static custody.client.CustodyClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.client.CustodyClient;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.check.Spread;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Times 30,000 moves a minute from z01 to z02 while each site's replicas are restarted in turn:
 * first with SIGTERM, on which a leader hands over, and then with SIGKILL.
 */
final class RollingRestartBenchmark {
  private static final int JOBS = 50_000;
  private static final int PER_SECOND = 500;
  private static final Duration REST = Duration.ofSeconds(2);

  private RollingRestartBenchmark() {}

  public static void main(String[] args) throws IOException {
    try (Cluster cluster = Cluster.up("--zones", 2);
        LocalCluster local = cluster.processes();
        CustodyClient client = cluster.client()) {
      var shuttle = new Shuttle(client, JOBS);
      shuttle.drain();
      shuttle.drain();
      during(
          shuttle, "no restart", () -> Uninterruptibles.sleepUninterruptibly(REST.multipliedBy(5)));
      for (String site : local.plan().siteNames()) {
        during(shuttle, "SIGTERM in " + site, () -> roll(local, site, local::stop));
      }
      for (String site : local.plan().siteNames()) {
        during(shuttle, "SIGKILL in " + site, () -> roll(local, site, local::kill));
      }
      System.out.print(cluster.ok("audit").out());
    }
  }

  private static void during(Shuttle shuttle, String name, Runnable upset) {
    var upsetting = CompletableFuture.runAsync(upset, Thread::startVirtualThread);
    Spread handoff = shuttle.trickle(PER_SECOND, JOBS, upsetting::isDone);
    await(upsetting);
    System.out.println(name + ", handoff in ms: " + handoff);
    // Every round starts with all of the jobs in z01.
    shuttle.drain();
    shuttle.drain();
  }

  private static void roll(LocalCluster local, String site, Consumer<Node> end) {
    for (Node replica : local.nodes(site).stream().filter(Node::isReplica).toList()) {
      Uninterruptibles.sleepUninterruptibly(REST);
      System.out.println(
          "  ending " + replica + (replica.equals(local.leader(site)) ? ", the leader" : ""));
      end.accept(replica);
      local.start(replica);
      local.awaitReady();
    }
  }
}
