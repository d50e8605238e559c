package custody.server.offsite;

import static java.util.Objects.requireNonNull;

import custody.core.offsite.BackupComparison;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.Storage;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import custody.core.sink.restore.LogClaim;
import custody.core.sink.restore.Rebuild;
import custody.replication.rows.OfflineRows;
import custody.server.RebuiltRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The proof that a recovery would take the log, and that one backup and the log after it lead to
 * the very rows of the next backup.
 */
public record BackupCheck(String shard, long fromBackup, long toBackup, long rows, long payments) {
  /**
   * Fails unless they do.
   *
   * @param number of the later backup
   * @param timeMs when the shard says that it took that one
   * @param scratch a directory to build the rows in, which is then deleted
   */
  public static BackupCheck run(
      Storage storage,
      String shard,
      String rootKey,
      long number,
      long timeMs,
      Path scratch,
      BiConsumer<Long, Long> progress)
      throws IOException {
    BackupCheck compared = compare(storage, shard, number, timeMs, scratch, progress);
    new LogClaim(storage, shard, Thread::startVirtualThread).check(rootKey);
    return compared;
  }

  static BackupCheck compare(
      Storage storage,
      String shard,
      long number,
      long timeMs,
      Path scratch,
      BiConsumer<Long, Long> progress)
      throws IOException {
    var files = new BackupFiles(storage);
    List<Backup> pair = files.all().stream().filter(it -> it.number() <= number).limit(2).toList();
    if (pair.isEmpty() || pair.getFirst().manifest().getTimeMs() != timeMs) {
      throw new IOException(
          "it lacks the backup that the shard has just taken, so it is not the shard's log");
    } else if (pair.size() < 2) {
      throw new IOException("it has no backup before the newest. Run this again");
    }
    Backup live = pair.getFirst();
    try (var disk = new OfflineRows(scratch)) {
      var target = new RebuiltRows(disk, progress);
      SinkState rebuilt =
          new Rebuild(storage, Shard.named(shard), target)
              .run(pair.getLast(), live.manifest().getPosition());
      disk.flush();
      long rows =
          new BackupComparison(files.parts(live, target.readers()), disk::onlyGrows)
              .requireSame(requireNonNull(target.rows().copy()));
      long payments = rebuilt.ledger().totals().getPayments();
      return new BackupCheck(shard, pair.getLast().number(), live.number(), rows, payments);
    }
  }
}
