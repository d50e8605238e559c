package custody.server;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import custody.api.ReplicaInfo;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Supplier;

/** How much a data directory holds, and how much more its disk would take. */
final class DiskUse {
  private final File directory;
  private final Supplier<Long> dataBytes;

  DiskUse(Path directory) {
    this.directory = directory.toFile();
    this.dataBytes = Suppliers.memoizeWithExpiration(this::measure, Duration.ofSeconds(10));
  }

  void describe(ReplicaInfo.Builder info) {
    info.setDataBytes(dataBytes.get()).setDiskFreeBytes(directory.getUsableSpace());
  }

  /** With {@link File}, one that is deleted meanwhile counts as empty, and throws nothing. */
  private long measure() {
    return Streams.stream(Files.fileTraverser().breadthFirst(directory))
        .mapToLong(File::length)
        .sum();
  }
}
