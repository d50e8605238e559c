package custody.cli.ledger;

import custody.api.Shards;
import custody.cli.Failure;
import custody.cli.Home;
import custody.cli.output.Output;
import custody.server.offsite.OffsiteLocation;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/**
 * {@code custody ledger init-offsite}. It calls no replica, so it can run before any has started.
 */
@Command(
    name = "init-offsite",
    description = "Make an empty off-site log for each shard of the sink that has none there.",
    footer =
        "%nRun it once, as the replicas' user, where the storage is mounted. Then start every replica"
            + " of the sink with --set offsite=LOG. Never run it from a start-up script: a new log"
            + " cannot show that the sink was restored from a backup.")
final class InitOffsiteCommand implements Runnable {
  @Parameters(
      paramLabel = "LOG",
      description =
          "A directory on another site's storage, which all the sink's replicas mount, or s3://BUCKET[/PREFIX]?region=REGION[&endpoint=URL].")
  String location = "";

  @Mixin Home home = new Home();
  @Mixin Output output = new Output();

  private record Made(String directory, List<String> shards) {}

  @Override
  public void run() {
    OffsiteLocation root = OffsiteLocation.parse(location);
    if (root.directory() != null && !Files.isDirectory(root.directory())) {
      throw Failure.badInput("%s is not a directory. Mount the storage there first", root);
    }
    var made = new ArrayList<String>();
    for (var shard : Shards.sinksIn(FederationFile.read(home.federationFile()))) {
      try {
        if (root.initialize(shard.getName())) {
          made.add(shard.getName());
        }
      } catch (IOException e) {
        throw Failure.failed("cannot make the log of %s in %s: %s", shard.getName(), root, e);
      }
    }
    if (made.isEmpty()) {
      throw Failure.badInput("%s has a log for every shard already. Nothing was changed", root);
    }
    output.say(
        new Made(root.toString(), made),
        "Made an empty off-site log for %s. Start each replica with --set %s"
            .formatted(
                String.join(", ", made),
                root.directory() == null ? "'offsite=" + root + "'" : "offsite=" + root));
  }
}
