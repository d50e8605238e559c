package custody.cli;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import com.google.common.util.concurrent.Uninterruptibles;
import custody.client.worker.Jobs;
import custody.client.worker.Worker;
import custody.client.worker.WorkerConfig;
import custody.drill.ClusterLayout;
import custody.drill.ClusterPlan;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.Node;
import custody.server.Server;
import custody.server.ServerConfig;
import custody.transport.Route;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/**
 * The JVM's training run for its ahead-of-time cache: a small cluster inside this one process, and
 * the usual commands against it. The launcher runs it, and names the directory.
 */
final class WarmUp {
  private static final String COMMANDS =
      """
      job create first --zone z01 --label tier=gold --every 100ms
      job import JOBS --zone z01 --every 100ms
      policy set z02 --enter kind!='none'
      move first --to z02
      job show first
      job show first --json
      job list --csv
      drain z01 --dry-run
      drain z01
      transfers
      status
      status z01
      lineage show first
      lineage export first --out EXPORT
      verify EXPORT
      audit
      job retire first
      job show nobody
      job show --help\
      """;

  private static final Duration LIMIT = Duration.ofMinutes(2);

  private WarmUp() {}

  public static void main(String[] args) throws Exception {
    Logging.forPeople();
    Thread.startVirtualThread(() -> {
      Uninterruptibles.sleepUninterruptibly(LIMIT);
      Runtime.getRuntime().halt(Exit.NO_ANSWER);
    });
    Path home = Path.of(args[0]);
    try (var cluster =
        LocalCluster.create(home, ClusterPlan.ofZones(2), Launcher.likeThisProcess())) {
      for (Node node : cluster.nodes()) {
        start(node, cluster.layout());
      }
      cluster.awaitReady();
      runCommands(home);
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
              new WorkerConfig(layout.home(node), layout.federationFile()), Jobs.load(List.of()));
    }
  }

  private static void runCommands(Path home) throws IOException {
    String rows = IntStream.range(0, 500).mapToObj(i -> "job-" + i + "\n").collect(joining());
    Map<String, Path> files =
        Map.of(
            "JOBS",
            Files.writeString(home.resolve("jobs.csv"), "job\n" + rows),
            "EXPORT",
            home.resolve("export"));
    for (String command : COMMANDS.lines().toList()) {
      var _ =
          Main.run(
              Splitter.on(' ')
                  .splitToStream(command + " --home")
                  .map(word ->
                      word.equals("--home")
                          ? "--home=" + home
                          : Objects.toString(files.get(word), word))
                  .toArray(String[]::new));
    }
  }
}
