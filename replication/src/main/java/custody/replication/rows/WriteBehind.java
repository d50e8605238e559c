package custody.replication.rows;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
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
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The loop's view of the rows. Writes gather in an overlay, which is handed between entries to a
 * writer thread, and stored together with the index of the last entry in it.
 */
public final class WriteBehind implements Database {
  private static final byte[] APPLIED_KEY = {0, 'a'};
  private static final byte[] FIRST_KEY = {1};

  /**
   * A batch this big fills an empty memtable in order, and most rewrites of a row fall within it.
   */
  private static final int BATCH_BYTES = 9 << 20;

  private static final int SHARED_BYTES = 1 << 20;

  private final Rocks rocks;
  private final Executor writer;
  private final Deque<ByteBuffer> spareChunks = new ArrayDeque<>();
  private Overlay fresh = new Overlay(new Arena(spareChunks));
  private Overlay writing = new Overlay(new Arena(spareChunks));
  private CompletableFuture<?> written = CompletableFuture.completedFuture(true);
  private final Snapshot.Builder applied;
  private final List<Runnable> heldBack = new ArrayList<>();
  private boolean applying;
  private long handedOverIndex;
  private final AtomicLong batchesWritten = new AtomicLong();
  private long batchesForgotten;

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
    if (fresh.bytes() >= BATCH_BYTES || written.isCompletedExceptionally()) {
      handOver();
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
    };
  }

  private record Stored(Rocks.View rocks) implements RowReader {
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
  public void put(ByteString key, byte[] encoded) {
    checkWritable(key);
    fresh.put(key.toByteArray(), encoded);
  }

  @Override
  public void put(ByteString key, MessageLite value) {
    checkWritable(key);
    fresh.put(key.toByteArray(), value);
  }

  @Override
  public void delete(ByteString key) {
    checkWritable(key);
    fresh.delete(key.toByteArray());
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
                List.of(fresh.keysFrom(start, limit), writing.keysFrom(start, limit)),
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
        // Both overlays may have the key.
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
    return recent == null ? rocks.get(key) : recent.value();
  }

  private Overlay.@Nullable Write recent(byte[] key) {
    Overlay.Write recent = fresh.get(key);
    return recent != null ? recent : writing.get(key);
  }

  private void handOver() {
    writeHeldBack();
    written.join();
    forgetWritten();
    handedOverIndex = appliedIndex();
    Overlay batch = fresh;
    byte[] snapshot = applied.build().toByteArray();
    fresh = writing;
    writing = batch;
    Runnable write =
        () ->
            rocks.write(
                batch.bytes(),
                sink -> {
                  sink.accept(APPLIED_KEY, snapshot);
                  batch.encode(sink);
                });
    written = CompletableFuture.runAsync(write, writer).thenRun(batchesWritten::incrementAndGet);
  }

  /** As soon as it can, so that the two overlays together take little more memory than one. */
  private void forgetWritten() {
    if (writing.bytes() > 0) {
      writing.clear();
      batchesForgotten = batchesWritten.get();
    }
  }

  private void checkWritable(ByteString key) {
    checkState(applying, "rows change only while an entry is applied");
    checkArgument(!key.isEmpty() && key.byteAt(0) != 0, "a key must begin with a non-zero byte");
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
