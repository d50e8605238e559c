package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.OffsiteInfo;
import custody.core.Host;
import custody.core.Store;
import custody.core.log.BackupManifest;
import custody.core.log.HistoryRow;
import custody.core.log.OffsiteEnd;
import custody.core.log.OffsiteRow;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that the off-site log has a recent backup, from which its entries can be replayed, and
 * deletes what no recovery needs. Shipping goes on meanwhile, since copying a big ledger takes
 * hours.
 *
 * <p>It keeps checking that every file which a recovery would read is there. If one is missing, it
 * says so and takes a new backup, which needs none of them.
 */
final class Backups {
  private static final int RETRY_MS = 10_000;
  private static final int CHECK_MS = 60_000;

  /** The older one serves if the newer turns out to be damaged. */
  private static final int KEPT = 2;

  /** So little of the log is replayed in seconds. */
  private static final long LEAST_LOG_BYTES = 256 << 20;

  /** The newest backup, and a missing file that a recovery from it would need. */
  private record Found(@Nullable Backup backup, @Nullable String missing) {}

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
  private long nextCheckMs;
  private long requestedAfter;
  private String failure = "";

  /** The file for want of which there is no backup. */
  private @Nullable String missing;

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
    info.setBackupEveryMs(offsite.backupEveryMs());
    info.setBackupProblem(failure).setMissingFile(missing == null ? "" : missing);
    if (newest != null && logId.equals(shard.ledger().outbox().logId())) {
      info.setBackupTimeMs(newest.manifest().getTimeMs())
          .setBackup(newest.number())
          .setBackupAgeMs(ageMs(newest));
    }
  }

  void requestAfter(long number) {
    requestedAfter = newest == null ? 0 : Math.min(number, newest.number());
  }

  /** Call it only while the shard serves, and ships to its log. */
  void flush(OffsiteEnd log) {
    if (working || host.monotonicMs() < nextMs) {
      return;
    }
    ByteString current = shard.ledger().outbox().logId();
    if (!current.equals(logId) || host.monotonicMs() >= nextCheckMs) {
      working = true;
      nextCheckMs = host.monotonicMs() + CHECK_MS;
      offsite.run(
          () -> checkAndTrim(log.getFile()), found -> onFound(current, found), this::onFailed);
    } else if (newest == null || isOutdated(newest, log)) {
      backUp(current);
    }
  }

  /** Stops a backup that is being written. */
  void close() {
    closed = true;
  }

  /** The rule on sizes keeps a recovery's replay about as short as its loading of the backup. */
  private boolean isOutdated(Backup backup, OffsiteEnd log) {
    long bytesSince = log.getBytes() - backup.manifest().getLogBytes();
    return backup.number() <= requestedAfter
        || ageMs(backup) >= offsite.backupEveryMs()
        || bytesSince >= Math.max(LEAST_LOG_BYTES, backup.manifest().getRowBytes() / 2);
  }

  /** A backup that a wrong clock dated in the future is replaced as soon as an old one. */
  private long ageMs(Backup backup) {
    return Math.abs(host.wallMs() - backup.manifest().getTimeMs());
  }

  private Found checkAndTrim(long lastFile) throws IOException {
    List<Backup> kept = files.all().stream().limit(KEPT).toList();
    if (kept.isEmpty()) {
      return new Found(null, null);
    }
    Backup backup = kept.getFirst();
    String lost = files.findMissing(backup, lastFile);
    if (lost == null) {
      long needed = kept.stream().mapToLong(it -> it.manifest().getNextFile()).min().orElseThrow();
      files.deleteBefore(kept.getLast().number());
      // The newest file counts only while the one before it is there.
      new LogFiles(offsite.storage()).deleteBefore(Math.min(needed, lastFile - 1), () -> !closed);
    }
    return new Found(backup, lost);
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
                    () -> finish(writer, toLog), made -> onMade(toLog, made), this::onFailed)),
        this::onFailed);
  }

  private BackupFiles.Writer write(Store.Copy rows, long timeMs) throws IOException {
    BackupFiles.Writer writer = files.start();
    BackupManifest.Builder manifest = writer.manifest().setTimeMs(timeMs);
    rows.forEach((key, value) -> {
      if (closed) {
        throw new IOException("the term has ended");
      } else if (key.equals(History.END)) {
        HistoryRow history = HistoryRow.parseFrom(value);
        manifest.setPosition(history.getPosition()).setMarksKey(history.getKey());
      } else if (key.equals(Outbox.STATE)) {
        OffsiteEnd shipped = OffsiteRow.parseFrom(value).getShipped();
        manifest.setNextFile(shipped.getFile() + 1).setLogBytes(shipped.getBytes());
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

  private void onMade(ByteString inLog, Backup backup) {
    onFound(inLog, new Found(backup, null));
    nextCheckMs = host.monotonicMs();
  }

  private void onFound(ByteString ofLog, Found found) {
    working = false;
    logId = ofLog;
    missing = found.missing();
    newest = missing == null ? found.backup() : null;
    failure = "";
  }

  private void onFailed(String reason) {
    working = false;
    logId = ByteString.EMPTY;
    failure = reason;
    nextMs = host.monotonicMs() + RETRY_MS;
  }
}
