package custody.replication.rows;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import custody.replication.Database;
import custody.replication.RowReader;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The loop's view of the rows. Writes gather in an overlay, which is handed between entries to a
 * writer thread, and stored together with the index of the last entry in it.
 *
 * <p>Such a batch must also hold every move that is half way, so fewer are cheaper. Tables that
 * only grow therefore have an overlay of their own, which is stored ahead by itself.
 */
public final class WriteBehind implements Database {
  private static final byte[] APPLIED_KEY = {0, 'a'};
  private static final byte[] FIRST_KEY = {1};

  /**
   * A batch this big fills an empty memtable in order, and most rewrites of a row fall within it.
   */
  private static final int BATCH_BYTES = 9 << 20;

  /**
   * Large values stay on the heap until their batch is stored. The collector would copy a bigger
   * batch's into the old generation, which a drain then fills every few seconds.
   */
  private static final int LARGE_BYTES = 6 << 20;

  private static final int AHEAD_BYTES = 3 << 20;
  private static final int SMALL_ROW_BYTES = 200;

  private static final int SHARED_BYTES = 1 << 20;

  private final RowStore store;
  private final Rocks rocks;
  private final Executor writer;
  private final Deque<ByteBuffer> spareChunks = new ArrayDeque<>();
  private final BitSet growingTables = new BitSet();
  private Overlay changing = newOverlay();
  private Overlay growing = newOverlay();
  private List<Overlay> writing = List.of();
  private CompletableFuture<?> written = CompletableFuture.completedFuture(true);
  private final Snapshot.Builder applied;
  private final List<Runnable> heldBack = new ArrayList<>();
  private int batchBytes = BATCH_BYTES;
  private boolean applying;
  private long handedOverIndex;
  private final AtomicLong batchesWritten = new AtomicLong();
  private long batchesForgotten;
  private Map<ByteString, byte @Nullable []> rowsAtHand = Map.of();

  WriteBehind(RowStore store, Executor writer) {
    this.store = store;
    this.rocks = store.rocks();
    this.writer = writer;
    applied = stored(rocks).toBuilder();
  }

  static Snapshot stored(Rocks rocks) {
    byte[] row = rocks.get(APPLIED_KEY);
    return row == null ? Snapshot.getDefaultInstance() : parse(row, Snapshot.parser());
  }

  boolean isGrowing(byte table) {
    return growingTables.get(Byte.toUnsignedInt(table));
  }

  public long appliedIndex() {
    return applied.getPositionOrBuilder().getIndex();
  }

