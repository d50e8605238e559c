package custody.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReplicaHealthTest {
  private static final int TICKS_PER_SECOND = 20;

  private final ReplicaHealth health = new ReplicaHealth();

  @Test
  void aLastingSlowdownIsSlowToRiseAndQuickToFall() {
    run(10, /* slowdown= */ 1);

    run(2, /* slowdown= */ 8);
    assertThat(health.slowdown()).isGreaterThan(7);
    assertThat(health.lastingSlowdown()).as("after a burst").isLessThan(4);

    run(15, /* slowdown= */ 8);
    assertThat(health.lastingSlowdown()).isGreaterThan(7);

    run(1, /* slowdown= */ 1);
    assertThat(health.lastingSlowdown()).as("a second after the shortage").isLessThan(4);
  }

  private void run(int seconds, double slowdown) {
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      health.onCpu(0.1, 0.1 * (slowdown - 1));
      health.tick();
    }
  }
}
