package custody.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class YieldingTest {
  private final List<Long> rests = new ArrayList<>();
  private long nowNanos;
  private long waitedNanos;
  private final Yielding yielding =
      new Yielding(Runnable::run, () -> nowNanos, () -> waitedNanos, rests::add);

  @Test
  void itRestsOnlyAfterWaitingForACoreAndNeverForLong() {
    run(1000, 10);
    run(1000, 1_000_000);
    run(1000, 0);

    assertThat(rests).containsExactly(200L, 4000L, 0L);
  }

  private void run(long runNanos, long waitNanos) {
    yielding.execute(() -> {
      nowNanos += runNanos + waitNanos;
      waitedNanos += waitNanos;
    });
  }
}
