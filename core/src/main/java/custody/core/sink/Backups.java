package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.OffsiteInfo;
import custody.core.Host;
import custody.core.Store;
import custody.core.log.BackupManifest;
import custody.core.log.HistoryRow;
import custody.core.log.OffsiteRow;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that the off-site log has a backup, from which its entries can be replayed. Shipping
 * goes on meanwhile, since copying a big ledger takes hours.
 */
final class Backups {
  private static final int RETRY_MS = 10_000;

  private final SinkState shard;
  private final Offsite offsite;
  private final BackupFiles files;
  private final Host host;
  private final Consumer<Runnable> afterShipped;

  /** The log that {@link #newest} was looked for in. */
  private ByteString logId = ByteString.EMPTY;

  private @Nullable Backup newest;
  private boolean working;
  private long nextMs;
  private String problem = "";
  private volatile boolean closed;

  Backups(SinkState shard, Offsite offsite, Host host, Consumer<Runnable> afterShipped) {
    this.shard = shard;
    this.offsite = offsite;
    this.files = new BackupFiles(offsite.storage());
    this.host = host;
    this.afterShipped = afterShipped;
    nextMs = host.monotonicMs();
  }

  void describe(OffsiteInfo.Builder info) {
    info.setBackupProblem(problem);
    if (newest != null && logId.equals(shard.ledger().outbox().logId())) {
      info.setBackupTimeMs(newest.manifest().getTimeMs());
    }
  }

  /** Call it only while the shard serves, and ships to its log. */
  void flush() {
    if (working || host.monotonicMs() < nextMs) {
      return;
    }
    ByteString current = shard.ledger().outbox().logId();
    if (!current.equals(logId)) {
      working = true;
      offsite.<@Nullable Backup>run(
          files::newest, found -> onNewest(current, found), this::onFailed);
    } else if (newest == null) {
      backUp(current);
    }
  }

  /** Stops a backup that is being written. */
  void close() {
    closed = true;
  }

  private void backUp(ByteString toLog) {
    Store.Copy rows = shard.ledger().store().copy();
    if (rows == null) {
      return;
    }
    working = true;
    long timeMs = host.wallMs();
    // A backup must not count before the log has reached it, or no replay could follow it.
    offsite.run(
        () -> write(rows, timeMs),
        writer ->
            afterShipped.accept(() ->
                offsite.run(
                    () -> finish(writer, toLog), made -> onNewest(toLog, made), this::onFailed)),
        this::onFailed);
  }

  private BackupFiles.Writer write(Store.Copy rows, long timeMs) throws IOException {
    BackupFiles.Writer writer = files.start();
    BackupManifest.Builder manifest = writer.manifest().setTimeMs(timeMs);
    rows.forEach((key, value) -> {
      if (closed) {
        throw new IOException("the term has ended");
      } else if (key.equals(History.END)) {
        manifest.setPosition(HistoryRow.parseFrom(value).getPosition());
      } else if (key.equals(Outbox.STATE)) {
        manifest.setNextFile(OffsiteRow.parseFrom(value).getShipped().getFile() + 1);
      }
      writer.add(key, value);
    });
    return writer;
  }

  private Backup finish(BackupFiles.Writer writer, ByteString toLog) throws IOException {
    if (!new LogFiles(offsite.storage()).id(shard.shard().site()).equals(toLog)) {
      throw new IOException("the log was replaced during the backup");
    }
    return writer.finish();
  }

  private void onNewest(ByteString ofLog, @Nullable Backup backup) {
    working = false;
    logId = ofLog;
    newest = backup;
    problem = "";
  }

  private void onFailed(String reason) {
    working = false;
    logId = ByteString.EMPTY;
    problem = reason;
    nextMs = host.monotonicMs() + RETRY_MS;
  }
}
