package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import custody.api.DrainPlan;
import custody.api.Footprint;
import custody.api.LeftJob;
import custody.api.MoveReply;
import custody.api.RecordType;
import custody.api.WorkerReport;
import custody.client.worker.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A sound job pays whenever a sound worker could run it, whatever other jobs and workers do. */
final class WorkerRanksTest extends Script {
  private static final int BAD_BYTES = 99;
  private static final long SMALL = Footprint.of(PayingJob.SMALL);
  private static final Job BROKEN = WorkersTest.job((_, _) -> null);
  private static final Job PICKY =
      WorkersTest.job(
          (state, step) -> state.size() == BAD_BYTES ? null : PayingJob.next(state, step));

  /** The first job that the zone's newest worker gets fails. */
  private void failFirstJobIn(SimulatedZone zone) {
    zone.workers().forEach(worker -> worker.setJob(PICKY));
    zone.operator.create("bad", "eu", 1000, PayingJob.FOR_EVER, BAD_BYTES).await();
    seconds(2);
  }

  @Test
  void oneBadJobKeepsNoOtherOnAWorkerThatCannotPay() {
    SimulatedWorker first = worker(z1);
    z1.addWorker();
    seconds(2);
    failFirstJobIn(z1);

    first.cutFromSink();
    seconds(10);

    assertPaysIn(z1);
    long reassigns = count(RecordType.REASSIGN);
    seconds(20);
    assertThat(count(RecordType.REASSIGN)).as("the bad job stays put").isEqualTo(reassigns);
    z1.operator.retire("bad").await();
  }

  /** A worker of another kind joins every two seconds, and dies. */
  private void crashLoopFor(int seconds) {
    for (int second = 0; second < seconds; second += 2) {
      z1.addWorker();
      worker(z1).setMistake(WorkerRanksTest::ofAnotherKind);
      seconds(2);
      worker(z1).kill();
    }
  }

  static WorkerReport ofAnotherKind(WorkerReport report) {
    WorkerReport.Builder changed = report.toBuilder();
    if (report.hasInventory()) {
      changed.getInventoryBuilder().clearKinds().addKinds("other");
    }
    return changed.build();
  }

  @Test
  void norDoesAnotherWorkersCrashLoop() {
    SimulatedWorker first = worker(z1);
    z1.addWorker();
    first.cutFromSink();

    crashLoopFor(12);

    assertThat(worker(z1).epochOf(JOB)).isPositive();
  }

  @Test
  void norDoesItKeepJobsOnAWorkerThatTheyHaveOutgrown() {
    worker(z1).leave();
    z1.addWorker(5 * Footprint.of(1 << 20));
    seconds(2);
    List<String> jobs = IntStream.range(0, 8).mapToObj(i -> "grown-" + i).toList();
    jobs.forEach(job -> z1.operator.create(job, "eu", 600_000, PayingJob.GROWING).await());
    z1.addWorker();

    crashLoopFor(40);

    assertThat(jobs).allMatch(job -> world.books.steps(job) > 0);
  }

  @Test
  void jobsLeaveACrashLoopOfTheirOwnKindForAFullerWorkerThatLasts() {
    List<String> jobs = createJobs(z1, "eu", 10, 1000);
    SimulatedWorker crashing = worker(z1);
    z1.addWorker(20 * SMALL);
    SimulatedWorker steady = worker(z1);
    seconds(20);

    for (int crash = 0; crash < 8; crash++) {
      crashing.kill();
      z1.addWorker();
      crashing = worker(z1);
      seconds(2);
    }

    assertThat(jobs).allMatch(job -> steady.epochOf(job) > 0);
  }

  @Test
  void aWorkerThatAlwaysDiesAsItStartsGetsNoSoundJobHeld() {
    for (int crash = 0; crash < 10; crash++) {
      worker(z1).kill();
      seconds(8);
      z1.addWorker();
      worker(z1).ignoreOrders(crash < 9);
      world.time.runFor(700);
    }

    assertPaysIn(z1);
  }

  @Test
  void aJobThatFailedOnABrokenWorkerTakesRoomThatComesFreeOnASoundOne() {
    worker(z1).leave();
    z1.addWorker(2 * SMALL + SMALL / 2);
    List<String> first = createJobs(z1, "eu", 1, 1000);
    z1.addWorker();
    worker(z1).setJob(BROKEN);
    seconds(1);
    z1.operator.create("late", "eu").await();
    seconds(5);
    assertThat(world.books.steps("late")).isZero();

    z1.operator.retire(first.getFirst()).await();

    within(2000, () -> world.books.steps("late") > 0);
  }

