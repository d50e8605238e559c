package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.MoveReply;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R12: a job that arrives overdue pays before it is sealed again, if it can do so soon. */
final class MovingJobTest extends Script {
  private void setRoundTrips(int ms) {
    network.setRoundTrip("z1", "z2", ms);
    network.setRoundTrip("z1", SINK, ms);
    network.setRoundTrip("z2", SINK, ms);
    seconds(5);
  }

  @Test
  void aJobThatIsMovedAsSoonAsEachMoveIsDoneKeepsPaying() {
    setRoundTrips(240);

    for (int round = 0; round < 10; round++) {
      long steps = world.books.steps(JOB);
      long endMs = world.time.nowMs() + 3000;
      while (world.time.nowMs() < endMs) {
        moveAndWait(z1, z2);
        moveAndWait(z2, z1);
      }
      assertThat(world.books.steps(JOB)).as("steps after round %d", round).isGreaterThan(steps + 1);
    }
  }

  /** S10: each of its Stops comes before the off-site log has its last step. */
  @Test
  void aJobThatKeepsMovingStillHasItsStateStored() {
    world.sinks.getFirst().setUpOffsiteLog().slowDown(300);
    world.sinks.getFirst().replaceLeader();
    setRoundTrips(40);
    z1.operator.create("fast", "eu", 50, PayingJob.FOR_EVER).await();

    while (world.books.steps("fast") < 1000) {
      for (SimulatedZone from : List.of(z1, z2)) {
        world.time.runFor(100);
        assertThat(from.operator.move("fast", from.equals(z1) ? "z2" : "z1").outcome())
            .isEqualTo(MoveReply.Outcome.DONE);
      }
      assertThat(world.books.steps("fast") - z1.view().storedStep("fast"))
          .as("steps to replay")
          .isLessThan(300);
    }
  }

  /** The job's next step is overdue, and it cannot pay that in z2. */
  private void arriveOverdueAtAWorkerThatHangs() {
    worker(z1).slowDown(JOB, 3000);
    worker(z2).slowDown(JOB, 600_000);
    seconds(2);
    moveAndWait(z1, z2);
    worker(z1).slowDown(JOB, 0);
  }

  @Test
  void aMoveWaitsOnlyASecondForAJobThatCannotPay() {
    arriveOverdueAtAWorkerThatHangs();
    long askedMs = world.time.nowMs();

    moveAndWait(z2, z1);

    assertThat(world.time.nowMs() - askedMs).isBetween(800L, 1500L);
    assertPaysIn(z1);
  }

  @Test
  void aMoveWithLittlePatienceDoesNotWait() {
    arriveOverdueAtAWorkerThatHangs();

    Call move = z2.operator.move(JOB, z2.view().head(JOB).getEpoch(), "z1", 500);

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DONE);
  }

  @Test
  void aMoveThatWaitsCanBeAborted() {
    arriveOverdueAtAWorkerThatHangs();
    Call move = z2.operator.move(JOB, "z1");
    world.time.runFor(100);

    assertThat(z2.operator.abort(JOB).await().getAbort().getCalledOff()).isTrue();

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.GAVE_UP);
    seconds(2);
    assertThat(holds(z2)).isTrue();
    moveAndWait(z2, z1);
  }
}
