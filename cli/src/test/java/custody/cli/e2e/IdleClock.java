package custody.cli.e2e;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * A clock that runs only while this process has a core to spare and its disk answers.
 *
 * <p>A delay that it measures is one that a faster machine would have too, such as a wait for a
 * timeout. So a test can put a bound on it that a busy machine cannot break. It needs Linux.
 */
final class IdleClock implements AutoCloseable {
  private static final int TICK_MS = 50;
  private static final int JIFFY_MS = 10;

  private final Path scratch;
  private final Set<String> cores = ownCores();

  /** By the wall clock's time at the end of each tick, what the tick counts for. */
  private final NavigableMap<Long, Long> ticks = new ConcurrentSkipListMap<>();

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final Future<?> ticking;
  private long idleMs = readIdleMs();

  /** The file must be on the disk that the system under test uses. */
  IdleClock(Path scratch) throws IOException {
    this.scratch = Files.createFile(scratch);
    ticking = timer.scheduleWithFixedDelay(this::tick, TICK_MS, TICK_MS, TimeUnit.MILLISECONDS);
  }

  /** How far it ran between two times of the wall clock. */
  long betweenMs(long fromMs, long toMs) {
    if (ticking.isDone()) {
      throw new AssertionError("the clock has stopped", ticking.exceptionNow());
    }
    return ticks.subMap(fromMs, Math.max(fromMs, toMs)).values().stream().mapToLong(it -> it).sum();
  }

  /** A tick that a stalled disk or machine has stretched counts for no more than any other. */
  private void tick() {
    try {
      Files.write(scratch, new byte[1], WRITE, SYNC);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    long before = idleMs;
    idleMs = readIdleMs();
    ticks.put(System.currentTimeMillis(), Math.clamp(idleMs - before, 0L, TICK_MS));
  }

  private long readIdleMs() {
    return lines("/proc/stat").stream()
        .map(Splitter.on(' ').omitEmptyStrings()::splitToList)
        .filter(fields -> cores.contains(fields.getFirst()))
        .mapToLong(fields -> Long.parseLong(fields.get(4)) * JIFFY_MS)
        .sum();
  }

  /** Their names in /proc/stat. */
  private static Set<String> ownCores() {
    String key = "Cpus_allowed_list:";
    String line =
        lines("/proc/self/status").stream()
            .filter(it -> it.startsWith(key))
            .findAny()
            .orElseThrow();
    var cores = new HashSet<String>();
    for (String range : Splitter.on(',').trimResults().split(line.substring(key.length()))) {
      List<Integer> ends = Splitter.on('-').splitToStream(range).map(Integer::valueOf).toList();
      IntStream.rangeClosed(ends.getFirst(), ends.getLast()).forEach(n -> cores.add("cpu" + n));
    }
    return cores;
  }

  private static List<String> lines(String file) {
    try {
      return Files.readAllLines(Path.of(file));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    timer.close();
  }
}
