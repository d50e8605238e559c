package custody.replication.disk;

import static com.google.common.base.Preconditions.checkArgument;

import custody.replication.proto.LogRecord;
import custody.replication.proto.Membership;
import custody.replication.proto.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Raft's log, in segment files. Appends are durable after {@link #sync}, all else at once. */
public final class Log implements AutoCloseable {
  public static final int MAX_COMMAND_BYTES = 16 << 20;

  private final Path directory;
  private final List<Segment> segments = new ArrayList<>();

  /** Each term, by the first index that has it. */
  private final NavigableMap<Long, Long> terms = new TreeMap<>();

  private final NavigableMap<Long, Membership> memberships = new TreeMap<>();

  /** Opens the log, and empties it unless it agrees with the snapshot or follows straight on. */
  Log(Path directory, Position snapshot) throws IOException {
    this.directory = directory;
    Durable.createDirectory(directory);
    try {
      recover();
      if (!segments.isEmpty() && first() > snapshot.getIndex() + 1) {
        throw new CorruptionException(directory + " lacks the entries before " + first());
      }
      if (segments.isEmpty() || !continues(snapshot)) {
        restartAt(snapshot.getIndex() + 1);
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public synchronized long first() {
    return segments.getFirst().first();
  }

  public synchronized long last() {
    return segments.getLast().last();
  }

  /** The term of the entry at the index, or 0 if the log does not hold it. */
  public synchronized long termAt(long index) {
    var term = terms.floorEntry(index);
    return term == null || index < first() || index > last() ? 0 : term.getValue();
  }

  /** The memberships in the entries after the index. */
  public synchronized List<Membership> membershipsAfter(long index) {
    return List.copyOf(memberships.tailMap(index, false).values());
  }

  /** The bytes appended since the last {@link #roll}. */
  public synchronized long newBytes() {
    return segments.getLast().bytes();
  }

  public synchronized LogRecord read(long index) throws IOException {
    checkArgument(index >= first() && index <= last(), "the log has no entry %s", index);
    int at = segments.size() - 1;
    while (segments.get(at).first() > index) {
      at--;
    }
    return segments.get(at).read(index);
  }

  public synchronized void append(LogRecord record) throws IOException {
    checkArgument(record.getIndex() == last() + 1, "entry %s after %s", record.getIndex(), last());
    segments.getLast().append(record);
    note(record);
  }

  public synchronized void sync() throws IOException {
    segments.getLast().sync();
  }

  public synchronized void truncateFrom(long index) throws IOException {
    while (segments.size() > 1 && segments.getLast().first() >= index) {
      segments.removeLast().delete();
    }
    segments.getLast().truncateFrom(index);
    terms.tailMap(index).clear();
    memberships.tailMap(index).clear();
  }

  /** Starts a new segment, so that everything written so far can be discarded later. */
  public synchronized void roll() throws IOException {
    if (newBytes() > 0) {
      sync();
      addSegment(last() + 1);
    }
  }

  /** Deletes the finished segments that hold nothing after the index. */
  public synchronized void discardThrough(long index) throws IOException {
    while (segments.size() > 1 && segments.getFirst().last() <= index) {
      segments.removeFirst().delete();
    }
    memberships.headMap(first()).clear();
    Long oldest = terms.floorKey(first());
    if (oldest != null) {
      terms.headMap(oldest).clear();
    }
  }

  /** Empties the log. Its next entry will have the index. */
  public synchronized void restartAt(long index) throws IOException {
    while (!segments.isEmpty()) {
      segments.removeLast().delete();
    }
    terms.clear();
    memberships.clear();
    addSegment(index);
  }

  /** Whether the log holds the snapshot's last entry, or begins right after it. */
  public synchronized boolean continues(Position snapshot) {
    return first() == snapshot.getIndex() + 1 || termAt(snapshot.getIndex()) == snapshot.getTerm();
  }

  @Override
  public synchronized void close() throws IOException {
    for (Segment segment : segments) {
      segment.close();
    }
  }

  private void recover() throws IOException {
    List<String> names;
    try (var files = Files.list(directory)) {
      names = files.map(file -> file.getFileName().toString()).sorted().toList();
    }
    for (String name : names) {
      if (!name.matches("0[0-9]{19}")) {
        throw new IOException(directory.resolve(name) + " is not a log segment; move it away");
      }
      long first = Long.parseLong(name);
      if (!segments.isEmpty() && first != last() + 1) {
        throw new CorruptionException(directory + " lacks entry " + (last() + 1));
      }
      addSegment(first);
      segments.getLast().recover(this::note);
    }
  }

  private void addSegment(long first) throws IOException {
    segments.add(new Segment(directory, first));
    Durable.sync(directory);
  }

  private void note(LogRecord record) {
    if (terms.isEmpty() || terms.lastEntry().getValue() != record.getTerm()) {
      terms.put(record.getIndex(), record.getTerm());
    }
    if (record.hasMembership()) {
      memberships.put(record.getIndex(), record.getMembership());
    }
  }
}
