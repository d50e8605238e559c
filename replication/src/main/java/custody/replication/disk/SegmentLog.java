package custody.replication.disk;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import custody.replication.proto.LogRecord;
import custody.replication.proto.Membership;
import custody.replication.proto.Position;
import custody.replication.raft.Log;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** The log in segment files. Appending touches only memory; {@link #sync} does the writing. */
public final class SegmentLog implements Log, AutoCloseable {
  public static final int MAX_COMMAND_BYTES = 16 << 20;

  /** Synced entries stay in memory until they are released, or beyond this. */
  private static final int RECENT_BYTES = 16 << 20;

  /** Held while files change. This object's lock is taken after it, and never held for a sync. */
  private final Object writing = new Object();

  /** Keeps the position of the entry before the log, whose term is in none of the log's files. */
  interface BaseKeeper {
    void keep(Position base) throws IOException;
  }

  private final Path directory;
  private final BaseKeeper keeper;
  private final List<Segment> segments = new ArrayList<>();
  private final OldSegments old;

  /** Files to delete, oldest first, so that a crash leaves no gap. Guarded by its own lock. */
  private final Queue<Path> discarded = new ConcurrentLinkedQueue<>();

  private final NavigableMap<Long, LogRecord> recent = new TreeMap<>();

  /**
   * Each term, by the first index that has it. It leaves out the old segments of earlier starts.
   */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();
  private volatile Position base;
  private volatile Position last;
  private volatile long synced;
  private long released;
  private long recentBytes;
  private long unsyncedBytes;

  /** A log whose base nobody keeps. */
  SegmentLog(Path directory, Position applied) throws IOException {
    this(directory, applied, null, _ -> {});
  }

  /**
   * Opens the log, and empties it unless it holds the rows' last entry or follows straight on.
   *
   * @param keptBase what the keeper was given last, though a crash may have left an earlier one
   */
  SegmentLog(Path directory, Position applied, @Nullable Position keptBase, BaseKeeper keeper)
      throws IOException {
    this.keeper = keeper;
    this.directory = directory;
    old = new OldSegments(directory);
    base = applied;
    last = applied;
    Durable.createDirectory(directory);
    try {
      recover(applied, keptBase);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public Position base() {
    return base;
  }

  @Override
  public Position last() {
    return last;
  }

  @Override
  public long synced() {
    return synced;
  }

  @Override
  public synchronized long termAt(long index) {
    if (index <= base.getIndex()) {
      return index == base.getIndex() ? base.getTerm() : 0;
    }
    if (index > last.getIndex()) {
      return 0;
    }
    var term = terms.floorEntry(index);
    return term == null ? requireNonNull(read(index)).getTerm() : term.getValue();
  }

  @Override
  public synchronized @Nullable LogRecord read(long index) {
    LogRecord record = recent.get(index);
    if (record != null || index <= base.getIndex() || index > last.getIndex()) {
      return record;
    }
    int at = segments.size() - 1;
    while (at >= 0 && segments.get(at).first() > index) {
      at--;
    }
    try {
      return at < 0 ? old.read(index) : segments.get(at).read(index);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + directory, e);
    }
  }

  /** Where an entry ends on disk. Its command comes last in it. */
  public record EntryEnd(long segmentId, long offset) {}

  /** Null if the entry is not yet synced, or if the flushed rows have passed its segment. */
  public synchronized @Nullable EntryEnd endOf(long index) {
    for (Segment segment : segments.reversed()) {
      if (segment.first() <= index && index <= synced) {
        return new EntryEnd(segment.id, segment.endOf(index));
      }
    }
    return null;
  }

  /**
   * Gives a segment's file another name. Returns false if the log no longer has the segment, or if
   * the link fails, as it does between two file systems.
   */
  public boolean link(long segmentId, Path name) throws IOException {
    Segment segment = withId(segmentId);
    try {
      if (segment != null) {
        Files.createLink(name, segment.file);
      }
    } catch (FileSystemException _) {
      return false;
    }
    // The lock is not held meanwhile, so another segment may have taken its place.
    return withId(segmentId) != null;
  }

  private synchronized @Nullable Segment withId(long id) {
    return segments.stream().filter(segment -> segment.id == id).findAny().orElse(null);
  }

  /** Those of all its segments. */
  public List<Path> files() throws IOException {
    try (var files = Files.list(directory)) {
      return files.toList();
    }
  }

  /** The entry, if reading it needs no disk. */
  public synchronized @Nullable LogRecord peek(long index) {
    return recent.get(index);
  }

  /** Says that the entries up to the index are unlikely to be read again. */
  public synchronized void release(long index) {
    released = index;
    evict();
  }

  @Override
  public synchronized List<Membership> membershipsAfter(long index) {
    return memberships.higherKey(index) == null
        ? List.of()
        : List.copyOf(memberships.tailMap(index, false).values());
  }

  /** The bytes written since the last {@link #roll}. */
  public synchronized long newBytes() {
    return segments.getLast().bytes();
  }

  public synchronized long unsyncedBytes() {
    return unsyncedBytes;
  }

  /** Of the segments that the rows may still need. */
  public synchronized long bytes() {
    return segments.stream().mapToLong(Segment::bytes).sum();
  }

  @Override
  public synchronized void append(LogRecord record) {
    checkArgument(record.getIndex() == last.getIndex() + 1, "a gap before %s", record.getIndex());
    recent.put(record.getIndex(), record);
    recentBytes += record.getSerializedSize();
    unsyncedBytes += record.getSerializedSize();
    note(record);
  }

  /** Reads go on meanwhile. */
  @Override
  public void sync() {
    write(() -> {
      List<LogRecord> batch;
      Segment segment;
      synchronized (this) {
        batch = List.copyOf(recent.tailMap(synced, false).values());
        segment = segments.getLast();
      }
      if (!batch.isEmpty()) {
        segment.appendAndSync(batch);
        synchronized (this) {
          synced = batch.getLast().getIndex();
          unsyncedBytes -= bytesOf(batch);
          evict();
        }
      }
    });
  }

  @Override
  public void truncateFrom(long index) {
    write(() -> {
      synchronized (this) {
        while (segments.size() > 1 && segments.getLast().first() >= index) {
          segments.removeLast().delete();
        }
        segments.getLast().truncateFrom(index);
        forgetAfter(positionAt(index - 1));
      }
    });
  }

  @Override
  public void restartAfter(Position newBase) {
    write(() -> {
      synchronized (this) {
        while (!segments.isEmpty()) {
          segments.removeLast().delete();
        }
        discarded.addAll(old.removeThrough(Long.MAX_VALUE));
        deleteDiscarded();
        forgetAfter(Position.getDefaultInstance());
        terms.clear();
        base = newBase;
        last = newBase;
        synced = newBase.getIndex();
        addSegment(synced + 1);
        keepBase();
      }
    });
  }

  /** Starts a new segment, so that everything written so far can be discarded later. */
  public void roll() {
    write(() -> {
      if (newBytes() > 0) {
        addSegment(synced + 1);
      }
    });
  }

  /** Says that the rows on disk hold the entries up to the index. */
  public synchronized void onFlushed(long index) {
    attempt(() -> {
      while (segments.size() > 1 && segments.getFirst().last() <= index) {
        Segment passed = segments.removeFirst();
        passed.close();
        old.add(passed.first(), passed.last());
      }
    });
  }

  /**
   * Drops the flushed segments that are spare, were written before that time, or take more than a
   * quarter of the room that the disk has for them. Pinned ones may take three quarters. Returns
   * the slow part: deleting their files.
   */
  public synchronized Runnable discard(long spareThrough, long pinnedAfter, Instant oldest) {
    Position before = base;
    attempt(() -> {
      long room = directory.toFile().getUsableSpace() + old.bytes();
      long index = old.lastToGo(spareThrough, pinnedAfter, oldest, room);
      if (index > 0) {
        base = positionAt(index);
        discarded.addAll(old.removeThrough(index));
      }
    });
    memberships.headMap(base.getIndex(), true).clear();
    Long oldestTerm = terms.floorKey(base.getIndex());
    terms.headMap(oldestTerm == null ? 0 : oldestTerm).clear();
    boolean hasMoved = !base.equals(before);
    return () -> {
      attempt(this::deleteDiscarded);
      if (hasMoved) {
        attempt(this::keepBase);
      }
    };
  }

  private void keepBase() throws IOException {
    synchronized (discarded) {
      if (base.getIndex() > 0) {
        keeper.keep(base);
      }
    }
  }

  @Override
  public synchronized void close() throws IOException {
    old.close();
    for (Segment segment : segments) {
      segment.close();
    }
  }

  private void deleteDiscarded() throws IOException {
    synchronized (discarded) {
      for (Path file; (file = discarded.poll()) != null; ) {
        Durable.delete(file);
      }
    }
  }

  /** Reads through only the segments that the rows still need, so a start never replays history. */
  private void recover(Position applied, @Nullable Position keptBase) throws IOException {
    List<Long> firsts = listSegments();
    long oldest = firsts.isEmpty() ? 0 : firsts.getFirst();
    while (firsts.size() > 1 && firsts.get(1) <= applied.getIndex() + 1) {
      old.add(firsts.removeFirst(), firsts.getFirst() - 1);
    }
    long next = applied.getIndex() + 1;
    for (long first : firsts) {
      if (segments.isEmpty() ? first > next : first != next) {
        throw new CorruptionException(directory + " lacks entry " + next);
      }
      addSegment(first);
      segments.getLast().recover(this::note);
      next = segments.getLast().last() + 1;
    }
    synced = last.getIndex();
    if (segments.isEmpty() || next <= applied.getIndex()) {
      restartAfter(applied);
      return;
    }
    if (oldest <= applied.getIndex() && keptBase != null && keptBase.getIndex() == oldest - 1) {
      base = keptBase;
    } else if (oldest <= applied.getIndex()) {
      // The term of the entry before the oldest is not known, so the oldest becomes the base.
      base = Position.getDefaultInstance();
      base = positionAt(oldest);
    }
    if (holds(applied)) {
      terms.putIfAbsent(applied.getIndex(), applied.getTerm());
    } else {
      restartAfter(applied);
    }
  }

  /** Releases up to 0.3.0 wrote names in the digits of the machine's locale. */
  private List<Long> listSegments() throws IOException {
    var byFirst = new TreeMap<Long, Path>();
    for (Path file : files()) {
      String name = file.getFileName().toString();
      if (!name.matches("\\p{Nd}{20}") || Integer.parseInt(name.substring(0, 2)) != 0) {
        throw new IOException(file + " is not a log segment; move it away");
      } else if (byFirst.put(Long.parseLong(name), file) != null) {
        throw new CorruptionException("another segment begins where " + file + " does");
      }
    }
    for (var named : byFirst.entrySet()) {
      Path file = Segment.file(directory, named.getKey());
      if (!file.equals(named.getValue())) {
        Durable.rename(named.getValue(), file);
      }
    }
    return new ArrayList<>(byFirst.keySet());
  }

  private void addSegment(long first) throws IOException {
    var segment = new Segment(directory, first);
    Durable.sync(directory);
    synchronized (this) {
      segments.add(segment);
    }
  }

  private void note(LogRecord record) {
    if (terms.isEmpty() || last.getTerm() != record.getTerm()) {
      terms.put(record.getIndex(), record.getTerm());
    }
    if (record.hasMembership()) {
      memberships.put(record.getIndex(), record.getMembership());
    }
    last = Position.newBuilder().setTerm(record.getTerm()).setIndex(record.getIndex()).build();
  }

  private void forgetAfter(Position kept) {
    terms.tailMap(kept.getIndex(), false).clear();
    memberships.tailMap(kept.getIndex(), false).clear();
    recent.tailMap(kept.getIndex(), false).clear();
    recentBytes = bytesOf(recent.values());
    last = kept;
    synced = Math.min(synced, kept.getIndex());
    unsyncedBytes = bytesOf(recent.tailMap(synced, false).values());
  }

  private static long bytesOf(Collection<LogRecord> records) {
    long bytes = 0;
    for (LogRecord record : records) {
      bytes += record.getSerializedSize();
    }
    return bytes;
  }

  private void evict() {
    while (!recent.isEmpty()
        && recent.firstKey() <= synced
        && (recent.firstKey() <= released || recentBytes > RECENT_BYTES)) {
      recentBytes -= recent.pollFirstEntry().getValue().getSerializedSize();
    }
  }

  private void write(FileChange change) {
    synchronized (writing) {
      attempt(change);
    }
  }

  private void attempt(FileChange change) {
    try {
      change.run();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + directory + ": " + e.getMessage(), e);
    }
  }

  private interface FileChange {
    void run() throws IOException;
  }
}