  /** Runs the next entry, whose writes will be stored all together or not at all. */
  public void apply(LogRecord record, Runnable entry) {
    checkArgument(record.getIndex() == appliedIndex() + 1, "a gap before %s", record.getIndex());
    checkState(!applying, "an earlier entry failed half way");
    applying = true;
    rocks.values().onEntry(record);
    entry.run();
    applying = false;
    applied.getPositionBuilder().setTerm(record.getTerm()).setIndex(record.getIndex());
    if (record.hasMembership()) {
      applied.setMembership(record.getMembership());
    }
    if (changing.bytes() >= batchBytes
        || (changing.largeBytes() >= LARGE_BYTES && written.isDone())
        || written.isCompletedExceptionally()) {
      handOver();
    } else if (growing.bytes() >= (written.isDone() ? AHEAD_BYTES : BATCH_BYTES)) {
      write(List.of(growing), null);
      growing = newOverlay();
    } else if (written.state() == Future.State.SUCCESS) {
      forgetWritten();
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
  public RowReader.@Nullable Shared share() {
    checkState(!applying, "an earlier entry failed half way");
    if (handedOverIndex != appliedIndex()) {
      if (!written.isDone()) {
        return null;
      }
      handOver();
    }
    CompletableFuture<?> batch = written;
    return new RowReader.Shared() {
      @Override
      public <T> T read(Function<RowReader, T> reading) {
        batch.join();
        return rocks.atSnapshot(view -> reading.apply(new Stored(view)));
      }

      @Override
      public void copyTo(BiConsumer<byte[], byte[]> visitor) throws IOException {
        batch.join();
        store.scanCopy(FIRST_KEY, visitor);
      }
    };
  }

  private record Stored(Rocks.View rocks) implements RowReader {
    @Override
    public @Nullable ByteString getLarge(ByteString key) {
      return wrap(rocks.get(key.toByteArray()));
    }

    @Override
    public <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
      byte[] row = rocks.get(key.toByteArray());
      return row == null ? null : parse(row, parser);
    }

    @Override
    public <V extends MessageLite> void scan(
        ByteString prefix, ByteString from, Parser<V> parser, BiPredicate<ByteString, V> visitor) {
      rocks.scan(
          start(prefix, from), firstKeyAfter(prefix.toByteArray()), parsing(parser, visitor));
    }
  }

  @Override
  public <V extends MessageLite> @Nullable V get(ByteString key, Parser<V> parser) {
    byte[] row = read(key.toByteArray());
    return row == null ? null : parse(row, parser);
  }

  @Override
  public @Nullable ByteString getLarge(ByteString key) {
    Overlay.Write recent = recent(key.toByteArray());
    return recent == null ? wrap(readStored(key.toByteArray())) : recent.sharedValue();
  }

  @Override
  public Supplier<@Nullable ByteString> getLargeLater(ByteString key) {
    Overlay.Write recent = recent(key.toByteArray());
    ByteString value = recent == null ? null : recent.sharedValue();
    return recent == null ? () -> wrap(rocks.get(key.toByteArray())) : () -> value;
  }

  private static @Nullable ByteString wrap(byte @Nullable [] value) {
    return value == null ? null : UnsafeByteOperations.unsafeWrap(value);
  }

  @Override
  public <V extends MessageLite> IntFunction<@Nullable V> getAhead(
      List<ByteString> keys, Parser<V> parser) {
    long batchesSeen = batchesWritten.get();
    List<byte[]> plainKeys = keys.stream().map(ByteString::toByteArray).toList();
    List<byte @Nullable []> stored = rocks.getAll(plainKeys);
    return number -> {
      byte[] key = plainKeys.get(number);
      // Only the overlays can have changed the row, unless a batch has come and gone meanwhile.
      boolean holds = stored != null && batchesSeen >= batchesForgotten && recent(key) == null;
      byte[] row = stored != null && holds ? stored.get(number) : read(key);
      return row == null ? null : parse(row, parser);
    };
  }

  @Override
  public Executor readAhead(List<ByteString> keys) {
    long batchesSeen = batchesWritten.get();
    List<byte @Nullable []> stored =
        rocks.getAll(keys.stream().map(ByteString::toByteArray).toList());
    Map<ByteString, byte @Nullable []> rows = HashMap.newHashMap(keys.size());
    for (int i = 0; stored != null && i < keys.size(); i++) {
      rows.put(keys.get(i), stored.get(i));
    }
    return action -> {
      // Only the overlays can have changed a row, unless a batch has come and gone meanwhile.
      rowsAtHand = batchesSeen >= batchesForgotten ? rows : Map.of();
      try {
        action.run();
      } finally {
        rowsAtHand = Map.of();
      }
    };
  }

  private byte @Nullable [] readStored(byte[] key) {
    byte[] row = rowsAtHand.isEmpty() ? null : rowsAtHand.get(UnsafeByteOperations.unsafeWrap(key));
    return row == null ? rocks.get(key) : row;
  }

  @Override
  public void put(ByteString key, byte[] encoded) {
    toWrite(key).put(key.toByteArray(), encoded);
  }

  @Override
  public void put(ByteString key, MessageLite value) {
    toWrite(key).put(key.toByteArray(), value);
  }

  @Override
  public void putLater(ByteString key, Supplier<byte[]> encoder) {
    toWrite(key).putLater(key.toByteArray(), encoder, SMALL_ROW_BYTES);
  }

  @Override
  public void putLarge(ByteString key, ByteString value) {
    checkArgument(key.byteAt(0) == LARGE_VALUES, "a large value must be in its own table");
    toWrite(key).putLarge(key.toByteArray(), value);
  }

  @Override
  public void delete(ByteString key) {
    toWrite(key).delete(key.toByteArray());
  }

  @Override
  public void onlyGrows(char table) {
    growingTables.set(table);
  }

  @Override
  public void purgeDeletedFrom(char table, ByteString soFarBelow) {
    rocks.purgeDeletedFrom((byte) table, soFarBelow.toByteArray());
  }

  @Override
  public void holdBack(Runnable writer) {
    heldBack.add(writer);
  }

  @Override
  public void allowUnwritten(int bytes) {
    batchBytes = Math.max(BATCH_BYTES, bytes);
  }

  @Override
  public void writeHeldBack() {
    boolean wasApplying = applying;
    applying = true;
    heldBack.forEach(Runnable::run);
    applying = wasApplying;
  }

  @Override
  public <V extends MessageLite> void scan(
      ByteString prefix, ByteString from, Parser<V> parser, BiPredicate<ByteString, V> visitor) {
    byte[] start = start(prefix, from);
    byte[] limit = firstKeyAfter(prefix.toByteArray());
    var merge =
        new Merge(
            Iterators.mergeSorted(
                Stream.concat(Stream.of(changing, growing), writing.stream())
                    .map(overlay -> overlay.keysFrom(start, limit))
                    .toList(),
                Arrays::compareUnsigned),
            parsing(parser, visitor));
    rocks.scan(start, limit, merge::visitStored);
    merge.visitRecentThrough(null);
  }

  /** Interleaves the overlays' rows with the stored ones, which they hide. */
  private final class Merge {
    private final PeekingIterator<byte[]> recent;
    private final BiPredicate<byte[], byte[]> visitor;
    private byte[] lastRecent = {};
    private boolean wanted = true;

    Merge(Iterator<byte[]> recentKeys, BiPredicate<byte[], byte[]> visitor) {
      this.recent = Iterators.peekingIterator(recentKeys);
      this.visitor = visitor;
    }

    boolean visitStored(byte[] key, byte[] value) {
      visitRecentThrough(key);
      if (wanted && !Arrays.equals(key, lastRecent)) {
        wanted = visitor.test(key, value);
      }
      return wanted;
    }

    void visitRecentThrough(byte @Nullable [] last) {
      while (wanted
          && recent.hasNext()
          && (last == null || Arrays.compareUnsigned(recent.peek(), last) <= 0)) {
        byte[] key = recent.next();
        // Two overlays may have the key.
        byte[] row = Arrays.equals(key, lastRecent) ? null : read(key);
        lastRecent = key;
        if (row != null) {
          wanted = visitor.test(key, row);
        }
      }
    }
  }

  private byte @Nullable [] read(byte[] key) {
    Overlay.Write recent = recent(key);
    return recent == null ? readStored(key) : recent.value();
  }

  private Overlay.@Nullable Write recent(byte[] key) {
    Overlay.Write recent = fresh(key[0]).get(key);
    for (int i = 0; recent == null && i < writing.size(); i++) {
      recent = writing.get(i).get(key);
    }
    return recent;
  }

  private Overlay fresh(byte table) {
    return growingTables.get(Byte.toUnsignedInt(table)) ? growing : changing;
  }

  private Overlay toWrite(ByteString key) {
    checkState(applying, "rows change only while an entry is applied");
    checkArgument(!key.isEmpty() && key.byteAt(0) != 0, "a key must begin with a non-zero byte");
    return fresh(key.byteAt(0));
  }

  private void handOver() {
    writeHeldBack();
    handedOverIndex = appliedIndex();
    write(List.of(changing, growing), applied.build().toByteArray());
    changing = newOverlay();
    growing = newOverlay();
  }

  /** Waits for the batch before. Without a snapshot, these rows are ahead of the stored one. */
  private void write(List<Overlay> batch, byte @Nullable [] snapshot) {
    written.join();
    forgetWritten();
    writing = batch;
    Runnable write =
        () -> {
          rocks.write(
              batch.stream().mapToInt(Overlay::bytes).sum(),
              sink -> {
                if (snapshot != null) {
                  sink.accept(APPLIED_KEY, snapshot);
                }
                for (Overlay overlay : batch) {
                  overlay.encode(sink);
                }
              });
          batchesWritten.incrementAndGet();
        };
    written = CompletableFuture.runAsync(write, writer);
  }

  /**
   * As soon as it can. A whole batch's chunks replace the spare ones, so memory follows its size.
   */
  private void forgetWritten() {
    if (!writing.isEmpty()) {
      if (writing.size() > 1) {
        spareChunks.clear();
      }
      writing.forEach(Overlay::clear);
      writing = List.of();
      batchesForgotten = batchesWritten.get();
    }
  }

  private Overlay newOverlay() {
    return new Overlay(new Arena(spareChunks));
  }

  private static <V extends MessageLite> BiPredicate<byte[], byte[]> parsing(
      Parser<V> parser, BiPredicate<ByteString, V> visitor) {
    return (key, row) -> visitor.test(ByteString.copyFrom(key), parse(row, parser));
  }

  private static byte[] start(ByteString prefix, ByteString from) {
    return higher(higher(prefix.toByteArray(), from.toByteArray()), FIRST_KEY);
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

  private static <V extends MessageLite> V parse(byte[] bytes, Parser<V> parser) {
    // The bytes are a copy already, and another of a big state would stall the loop.
    CodedInputStream in = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
    in.enableAliasing(bytes.length > SHARED_BYTES);
    try {
      return parser.parseFrom(in);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("a row was read as another type than it was put", e);
    }
  }
}
