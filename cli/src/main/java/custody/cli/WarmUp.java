package custody.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.client.worker.Worker;
import custody.client.worker.WorkerConfig;
import custody.drill.ClusterLayout;
import custody.drill.ClusterPlan;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.drill.job.SettlementJob;
import custody.server.Server;
import custody.server.ServerConfig;
import custody.transport.Route;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * The JVM's training run for the servers' ahead-of-time cache: a small cluster inside this one
 * process. The launcher runs it with a directory, and then the command line of a {@link Rehearsal}.
 */
final class WarmUp {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  private WarmUp() {}

  public static void main(String[] args) throws Exception {
    new Preload("node").await();
    Thread.startVirtualThread(() -> {
      Uninterruptibles.sleepUninterruptibly(LIMIT);
      ProcessHandle.current().children().forEach(ProcessHandle::destroyForcibly);
      Runtime.getRuntime().halt(Exit.NO_ANSWER);
    });
    Path home = Path.of(args[0]);
    try (var cluster =
        LocalCluster.create(home, ClusterPlan.ofZones(2), Launcher.likeThisProcess())) {
      for (Node node : cluster.nodes()) {
        start(node, cluster.layout());
      }
      cluster.awaitReady();
      var rehearsal = new ProcessBuilder(List.of(args).subList(1, args.length)).inheritIO();
      var _ = rehearsal.start().waitFor();
      var _ = Main.run("status", "--home=" + home);
    }
    Logging.asJsonLines("warm-up");
    LoggerFactory.getLogger(WarmUp.class).info("Done");
    System.exit(Main.run("--help"));
  }

  private static void start(Node node, ClusterLayout layout) throws Exception {
    if (node.isReplica()) {
      var _ =
          Server.start(
              new ServerConfig(layout.home(node), layout.federationFile(), Map.of(), Route.DIRECT));
    } else {
      var _ =
          Worker.start(
              new WorkerConfig(layout.home(node), layout.federationFile()),
              List.of(new SettlementJob()));
    }
  }
}
