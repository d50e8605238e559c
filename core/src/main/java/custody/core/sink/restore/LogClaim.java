package custody.core.sink.restore;

import com.google.protobuf.ByteString;
import custody.api.Marks;
import custody.api.RecoveryInfo;
import custody.core.Committed;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.Command;
import custody.core.log.OffsiteEnd;
import custody.core.log.OffsiteFile;
import custody.core.log.RecoveryChange;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.InOrder;
import custody.core.offsite.LogCheck;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Storage;
import custody.core.rows.TrustRow;
import custody.core.sink.ledger.Tables;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * S6: takes an off-site log from a shard's replicas, by creating its next file.
 *
 * <p>That file has one entry, which begins a recovery. Replicas that still run can ship nothing
 * after it, so no reader gets another payment from them. They also halt, since they lack its mark.
 */
public final class LogClaim {
  /** The log has reached it, since a backup of it counts only then. So it finalizes nothing. */
  private static final Format FORMAT = new Format(Feature.SINK_RECOVERY.format());

  private static final String NOT_FINALIZED =
      "it has no backup from after the upgrade was finished with `custody finalize`, and a recovery"
          + " needs one. Finalize the shard or, if it is lost, bring back its replicas' disks";

  private static final String GROWS =
      "it is still growing, so the shard is running, and nothing was claimed. To begin a recovery all"
          + " the same, stop its replicas first";

  private final Storage storage;
  private final String shard;
  private final InOrder.Threads readers;
  private final LogFiles log;
  private final BackupFiles backups;
  private final ByteString logId;

  /** The log's end as this was made. A log that has grown since is of a shard that still runs. */
  private final OffsiteFile last;

  public LogClaim(Storage storage, String shard) throws IOException {
    this(storage, shard, Runnable::run);
  }

  /** Fails unless the storage has this shard's log. */
  public LogClaim(Storage storage, String shard, InOrder.Threads readers) throws IOException {
    this.readers = readers;
    this.storage = storage;
    this.shard = shard;
    log = new LogFiles(storage);
    backups = new BackupFiles(storage);
    last = last();
    logId = lacksOnlyItsHeader(last.getLogId()) ? last.getLogId() : log.id(shard);
    LogFiles.requireOf(logId, last);
  }

  /** The header is the log's oldest file, so a rule that expires old files takes it first. */
  private boolean lacksOnlyItsHeader(ByteString id) throws IOException {
    return !log.hasHeader()
        && backups.all().stream()
            .map(Backup::manifest)
            .anyMatch(it -> it.getShard().equals(shard) && it.getLogId().equals(id));
  }

  /** The recovery that has claimed the log, if its replicas have yet to add a file. */
  public @Nullable RecoveryInfo pending() {
    return in(last);
  }

  /** The recovery that this file begins, if any. */
  public static @Nullable RecoveryInfo in(OffsiteFile file) {
    return file.getEntriesList().stream()
        .limit(1)
        .flatMap(entry -> Committed.parse(entry).commands().stream())
        .map(Command::getRecovery)
        .filter(RecoveryChange::hasBegin)
        .map(RecoveryChange::getBegin)
        .findAny()
        .orElse(null);
  }

  /**
   * Fails if a rebuild would need a missing or damaged file, or the log is of a shard with another
   * root key. It changes nothing.
   */
  public void check(String rootKey) throws IOException {
    requireOwnedBy(rootKey, usableBackup());
  }

  /** Where the log ends, as a mark's position. */
  public long end() {
    return last.getMark().getPosition();
  }

  /**
   * Begins a recovery, unless the {@link #check} fails or the log has grown.
   *
   * @param rootKey of the shard that the caller means to recover
   */
  public RecoveryInfo take(String rootKey, int firstReplica, long nowMs, boolean importsDatabase)
      throws IOException {
    if (!log.endsWith(last.getEnd().getFile())) {
      throw new IOException(GROWS);
    }
    if (!log.hasHeader()) {
      var _ = log.createHeader(shard, logId);
    }
    Backup backup = usableBackup();
    requireOwnedBy(rootKey, backup);
    RecoveryInfo begun =
        RecoveryInfo.newBuilder()
            .setNumber(Marks.recovery(last.getMark()) + 1)
            .setTimeMs(nowMs)
            .setLogEndMs(lastEntryMs(backup))
            .setFirstReplica(firstReplica)
            .setImportsDatabase(importsDatabase)
            .build();
    if (!log.append(fileAfter(last, begun, backup))) {
      throw new IOException(GROWS);
    }
    return begun;
  }

  /**
   * Every undivided sink has the same name, so only its key tells one federation's from another's.
   */
  private void requireOwnedBy(String rootKey, Backup backup) throws IOException {
    ByteString row = backups.find(backup, Key.of(Tables.TRUST, shard));
    if (row == null
        || !Store.parse(row, TrustRow.parser()).getSite().getRootKey().equals(rootKey)) {
      throw new IOException(
          "it is the log of another federation's %s, which has another root key. Check the path"
              .formatted(shard));
    }
  }

  /** The newest that will do. Reading all may take long, but a claim cannot be undone. */
  private Backup usableBackup() throws IOException {
    long lastFile = last.getEnd().getFile();
    List<Backup> all = backups.all();
    var flaws = new ArrayList<String>();
    for (Backup backup : all.stream().filter(Backup::allowsRecovery).toList()) {
      var check = new LogCheck(storage, shard, logId, backup, 0);
      String flaw = check.listAll(lastFile);
      if (flaw.isEmpty()) {
        flaw = check.readAll(lastFile, readers);
      }
      if (flaw.isEmpty()) {
        return backup;
      }
      flaws.add(flaw);
    }
    if (!flaws.isEmpty()) {
      throw new IOException(flaws.getFirst());
    }
    throw new IOException(all.isEmpty() ? "it has no backup yet" : NOT_FINALIZED);
  }

  private OffsiteFile last() throws IOException {
    OffsiteFile file = log.last();
    if (file == null) {
      throw new IOException("no entries are there. Check the path, and mount its storage");
    }
    return file;
  }

  /** Each new leader writes a file that may have no entry. */
  private long lastEntryMs(Backup backup) throws IOException {
    OffsiteFile file = last;
    while (file.getEntriesCount() == 0
        && file.getEnd().getFile() > backup.manifest().getNextFile()) {
      file = log.read(file.getEnd().getFile() - 1);
    }
    RecoveryInfo earlierClaim = in(file);
    if (earlierClaim != null) {
      return earlierClaim.getLogEndMs();
    }
    return file.getEntriesCount() == 0
        ? backup.manifest().getTimeMs()
        : Committed.parse(file.getEntriesList().getLast()).timeMs();
  }

  private static OffsiteFile fileAfter(OffsiteFile last, RecoveryInfo begun, Backup backup) {
    var begin = Command.newBuilder().setRecovery(RecoveryChange.newBuilder().setBegin(begun));
    var entry = new Committed(Committed.entry(FORMAT, begun.getTimeMs(), List.of(begin.build())));
    OffsiteEnd end = last.getEnd();
    return OffsiteFile.newBuilder()
        .setEnd(end.toBuilder().setFile(end.getFile() + 1).setPosition(end.getPosition() + 1))
        .setMark(MarkChain.markOfClaim(backup.manifest().getMarksKey(), last.getMark(), entry))
        .setLogId(backup.manifest().getLogId())
        .addEntries(entry.bytes())
        .build();
  }
}
