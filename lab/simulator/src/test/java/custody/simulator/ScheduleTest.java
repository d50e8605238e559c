package custody.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.MoveReply;
import custody.core.sink.Clocks;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

  @Test
  void soAreThoseOfAJobThatIsCreatedWhileTheClocksAreInDispute() {
    z2.workers().getFirst().kill();
    SinkTerm sink = requireNonNull(world.sinks.getFirst().leader());
    sink.stopRightFollower();
    sink.setWrongClock(-3_600_000);
    seconds(10);
    z2.operator.create("rent", "eu", 10_000, PayingJob.FOR_EVER).await();
    seconds(20);
    sink.setWrongClock(0);

    z2.addWorker();
    seconds(15);

    assertThat(world.books.steps("rent")).isEqualTo(4);
  }

  @Test
  void aJobThatIsCreatedAfterTheSinkStoodStillIsNotEarlyOnceTheSinkReboots() {
    world.timetable.excuseEarly(Clocks.TOLERANCE_MS);
    world.timetable.excuseLate(12_000);
    SimulatedSink sink = world.sinks.getFirst();
    seconds(3);
    network.cut("z2", SINK);
    network.cut("z3", SINK);
    sink.machines.forEach(Machine::suspend);
    seconds(12);
    sink.machines.forEach(it -> it.setWallAhead(-12_000));
    sink.machines.forEach(Machine::resume);
    String job = createJobs(z1, "us", 1, 30_000).getFirst();

    sink.depose().loop().kill();
    sink.machines.forEach(Machine::reboot);
    sink.machines.forEach(it -> it.setWallAhead(0));
    network.heal();
    sink.elect();

    seconds(28);
    assertThat(world.books.steps(job)).isOne();
    within(4000, () -> world.books.steps(job) == 2);
  }

  @Test
  @StartsWithFormat(sites = SINK, number = 5)
  void slewingWhileAnUnfinalizedShardIsDownMakesNoStepEarly() {
    world.timetable.excuseEarly(Clocks.TOLERANCE_MS);
    SimulatedSink sink = world.sinks.getFirst();
    String job = createJobs(z1, "us", 1, 60_000).getFirst();

    sink.depose().loop().kill();
    seconds(48);
    sink.machines.forEach(it -> it.slewMonotonic(4000));
    sink.machines.forEach(it -> it.setWallAhead(4000));
    sink.restartProcesses();
    sink.elect();

    seconds(11);
    assertThat(world.books.steps(job)).isOne();
    within(2000, () -> world.books.steps(job) == 2);
  }

  /** Such a clock agrees with the others in some rounds, by the order in which they are read. */
  @ParameterizedTest
  @ValueSource(ints = {-1015, -1005, -1001, 1001, 1005, 1015})
  void oneClockThatIsJustOverASecondOutMovesNoSchedule(int byMs) {
    SimulatedSink sink = world.sinks.getFirst();
    sink.setQuorumDelay(40);
    requireNonNull(sink.leader()).setWrongClock(byMs);

    seconds(100);

    assertThat(world.books.steps(JOB)).isBetween(100L, 101L);
  }

  @Test
  void aJobThatMovesJustAfterTheClocksAreSetBackPaysOnTime() {
    String job = createJobs(z1, "us", 1, 20_000).getFirst();
    SinkTerm sink = requireNonNull(world.sinks.getFirst().leader());
    sink.shiftEveryClock(3_600_000);
    seconds(25);
    checkState(z1.operator.move(job, "z2").outcome() == MoveReply.Outcome.DONE);
    sink.shiftEveryClock(-3_600_000);
    seconds(3);
    checkState(z2.operator.move(job, "z3").outcome() == MoveReply.Outcome.DONE);

    long steps = world.books.steps(job);
    seconds(25);
    assertThat(world.books.steps(job)).isGreaterThan(steps);
  }

  @Test
  void soDoesOneThatStartsInAZoneWhichHasYetToHearThatTheyWereSetForward() {
    assertPaysOnTimeWithin(5, () -> {});
  }

  @Test
  void andOneWhoseZoneThenElectsAnotherLeader() {
    assertPaysOnTimeWithin(5, z2::replaceLeader);
  }

  private void assertPaysOnTimeWithin(int limitSeconds, Runnable afterItsStart) {
    String job = createJobs(z1, "us", 1, 1000).getFirst();
    Network.Tap news = network.hold(it -> it.from().equals(SINK) && it.to().equals(z2.name));
    requireNonNull(world.sinks.getFirst().leader()).shiftEveryClock(1_800_000);
    long before = world.books.steps(job);
    until(() -> world.books.steps(job) == before + 1);
    z1.operator.move(job, z2.name);
    until(() -> z2.workers().getFirst().epochOf(job) == 2);
    afterItsStart.run();
    news.deliver();

    long steps = world.books.steps(job);
    seconds(limitSeconds);
    assertThat(world.books.steps(job)).isGreaterThanOrEqualTo(steps + limitSeconds - 1);
  }
}
