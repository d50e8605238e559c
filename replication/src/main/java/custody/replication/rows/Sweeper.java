package custody.replication.rows;

import static com.google.common.collect.Comparators.max;
import static com.google.common.collect.Comparators.min;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.collect.Lists;
import custody.replication.disk.BufferIo;
import custody.replication.disk.Durable;
import custody.replication.disk.SegmentLog;
import custody.replication.disk.SparseFiles;
import custody.replication.disk.SparseFiles.Range;
import custody.replication.proto.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Erases from the value files every byte to which no row points: deleted and replaced values, and
 * the rest of the log's entries. It works from the rows alone, so a crash can make it miss nothing.
 * For one thread at a time.
 */
final class Sweeper {
  /** Every sync on the disk may wait while a step's blocks are freed, so steps are small. */
  private static final int STEP_BYTES = 4 << 20;

  private static final int STEP_HOLES = 16;
  private static final Duration SHORTEST_STEP = Duration.ofMillis(8);
  private static final Duration LONGEST_STEP = Duration.ofMillis(50);

  /** Reading this many each second takes about a fiftieth of a core. */
  private static final int POINTERS_PER_SECOND = 30_000;

  private static final Duration SHORTEST_PERIOD = Duration.ofSeconds(1);

  private final Rocks rocks;
  private final ValueFiles values;

  /** The gaps that each file had when it was last swept. They need not be erased again. */
  private final Map<Path, List<Range>> erased = new HashMap<>();

  private long sweptChanges;

  Sweeper(Rocks rocks, ValueFiles values) {
    this.rocks = rocks;
    this.values = values;
  }

  /** See {@link RowStore#sweep(Duration, java.util.function.Consumer)}. */
  Duration sweep(Duration longest) throws IOException {
    List<Path> files = filesOutOfTheLog();
    // From here on, no row can come to point into those files.
    long changes = rocks.finishValueFile();
    if (changes == sweptChanges && erased.keySet().equals(Set.copyOf(files))) {
      return Duration.ZERO;
    }
    Map<Path, List<Range>> live = liveRanges();
    // Neither a crash nor a reader's snapshot may bring back a row that the scan did not see.
    rocks.flush();
    rocks.awaitSnapshots();
    erased.keySet().retainAll(live.keySet());
    var steps = new ArrayList<Rocks.Action>();
    for (Path file : files) {
      if (!live.containsKey(file)) {
        planDeletion(file, steps);
      }
    }
    for (Path file : files) {
      List<Range> ranges = live.get(file);
      if (ranges != null) {
        planHoles(file, ranges, steps);
      }
    }
    long pointers = live.values().stream().mapToLong(List::size).sum();
    Duration period = min(periodFor(pointers, steps.size()), longest);
    spread(steps, period);
    sweptChanges = changes;
    return period;
  }

  /**
   * How long after the start of a sweep the next may start. Until then dead values take up the
   * disk, and a drain makes 200 MB of them each second. So it is no longer than the work needs.
   */
  static Duration periodFor(long pointers, int steps) {
    Duration forPointers = Duration.ofSeconds(pointers).dividedBy(POINTERS_PER_SECOND);
    return max(SHORTEST_PERIOD, max(forPointers, SHORTEST_STEP.multipliedBy(steps)));
  }

  /** Steps keep to a timetable, so a slow disk shortens the pauses between them. */
  private void spread(List<Rocks.Action> steps, Duration period) {
    long dueNanos = System.nanoTime();
    for (Rocks.Action step : steps) {
      rocks.whileOpen(step);
      dueNanos += min(period.dividedBy(steps.size()), LONGEST_STEP).toNanos();
      LockSupport.parkNanos(dueNanos - System.nanoTime());
    }
  }

  /** The log needs all of a segment for as long as it has it, which it limits itself. */
  private List<Path> filesOutOfTheLog() throws IOException {
    List<Path> all = ValueFiles.in(values.directory());
    SegmentLog log = values.log();
    var segments = new HashSet<>();
    for (Path segment : log == null || all.isEmpty() ? List.<Path>of() : log.files()) {
      try {
        segments.add(identity(segment));
      } catch (NoSuchFileException _) {
        // The log has just given it up.
      }
    }
    var files = new ArrayList<Path>();
    for (Path file : all) {
      if (erased.containsKey(file) || !segments.contains(identity(file))) {
        files.add(file);
      }
    }
    return files;
  }

