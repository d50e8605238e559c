package custody.cli.ledger;

import static custody.client.CustodyClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.OffsiteInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.ShardClient;
import java.time.Duration;
import java.util.function.LongFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code custody ledger backup}. Needs the certificate of the sink's operator. */
@Command(
    name = "backup",
    description = "Have each shard back up to its off-site log now, and wait until it has.",
    footer =
        "%nShards also back up by themselves, and keep their two newest backups. If you stop this"
            + " command, the backup goes on.")
final class BackupCommand implements Runnable {
  private static final Duration POLL = Duration.ofMillis(200);

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  private record Taken(String shard, long backup, long timeMs) {}

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      Sites.each(
          client.directory().shards().sites(),
          shard -> {
            OffsiteInfo log = backUp(client.sink().shard(shard));
            output.say(
                new Taken(shard, log.getBackup(), log.getBackupTimeMs()),
                "%s has taken backup %d, of %s."
                    .formatted(shard, log.getBackup(), Text.time(log.getBackupTimeMs())));
          });
    }
  }

  /** Returns once the shard has finished another backup. Each call asks again, for a new leader. */
  static OffsiteInfo backUp(ShardClient shard) {
    return backUp(shard.name(), before -> await(shard.backUpAfter(before)));
  }

  static OffsiteInfo backUp(String shard, LongFunction<OffsiteInfo> askForOneAfter) {
    long before = 0;
    long failuresBefore = Long.MAX_VALUE;
    while (true) {
      OffsiteInfo log = askForOneAfter.apply(before);
      // A new leader says 0 until it has looked for the newest backup.
      before = before == 0 ? log.getBackup() : before;
      String problem = log.getProblem().isEmpty() ? log.getBackupProblem() : log.getProblem();
      if (problem.isEmpty() && log.getFailedBackups() > failuresBefore) {
        problem = log.getUpkeepProblem();
      }
      failuresBefore = log.getFailedBackups();
      if (log.getBackup() > before) {
        return log;
      } else if (!problem.isEmpty()) {
        throw Failure.failed("%s cannot back up to its off-site log: %s", shard, problem);
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
    }
  }
}
