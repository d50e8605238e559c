package custody.replication.rows;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksTest {
  @Test
  void closingCancelsACompaction(@TempDir Path directory) throws IOException, InterruptedException {
    var rocks = new Rocks(directory, 1 << 20, _ -> {});
    var closer = new Thread(rocks::close);
    // The snapshot keeps the database open, so that closing has begun and cannot end.
    var _ =
        rocks.atSnapshot(_ -> {
          closer.start();
          while (closer.getState() != Thread.State.WAITING) {
            Thread.onSpinWait();
          }
          return assertThatThrownBy(rocks::compact).hasStackTraceContaining("Incomplete");
        });
    closer.join();
  }
}
