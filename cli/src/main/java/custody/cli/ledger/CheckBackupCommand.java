package custody.cli.ledger;

import custody.api.OffsiteInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.cli.output.ProgressBar;
import custody.client.CustodyClient;
import custody.client.ShardClient;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import custody.core.offsite.Storage;
import custody.server.offsite.BackupCheck;
import custody.server.offsite.OffsiteLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody ledger check-backup}. Needs the certificate of the sink's operator. */
@Command(
    name = "check-backup",
    description = "Check that each shard's backup and off-site log rebuild its live rows.",
    footer =
        "%nIt has the shard take a new backup. It then rebuilds the rows on this machine from the"
            + " backup before and the log, as a recovery would, and compares the two byte for byte.")
final class CheckBackupCommand implements Runnable {
  @Parameters(paramLabel = "LOG", description = "As in the replicas' setting offsite.")
  String location = "";

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description = "Has room for one replica's data meanwhile. Default: the temporary directory.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  @Override
  public void run() {
    if (!Files.isDirectory(scratch)) {
      throw Failure.badInput("%s is not a directory", scratch);
    }
    try (CustodyClient client = connection.open()) {
      Sites.each(
          client.directory().shards().sites(),
          shard ->
              check(
                  client.sink().shard(shard), Sites.site(client.directory(), shard).getRootKey()));
    }
  }

  private void check(ShardClient shard, String rootKey) {
    Storage storage = OffsiteLocation.parse(location).storage(shard.name());
    BackupCheck check;
    try (var progress = new ProgressBar("Rebuilding " + shard.name(), 0)) {
      var _ = new LogFiles(storage).id(shard.name());
      OffsiteInfo log = BackupCommand.backUp(shard);
      check =
          BackupCheck.run(
              storage,
              shard.name(),
              rootKey,
              log.getBackup(),
              log.getBackupTimeMs(),
              Files.createTempDirectory(scratch, "custody-rows"),
              (done, total) -> progress.update(done, total, "files"));
    } catch (IOException e) {
      throw Failure.failed(
          "the off-site log at %s fails the check: %s", storage, Offsite.reasonOf(e));
    }
    output.say(
        check,
        "Backup %d and the log after it rebuild the live rows of %s: %s, with %s."
            .formatted(
                check.fromBackup(),
                shard.name(),
                Text.count(check.rows(), "row"),
                Text.count(check.payments(), "payment")));
  }
}
