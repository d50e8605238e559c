package custody.cli.local;

import custody.cli.Errors;
import custody.cli.Failure;
import custody.cli.HomeDirectory;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.drill.Directories;
import custody.drill.Launcher;
import custody.drill.LocalCluster;
import custody.replication.disk.DataDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody down}. */
@Command(name = "down", description = "Stop the cluster that `up` started.")
public final class DownCommand implements Runnable {
  @Mixin HomeDirectory home;
  @Mixin Output output;

  @Option(names = "--delete", description = "Also erase the home directory: jobs, ledger and keys.")
  boolean delete;

  private record Stopped(long processes, boolean deleted) {}

  @Override
  public void run() {
    long running = 0;
    if (LocalCluster.exists(home.directory())) {
      try (var cluster = LocalCluster.open(home.directory(), Launcher.likeThisProcess())) {
        running = cluster.nodes().stream().filter(cluster::isRunning).count();
        cluster.stopAll();
      }
    } else if (!LocalCluster.isUnfinished(home.directory())) {
      throw Failure.badInput(
          "%s holds no cluster made by `custody up`. Name its directory with --home",
          home.directory());
    }
    if (delete) {
      erase();
    } else {
      mentionOtherReplicas();
    }
    output.say(
        new Stopped(running, delete),
        "Stopped %d processes. %s"
            .formatted(
                running, delete ? "The data is erased." : "`custody up` resumes from their data."));
  }

  private void mentionOtherReplicas() {
    try {
      checkNoReplicaRuns(home.directory().toRealPath());
    } catch (IOException e) {
      System.err.println(
          "A replica that was started by hand may still run: "
              + Text.printable(Errors.messageOf(e)));
    }
  }

  private void erase() {
    Path directory;
    try {
      // Neither a search nor a deletion follows a link.
      directory = home.directory().toRealPath();
      checkNoReplicaRuns(directory);
    } catch (IOException e) {
      throw Failure.failed("Nothing was erased: %s", Errors.messageOf(e));
    }
    Directories.delete(directory);
    if (Files.isSymbolicLink(home.directory())) {
      // A link to nothing would keep `up` from making the directory again.
      Directories.createEmpty(directory);
    }
  }

  /** A replica that was started by hand is not `up`'s to stop, and must not lose its disk. */
  private static void checkNoReplicaRuns(Path directory) throws IOException {
    try (Stream<Path> locks = Files.find(directory, 4, (path, _) -> path.endsWith("data/lock"))) {
      for (Path lock : locks.toList()) {
        new DataDirectory(lock.resolveSibling("")).close();
      }
    }
  }
}
