package custody.cli.practice;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PracticeTest {
  /** A replica only logs a practice that breaks down, and is then slow for no reason in sight. */
  @Test
  void everyMoveIsDoneAndTheJobsPayOnTheWay() {
    assertThat(Practice.run()).isGreaterThan(Practice.MOVES / 4);
  }

  /** Replicas that restart together would otherwise take the cores from those that serve. */
  @Test
  void itWaitsOutEveryShortageOfCpu() {
    var cores = new CoresThatComeAndGo();

    assertThat(Practice.run(cores::slowdown, cores::sleep)).isGreaterThan(Practice.MOVES / 4);

    assertThat(cores.shortagesWaitedOut).as("shortages waited out").isGreaterThan(Practice.MOVES);
  }

  /** After each piece of work they are short for a minute. */
  private static final class CoresThatComeAndGo {
    private static final long SHORTAGE_NANOS = TimeUnit.MINUTES.toNanos(1);

    int shortagesWaitedOut;
    private long sleptNanos;

    double slowdown() {
      if (sleptNanos < SHORTAGE_NANOS) {
        return 10;
      }
      sleptNanos = 0;
      shortagesWaitedOut++;
      return 1.2;
    }

    void sleep(long nanos) {
      sleptNanos += nanos;
    }
  }
}
