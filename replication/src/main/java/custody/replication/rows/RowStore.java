package custody.replication.rows;

import custody.replication.disk.CorruptionException;
import custody.replication.disk.Durable;
import custody.replication.disk.FileAge;
import custody.replication.disk.SegmentLog;
import custody.replication.proto.Snapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows' directories: the live database, and one that is about to replace it. */
public final class RowStore implements AutoCloseable {
  /** Bigger databases are checked in the background, to keep restarts quick. */
  private static final long VERIFY_AT_START_BYTES = 256 << 20;

  private static final long CHECKED_AT_ONCE_BYTES = 32 << 20;

  private final Path live;
  private final Path next;
  private final Path scratch;
  private final Path purged;

  /** Holds the key of the large value that was checked last, or nothing if they all have been. */
  private final Path checked;

  private final long cacheBytes;
  private final AtomicInteger scratchNames = new AtomicInteger();
  private volatile Rocks rocks;
  private volatile FileAge purgedAge;
  private volatile Consumer<CorruptionException> onDamage = _ -> {};
  private @Nullable SegmentLog log;
  private boolean closed;

  public RowStore(Path directory, long cacheBytes) throws IOException {
    live = directory.resolve("rows");
    next = directory.resolve("rows.next");
    scratch = directory.resolve("scratch");
    purged = directory.resolve("purged");
    checked = directory.resolve("checked");
    this.cacheBytes = cacheBytes;
    Durable.delete(scratch);
    Durable.createDirectory(scratch);
    for (Path file : List.of(purged, checked)) {
      if (!Files.exists(file)) {
        Files.createFile(file);
      }
    }
    purgedAge = new FileAge(purged);
    rocks = open();
    try {
      if (rocks.hasAtMost(VERIFY_AT_START_BYTES)) {
        rocks.verify();
      }
    } catch (RuntimeException e) {
      rocks.close();
      throw e;
    }
  }

  /** Tells the listener of damage to the live rows, whoever finds it and whatever they then do. */
  public void onDamage(Consumer<CorruptionException> listener) {
    onDamage = listener;
  }

  /** Lets large values stay in the files of this log, whose entries the rows are made from. */
  public synchronized void shareFilesWith(SegmentLog shared) {
    log = shared;
    rocks.values().shareWith(shared);
  }

  /** How far the stored rows have got. */
  public Snapshot snapshot() {
    return WriteBehind.stored(rocks);
  }

  /** A view for the loop, good until the next {@link #adopt}. */
  public WriteBehind view(Executor writer) {
    return new WriteBehind(this, writer);
  }

  /** Begins a copy for another replica, good until the next {@link #adopt}. */
  public Outgoing copy() {
    return new Outgoing(rocks);
  }

  Rocks rocks() {
    return rocks;
  }

  /** A name for a directory that does not outlive this start. */
  private Path scratchName() {
    return scratch.resolve(Integer.toString(scratchNames.incrementAndGet()));
  }

  /** Makes a consistent copy from hard links, while writes go on. The caller deletes it. */
  synchronized Path checkpoint() {
    Path target = scratchName();
    rocks.checkpoint(target);
    return target;
  }

  /** Visits the rows from a key on, through hard links so that closing need not wait. Slow. */
  void scanCopy(byte[] from, BiConsumer<byte[], byte[]> visitor) throws IOException {
    Rocks copied = rocks;
    Path links = checkpoint();
    try (var copy = Rocks.ofCopy(links)) {
      copy.scan(
          from,
          null,
          (key, value) -> {
            visitor.accept(key, value);
            return true;
          });
    } catch (CorruptionException e) {
      if (isLive(copied)) {
        onDamage.accept(e);
      }
      throw new IOException(e.getMessage(), e);
    } finally {
      Durable.delete(links);
    }
  }

  /** Checks every byte of a copy, and says how far it has got. */
  Snapshot verify(Path copy) throws IOException {
    try (var candidate = Rocks.ofCopy(copy)) {
      candidate.verify();
      return WriteBehind.stored(candidate);
    }
  }

  /** Checks every byte of the live rows, through hard links so that closing need not wait. Slow. */
  public void scrub() throws IOException {
    Rocks scrubbing = rocks;
    Path links = checkpoint();
    try {
      var _ = verify(links);
    } catch (CorruptionException e) {
      if (isLive(scrubbing)) {
        onDamage.accept(e);
      }
    } finally {
      Durable.delete(links);
    }
  }

