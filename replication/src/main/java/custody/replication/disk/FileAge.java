package custody.replication.disk;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/** How long ago a file was written. Setting the wall clock can make it older, but never younger. */
public final class FileAge {
  private final Instant written;
  private final Duration whenRead;
  private final long readNanos = System.nanoTime();

  public FileAge(Path file) throws IOException {
    written = Files.getLastModifiedTime(file).toInstant();
    whenRead = byWallClock();
  }

  public Duration get() {
    return Comparators.max(byWallClock(), whenRead.plusNanos(System.nanoTime() - readNanos));
  }

  private Duration byWallClock() {
    return Duration.between(written, Instant.now()).abs();
  }
}
