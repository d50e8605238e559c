package custody.server.offsite;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Ints;
import custody.api.Marks;
import custody.api.RecoveryInfo;
import custody.core.log.OffsiteFile;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import custody.core.offsite.Storage;
import custody.core.sink.Shard;
import custody.core.sink.restore.LogClaim;
import custody.core.sink.restore.Rebuild;
import custody.keys.SiteKeys;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Durable;
import custody.replication.rows.OfflineRows;
import custody.server.RebuiltRows;
import custody.server.SinkSettings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a replica that {@code ledger recover} made its first data, from the off-site log. */
public final class RecoveredData {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveredData.class);
  private static final int LOG_EVERY_SECONDS = 5;

  private final Storage storage;
  private final Shard shard;
  private final Stopwatch sinceLogged = Stopwatch.createStarted();

  private RecoveredData(Storage storage, Shard shard) {
    this.storage = storage;
    this.shard = shard;
  }

  /** Does nothing for any other replica. If it is interrupted, the next start begins again. */
  public static void loadIfNew(Path data, String site, SinkSettings settings) {
    Path marker = data.resolve(SiteKeys.RECOVERING);
    if (!Files.exists(marker)) {
      return;
    } else if (settings.offsite() == null) {
      throw new IllegalArgumentException(
          "this replica gets its data from the off-site log; start it with --set offsite=LOG");
    }
    Storage storage = settings.offsite().storage(site);
    try (var directory = new DataDirectory(data)) {
      Integer recovery = Ints.tryParse(Files.readString(marker).strip());
      if (recovery != null && !Files.exists(directory.replica())) {
        new RecoveredData(storage, Shard.named(site))
            .load(recovery, data.resolve("rebuilding"), directory);
      }
      Durable.delete(marker);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot recover from the off-site log at %s: %s".formatted(storage, Offsite.reasonOf(e)),
          e);
    }
  }

  private void load(int recovery, Path scratch, DataDirectory directory) throws IOException {
    var log = new LogFiles(storage);
    var _ = log.id(shard.site());
    OffsiteFile last = log.last();
    if (last == null || Marks.recovery(last.getMark()) < recovery) {
      throw new IOException("`custody ledger recover` claimed another log than this one");
    }
    RecoveryInfo claim = LogClaim.in(last);
    if (claim == null || claim.getNumber() != recovery) {
      LOG.info(
          "The off-site log has gone on since this recovery began, so the data must come from the other replicas");
      return;
    }
    IOException failure = new IOException("it has no backup");
    for (Backup backup : new BackupFiles(storage).all()) {
      LOG.info("Rebuilding {} from backup {} at {}", shard.site(), backup.number(), storage);
      try (var rows = new OfflineRows(scratch)) {
        var rebuild = new Rebuild(storage, shard, new RebuiltRows(rows, this::onProgress));
        var totals = rebuild.run(backup, last.getEnd().getPosition()).ledger().totals();
        rows.giveTo(directory);
        LOG.info("Rebuilt {} jobs and {} payments", totals.getJobs(), totals.getPayments());
        return;
      } catch (IOException e) {
        LOG.warn("Backup {} cannot be used: {}", backup.number(), Offsite.reasonOf(e));
        failure = e;
      }
    }
    throw failure;
  }

  private void onProgress(long files, long ofFiles) {
    if (sinceLogged.elapsed().toSeconds() >= LOG_EVERY_SECONDS) {
      sinceLogged.reset().start();
      LOG.info("Read {} of {} files of the off-site log", files, ofFiles);
    }
  }
}
