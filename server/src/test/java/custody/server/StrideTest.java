package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class StrideTest {
  private static final long MS = 1_000_000;

  private final Stride stride = new Stride(0);
  private long nowNanos;

  @Test
  void aQuietLoopNeverWaits() {
    turns(1000, MS / 10, MS);

    assertThat(stride.nanos()).isZero();
  }

  @Test
  void aBusyLoopTakesBoundedStridesUntilItIsQuietAgain() {
    turns(10, 1000 * MS, 0);
    assertThat(stride.nanos()).isBetween(7 * MS, 8 * MS);

    turns(1, 0, 500 * MS);
    assertThat(stride.nanos()).isZero();
  }

  private void turns(int count, long busyNanos, long idleNanos) {
    for (int turn = 0; turn < count; turn++) {
      nowNanos += idleNanos + busyNanos;
      stride.onTurn(nowNanos - busyNanos, nowNanos);
    }
  }
}
