package custody.core.sink.shipping;

import com.google.protobuf.ByteString;
import custody.api.OffsiteInfo;
import custody.core.Feature;
import custody.core.Host;
import custody.core.Store;
import custody.core.log.OffsiteEnd;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.LogCheck;
import custody.core.offsite.Offsite;
import custody.core.offsite.Trimming;
import custody.core.sink.SinkState;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that one off-site log has a recent backup, from which its entries can be replayed. It
 * keeps checking those files, and takes a new backup if one is lost or damaged. After each backup
 * it trims the log. Shipping goes on meanwhile, since copying a big ledger takes hours.
 */
final class Backups {
  private static final int RETRY_MS = 10_000;
  private static final int CHECK_MS = 2000;

  /** So little of the log is replayed in seconds. */
  private static final long LEAST_LOG_BYTES = 256 << 20;

  private static final String TOO_OLD =
      "its backup is from before `custody finalize`, and a recovery needs the one that the shard is"
          + " taking now";

  private record InUse(Backup backup, LogCheck check) {}

  /** One kind of work on the storage. The kinds do not wait for each other. */
  private final class Lane {
    boolean isBusy;
    long nextMs = host.monotonicMs();

    boolean isFree() {
      return !isBusy && host.monotonicMs() >= nextMs;
    }

    void pause(int ms) {
      nextMs = host.monotonicMs() + ms;
    }

    <T extends @Nullable Object> void run(
        Offsite.Work<T> work, Consumer<T> done, Consumer<String> failed) {
      isBusy = true;
      offsite.run(
          work,
          result -> {
            isBusy = false;
            done.accept(result);
          },
          reason -> {
            isBusy = false;
            failed.accept(reason);
          });
    }
  }

  private final SinkState shard;
  private final Offsite offsite;
  private final Host host;
  private final Consumer<Runnable> afterShipped;
  private final ByteString logId;
  private final Trimming trimming;
  private final Lane checks;
  private final Lane trims;

  private boolean hasLooked;
  private @Nullable InUse inUse;
  private @Nullable Backup useless;
  private @Nullable BackupAttempt attempt;
  private long nextAttemptMs;
  private long requestedAfter;
  private @Nullable Backup trimmedFor;

  /** It stays until the log has a backup that has passed a check. */
  private String problem = "";

  /** Why the backup in use has not been replaced, though it is outdated. */
  private String attemptFailure = "";

  private long failedAttempts;
  private String trimFailure = "";

  /** For the log that the shard has now. It takes over the problem of the log before, if any. */
  Backups(
      SinkState shard,
      Offsite offsite,
      Host host,
      Consumer<Runnable> afterShipped,
      @Nullable Backups before) {
    this.shard = shard;
    this.offsite = offsite;
    this.host = host;
    this.afterShipped = afterShipped;
    logId = shard.ledger().outbox().logId();
    trimming = new Trimming(offsite.storage(), shard.shard().site(), logId);
    checks = new Lane();
    trims = new Lane();
    nextAttemptMs = host.monotonicMs();
    if (before != null) {
      problem = before.problem;
      before.close();
    }
  }

  /** Whether the shard still has the log that these are the backups of. */
  boolean areOfPresentLog() {
    return logId.equals(shard.ledger().outbox().logId());
  }

  void describe(OffsiteInfo.Builder info) {
    info.setBackupProblem(problem())
        .setFailedBackups(failedAttempts)
        .setUpkeepProblem(attemptFailure.isEmpty() ? trimFailure : attemptFailure);
    if (isScheduled()) {
      info.setBackupEveryMs(offsite.backupEveryMs());
    }
    if (inUse != null && areOfPresentLog()) {
      Backup backup = inUse.backup();
      info.setBackupTimeMs(backup.manifest().getTimeMs())
          .setBackup(backup.number())
          .setBackupAgeMs(ageMs(backup));
    }
  }

  private String problem() {
    boolean isTooOld = inUse != null && isScheduled() && !inUse.backup().allowsRecovery();
    return problem.isEmpty() && isTooOld ? TOO_OLD : problem;
  }

  void requestAfter(long number) {
    requestedAfter = inUse == null ? 0 : Math.min(number, inUse.backup().number());
  }

