package custody.simulator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AcceptClocksRequest;
import custody.api.AcceptClocksRequest.OverdueSteps;
import custody.api.Caller;
import custody.api.MoveReply;
import custody.api.PeerAnswer;
import custody.api.Reply;
import custody.api.Request;
import custody.core.sink.time.Clocks;
import java.util.List;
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
  void twoClocksThatAreALittleAheadPayNoStepEarly() {
    SimulatedSink sink = world.sinks.getFirst();
    awaitPayment(JOB);
    long paidMs = world.time.nowMs();
    requireNonNull(sink.leader()).jumpClocks(900, -86_400_000);
    sink.machines.get(1).setWallAhead(116);

    worker(z1).jumpClock(1000);
    awaitPayment(JOB);

    assertThat(world.time.nowMs() - paidMs).isBetween(1000L, 1100L);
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

  /** The third machine has counted the outage, but no other clock bears it out. */
  @Test
  void acceptingTheClocksPostponesNothingUnaskedIfTheZonesGiveATimeBeforeTheOutage() {
    SimulatedSink sink = world.sinks.getFirst();
    seconds(3);
    sink.depose().loop().kill();
    for (Machine machine : sink.machines.subList(0, 2)) {
      machine.reboot();
      machine.setWallAhead(-30 * 86_400_000L);
    }
    for (SimulatedZone zone : List.of(z2, z3)) {
      zone.replaceLeader();
      requireNonNull(zone.leader()).jumpClocks(0, -20 * 3_600_000);
    }
    seconds(20);
    sink.elect();
    assertPaysNothingFor(15);

    assertThat(acceptClocks(OverdueSteps.OVERDUE_STEPS_UNSPECIFIED).getRefusal().getMessage())
        .contains("--overdue pay|postpone");
    assertThat(acceptClocks(OverdueSteps.PAY).hasAcceptClocks()).isTrue();

    until(() -> world.timetable.behindMs(JOB) == 0);
  }

  private Reply acceptClocks(OverdueSteps overdue) {
    var accept = AcceptClocksRequest.newBuilder().setOverdue(overdue);
    Request request = Request.newBuilder().setAcceptClocks(accept).build();
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    return new Call(world, world.sinks.getFirst(), operator, request).await();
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
  void aLeaderThatFreezesWhileItLearnsTwoRebootedClocksLosesNoTime() {
    SimulatedSink sink = world.sinks.getFirst();
    var _ = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
    sink.depose().loop().kill();
    for (Machine machine : sink.machines.subList(0, 2)) {
      machine.reboot();
      machine.setWallAhead(-600_000);
    }
    // The cold start's check waits 10 s for z3, and so ends as the leader wakes.
    network.cut("z3", SINK);
    sink.elect();
    world.time.runFor(8100);
    requireNonNull(sink.leader()).loop().pause();
    seconds(8);

    requireNonNull(sink.leader()).loop().resume();
    seconds(10);

    assertThat(world.timetable.behindMs(JOB)).isZero();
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
  void andSoDoesOneWhoseWorkerThenDialsAgain() {
    assertPaysOnTimeWithin(
        5,
        () -> {
          worker(z2).redial();
          seconds(2);
        });
  }

  @Test
  void andOneWhoseZoneThenElectsAnotherLeader() {
    assertPaysOnTimeWithin(5, z2::replaceLeader);
  }

  private void assertPaysOnTimeWithin(int limitSeconds, Runnable afterItsStart) {
    String job = createJobs(z1, "us", 1, 1000).getFirst();
    Network.Tap news =
        network.hold(it -> it.to().equals(z2.name) && (it.from().equals(SINK) || isRelayed(it)));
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

  private static boolean isRelayed(Packet packet) {
    return packet.body() instanceof PeerAnswer answer && answer.hasRelayed();
  }
}