  @Test
  void noNumberOfBadJobsKeepsASoundOneOnABrokenWorker() {
    List<String> bad = IntStream.range(0, 60).mapToObj(i -> "bad-" + i).toList();
    worker(z2).setJob(BROKEN);
    z2.addWorker(100 * SMALL);
    worker(z2).setJob(PICKY);
    for (String job : bad) {
      z2.operator.create(job, "eu", 1000, PayingJob.FOR_EVER, BAD_BYTES).await();
      world.time.runFor(20);
    }

    z2.operator.create("sound", "eu").await();

    awaitPayment("sound");
    seconds(5);
    long reassigns = count(RecordType.REASSIGN);
    seconds(30);
    assertThat(count(RecordType.REASSIGN)).isEqualTo(reassigns);
    bad.forEach(job -> z2.operator.retire(job).await());
  }

  @Test
  void aJobThatHasOutgrownItsWorkerGoesToOneThatHasMetABadJob() {
    worker(z1).leave();
    z1.addWorker(20 * SMALL);
    awaitPayment(JOB);
    z1.addWorker();
    world.time.runFor(100);
    failFirstJobIn(z1);

    z1.operator.create("grown", "eu", 600_000, PayingJob.GROWING).await();

    awaitPayment("grown");
    z1.operator.retire("bad").await();
  }

  @Test
  void jobsThatFindNoThreadGoToAWorkerThatHasSomeAndAreNotPassedAround() {
    List<String> jobs = createJobs(z1, "eu", 300, 5000);
    worker(z1).loseThreads();
    z1.addWorker();
    worker(z1).loseThreads();
    seconds(15);
    long reassigns = count(RecordType.REASSIGN);
    seconds(30);
    assertThat(count(RecordType.REASSIGN)).isEqualTo(reassigns);

    z1.addWorker();

    within(3000, () -> jobs.stream().allMatch(job -> worker(z1).epochOf(job) > 0));
  }

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("workers.seeds", 40));
  }

  /** One worker is spared, though bad jobs may reach it. The faults of the others never end. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everySoundJobPaysSoonAfterAnyFaultsOfOtherWorkers(int seed) {
    var dice = new Dice(seed);
    List<String> sound = createJobs(z1, "eu", dice.between(1, 10), 1000);
    var others = new ArrayList<>(z1.workers());
    var bad = new ArrayList<String>();
    z1.addWorker();
    z1.workers().forEach(worker -> worker.setJob(PICKY));
    List<Runnable> faults =
        List.of(
            () -> dice.pick(others).cutFromSink(),
            () -> dice.pick(others).kill(),
            () -> {
              z1.addWorker(dice.spread(1, 100) * Footprint.of(BAD_BYTES));
              worker(z1).setJob(dice.percent(50) ? PICKY : BROKEN);
              others.add(worker(z1));
            },
            () -> {
              bad.add("bad-" + bad.size());
              z1.operator.create(bad.getLast(), "eu", 1000, PayingJob.FOR_EVER, BAD_BYTES).await();
            });

    for (int round = 0; round < 3; round++) {
      for (int left = dice.between(1, 6); left > 0; left--) {
        dice.pick(faults).run();
        world.time.runFor(dice.spread(10, 3000));
      }
      crashLoopFor(26);
      Map<String, Long> before = Maps.toMap(sound, world.books::steps);
      crashLoopFor(4);
      assertThat(sound).allMatch(job -> world.books.steps(job) > before.getOrDefault(job, 0L));
    }
    others.forEach(SimulatedWorker::kill);
    bad.forEach(job -> z1.operator.retire(job).await());
  }

  @Test
  void aCrashLoopKeepsNoJobSealedTowardsItsFullZone() {
    moveAndWait(z1, z2);
    worker(z1).leave();
    z1.addWorker(5 * SMALL + SMALL / 2);
    seconds(3);
    Network.Tap late = network.hold(Packet::isEnvelope);
    Call move = z2.operator.move(JOB, "z1");
    awaitPacket(late);
    createJobs(z1, "eu", 5, 1000);
    crashLoopFor(4);

    late.deliver();
    crashLoopFor(20);

    assertThat(move.isAnswered()).isTrue();
    assertPaysIn(z2);
  }

  @Test
  void aJobThatIsHeldForEndingAWorkerIsNotMoved() {
    worker(z1).setJob(BROKEN);
    worker(z1).setMistake(StalledJobsTest::fatally);
    seconds(3);

    MoveReply moved = z1.operator.move(JOB, "z2").await().getMove();
    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();

    assertThat(moved.getDetail()).contains("custody job retry");
    assertThat(awaitEnd(z1, "all").getLeftJobsList())
        .extracting(LeftJob::getReason)
        .containsExactly(moved.getDetail());
    assertThat(count(RecordType.SEAL)).isZero();
    z1.operator.retire(JOB).await();
  }
}
