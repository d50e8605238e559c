package custody.replication.rows;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.replication.Database;
import custody.replication.disk.CorruptionException;
import custody.replication.proto.ValuePointer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.CompactRangeOptions.BottommostLevelCompaction;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * One RocksDB database without a write-ahead log: after a crash it holds the batches up to some
 * flush, each one whole. Thread-safe, even against {@link #close}.
 *
 * <p>For {@link Database#LARGE_VALUES} it holds pointers into {@link ValueFiles}. Callers give and
 * get the values themselves.
 */
final class Rocks implements AutoCloseable {
  /**
   * Less than a batch, so that each batch goes into an empty memtable and becomes one file. But
   * RocksDB pins a new file's filters only if the file is under one and a half times this.
   */
  private static final long MEMTABLE_BYTES = 8 << 20;

  /**
   * A compaction keeps its inputs until it ends, so it needs their size in free disk. This bounds
   * level 0, the level below it, which is rewritten whole with it, and each step further down.
   */
  private static final long COMPACTION_BYTES = 64 << 20;

  /** RocksDB takes a newer format for damage, so its default must not decide what is written. */
  private static final int TABLE_FORMAT = 7;

  private static final int SPARE_BATCH_BYTES = 4 << 10;

  private static final byte[] FIRST_LARGE = {Database.LARGE_VALUES};
  private static final byte[] AFTER_LARGE = {Database.LARGE_VALUES + 1};

  private interface Call<T extends @Nullable Object> {
    T call() throws RocksDBException, IOException;
  }

  interface Action {
    void run() throws RocksDBException, IOException;
  }

  private interface StoredRowVisitor {
    /** Takes a row as RocksDB has it, and returns whether to go on. */
    boolean visit(byte[] key, byte[] stored) throws RocksDBException, IOException;
  }

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final ReadWriteLock open = new ReentrantReadWriteLock();
  private final Lock snapshotting = new ReentrantLock(true);
  private final Erasures erasures = new Erasures();
  private final Set<WrittenKeys> watchers = new HashSet<>();
  private final Path directory;
  private final Consumer<CorruptionException> onDamage;
  private final WriteOptions unlogged;
  private final ReadOptions uncached;
  private final CompactRangeOptions mergeLevels;
  private final CompactRangeOptions rewriteAll;
  private final RocksDB db;
  private final ValueFiles values;
  private final Sweeper sweeper;
  private boolean closed;

  /** How many large values have been put or deleted, from 1. Guarded by the watchers' lock. */
  private long valueChanges = 1;

  Rocks(Path directory, long cacheBytes, Consumer<CorruptionException> onDamage)
      throws IOException {
    this(directory, cacheBytes, onDamage, /* compacts= */ true);
  }

  /** Opens a copy to read it. Its tables may be hard links, which a compaction would duplicate. */
  static Rocks ofCopy(Path directory) throws IOException {
    return new Rocks(directory, 1 << 20, _ -> {}, /* compacts= */ false);
  }

  private Rocks(
      Path directory, long cacheBytes, Consumer<CorruptionException> onDamage, boolean compacts)
      throws IOException {
    RocksLibrary.load();
    String path = nativePath(directory.toAbsolutePath().toString());
    this.directory = directory;
    this.onDamage = onDamage;
    values = new ValueFiles(directory);
    sweeper = new Sweeper(this, values);
    unlogged = own(new WriteOptions().setDisableWAL(true));
    uncached = own(new ReadOptions().setFillCache(false));
    // setCanceled makes the flag. A compaction that began without one cannot be cancelled.
    mergeLevels = own(new CompactRangeOptions()).setCanceled(false);
    rewriteAll =
        own(new CompactRangeOptions())
            .setCanceled(false)
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(BottommostLevelCompaction.kForceOptimized);
    try {
      db = own(RocksDB.open(options(cacheBytes).setDisableAutoCompactions(!compacts), path));
    } catch (RocksDBException e) {
      release();
      throw translate(e, onDamage);
    }
  }

  /** RocksDB takes paths in JNI's modified UTF-8, which spells such characters its own way. */
  static String nativePath(String path) throws IOException {
    if (path.codePoints().anyMatch(Character::isSupplementaryCodePoint)) {
      throw new IOException(
          path
              + " has an emoji or another character above U+FFFF, which RocksDB misreads; rename it");
    }
    return path;
  }

  byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>call(() -> valueOf(key, db.get(key)));
  }

  ValueFiles values() {
    return values;
  }

  static boolean isLarge(byte[] key) {
    return key[0] == Database.LARGE_VALUES;
  }

  /**
   * Follows a pointer. The row may have changed since that was read, and its old value been erased.
   * This then gives what the row has now.
   */
  private byte @Nullable [] valueOf(byte[] key, byte @Nullable [] stored)
      throws RocksDBException, IOException {
    if (stored == null || !isLarge(key)) {
      return stored;
    }
    try {
      return values.read(ValuePointer.parseFrom(stored));
    } catch (CorruptionException e) {
      byte[] present = db.get(key);
      if (Arrays.equals(present, stored)) {
        throw e;
      }
      return valueOf(key, present);
    }
  }

  private StoredRowVisitor withValues(BiPredicate<byte[], byte[]> visitor) {
    return (key, stored) -> {
      byte[] value = valueOf(key, stored);
      return value == null || visitor.test(key, value);
    };
  }

  /** Null if it is closed. One by one, since RocksDB's multiGet takes a failed read for no row. */
  @Nullable List<byte @Nullable []> getAll(List<byte[]> keys) {
    open.readLock().lock();
    try {
      return closed
          ? null
          : call(() -> {
            var rows = new ArrayList<byte @Nullable []>(keys.size());
            for (byte[] key : keys) {
              rows.add(valueOf(key, db.get(key)));
            }
            return rows;
          });
    } finally {
      open.readLock().unlock();
    }
  }

  /** Visits the rows from one key up to, but not including, another, until told to stop. */
  void scan(byte[] from, byte @Nullable [] limit, BiPredicate<byte[], byte[]> visitor) {
    run(() -> scan(null, from, limit, withValues(visitor)));
  }

  /**
   * A scan for a copy, in which an empty limit is none. It spares the cache, and only throws the
   * damage that it finds: a replica that gave up its data then might be giving up the last.
   */
  void survey(ByteString from, ByteString limit, BiPredicate<byte[], byte[]> visitor) {
    surveyStored(from, limit, withValues(visitor));
  }

  /** The same, but it reads no large value. */
  void surveyKeys(ByteString from, ByteString limit, Consumer<byte[]> visitor) {
    surveyStored(
        from,
        limit,
        (key, _) -> {
          visitor.accept(key);
          return true;
        });
  }

  private void surveyStored(ByteString from, ByteString limit, StoredRowVisitor visitor) {
    var _ =
        call(
            () -> {
              scan(
                  uncached,
                  from.toByteArray(),
                  limit.isEmpty() ? null : limit.toByteArray(),
                  visitor);
              return true;
            },
            _ -> {});
  }

  byte @Nullable [] surveyOne(ByteString key) {
    byte[] plain = key.toByteArray();
    return this.<byte @Nullable []>call(() -> valueOf(plain, db.get(uncached, plain)), _ -> {});
  }

  WrittenKeys watchWrites() {
    return new WrittenKeys(watchers);
  }

  /** The rows as they were at one moment. */
  final class View {
    private final ReadOptions options;

    private View(ReadOptions options) {
      this.options = options;
    }

    byte @Nullable [] get(byte[] key) {
      return Rocks.this.<byte @Nullable []>call(() -> valueOf(key, db.get(options, key)));
    }

    void scan(byte[] from, byte @Nullable [] limit, BiPredicate<byte[], byte[]> visitor) {
      run(() -> Rocks.this.scan(options, from, limit, withValues(visitor)));
    }
  }

  /** One at a time. The view is good until the function returns. */
  <T> T atSnapshot(Function<View, T> reading) {
    snapshotting.lock();
    try {
      return call(() -> {
        var snapshot = db.getSnapshot();
        try (var options = new ReadOptions().setSnapshot(snapshot)) {
          return reading.apply(new View(options));
        } finally {
          db.releaseSnapshot(snapshot);
        }
      });
    } finally {
      snapshotting.unlock();
    }
  }

  private void scan(
      @Nullable ReadOptions like, byte[] from, byte @Nullable [] limit, StoredRowVisitor visitor)
      throws RocksDBException, IOException {
    try (var bound = limit == null ? null : new Slice(limit);
        var options = like == null ? new ReadOptions() : new ReadOptions(like);
        var rows = db.newIterator(bound == null ? options : options.setIterateUpperBound(bound))) {
      rows.seek(from);
      while (rows.isValid() && visitor.visit(rows.key(), rows.value())) {
        rows.next();
      }
      rows.status();
    }
  }

  /** Writes atomically the rows, of about this size, that the source gives. Null deletes. */
  void write(int bytes, Consumer<Batch> source) {
    synchronized (watchers) {
      try (var writes = new WriteBatch(bytes + SPARE_BATCH_BYTES)) {
        var batch = new Batch(writes);
        source.accept(batch);
        run(() -> {
          // RocksDB may flush a pointer at any time.
          values.sync();
          db.write(unlogged, writes);
        });
        Arrays.stream(batch.deleted).filter(Objects::nonNull).forEach(erasures::onDeleted);
      }
    }
  }

  /** Gathers the rows of one write. */
  final class Batch implements RowWriter {
    private final WriteBatch writes;
    private final Erasures.Span[] deleted = new Erasures.Span[256];
    private final WrittenKeys[] watching = watchers.toArray(WrittenKeys[]::new);

    private Batch(WriteBatch writes) {
      this.writes = writes;
    }

    @Override
    public void accept(byte[] key, byte @Nullable [] value) {
      if (value != null && isLarge(key)) {
        acceptLarge(key, UnsafeByteOperations.unsafeWrap(value));
      } else {
        acceptStored(key, value);
      }
    }

    @Override
    public void acceptLarge(byte[] key, ByteString value) {
      acceptStored(key, call(() -> values.add(value)).toByteArray());
    }

    /** Takes a row as RocksDB is to have it, which for a large value is its pointer. */
    void acceptStored(byte[] key, byte @Nullable [] stored) {
      for (WrittenKeys watcher : watching) {
        watcher.add(key);
      }
      valueChanges += isLarge(key) ? 1 : 0;
      try {
        if (stored == null) {
          writes.delete(key);
          int table = Byte.toUnsignedInt(key[0]);
          var span = new Erasures.Span(key, key);
          deleted[table] = deleted[table] == null ? span : deleted[table].join(span);
        } else {
          writes.put(key, stored);
        }
      } catch (RocksDBException e) {
        throw translate(e, onDamage);
      }
    }
  }

  /** Makes every earlier write durable, unless a newer database has taken this one's place. */
  void flush() {
    open.readLock().lock();
    try (var options = new FlushOptions().setWaitForFlush(true).setAllowWriteStall(true)) {
      if (!closed) {
        run(() -> db.flush(options));
      }
    } finally {
      open.readLock().unlock();
    }
  }

  void purgeDeletedFrom(byte table, byte[] soFarBelow) {
    erasures.watch(table, soFarBelow);
  }

  Set<Byte> purgedTables() {
    return erasures.watched();
  }

  /** Rewrites the files that may hold values which have been deleted from those tables. */
  void purge() {
    var spans = erasures.take();
    // A snapshot from before those deletions would keep their values.
    awaitSnapshots();
    for (Erasures.Span span : spans) {
      run(() ->
          db.compactRange(db.getDefaultColumnFamily(), span.first(), span.last(), rewriteAll));
    }
  }

  /** Waits for the end of any snapshot or checkpoint that has begun. */
  void awaitSnapshots() {
    var _ = atSnapshot(_ -> true);
  }

  /** Erases from the value files what no row points to. Slow. */
  Duration sweep(Duration longest) throws IOException {
    synchronized (sweeper) {
      return sweeper.sweep(longest);
    }
  }

  /**
   * Waits for any write, and has later values appended to a new file. Returns a number that rises
   * whenever a large value is put or deleted.
   */
  long finishValueFile() {
    synchronized (watchers) {
      run(values::finishFile);
      return valueChanges;
    }
  }

  void forEachPointer(Consumer<ValuePointer> visitor) {
    StoredRowVisitor parsing =
        (_, stored) -> {
          visitor.accept(ValuePointer.parseFrom(stored));
          return true;
        };
    run(() -> scan(uncached, FIRST_LARGE, AFTER_LARGE, parsing));
  }

  /**
   * Checks about so many bytes of large values after a key. Returns the last key, if more follow.
   */
  byte[] verifyValues(byte[] after, long bytes) {
    var checker =
        new BiPredicate<byte[], byte[]>() {
          long left = bytes;
          byte[] last = {};

          @Override
          public boolean test(byte[] key, byte[] value) {
            left -= value.length;
            last = left > 0 ? last : key;
            return left > 0;
          }
        };
    byte[] from = after.length == 0 ? FIRST_LARGE : Arrays.copyOf(after, after.length + 1);
    run(() -> scan(uncached, from, AFTER_LARGE, withValues(checker)));
    return checker.last;
  }

  /** Runs work on the directory's files, which another database may have once this is closed. */
  void whileOpen(Action action) {
    run(action);
  }

  /** Merges every level into the last, so that deleted rows leave the files. Slow. */
  void compact() {
    run(() -> db.compactRange(db.getDefaultColumnFamily(), null, null, mergeLevels));
  }

  /** Makes a database of hard links to this one's files. */
  void checkpoint(Path target) {
    snapshotting.lock();
    try {
      run(() -> {
        try (var checkpoint = Checkpoint.create(db)) {
          checkpoint.createCheckpoint(target.toAbsolutePath().toString());
        }
        ValueFiles.link(directory, target);
      });
    } finally {
      snapshotting.unlock();
    }
  }

  /** Whether {@link #verify()} would read no more than this. It reads no hole of a value file. */
  boolean hasAtMost(long bytes) {
    return call(() -> {
      var left = new AtomicLong(bytes - db.getLongProperty("rocksdb.total-sst-files-size"));
      StoredRowVisitor counting =
          (_, stored) -> left.addAndGet(-ValueFiles.sizeOf(ValuePointer.parseFrom(stored))) >= 0;
      scan(uncached, FIRST_LARGE, AFTER_LARGE, counting);
      return left.get() >= 0;
    });
  }

  void verify() {
    run(db::verifyChecksum);
    var _ = verifyValues(new byte[0], Long.MAX_VALUE);
  }

  List<Path> tables() {
    return call(db::getLiveFilesMetaData).stream()
        .map(table -> directory.resolve(Path.of(table.fileName()).getFileName()))
        .toList();
  }

  /** Checks every block of one table, which need no longer be in the database. */
  void verify(Path table) {
    run(() -> {
      try (var options = new Options();
          var reader = new SstFileReader(options)) {
        reader.open(table.toAbsolutePath().toString());
        reader.verifyChecksum();
      }
    });
  }

  @Override
  public synchronized void close() {
    if (!closed) {
      mergeLevels.setCanceled(true);
      rewriteAll.setCanceled(true);
      open.writeLock().lock();
      try {
        closed = true;
        release();
        values.close();
      } finally {
        open.writeLock().unlock();
      }
    }
  }

  private Options options(long cacheBytes) {
    // Filters and indexes are partitioned and cached, so that memory does not grow with history.
    var tables =
        new BlockBasedTableConfig()
            .setFormatVersion(TABLE_FORMAT)
            .setBlockCache(own(new LRUCache(cacheBytes, 2, false, 0.7)))
            .setBlockSize(16 << 10)
            .setFilterPolicy(own(new BloomFilter(10)))
            .setIndexType(IndexType.kTwoLevelIndexSearch)
            .setPartitionFilters(true)
            .setCacheIndexAndFilterBlocks(true)
            .setCacheIndexAndFilterBlocksWithHighPriority(true)
            .setPinTopLevelIndexAndFilter(true)
            .setPinL0FilterAndIndexBlocksInCache(true);
    return own(new Options())
        .setCreateIfMissing(true)
        .setTableFormatConfig(tables)
        .setWriteBufferSize(MEMTABLE_BYTES)
        .setMaxWriteBufferNumber(3)
        .setMemtablePrefixBloomSizeRatio(0.02)
        .setMemtableWholeKeyFiltering(true)
        .setAllowConcurrentMemtableWrite(false)
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setBottommostCompressionType(CompressionType.LZ4_COMPRESSION)
        // Each compaction rewrites all of the next level, so fewer cost less.
        .setLevel0FileNumCompactionTrigger(16)
        .setLevel0SlowdownWritesTrigger(32)
        .setLevel0StopWritesTrigger(48)
        .setMaxBytesForLevelBase(COMPACTION_BYTES)
        .setMaxCompactionBytes(COMPACTION_BYTES)
        .setTargetFileSizeBase(COMPACTION_BYTES / 2)
        .setMaxBackgroundJobs(2)
        .setMaxOpenFiles(512)
        .setMaxFileOpeningThreads(1)
        .setBytesPerSync(1 << 20)
        .setAllowFAllocate(false)
        .setAvoidFlushDuringShutdown(true)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setMaxLogFileSize(1 << 20)
        .setKeepLogFileNum(2);
  }

  private void run(Action action) {
    call(() -> {
      action.run();
      return true;
    });
  }

  private <T extends @Nullable Object> T call(Call<T> call) {
    return call(call, onDamage);
  }

  private <T extends @Nullable Object> T call(
      Call<T> call, Consumer<CorruptionException> listener) {
    open.readLock().lock();
    try {
      if (closed) {
        throw new IllegalStateException("the rows in " + directory + " are closed");
      }
      return call.call();
    } catch (RocksDBException e) {
      throw translate(e, listener);
    } catch (CorruptionException e) {
      listener.accept(e);
      throw e;
    } catch (IOException e) {
      throw new UncheckedIOException(directory + ": " + e.getMessage(), e);
    } finally {
      open.readLock().unlock();
    }
  }

  private RuntimeException translate(RocksDBException e, Consumer<CorruptionException> listener) {
    String message = directory + ": " + e.getMessage();
    if (e.getStatus() == null || !showsDamage(e.getStatus())) {
      return new UncheckedIOException(message, new IOException(e));
    }
    var damage = new CorruptionException(message, e);
    listener.accept(damage);
    return damage;
  }

  /** A missing file is an I/O error, with the only subcode that the Java binding cannot name. */
  private static boolean showsDamage(Status status) {
    return status.getCode() == Status.Code.Corruption
        || (status.getCode() == Status.Code.IOError
            && status.getSubCode() == Status.SubCode.Undefined);
  }

  private <T extends AbstractNativeReference> T own(T reference) {
    owned.add(reference);
    return reference;
  }

  private void release() {
    owned.reversed().forEach(AbstractNativeReference::close);
  }
}
