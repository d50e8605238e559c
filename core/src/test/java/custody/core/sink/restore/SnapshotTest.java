package custody.core.sink.restore;

import static custody.api.Written.Result.PAID;
import static custody.core.sink.PayingSink.step;
import static org.assertj.core.api.Assertions.assertThat;

import custody.core.sink.PayingSink;
import custody.knownbug.KnownBug;
import org.junit.jupiter.api.Test;

/** A shard with {@code offsite=none} is restored with its processes' memory. */
final class SnapshotTest {
  @Test
  @KnownBug(value = "snapshot-skips-the-gate", failsWith = "the lost step")
  void itPaysNoStepAgain() {
    var sink = new PayingSink();
    sink.open("a");
    PayingSink snapshot = sink.restarted();
    assertThat(sink.write(step("a", 1, 0)).getResult()).isEqualTo(PAID);

    assertThat(snapshot.call(step("a", 1, 0)).getWrite().getResultsList())
        .as("the lost step")
        .noneMatch(written -> written.getResult() == PAID);
  }
}
