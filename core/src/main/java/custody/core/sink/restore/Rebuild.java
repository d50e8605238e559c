package custody.core.sink.restore;

import com.google.protobuf.ByteString;
import custody.core.Committed;
import custody.core.Store;
import custody.core.log.BackupPart;
import custody.core.log.OffsiteFile;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.BackupFiles.Backup;
import custody.core.offsite.InOrder;
import custody.core.offsite.LogFiles;
import custody.core.offsite.Storage;
import custody.core.sink.Ledger;
import custody.core.sink.Shard;
import custody.core.sink.SinkState;
import java.io.IOException;
import java.util.List;

/** Computes a shard's rows from its off-site log alone. */
public final class Rebuild {
  /** Empty rows to build in, and the means to do it quickly. */
  public interface Target {
    Store rows();

    /** Runs something that changes the rows. */
    default void write(Runnable batch) {
      batch.run();
    }

    /** Stores what has been written, which must be done before any table is said to only grow. */
    default void flush() {}

    /** Where files are read and decoded. */
    default InOrder.Threads readers() {
      return Runnable::run;
    }

    default long jobCacheBytes() {
      return Ledger.TINY_CACHE_BYTES;
    }

    /** Counts the parts of the backup and the files of the log together. */
    default void onProgress(long files, long ofFiles) {}
  }

  private record Decoded(OffsiteFile file, List<Committed> entries) {
    Decoded(OffsiteFile file) {
      this(file, file.getEntriesList().stream().map(Committed::parse).toList());
    }
  }

  private final LogFiles log;
  private final BackupFiles backups;
  private final Shard shard;
  private final Target target;

  public Rebuild(Storage storage, Shard shard, Target target) {
    this.log = new LogFiles(storage);
    this.backups = new BackupFiles(storage);
    this.shard = shard;
    this.target = target;
  }

  /** Returns the shard as it was at the log's last entry, starting from the newest backup. */
  public static SinkState from(Storage storage, Shard shard, Store rows) throws IOException {
    Backup backup = new BackupFiles(storage).newest();
    OffsiteFile last = new LogFiles(storage).last();
    if (backup == null || last == null) {
      throw new IOException("it has no backup yet");
    }
    return new Rebuild(storage, shard, () -> rows).run(backup, last.getEnd().getPosition());
  }

  /**
   * Loads the backup, and applies the entries after it through this position. Fails if any file is
   * missing, damaged or of another history.
   */
  public SinkState run(Backup backup, long position) throws IOException {
    ByteString logId = log.id(shard.site());
    OffsiteFile last = log.last();
    if (last == null || position < backup.manifest().getPosition()) {
      throw new IOException("it ends before its backup");
    }
    long first = backup.manifest().getNextFile();
    long total = backup.manifest().getPartsCount() + last.getEnd().getFile() - first + 1;
    long done = 0;
    InOrder<BackupPart> parts = backups.parts(backup, target.readers());
    for (BackupPart part = parts.next(); part != null; part = parts.next()) {
      load(part);
      target.onProgress(++done, total);
    }
    target.flush();
    var state = new SinkState(shard, new Ledger(target.rows(), target.jobCacheBytes()));
    if (!state.ledger().outbox().logId().equals(logId)) {
      throw new IOException("its backup is of another log");
    }
    while (!state.ledger().isWarm()) {
      state.ledger().warmUp();
    }
    var files =
        new InOrder<>(
            first, last.getEnd().getFile(), target.readers(), it -> new Decoded(log.read(it)));
    for (Decoded file = files.next(); file != null; file = files.next()) {
      replay(file, state, position);
      target.onProgress(++done, total);
      if (file.file().getEnd().getPosition() > position) {
        break;
      }
    }
    if (state.ledger().history().position() != position) {
      throw new IOException("it ends before entry " + position);
    }
    return state;
  }

  private void load(BackupPart part) {
    Store rows = target.rows();
    target.write(
        () -> part.getRowsList().forEach(it -> rows.put(it.getKey(), it.getValue().toByteArray())));
  }

  private void replay(Decoded decoded, SinkState state, long through) throws IOException {
    MarkChain history = state.ledger().history();
    OffsiteFile file = decoded.file();
    target.write(() -> {
      long position = file.getEnd().getPosition() - file.getEntriesCount();
      for (Committed entry : decoded.entries()) {
        if (position++ == history.position() && position <= through) {
          var _ = state.apply(entry);
        }
      }
    });
    // The mark's hash covers every entry so far.
    if (file.getEnd().getPosition() <= through && !history.contains(file.getMark())) {
      throw new IOException(
          "its file %d does not follow the one before".formatted(file.getEnd().getFile()));
    }
  }
}
