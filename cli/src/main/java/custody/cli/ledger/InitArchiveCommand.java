package custody.cli.ledger;

import custody.api.Shards;
import custody.api.Site;
import custody.cli.Failure;
import custody.cli.Home;
import custody.cli.output.Output;
import custody.server.archive.ArchiveStore;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code custody ledger init-archive}. No replica can tell a new directory from a mount point. */
@Command(
    name = "init-archive",
    description = "Make an empty archive for each shard of the sink that has none in a directory.",
    footer =
        "%nRun it once, as the replicas' user, where the storage is mounted. Then start every replica"
            + " of the sink with --set archive=DIR. A bucket, or the off-site log's directory, needs"
            + " no such step.")
final class InitArchiveCommand implements Runnable {
  @Parameters(paramLabel = "DIR", description = "A directory that all the sink's replicas mount.")
  Path directory = Path.of("");

  @Mixin Home home = new Home();
  @Mixin Output output = new Output();

  private record Made(String directory, List<String> shards) {}

  @Override
  public void run() {
    Path root = directory.toAbsolutePath().normalize();
    if (!Files.isDirectory(root)) {
      throw Failure.badInput("%s is not a directory. Mount the storage there first", root);
    }
    List<String> shards =
        Shards.sinksIn(FederationFile.read(home.federationFile())).stream()
            .map(Site::getName)
            .toList();
    for (String shard : shards) {
      try {
        ArchiveStore.inDirectory(root, shard, /* holdsLog= */ false).create();
      } catch (IOException e) {
        throw Failure.failed("cannot make the archive of %s in %s: %s", shard, root, e);
      }
    }
    output.say(
        new Made(root.toString(), shards),
        "%s has an archive for %s. Start each replica with --set 'archive=%1$s'"
            .formatted(root, String.join(", ", shards)));
  }
}
