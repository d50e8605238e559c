package custody.cli.local;

import custody.drill.Directories;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.drill.proxy.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code custody demo}. */
@Command(
    name = "demo",
    description = "Watch paying jobs move between zones, through a cut link and a killed leader.")
public final class DemoCommand implements Runnable {
  private volatile boolean hasFailed;

  @Override
  public void run() {
    Path directory = temporaryDirectory();
    try (var cluster =
            LocalCluster.create(directory, Demo.PLAN, Launcher.likeThisProcess().shortLived());
        var network = new Network(cluster.federation(), Map.of(), Set.of(), 0)) {
      // A hook runs on Ctrl-C too.
      Runtime.getRuntime().addShutdownHook(new Thread(() -> erase(cluster)));
      cluster.routeBy(node -> network.route(node.site(), node.name(), false));
      new Demo(cluster, network).run();
    } catch (RuntimeException e) {
      hasFailed = true;
      throw e;
    }
  }

  private static Path temporaryDirectory() {
    try {
      return Files.createTempDirectory("custody-demo");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A failure's message points to the logs, so those then stay. */
  private void erase(LocalCluster cluster) {
    // After Ctrl-C, stopping the processes makes the demo fail too.
    boolean keepsLogs = hasFailed;
    cluster.stopAll();
    if (!keepsLogs) {
      Directories.delete(cluster.layout().directory());
      return;
    }
    try (Stream<Path> files = Files.list(cluster.layout().directory())) {
      files.filter(file -> !file.equals(cluster.layout().logs())).forEach(Directories::delete);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
