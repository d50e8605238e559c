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
import custody.core.offsite.LogCheck;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that the off-site log has a backup, from which its entries can be replayed. It keeps
 * checking those files, and takes a new backup if one is lost or damaged. Shipping goes on
 * meanwhile, since copying a big ledger takes hours.
 */
final class Backups {
  private static final int RETRY_MS = 10_000;
  private static final int CHECK_MS = 2000;

  private record InUse(Backup backup, LogCheck check) {}

  private final SinkState shard;
  private final String site;
  private final Offsite offsite;
  private final BackupFiles files;
  private final LogFiles log;
  private final Host host;
  private final Consumer<Runnable> afterShipped;

  /** The log that the other fields are about. A backup to any other stops. */
  private volatile ByteString logId = ByteString.EMPTY;

  private boolean hasLooked;
  private @Nullable InUse inUse;
  private @Nullable Backup useless;
  private boolean working;
  private boolean isWriting;
  private long nextMs;

  /** It stays until the log has a backup that has passed a check. */
  private String problem = "";

  Backups(SinkState shard, Offsite offsite, Host host, Consumer<Runnable> afterShipped) {
    this.shard = shard;
    this.site = shard.shard().site();
    this.offsite = offsite;
    this.files = new BackupFiles(offsite.storage());
    this.log = new LogFiles(offsite.storage());
    this.host = host;
    this.afterShipped = afterShipped;
    nextMs = host.monotonicMs();
  }

  void describe(OffsiteInfo.Builder info) {
    info.setBackupProblem(problem);
    if (inUse != null && logId.equals(shard.ledger().outbox().logId())) {
      info.setBackupTimeMs(inUse.backup().manifest().getTimeMs());
    }
  }

  /** Call it only while the shard serves, and ships to its log, which ends with this file. */
  void flush(long lastFile) {
    ByteString current = shard.ledger().outbox().logId();
    if (!current.equals(logId)) {
      logId = current;
      hasLooked = working = isWriting = false;
      inUse = null;
      nextMs = host.monotonicMs();
    }
    if (working || host.monotonicMs() < nextMs) {
      return;
    }
    if (inUse != null) {
      InUse checked = inUse;
      run(() -> checked.check().step(lastFile), flaw -> onChecked(checked.backup(), flaw));
    } else if (hasLooked) {
      backUp(current);
    } else {
      this.<@Nullable Backup>run(files::inUse, this::onFound);
    }
  }

  /** Whether a backup has begun, and has neither failed nor become whole. */
  boolean isWriting() {
    return isWriting;
  }

  /** Stops a backup that is being written. */
  void close() {
    logId = ByteString.EMPTY;
  }

  /** Whatever comes of work on a log that has since been replaced is dropped. */
  private <T extends @Nullable Object> void run(Offsite.Work<T> work, Consumer<T> done) {
    ByteString ofLog = logId;
    working = true;
    offsite.run(
        work,
        result -> onEnded(ofLog, () -> done.accept(result)),
        reason -> onEnded(ofLog, () -> onFailed(reason)));
  }

  private void onEnded(ByteString ofLog, Runnable next) {
    if (ofLog.equals(logId)) {
      working = false;
      next.run();
    }
  }

  private void onFound(@Nullable Backup backup) {
    hasLooked = true;
    isWriting = false;
    if (backup != null && !backup.equals(useless)) {
      inUse =
          new InUse(backup, new LogCheck(offsite.storage(), site, logId, backup, host.wallMs()));
    } else if (problem.isEmpty()) {
      problem = "its backup is not whole yet";
    }
  }

  private void onChecked(Backup backup, String flaw) {
    if (flaw.isEmpty()) {
      problem = "";
      nextMs = host.monotonicMs() + CHECK_MS;
    } else {
      problem = flaw + ", so the shard is taking a new backup";
      // Storage that spoils every file must not be filled with backups at full speed.
      nextMs = host.monotonicMs() + (useless == null ? 0 : RETRY_MS);
      useless = backup;
      inUse = null;
    }
  }

  private void onFailed(String reason) {
    hasLooked = isWriting = false;
    problem = reason;
    nextMs = host.monotonicMs() + (inUse == null ? RETRY_MS : CHECK_MS);
  }

  private void backUp(ByteString toLog) {
    Store.Copy rows = shard.ledger().store().copy();
    if (rows == null) {
      return;
    }
    isWriting = true;
    BackupManifest about =
        BackupManifest.newBuilder()
            .setTimeMs(host.wallMs())
            .setLogId(shard.format().has(6) ? toLog : ByteString.EMPTY)
            .build();
    run(
        () -> {
          BackupFiles.Writer writer = files.start();
          return orDiscard(writer, toLog, () -> write(rows, writer, about, toLog));
        },
        writer -> finishOnceShipped(writer, toLog));
  }

  /** A backup must not count before the log has reached it, or no replay could follow it. */
  private void finishOnceShipped(BackupFiles.Writer writer, ByteString toLog) {
    Offsite.Work<Backup> finish =
        () -> {
          log.requireId(site, toLog);
          return orDiscard(writer, toLog, writer::finish);
        };
    working = true;
    afterShipped.accept(() -> onEnded(toLog, () -> run(finish, this::onFound)));
  }

  private BackupFiles.Writer write(
      Store.Copy rows, BackupFiles.Writer writer, BackupManifest about, ByteString toLog)
      throws IOException {
    BackupManifest.Builder manifest = writer.manifest().mergeFrom(about);
    rows.forEach((key, value) -> {
      if (!toLog.equals(logId)) {
        throw new IOException("the term has ended, or the log has been replaced");
      } else if (key.equals(History.END)) {
        manifest.setPosition(HistoryRow.parseFrom(value).getPosition());
      } else if (key.equals(Outbox.STATE)) {
        manifest.setNextFile(OffsiteRow.parseFrom(value).getShipped().getFile() + 1);
      }
      writer.add(key, value);
    });
    return writer;
  }

  private <T> T orDiscard(BackupFiles.Writer writer, ByteString toLog, Offsite.Work<T> work)
      throws IOException {
    try {
      return work.run();
    } catch (IOException | UncheckedIOException e) {
      // Another log has parts of the same names.
      log.requireId(site, toLog);
      writer.discard();
      throw e;
    }
  }
}
