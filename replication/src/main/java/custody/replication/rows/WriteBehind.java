package custody.replication.rows;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import custody.replication.Database;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Snapshot;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The loop's view of the rows. Writes gather in an overlay, which is handed between entries to a
 * writer thread, and stored together with the index of the last entry in it.
 */
public final class WriteBehind implements Database {
  private static final byte[] APPLIED_KEY = {0, 'a'};
  private static final byte[] FIRST_KEY = {1};

  /** The log makes writes durable, so nothing is gained by waking the writer for less. */
  private static final long BATCH_BYTES = 1 << 20;

  /** Beyond this the loop waits for the writer. */
  private static final long LIMIT_BYTES = 16 << 20;

  private final Rocks rocks;
  private final Executor writer;
  private Overlay fresh = new Overlay();
  private Overlay writing = new Overlay();
  private CompletableFuture<?> written = CompletableFuture.completedFuture(true);
  private final Snapshot.Builder applied;
  private boolean applying;

  WriteBehind(Rocks rocks, Executor writer) {
    this.rocks = rocks;
    this.writer = writer;
    applied = stored(rocks).toBuilder();
  }

  static Snapshot stored(Rocks rocks) {
    byte[] row = rocks.get(APPLIED_KEY);
    return row == null ? Snapshot.getDefaultInstance() : parse(row, Snapshot.parser());
  }

  public long appliedIndex() {
    return applied.getPositionOrBuilder().getIndex();
  }

  /** Runs the next entry, whose writes will be stored all together or not at all. */
  public void apply(LogRecord record, Runnable entry) {
    checkArgument(record.getIndex() == appliedIndex() + 1, "a gap before %s", record.getIndex());
    checkState(!applying, "an earlier entry failed half way");
    applying = true;
    entry.run();
    applying = false;
    applied.getPositionBuilder().setTerm(record.getTerm()).setIndex(record.getIndex());
    if (record.hasMembership()) {
      applied.setMembership(record.getMembership());
    }
    if (fresh.bytes() >= (written.isDone() ? BATCH_BYTES : LIMIT_BYTES)
        || written.isCompletedExceptionally()) {
      handOver();
    }
  }

  /** Returns the slow part, for any thread, after which all applied so far is durable. */
  public Runnable flush() {
    checkState(!applying, "an earlier entry failed half way");
    handOver();
    CompletableFuture<?> batch = written;
    return () -> {
      batch.join();
      rocks.flush();
    };
  }

  @Override
  public <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
    var row = new Overlay.Row(key.toByteArray());
    MessageLite recent = fresh.get(row);
    if (recent == null) {
      recent = writing.get(row);
    }
    if (recent != null) {
      return Overlay.isDeleted(recent) ? null : as(recent, parser);
    }
    byte[] stored = rocks.get(row.key);
    return stored == null ? null : parse(stored, parser);
  }

  @Override
  public void put(ByteString key, MessageLite value) {
    checkWritable(key);
    fresh.put(key, value);
  }

  @Override
  public void delete(ByteString key) {
    checkWritable(key);
    fresh.delete(key);
  }

  @Override
  public <V extends MessageLite> void scan(
      ByteString prefix, ByteString from, Parser<V> parser, BiPredicate<ByteString, V> visitor) {
    byte[] common = prefix.toByteArray();
    byte[] start = higher(higher(common, from.toByteArray()), FIRST_KEY);
    var merge = new Merge<>(parser, visitor);
    byte[] limit = firstKeyAfter(common);
    writing.collect(start, limit, merge.recent);
    fresh.collect(start, limit, merge.recent);
    rocks.scan(start, limit, merge::visitStored);
    merge.visitRecentThrough(null);
  }

  /** Interleaves the overlays' rows with the stored ones, which they hide. */
  private static final class Merge<V extends MessageLite> {
    final NavigableMap<byte[], MessageLite> recent = new TreeMap<>(Arrays::compareUnsigned);
    private final Parser<V> parser;
    private final BiPredicate<ByteString, V> visitor;
    private boolean wanted = true;

    Merge(Parser<V> parser, BiPredicate<ByteString, V> visitor) {
      this.parser = parser;
      this.visitor = visitor;
    }

    boolean visitStored(byte[] key, byte[] value) {
      boolean hidden = recent.containsKey(key);
      visitRecentThrough(key);
      if (wanted && !hidden) {
        wanted = visitor.test(ByteString.copyFrom(key), parse(value, parser));
      }
      return wanted;
    }

    void visitRecentThrough(byte @Nullable [] last) {
      while (wanted
          && !recent.isEmpty()
          && (last == null || Arrays.compareUnsigned(recent.firstKey(), last) <= 0)) {
        var row = recent.pollFirstEntry();
        if (!Overlay.isDeleted(row.getValue())) {
          wanted = visitor.test(ByteString.copyFrom(row.getKey()), as(row.getValue(), parser));
        }
      }
    }
  }

  private void handOver() {
    written.join();
    Overlay batch = fresh;
    byte[] snapshot = applied.build().toByteArray();
    writing = batch;
    fresh = new Overlay();
    Runnable write =
        () ->
            rocks.write(sink -> {
              sink.accept(APPLIED_KEY, snapshot);
              batch.encode(sink);
            });
    written = CompletableFuture.runAsync(write, writer);
  }

  private void checkWritable(ByteString key) {
    checkState(applying, "rows change only while an entry is applied");
    checkArgument(!key.isEmpty() && key.byteAt(0) != 0, "a key must begin with a non-zero byte");
  }

  private static byte[] higher(byte[] a, byte[] b) {
    return Arrays.compareUnsigned(a, b) >= 0 ? a : b;
  }

  /** The lowest key above all that have the prefix, if there is one. */
  private static byte @Nullable [] firstKeyAfter(byte[] prefix) {
    for (int i = prefix.length - 1; i >= 0; i--) {
      if (prefix[i] != (byte) 0xff) {
        byte[] limit = Arrays.copyOf(prefix, i + 1);
        limit[i]++;
        return limit;
      }
    }
    return null;
  }

  @SuppressWarnings("unchecked")
  private static <V extends MessageLite> V as(MessageLite value, Parser<V> parser) {
    return value.getParserForType().equals(parser) ? (V) value : parse(value.toByteArray(), parser);
  }

  private static <V extends MessageLite> V parse(byte[] bytes, Parser<V> parser) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a row was read as another type than it was put", e);
    }
  }
}
