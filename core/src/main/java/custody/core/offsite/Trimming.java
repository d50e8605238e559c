package custody.core.offsite;

import com.google.protobuf.ByteString;
import custody.core.offsite.BackupFiles.Backup;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Deletes what no recovery needs. The log may be the only copy, so it keeps the two newest backups
 * that it has read back whole, and every file of entries that either needs.
 *
 * <p>Only one {@link #run} may go on at a time.
 */
public final class Trimming {
  /** The older one serves if the newer is damaged later. */
  private static final int KEPT = 2;

  /** Throws if long work on the storage must end. */
  public interface Guard {
    void check() throws IOException;
  }

  private final Storage storage;
  private final LogFiles log;
  private final BackupFiles backups;
  private final String shard;
  private final ByteString logId;
  private final Set<Backup> readBack = new HashSet<>();
  private volatile boolean stopped;

  public Trimming(Storage storage, String shard, ByteString logId) {
    this.storage = storage;
    this.log = new LogFiles(storage);
    this.backups = new BackupFiles(storage);
    this.shard = shard;
    this.logId = logId;
  }

  /** For any thread. */
  public void stop() {
    stopped = true;
  }

  /** Blocks. Returns why the backup in use is no use, and then has deleted nothing. Or empty. */
  public String run(Backup inUse, long lastFile) throws IOException {
    List<Backup> candidates = candidatesFrom(inUse);
    if (candidates.size() < KEPT || !hasOlderThan(candidates.subList(0, KEPT), lastFile)) {
      return "";
    }
    var kept = new ArrayList<Backup>();
    for (Backup backup : candidates) {
      String flaw = flawIn(backup, lastFile);
      if (flaw.isEmpty()) {
        kept.add(backup);
      } else if (backup.equals(inUse)) {
        return flaw;
      }
      if (kept.size() == KEPT) {
        deleteOlderThan(kept, lastFile);
        break;
      }
    }
    return "";
  }

  private List<Backup> candidatesFrom(Backup inUse) throws IOException {
    var candidates = new ArrayList<Backup>();
    for (Backup backup : backups.all()) {
      if (backup.number() <= inUse.number()
          && backup.allowsRecovery()
          && backup.manifest().getLogId().equals(logId)
          && !backups.isUseless(backup)) {
        candidates.add(backup);
      }
    }
    return candidates;
  }

  private String flawIn(Backup backup, long lastFile) throws IOException {
    var check = new LogCheck(storage, shard, logId, backup, 0);
    String flaw = readBack.contains(backup) ? "" : check.readParts(lastFile, this::requireWanted);
    if (!flaw.isEmpty()) {
      return flaw;
    }
    readBack.add(backup);
    return check.listAll(lastFile);
  }

  private boolean hasOlderThan(List<Backup> kept, long lastFile) throws IOException {
    return backups.numbers().stream().anyMatch(it -> it < kept.getLast().number())
        || log.first() < firstNeeded(kept, lastFile);
  }

  private void deleteOlderThan(List<Backup> kept, long lastFile) throws IOException {
    readBack.retainAll(kept);
    for (long number : backups.numbers()) {
      if (number < kept.getLast().number()) {
        backups.delete(number, this::requireSameLog);
      }
    }
    log.deleteBefore(firstNeeded(kept, lastFile), this::requireSameLog);
  }

  /** A writer that is a file behind must still find its own last one. */
  private static long firstNeeded(List<Backup> kept, long lastFile) {
    return kept.stream()
        .mapToLong(it -> it.manifest().getNextFile())
        .reduce(lastFile - 1, Math::min);
  }

  /** Another log has files of the same names. */
  private void requireSameLog() throws IOException {
    requireWanted();
    log.requireId(shard, logId);
  }

  private void requireWanted() throws IOException {
    if (stopped) {
      throw new IOException("the term has ended, or the log has been replaced");
    }
  }
}
