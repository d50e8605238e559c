package custody.replication.rows;

import com.google.protobuf.ByteString;
import custody.replication.disk.CorruptionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiConsumer;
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

  private interface Call<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  private interface Action {
    void run() throws RocksDBException;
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
  private boolean closed;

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
    return this.<byte @Nullable []>call(() -> db.get(key));
  }

  /** Null if it is closed. One by one, since RocksDB's multiGet takes a failed read for no row. */
  @Nullable List<byte @Nullable []> getAll(List<byte[]> keys) {
    open.readLock().lock();
    try {
      return closed
          ? null
          : call(() -> {
            var values = new ArrayList<byte @Nullable []>(keys.size());
            for (byte[] key : keys) {
              values.add(db.get(key));
            }
            return values;
          });
    } finally {
      open.readLock().unlock();
    }
  }

  /** Visits the rows from one key up to, but not including, another, until told to stop. */
  void scan(byte[] from, byte @Nullable [] limit, BiPredicate<byte[], byte[]> visitor) {
    run(() -> scan(null, from, limit, visitor));
  }

  /**
   * A scan for a copy, in which an empty limit is none. It spares the cache, and only throws the
   * damage that it finds: a replica that gave up its data then might be giving up the last.
   */
  void survey(ByteString from, ByteString limit, BiPredicate<byte[], byte[]> visitor) {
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
    return this.<byte @Nullable []>call(() -> db.get(uncached, key.toByteArray()), _ -> {});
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
      return Rocks.this.<byte @Nullable []>call(() -> db.get(options, key));
    }

    void scan(byte[] from, byte @Nullable [] limit, BiPredicate<byte[], byte[]> visitor) {
      run(() -> Rocks.this.scan(options, from, limit, visitor));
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
      @Nullable ReadOptions like,
      byte[] from,
      byte @Nullable [] limit,
      BiPredicate<byte[], byte[]> visitor)
      throws RocksDBException {
    try (var bound = limit == null ? null : new Slice(limit);
        var options = like == null ? new ReadOptions() : new ReadOptions(like);
        var rows = db.newIterator(bound == null ? options : options.setIterateUpperBound(bound))) {
      rows.seek(from);
      while (rows.isValid() && visitor.test(rows.key(), rows.value())) {
        rows.next();
      }
      rows.status();
    }
  }

  /** Writes atomically the rows, of about this size, that the source gives. Null deletes. */
  void write(int bytes, Consumer<BiConsumer<byte[], byte @Nullable []>> source) {
    synchronized (watchers) {
      writeWatched(bytes, source);
    }
  }

  private void writeWatched(int bytes, Consumer<BiConsumer<byte[], byte @Nullable []>> source) {
    var deleted = new Erasures.Span[256];
    WrittenKeys[] watching = watchers.toArray(WrittenKeys[]::new);
    try (var batch = new WriteBatch(bytes + SPARE_BATCH_BYTES)) {
      source.accept((key, value) -> {
        for (WrittenKeys watcher : watching) {
          watcher.add(key);
        }
        try {
          if (value == null) {
            batch.delete(key);
            int table = Byte.toUnsignedInt(key[0]);
            var span = new Erasures.Span(key, key);
            deleted[table] = deleted[table] == null ? span : deleted[table].join(span);
          } else {
            batch.put(key, value);
          }
        } catch (RocksDBException e) {
          throw translate(e, onDamage);
        }
      });
      run(() -> db.write(unlogged, batch));
    }
    Arrays.stream(deleted).filter(Objects::nonNull).forEach(erasures::onDeleted);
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
    // A snapshot from before those deletions would keep their values, so this waits for its end.
    var _ = atSnapshot(_ -> true);
    for (Erasures.Span span : spans) {
      run(() ->
          db.compactRange(db.getDefaultColumnFamily(), span.first(), span.last(), rewriteAll));
    }
  }

  /** Merges every level into the last, so that deleted rows leave the files. Slow. */
  void compact() {
    run(() -> db.compactRange(db.getDefaultColumnFamily(), null, null, mergeLevels));
  }

  /** Makes a database of hard links to this one's files. */
  void checkpoint(Path target) {
    run(() -> {
      try (var checkpoint = Checkpoint.create(db)) {
        checkpoint.createCheckpoint(target.toAbsolutePath().toString());
      }
    });
  }

  long fileBytes() {
    return call(() -> db.getLongProperty("rocksdb.total-sst-files-size"));
  }

  void verify() {
    run(db::verifyChecksum);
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