  /** Call it only while the shard serves, and ships to its log, which has this end. */
  void flush(OffsiteEnd end) {
    InUse present = inUse;
    if (present != null) {
      lookAfter(present, end);
    } else if (attempt != null || !checks.isFree()) {
      return;
    } else if (hasLooked) {
      backUp();
    } else {
      checks.<@Nullable Backup>run(
          new BackupFiles(offsite.storage())::inUse, this::onFound, this::onFailed);
    }
  }

  private void lookAfter(InUse present, OffsiteEnd end) {
    Backup backup = present.backup();
    if (checks.isFree()) {
      checks.run(
          () -> present.check().step(end.getFile()),
          flaw -> onChecked(present, flaw),
          this::onFailed);
    }
    if (attempt == null && host.monotonicMs() >= nextAttemptMs && isOutdated(backup, end)) {
      backUp();
    }
    if (isScheduled() && trims.isFree() && !backup.equals(trimmedFor)) {
      trims.run(
          () -> trimming.run(backup, end.getFile()),
          flaw -> onTrimmed(present, flaw),
          reason -> {
            trimFailure = "trimming has failed: " + reason;
            trims.pause(RETRY_MS);
          });
    }
  }

  /** Whether a backup has begun, and has neither failed nor become whole. */
  boolean isWriting() {
    return attempt != null;
  }

  /** Stops a backup that is being written, and trimming. */
  void close() {
    cancelAttempt();
    trimming.stop();
  }

  /** A log that 0.4.1 may still write is never trimmed, so backups would only pile up in it. */
  private boolean isScheduled() {
    return shard.format().has(Feature.SINK_RECOVERY);
  }

  /** The rule on sizes keeps a recovery's replay about as short as its loading of the backup. */
  private boolean isOutdated(Backup backup, OffsiteEnd end) {
    long bytesSince = end.getBytes() - backup.manifest().getLogBytes();
    boolean isDue =
        !backup.allowsRecovery()
            || ageMs(backup) >= offsite.backupEveryMs()
            || bytesSince >= Math.max(LEAST_LOG_BYTES, backup.manifest().getRowBytes() / 2);
    return backup.number() <= requestedAfter || (isScheduled() && isDue);
  }

  /** A backup that a wrong clock dated in the future is replaced as soon as an old one. */
  private long ageMs(Backup backup) {
    return Math.abs(host.wallMs() - backup.manifest().getTimeMs());
  }

  private void backUp() {
    Store.Copy rows = shard.ledger().store().copy();
    if (rows != null) {
      attempt = new BackupAttempt(shard, offsite, this::onMade, this::onAttemptFailed);
      attempt.start(rows, host.wallMs(), useless, afterShipped);
    }
  }

  private void cancelAttempt() {
    if (attempt != null) {
      attempt.cancel();
      attempt = null;
    }
    attemptFailure = "";
  }

  private void onMade(Backup backup) {
    attempt = null;
    attemptFailure = "";
    onFound(backup);
  }

  private void onAttemptFailed(String reason) {
    attempt = null;
    if (inUse == null) {
      onFailed(reason);
    } else {
      failedAttempts++;
      attemptFailure = "a new backup has failed: " + reason;
      nextAttemptMs = host.monotonicMs() + RETRY_MS;
    }
  }

  private void onFound(@Nullable Backup backup) {
    hasLooked = true;
    if (backup != null && !backup.equals(useless)) {
      String site = shard.shard().site();
      inUse =
          new InUse(backup, new LogCheck(offsite.storage(), site, logId, backup, host.wallMs()));
    } else if (problem.isEmpty()) {
      problem = "its backup is not whole yet";
    }
  }

  private void onChecked(InUse checked, String flaw) {
    if (!checked.equals(inUse)) {
      return;
    }
    if (flaw.isEmpty()) {
      problem = "";
      checks.pause(CHECK_MS);
    } else {
      problem = flaw + ", so the shard is taking a new backup";
      // Storage that spoils every file must not be filled with backups at full speed.
      checks.pause(useless == null ? 0 : RETRY_MS);
      useless = checked.backup();
      inUse = null;
      // One that began earlier may need the same file.
      cancelAttempt();
    }
  }

  private void onTrimmed(InUse checked, String flaw) {
    trimmedFor = checked.backup();
    trimFailure = "";
    if (!flaw.isEmpty()) {
      onChecked(checked, flaw);
    }
  }

  private void onFailed(String reason) {
    hasLooked = false;
    problem = reason;
    checks.pause(inUse == null ? RETRY_MS : CHECK_MS);
  }
}
