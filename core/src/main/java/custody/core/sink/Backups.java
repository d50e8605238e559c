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
import custody.core.offsite.LogCheck;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Offsite;
import java.io.IOException;
<<<<<<< HEAD
import java.io.UncheckedIOException;
=======
import java.util.List;
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
<<<<<<< HEAD
 * Sees to it that the off-site log has a backup, from which its entries can be replayed. It keeps
 * checking those files, and takes a new backup if one is lost or damaged. Shipping goes on
 * meanwhile, since copying a big ledger takes hours.
 */
final class Backups {
  private static final int RETRY_MS = 10_000;
  private static final int CHECK_MS = 2000;

  private record InUse(Backup backup, LogCheck check) {}
=======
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
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)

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
<<<<<<< HEAD

  /** It stays until the log has a backup that has passed a check. */
  private String problem = "";
=======
  private long nextCheckMs;
  private long requestedAfter;
  private String failure = "";

  /** The file for want of which there is no backup. */
  private @Nullable String missing;

  private volatile boolean closed;
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)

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
<<<<<<< HEAD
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
=======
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
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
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
<<<<<<< HEAD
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
=======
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
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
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
<<<<<<< HEAD
=======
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
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }
}
