package custody.drill;

import com.google.common.base.CharMatcher;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** What a running process takes of the machine. */
public final class Footprint {
  private Footprint() {}

  public static long cpuUs(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1000;
  }

  /** In bytes. */
  public static long rss(ProcessHandle process) {
    return number(process, "status", "VmRSS:") << 10;
  }

  /** The most that has been resident since the process started, in bytes. */
  public static long peakRss(ProcessHandle process) {
    return number(process, "status", "VmHWM:") << 10;
  }

  /** The bytes that it has caused to be written to disks since it started. */
  public static long writtenBytes(ProcessHandle process) {
    return number(process, "io", "write_bytes:");
  }

  /** See proc_pid_status(5) and proc_pid_io(5). */
  private static long number(ProcessHandle process, String file, String field) {
    try (Stream<String> lines = Files.lines(Path.of("/proc/" + process.pid(), file))) {
      return lines
          .filter(line -> line.startsWith(field))
          .mapToLong(line -> Long.parseLong(CharMatcher.inRange('0', '9').retainFrom(line)))
          .sum();
    } catch (IOException | UncheckedIOException goneOrNotLinux) {
      return 0;
    }
  }

  /** Unlike Files.walk, this takes no offence at a file that vanishes meanwhile. */
  public static long bytesIn(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(Footprint::bytesIn).sum();
  }
}
