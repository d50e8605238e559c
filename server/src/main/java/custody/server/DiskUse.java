package custody.server;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import com.google.common.io.Files;
import custody.api.ReplicaInfo;
import custody.replication.disk.SparseFiles;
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

  /** Lengths would not do: value files have holes, and the log shares some of them. */
  private long measure() {
    return Streams.stream(Files.fileTraverser().breadthFirst(directory))
        .mapToLong(file -> SparseFiles.diskBytes(file.toPath()))
        .sum();
  }
}
