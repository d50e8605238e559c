package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.Store;
import custody.core.log.OffsiteFile;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Storage;
import java.io.IOException;

/** Computes a shard's rows from its off-site log alone. */
public final class Rebuild {
  private Rebuild() {}

  /**
   * Loads the newest backup into empty rows, and applies the entries after it. Returns the shard as
   * it was at the log's last entry. Fails if any file is missing, damaged or of another history.
   */
  public static SinkState from(Storage storage, Shard shard, Store rows) throws IOException {
    var log = new LogFiles(storage);
    var backups = new BackupFiles(storage);
    ByteString logId = log.id(shard.site());
    Backup backup = backups.newest();
    OffsiteFile last = log.last();
    if (backup == null || last == null) {
      throw new IOException("it has no backup yet");
    }
    backups.read(backup, (key, value) -> rows.put(key, value.toByteArray()));
    var state = new SinkState(shard, new Ledger(rows));
    if (!state.ledger().outbox().logId().equals(logId)) {
      throw new IOException("its backup is of another log");
    }
    for (long next = backup.manifest().getNextFile(); next <= last.getEnd().getFile(); next++) {
      replay(log.read(next), state);
    }
    if (last.getEnd().getPosition() != state.ledger().history().position()) {
      throw new IOException("it ends before its backup");
    }
    return state;
  }

  private static void replay(OffsiteFile file, SinkState state) throws IOException {
    History history = state.ledger().history();
    long position = file.getEnd().getPosition() - file.getEntriesCount();
    for (ByteString entry : file.getEntriesList()) {
      if (position++ == history.position()) {
        var _ = state.apply(Committed.parse(entry));
      }
    }
    // The mark's hash covers every entry so far.
    if (!history.contains(file.getMark())) {
      throw new IOException(
          "its file %d does not follow the one before".formatted(file.getEnd().getFile()));
    }
  }
}
