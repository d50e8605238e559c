package custody.replication.rows;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import custody.replication.disk.CorruptionException;
import custody.replication.disk.DataDirectory;
import custody.replication.disk.Durable;
import custody.replication.proto.Changes;
import custody.replication.proto.Range;
import custody.replication.proto.Row;
import custody.replication.proto.Snapshot;
import custody.replication.proto.Spans;
import custody.replication.proto.ValuePointer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the rows that is on its way in. Every attempt compares all of it with its source, so it
 * may begin from any rows at all, and a crash at any point costs only those that were not flushed.
 */
public final class Incoming implements AutoCloseable {
  /** One row that differs costs this much. */
  private static final int SPAN_BYTES = 64 << 10;

  private static final int BATCH_BYTES = 1 << 20;
  private static final long CACHE_BYTES = 4 << 20;

  private final RowStore own;
  private final Path root;
  private final RowStore store;
  private final Rocks rocks;
  private final List<Consumer<Rocks.Batch>> batch = new ArrayList<>();
  private int batchBytes;

  /** Meanwhile rows come to point into old value files, which therefore must not be swept. */
  private volatile boolean isSalvaging;

  /**
   * Opens what an earlier attempt left. Failing that it begins with hard links to the replica's own
   * rows, or if it has none, to those that it set aside as damaged.
   *
   * @throws CorruptionException after which the caller must {@link #setAside} the copy
   */
  public Incoming(DataDirectory directory, RowStore own) throws IOException {
    this.own = own;
    root = directory.incoming();
    if (!Files.exists(rows(root)) && !Files.exists(spoilt(root))) {
      Durable.delete(root);
      Durable.createDirectory(root);
      if (own.snapshot().hasPosition()) {
        Durable.rename(own.checkpoint(), rows(root));
      } else {
        Salvage.link(rows(directory.damaged()), spoilt(root));
      }
    }
    isSalvaging = Files.exists(spoilt(root));
    store = new RowStore(root, CACHE_BYTES);
    rocks = store.rocks();
  }

  /** Has the next attempt salvage a closed copy that is itself damaged. */
  public static void setAside(DataDirectory directory) throws IOException {
    Path root = directory.incoming();
    if (Files.exists(rows(root))) {
      Durable.delete(spoilt(root));
      Durable.rename(rows(root), spoilt(root));
    }
  }

  /** Takes in what can be read of damaged rows. Slow. */
  public void salvage() throws IOException {
    for (Path file : ValueFiles.in(spoilt(root))) {
      Files.move(file, rows(root).resolve(file.getFileName()), ATOMIC_MOVE);
    }
    Durable.sync(rows(root));
    Salvage.consume(
        spoilt(root),
        (key, stored) -> {
          if (!Rocks.isLarge(key) || isReadable(stored)) {
            add(key.length + stored.length, sink -> sink.acceptStored(key, stored));
          }
        });
    writeBatch();
    isSalvaging = false;
  }

  private boolean isReadable(byte[] pointer) {
    try {
      var _ = rocks.values().read(ValuePointer.parseFrom(pointer));
      return true;
    } catch (IOException | CorruptionException _) {
      return false;
    }
  }

  /** Describes the rows from a key on, in up to so many spans. The very last has no limit. */
  public Spans spansFrom(ByteString from, int most) {
    var cutter = new Cutter(most);
    rocks.survey(from, ByteString.EMPTY, cutter::add);
    if (cutter.hasRoom()) {
      cutter.cutAt(ByteString.EMPTY);
    }
    return cutter.spans.build();
  }

  private static final class Cutter {
    final Spans.Builder spans = Spans.newBuilder();
    private final int most;
    private Fingerprint span = new Fingerprint();
    private long bytes;

    Cutter(int most) {
      this.most = most;
    }

    boolean add(byte[] key, byte[] value) {
      if (span.bytes() > 0 && span.bytes() + value.length > SPAN_BYTES) {
        cutAt(unsafeWrap(key));
      }
      span.add(key, value);
      return hasRoom();
    }

    void cutAt(ByteString limit) {
      spans.addSpans(span.upTo(limit));
      bytes += span.bytes();
      span = new Fingerprint();
    }

    /** A big row is a big span, and the source must read them all before it can answer. */
    boolean hasRoom() {
      return spans.getSpansCount() < most && bytes < 2L * most * SPAN_BYTES;
    }
  }

  public void apply(Changes changes) {
    for (Range range : changes.getEmptiedList()) {
      rocks.surveyKeys(range.getFrom(), range.getLimit(), key -> write(key, null));
    }
    for (Row row : changes.getRowsList()) {
      write(row.getKey().toByteArray(), row.hasValue() ? row.getValue().toByteArray() : null);
    }
    writeBatch();
  }

  /** Gives back the room of deleted rows, which new ones with other keys would never displace. */
  public void compact() throws IOException {
    sweep();
    rocks.compact();
  }

  private void sweep() throws IOException {
    if (!isSalvaging) {
      store.sweep();
    }
  }

  /** Makes what has arrived durable. */
  public void flush() {
    rocks.flush();
  }

  /** How far the rows have got, once the copy is complete. */
  public Snapshot snapshot() {
    return store.snapshot();
  }

  /** The database, which may be moved once this is closed. */
  public Path database() {
    return rows(root);
  }

  public Duration sincePurge() throws IOException {
    return store.sincePurge();
  }

  /** Rewrites the tables that the replica purges, since any row may have replaced an erased one. */
  public void purgeEvery(Duration period) throws IOException {
    if (!store.isPurgeDue(period)) {
      return;
    }
    for (byte table : own.rocks().purgedTables()) {
      rocks.purgeDeletedFrom(table, new byte[] {(byte) (table + 1)});
    }
    sweep();
    store.purge();
  }

  /** Empties those tables from a key on, for a copy that is slow to learn what is erased there. */
  public void emptyPurgedTablesFrom(ByteString key) {
    var order = ByteString.unsignedLexicographicalComparator();
    var changes = Changes.newBuilder();
    for (byte table : own.rocks().purgedTables()) {
      ByteString from = Comparators.max(key, unsafeWrap(new byte[] {table}), order);
      ByteString limit = unsafeWrap(new byte[] {(byte) (table + 1)});
      if (order.compare(from, limit) < 0) {
        changes.addEmptiedBuilder().setFrom(from).setLimit(limit);
      }
    }
    apply(changes.build());
  }

  @Override
  public void close() {
    store.close();
  }

  private void write(byte[] key, byte @Nullable [] value) {
    add(key.length + (value == null ? 0 : value.length), sink -> sink.accept(key, value));
  }

  private void add(int bytes, Consumer<Rocks.Batch> write) {
    batch.add(write);
    batchBytes += bytes;
    if (batchBytes >= BATCH_BYTES) {
      writeBatch();
    }
  }

  private void writeBatch() {
    rocks.write(batchBytes, sink -> batch.forEach(write -> write.accept(sink)));
    batch.clear();
    batchBytes = 0;
  }

  private static Path rows(Path root) {
    return root.resolve("rows");
  }

  private static Path spoilt(Path root) {
    return root.resolve("spoilt");
  }
}
