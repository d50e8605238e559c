package custody.replication.rows;

import com.google.protobuf.ByteString;
import custody.replication.Database;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Durable;
import custody.replication.proto.LogRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Rows that are built outside any group, in a directory that is deleted unless they found one. */
public final class OfflineRows implements AutoCloseable {
  private static final long CACHE_BYTES = 64 << 20;

  private final Path directory;
  private final RowStore store;
  private final ExecutorService writer = Executors.newSingleThreadExecutor();
  private final WriteBehind database;

  /** Deletes whatever the directory holds. */
  public OfflineRows(Path directory) throws IOException {
    this.directory = directory;
    Durable.delete(directory);
    Durable.createDirectory(directory);
    store = new RowStore(directory, CACHE_BYTES);
    database = store.view(writer);
  }

  public Database database() {
    return database;
  }

  /**
   * Runs something that changes the rows. It counts as an entry that no log has, so a replica that
   * lacks these rows gets a copy of them.
   */
  public void write(Runnable batch) {
    database.apply(
        LogRecord.newBuilder().setTerm(1).setIndex(database.appliedIndex() + 1).build(), batch);
  }

  /** Whether the key is of a table that {@linkplain Database#onlyGrows only grows}. */
  public boolean onlyGrows(ByteString key) {
    return database.isGrowing(key.byteAt(0));
  }

  /** Makes all that was written durable. */
  public void flush() {
    database.flush().run();
  }

  /** Makes these the rows of a replica that has no data. A crash leaves it all of them or none. */
  public void giveTo(DataDirectory data) throws IOException {
    flush();
    store.close();
    Durable.rename(directory, data.replica());
  }

  @Override
  public void close() throws IOException {
    writer.close();
    store.close();
    Durable.delete(directory);
  }
}
