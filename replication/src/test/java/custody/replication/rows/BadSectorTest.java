package custody.replication.rows;

import static org.assertj.core.api.Assertions.assertThat;

import custody.knownbug.KnownBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Status;

class BadSectorTest {
  /** No process has its first page mapped, so Linux answers a read of it with EIO. */
  @Test
  @KnownBug("bad-sector-is-never-repaired")
  void aBlockThatStillCannotBeReadIsDamage() {
    assertThat(Rocks.showsDamage(failedRead(Path.of("/proc/self/mem")))).isTrue();
  }

  @Test
  void aFaultThatHasPassedIsNot(@TempDir Path directory) throws IOException {
    Path table = Files.write(directory.resolve("000008.sst"), new byte[4096]);
    assertThat(Rocks.showsDamage(failedRead(table))).isFalse();
  }

  private static Status failedRead(Path file) {
    return new Status(
        Status.Code.IOError,
        Status.SubCode.None,
        "While pread offset 0 len 4096: " + file + ": Input/output error");
  }
}