  private static Object identity(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  /** What the rows point to, in order in each file. It must all be there. */
  private Map<Path, List<Range>> liveRanges() {
    var byId = new HashMap<Long, List<Range>>();
    rocks.forEachPointer(pointer -> {
      for (Extent extent : pointer.getExtentsList()) {
        byId.computeIfAbsent(extent.getFile(), _ -> new ArrayList<>())
            .add(new Range(extent.getOffset(), extent.getOffset() + extent.getBytes()));
      }
    });
    var live = new HashMap<Path, List<Range>>();
    byId.forEach((id, ranges) -> {
      Path file = values.file(id);
      ranges.sort(Comparator.comparingLong(Range::from));
      live.put(file, ranges);
      rocks.whileOpen(() -> {
        if (file.toFile().length() < ranges.getLast().to()) {
          throw ValueFiles.lacking(file);
        }
      });
    });
    return live;
  }

  private static void planDeletion(Path file, List<Rocks.Action> steps) throws IOException {
    for (List<Range> part : inSteps(List.of(new Range(STEP_BYTES, Files.size(file))))) {
      steps.add(() -> {
        var _ = punch(file, part);
      });
    }
    steps.add(() -> Files.delete(file));
  }

  private void planHoles(Path file, List<Range> live, List<Rocks.Action> steps) throws IOException {
    List<Range> gaps = List.copyOf(complement(live, Files.size(file)));
    var fresh = new ArrayList<>(gaps);
    fresh.removeAll(Set.copyOf(erased.getOrDefault(file, List.of())));
    if (fresh.isEmpty()) {
      erased.put(file, gaps);
      return;
    }
    var unpunched = new ArrayList<Range>();
    for (List<Range> part : inSteps(fresh)) {
      steps.add(() -> {
        if (punch(file, part)) {
          Durable.sync(file);
        } else {
          unpunched.addAll(part);
        }
      });
    }
    steps.add(() -> {
      if (!areZeros(file, unpunched)) {
        replace(file, complement(gaps, Files.size(file)));
      }
      erased.put(file, gaps);
    });
  }

  /** A copy of the rows, or a backup, may have another name for the file and need those bytes. */
  private static boolean punch(Path file, List<Range> ranges) throws IOException {
    return (int) Files.getAttribute(file, "unix:nlink") == 1 && SparseFiles.punch(file, ranges);
  }

  /** Cuts the ranges at each multiple of a step's size, and puts a few neighbours in each step. */
  private static List<List<Range>> inSteps(List<Range> ranges) {
    var byStretch = new TreeMap<Long, List<Range>>();
    for (Range range : ranges) {
      for (long from = range.from(); from < range.to(); ) {
        long stretch = from / STEP_BYTES;
        long to = Math.min(range.to(), (stretch + 1) * STEP_BYTES);
        byStretch.computeIfAbsent(stretch, _ -> new ArrayList<>()).add(new Range(from, to));
        from = to;
      }
    }
    return byStretch.values().stream()
        .flatMap(holes -> Lists.partition(holes, STEP_HOLES).stream())
        .toList();
  }

  /** The rest of a file of this size. The ranges are in order, and may overlap. */
  private static List<Range> complement(List<Range> ranges, long size) {
    var rest = new ArrayList<Range>();
    long from = 0;
    for (Range range : ranges) {
      if (range.from() > from) {
        rest.add(new Range(from, range.from()));
      }
      from = Math.max(from, range.to());
    }
    if (size > from) {
      rest.add(new Range(from, size));
    }
    return rest;
  }

  private static boolean areZeros(Path file, List<Range> ranges) throws IOException {
    var zeros = ByteBuffer.allocate(BufferIo.BYTES);
    return read(file, ranges, (part, _) -> part.equals(zeros.limit(part.limit())));
  }

  /** Gives the name to a new file that has only these ranges, at the same offsets. */
  private void replace(Path file, List<Range> kept) throws IOException {
    // If a crash leaves the draft behind, it is a value file to which no row points.
    Path draft = values.file(ValueFiles.newId());
    try (var out = FileChannel.open(draft, CREATE_NEW, WRITE)) {
      var _ =
          read(
              file,
              kept,
              (part, offset) -> {
                BufferIo.write(out, part, offset);
                return true;
              });
      out.force(false);
    }
    Durable.rename(draft, file);
  }

  private interface PartVisitor {
    /** Returns whether to go on. */
    boolean visit(ByteBuffer part, long offset) throws IOException;
  }

  /** Returns whether the visitor took every part. */
  private static boolean read(Path file, List<Range> ranges, PartVisitor visitor)
      throws IOException {
    var part = ByteBuffer.allocate(BufferIo.BYTES);
    try (var in = FileChannel.open(file)) {
      for (Range range : ranges) {
        for (long at = range.from(); at < range.to(); at += part.capacity()) {
          part.clear().limit((int) Math.min(part.capacity(), range.to() - at));
          BufferIo.read(in, part, at);
          if (!visitor.visit(part.flip(), at)) {
            return false;
          }
        }
      }
    } catch (IOException e) {
      throw new IOException("cannot erase from " + file + ": " + e.getMessage(), e);
    }
    return true;
  }
}
