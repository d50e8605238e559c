package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** R12. */
final class ScheduleTest extends Script {
  @Test
  void stepsThatFallDueBeforeAJobsFirstPaymentArePaid() {
    z2.workers().getFirst().kill();
    seconds(10);
    z2.operator.create("rent", "eu", 2000, PayingJob.FOR_EVER).await();
    seconds(20);

    z2.addWorker();
    seconds(11);

    assertThat(world.books.steps("rent")).isEqualTo(16);
  }
}
