package custody.replication.disk;

import static java.util.Objects.requireNonNull;

import custody.replication.proto.LogRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The segments that the rows have passed, kept for members that are behind. There may be thousands,
 * so one is opened only when it is read. Guarded by the log's lock.
 */
final class OldSegments {
  /** One for each member that may be catching up. */
  private static final int MAX_OPEN = 4;

  private record Old(long last, long bytes, FileAge age) {}

  private final Path directory;
  private final NavigableMap<Long, Old> byFirst = new TreeMap<>();
  private final SequencedMap<Long, Segment> open = new LinkedHashMap<>();

  OldSegments(Path directory) {
    this.directory = directory;
  }

  void add(long first, long last) throws IOException {
    Path file = Segment.file(directory, first);
    byFirst.put(first, new Old(last, Files.size(file), new FileAge(file)));
  }

  long bytes() {
    return byFirst.values().stream().mapToLong(Old::bytes).sum();
  }

  LogRecord read(long index) throws IOException {
    long first = requireNonNull(byFirst.floorKey(index));
    Segment segment = open.containsKey(first) ? open.get(first) : new Segment(directory, first);
    open.putLast(first, segment);
    if (open.size() > MAX_OPEN) {
      open.pollFirstEntry().getValue().close();
    }
    return segment.read(index);
  }

  /** The last entry of the segments that are spare, too old or over the budget; 0 if none is. */
  long lastToGo(long spareThrough, long pinnedAfter, Instant oldest, long roomBytes) {
    long last = 0;
    long bytes = bytes();
    for (Old old : byFirst.values()) {
      boolean isWanted =
          (old.last > spareThrough && bytes <= roomBytes / 4)
              || (old.last > pinnedAfter && bytes <= roomBytes / 4 * 3);
      if (isWanted && Instant.now().minus(old.age.get()).isAfter(oldest)) {
        break;
      }
      last = old.last;
      bytes -= old.bytes;
    }
    return last;
  }

  /** Forgets the segments that begin at or before the index. Returns their files, oldest first. */
  List<Path> removeThrough(long index) throws IOException {
    close();
    var files = new ArrayList<Path>();
    while (!byFirst.isEmpty() && byFirst.firstKey() <= index) {
      files.add(Segment.file(directory, byFirst.pollFirstEntry().getKey()));
    }
    return files;
  }

  void close() throws IOException {
    while (!open.isEmpty()) {
      open.pollFirstEntry().getValue().close();
    }
  }
}