  /** A table's time of modification says when it was last checked, so a restart loses nothing. */
  public synchronized List<Path> tablesUncheckedSince(Instant time) {
    return closed
        ? List.of()
        : rocks.tables().stream().filter(table -> !wasCheckedSince(table, time)).toList();
  }

  /** A time in the future is from before the clock was set back. */
  private static boolean wasCheckedSince(Path file, Instant time) {
    long checkedMs = file.toFile().lastModified();
    return checkedMs >= time.toEpochMilli() && checkedMs <= System.currentTimeMillis();
  }

  /** Checks every byte of a table, unless compaction has removed it. Returns how many it read. */
  public long check(Path table) throws IOException {
    Rocks checking = rocks;
    // An error names the link.
    Path link = Path.of(scratchName() + "-" + table.getFileName());
    try {
      Files.createLink(link, table);
      checking.verify(link);
      return Files.size(Files.setLastModifiedTime(link, FileTime.from(Instant.now())));
    } catch (NoSuchFileException _) {
      return 0;
    } catch (RuntimeException e) {
      if (isLive(checking)) {
        throw e;
      }
      return 0;
    } finally {
      Files.deleteIfExists(link);
    }
  }

  /**
   * Checks the next few large values, unless the last pass over them ended after that time. Returns
   * how many bytes it may have read.
   */
  public long checkValues(Instant time) throws IOException {
    byte[] after = Files.readAllBytes(checked);
    if (after.length == 0 && wasCheckedSince(checked, time)) {
      return 0;
    }
    unlessReplaced(it -> Durable.replace(checked, it.verifyValues(after, CHECKED_AT_ONCE_BYTES)));
    return CHECKED_AT_ONCE_BYTES;
  }

  /** Replaces the rows with a complete copy. A crash leaves one or the other. */
  public synchronized void adopt(Path copy, Instant copyPurged) throws IOException {
    if (!closed) {
      Files.setLastModifiedTime(purged, FileTime.from(copyPurged));
      purgedAge = new FileAge(purged);
      Durable.rename(copy, next);
      rocks.close();
      rocks = open();
    }
  }

  /** Counts across restarts, so that restarting often does not put off the purge. */
  public Duration sincePurge() throws IOException {
    return purgedAge.get();
  }

  public synchronized boolean isPurgeDue(Duration period) throws IOException {
    return !closed && sincePurge().compareTo(period) > 0;
  }

  /** Removes from the files what has been deleted from the tables that asked for it. Slow. */
  public void purge() throws IOException {
    unlessReplaced(purging -> {
      purging.purge();
      onPurged(purging);
    });
  }

  /** Erases the large values that no row has, and all else from the segments that the log left. */
  void sweep() throws IOException {
    sweep(Duration.ZERO, _ -> {});
  }

  /**
   * The same, beside a log that is in use.
   *
   * @param longest the most time over which it spreads its steps, to let the log's syncs pass
   * @param period is told how long after this sweep's start the next is worth its cost
   */
  public void sweep(Duration longest, Consumer<Duration> period) throws IOException {
    unlessReplaced(rows -> period.accept(rows.sweep(longest)));
  }

  private interface Work {
    void on(Rocks rows) throws IOException;
  }

  /** A failure is no fault if the rows have been closed or replaced meanwhile. */
  private void unlessReplaced(Work work) throws IOException {
    Rocks present = rocks;
    try {
      work.on(present);
    } catch (IOException | RuntimeException e) {
      if (isLive(present)) {
        throw e;
      }
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    rocks.close();
  }

  private synchronized void onPurged(Rocks done) throws IOException {
    if (isLive(done)) {
      Durable.replace(purged, new byte[0]);
      purgedAge = new FileAge(purged);
    }
  }

  private synchronized boolean isLive(Rocks candidate) {
    return !closed && candidate.equals(rocks);
  }

  private Rocks open() throws IOException {
    if (Files.exists(next)) {
      Durable.delete(live);
      Durable.rename(next, live);
    }
    Durable.createDirectory(live);
    var opened = new Rocks(live, cacheBytes, damage -> onDamage.accept(damage));
    opened.values().shareWith(log);
    return opened;
  }
}
