package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import custody.api.DrainPlan;
import custody.api.Effect;
import custody.api.Footprint;
import custody.api.LeftJob;
import custody.api.MoveReply;
import custody.api.Policy;
import custody.api.PreviewDrainRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WorkerReport;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.knownbug.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sound job pays whenever a sound worker could run it, whatever other jobs and workers do. */
final class WorkerRanksTest extends Script {
  private static final int BAD_BYTES = 99;
  private static final long SMALL = Footprint.of(PayingJob.SMALL);
  private static final Job BROKEN = WorkersTest.job((_, _) -> null);
  private static final Job REFUNDING =
      WorkersTest.job(
          (_, _) -> new Step.Finish(List.of(Effect.newBuilder().setAmount(-1).build())));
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

  private void breakWorkerOfZ2() {
    worker(z2).setJob(BROKEN);
    z2.operator.create("first", "eu").await();
    seconds(2);
  }

  private void mendWorkerOfZ2() {
    z2.workers().forEach(SimulatedWorker::kill);
    z2.addWorker();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 11})
  void aDrainPassesOverAZoneWhoseWorkerFailsTheKind(int minutesLater) {
    createJobs(z1, "eu", 20, 600_000);
    breakWorkerOfZ2();
    seconds(60 * minutesLater);

    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();

    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
    assertThat(z3.view().countHeld()).isEqualTo(21);
    mendWorkerOfZ2();
  }

  /** As a worker of 0.4.0, which only a job that is admitted can test. */
  private static WorkerReport withoutRehearsals(WorkerReport report) {
    WorkerReport.Builder changed = report.toBuilder();
    if (report.hasInventory()) {
      changed.getInventoryBuilder().clearUnprovenKinds();
    }
    return changed.build();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withNoOtherZoneItTriesOneJobAndNamesTheRest(boolean rehearses) {
    createJobs(z1, "eu", 20, 1000);
    worker(z2).setMistake(report -> rehearses ? report : withoutRehearsals(report));
    breakWorkerOfZ2();

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(120);

    assertThat(awaitEnd(z1, "all").getLeftJobsList())
        .hasSize(rehearses ? 21 : 20)
        .allMatch(left -> left.getReason().contains("none has paid"));
    mendWorkerOfZ2();
  }

  enum Fault {
    FAILS,
    FAILS_AFTER_PAYING,
    PAYS_WHAT_THE_SINK_REFUSES,
    HANGS,
    DIES
  }

  @ParameterizedTest
  @EnumSource
  void aDrainStopsNoJobOnAWorkerThatIsNotYetKnownToBeBroken(Fault fault) {
    List<String> jobs = createJobs(z1, "eu", 20, 1000);
    switch (fault) {
      case FAILS -> worker(z2).setJob(BROKEN);
      case FAILS_AFTER_PAYING -> {
        createJobs(z2, "eu", 1, 1000);
        worker(z2).setJob(BROKEN);
      }
      case PAYS_WHAT_THE_SINK_REFUSES -> worker(z2).setJob(REFUNDING);
      case HANGS -> worker(z2).slowDown(JOB, 600_000);
      case DIES -> worker(z2).dieOf(JOB);
    }
    seconds(2);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(5);
    Map<String, Long> before = Maps.toMap(jobs, world.books::steps);
    seconds(2);

    assertThat(count(RecordType.ADMIT)).isZero();
    assertThat(jobs).allMatch(job -> world.books.steps(job) > before.getOrDefault(job, 0L));
    mendWorkerOfZ2();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aStepThatEndsItsProcessIsNotRehearsedOverAndOver(int soundJobs) {
    z1.operator.create("fatal", "us", 3_600_000, PayingJob.FOR_EVER).await();
    List<String> sound = createJobs(z1, "us", soundJobs, 3_600_000);
    seconds(1);
    worker(z2).dieOf("fatal");
    z3.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    z1.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'eu'")).await();
    int deaths = 0;
    for (int second = 0; second < 300; second++) {
      seconds(1);
      if (z2.workers().isEmpty()) {
        deaths++;
        z2.addWorker();
        worker(z2).dieOf("fatal");
      }
    }
    worker(z2).dieOf("");
    z3.operator.setPolicy(Policy.newBuilder()).await();

    assertThat(deaths).isEqualTo(sound.isEmpty() ? 2 : 1);
    assertThat(sound).allMatch(z2.view()::holds);
  }

  @Test
  void aBadFirstJobClosesNoWorkerThatListsNoFailingKinds() {
    moveAndWait(z1, z3);
    z1.operator.create("bad", "eu", 3_600_000, PayingJob.FOR_EVER, BAD_BYTES).await();
    createJobs(z1, "eu", 20, 3_600_000);
    worker(z2).setJob(PICKY);
    worker(z2)
        .setMistake(report -> {
          WorkerReport.Builder changed = report.toBuilder();
          if (report.hasInventory()) {
            changed.getInventoryBuilder().clearFailingKinds();
          }
          return changed.build();
        });
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(21);
    z2.operator.retire("bad").await();
  }

  @Test
  void aSlowStepOutlastsItsRehearsalsOnTwoWorkers() {
    z2.addWorker();
    z2.workers().forEach(worker -> worker.slowDown(JOB, 8000));
    seconds(2);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
    z2.workers().forEach(worker -> worker.slowDown(JOB, 0));
  }

  @Test
  void returnedTrialsDoNotRenewThePatienceOfAPacedDrain() {
    createJobs(z1, "eu", 100, 3_600_000);
    breakWorkerOfZ2();
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2").setPerMinute(30)).await();
    seconds(120);

    assertThat(awaitEnd(z1, "all").getLeftJobsList())
        .hasSizeGreaterThanOrEqualTo(100)
        .allMatch(left -> left.getReason().contains("none has paid"));
    mendWorkerOfZ2();
  }

  @Test
  @KnownBug(value = "paced-drain-bursts-after-rehearsals", failsWith = "most moves in a second")
  void aPacedDrainKeepsItsPaceOnceAWorkerIsMended() {
    List<String> jobs = createJobs(z1, "eu", 30, 3_600_000);
    breakWorkerOfZ2();
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2").setPerMinute(30)).await();
    seconds(40);
    mendWorkerOfZ2();

    long most = 0;
    for (int second = 0; second < 90; second++) {
      long before = jobs.stream().filter(z2.view()::holds).count();
      seconds(1);
      most = Math.max(most, jobs.stream().filter(z2.view()::holds).count() - before);
    }
    assertThat(most).as("most moves in a second").isLessThanOrEqualTo(2);
  }

  @Test
  @KnownBug(value = "worker-restart-in-rehearsal-fails-a-drain", failsWith = "jobs moved")
  void aDrainOutlastsOneRestartDuringARehearsal() {
    worker(z2).dieOf(JOB);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(2);
    assertThat(z2.workers()).isEmpty();
    z2.addWorker();
    seconds(120);

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).as("jobs moved").isOne();
  }

  @Test
  void aSlowJobPaysOnWhileADrainFails() {
    z1.operator.retire(JOB).await();
    createJobs(z1, "eu", 1000, 3_600_000);
    z1.operator.create("slow", "eu").await();
    worker(z1).slowDown("slow", 4000);
    breakWorkerOfZ2();
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(45);
    assertThat("steps " + world.books.steps("slow") + " returns " + count(RecordType.RETURN)).isEmpty();
  }

  @Test
  void aDrainFindsTheOneSoundWorkerAmongNewOnes() {
    List<String> jobs = createJobs(z1, "eu", 20, 3_600_000);
    for (int broken = 0; broken < 3; broken++) {
      worker(z2).setJob(BROKEN);
      z2.addWorker();
    }
    seconds(2);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(21);
    seconds(1);
    assertThat(jobs).allMatch(job -> worker(z2).epochOf(job) > 0);
    assertThat(count(RecordType.ABORT)).isZero();
  }

  @Test
  void aWorkerThatIsOnlySlowGetsTheJobsInTheEnd() {
    createJobs(z1, "eu", 20, 1000);
    worker(z2).slowDown(JOB, 8000);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(21);
    worker(z2).slowDown(JOB, 0);
  }

  @Test
  void norDoesOneWhoseNextLeaderSendsTheEnvelopes() {
    worker(z2).setJob(BROKEN);
    Network.Tap lost = network.hold(Packet::isEnvelope);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    awaitPacket(lost);
    z1.replaceLeader();
    lost.remove();
    seconds(10);

    assertThat(count(RecordType.ADMIT)).isZero();
    assertPaysIn(z1);
  }

  @Test
  void norOneWhoseDestinationLosesItsWorkerMeanwhile() {
    Network.Tap late = network.hold(Packet::isEnvelope);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    awaitPacket(late);
    worker(z2).kill();
    seconds(5);
    late.deliver();
    seconds(1);

    assertThat(count(RecordType.ADMIT)).isZero();
    assertPaysIn(z1);
  }

  @Test
  void noNewLeaderOrOtherZoneTriesASecond() {
    createJobs(z1, "eu", 20, 1000);
    createJobs(z3, "eu", 20, 1000);
    breakWorkerOfZ2();

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2"));
    z3.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2"));
    for (SimulatedZone zone : List.of(z1, z2, z1)) {
      seconds(5);
      zone.replaceLeader();
    }
    seconds(5);

    assertThat(z2.view().countHeld()).isOne();
    mendWorkerOfZ2();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void drainsThatFillOneOfferAtOnceLeaveNoJobWhereItCannotPay(boolean isBroken) {
    var jobs = new ArrayList<>(createJobs(z1, "eu", 20, 1000));
    jobs.addAll(createJobs(z3, "eu", 20, 1000));
    jobs.add(JOB);
    SimulatedWorker unfit = worker(z2);
    if (isBroken) {
      breakWorkerOfZ2();
    } else {
      unfit.cutFromSink();
    }
    z2.addWorker(20 * SMALL);
    seconds(8);
    network.delay(packet -> packet.goes("z2", "z1") || packet.goes("z2", "z3"), 200);

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2"));
    z3.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2"));
    seconds(10);

    Map<String, Long> before = Maps.toMap(jobs, world.books::steps);
    seconds(3);
    assertThat(z2.view().countHeld()).isGreaterThanOrEqualTo(17);
    assertThat(jobs)
        .filteredOn(job -> world.books.steps(job) == before.getOrDefault(job, 0L))
        .as("only the job that tested the worker may stop")
        .hasSizeLessThanOrEqualTo(isBroken ? 1 : 0);
    unfit.kill();
    z2.addWorker();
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
  void aDrainWaitsOutACrashLoop() {
    for (int crash = 0; crash < 12; crash++) {
      worker(z2).kill();
      z2.addWorker();
      seconds(5);
      if (crash == 3) {
        z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
      }
    }
    assertThat(count(RecordType.SEAL)).isZero();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
  }

  @Test
  void aWorkerThatListsAKindUntilAStepIsPaidIsClearedByOneThatItComputes() {
    createJobs(z1, "eu", 20, 3_600_000);
    moveAndWait(z1, z3);
    failFirstJobIn(z2);
    worker(z2)
        .setMistake(report -> {
          WorkerReport.Builder changed = report.toBuilder();
          if (report.hasInventory()) {
            changed.getInventoryBuilder().addFailingKinds(PayingJob.KIND);
          }
          return withoutRehearsals(changed.build());
        });

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(20);
    z2.operator.retire("bad").await();
  }

  @Test
  void theTestGoesToTheSuspectedWorkerAndNotToTheLastRoomOfASoundOne() {
    createJobs(z1, "eu", 60, 3_600_000);
    failFirstJobIn(z2);
    z2.operator.retire("bad").await();
    z2.addWorker(30 * SMALL);
    seconds(3);

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(61);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 3_600_000})
  void soOneBadJobClosesNoZone(int periodMs) {
    createJobs(z1, "eu", 20, periodMs);
    moveAndWait(z1, z3);
    failFirstJobIn(z2);

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(20);
    z2.operator.retire("bad").await();
  }

  @Test
  void notEvenIfTheOnlyOtherZoneHasNoWorker() {
    worker(z3).leave();
    failFirstJobIn(z2);

    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();

    until(() -> holds(z2));
    z2.operator.retire("bad").await();
  }

  @Test
  void notEvenIfTheFirstTestIsReturned() {
    failFirstJobIn(z2);
    Network.Tap lost = network.hold(Packet::isEnvelope);
    z1.operator.drain(DrainPlan.newBuilder().setId("first").addTo("z2")).await();
    awaitPacket(lost);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    lost.deliver();
    assertThat(awaitEnd(z1, "first").getLeftJobsList()).hasSize(1);
    z2.operator.setPolicy(Policy.newBuilder()).await();

    z1.operator.drain(DrainPlan.newBuilder().setId("second").addTo("z2")).await();

    until(() -> holds(z2));
    z2.operator.retire("bad").await();
  }

  @Test
  void norDoesADryRunSayThatItWould() {
    createJobs(z1, "eu", 19, 1000);
    failFirstJobIn(z2);
    var preview = PreviewDrainRequest.newBuilder().setPlan(DrainPlan.newBuilder().addTo("z2"));

    Reply reply = z1.operator.call(Request.newBuilder().setPreviewDrain(preview)).await();

    assertThat(reply.getPreviewDrain().getDestinationsMap()).isEqualTo(Map.of("z2", 20L));
    z2.operator.retire("bad").await();
  }

  @Test
  void norDoesItKeepAnEvictionFromStartingAgain() {
    createJobs(z1, "us", 20, 1000);
    failFirstJobIn(z2);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    z3.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    z1.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'eu'")).await();
    assertThat(awaitEnd(z1, "policy-1").getLeftJobsList()).hasSize(20);

    z2.operator.setPolicy(Policy.newBuilder()).await();

    until(() -> z1.view().countHeld() == 1);
    z2.operator.retire("bad").await();
  }

  @Test
  void norDoTheDrainsOwnBadJobs() {
    moveAndWait(z1, z3);
    worker(z1).setJob(PICKY);
    worker(z2).setJob(PICKY);
    List<String> bad = List.of("bad-1", "bad-2");
    bad.forEach(job -> z1.operator.create(job, "eu", 1000, PayingJob.FOR_EVER, BAD_BYTES).await());
    createJobs(z1, "eu", 5, 3_600_000);

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2").setPerMinute(60)).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(7);
    bad.forEach(job -> z2.operator.retire(job).await());
  }

  @ParameterizedTest
  @CsvSource({"1, true", "1, false", "200, true", "200, false"})
  void norDoThoseWhoseWorkerHasDiedOrThatAreNotYetDue(int count, boolean hasDied) {
    moveAndWait(z1, z3);
    failFirstJobIn(z2);
    if (hasDied) {
      worker(z1).setJob(PICKY);
    }
    List<String> bad = IntStream.range(0, count).mapToObj(i -> "bad-" + i).toList();
    bad.forEach(
        job -> z1.operator.create(job, "eu", 3_600_000, PayingJob.FOR_EVER, BAD_BYTES).await());
    int sound = createJobs(z1, "eu", Math.max(20, count), 1000).size();
    seconds(2);
    if (hasDied) {
      worker(z1).kill();
    }
    seconds(10);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(sound + count);
    z1.addWorker();
    z2.operator.retire("bad").await();
    bad.forEach(job -> z2.operator.retire(job).await());
  }

  @Test
  void oneBadJobOnARestartedWorkerSendsNoSoundOneToABrokenWorker() {
    moveAndWait(z1, z3);
    List<String> sound = createJobs(z1, "eu", 20, 30_000);
    breakWorkerOfZ2();
    worker(z1).leave();
    z1.addWorker();
    seconds(1);
    failFirstJobIn(z1);

    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();

    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
    seconds(1);
    assertThat(sound).allMatch(job -> worker(z3).epochOf(job) > 0);
    mendWorkerOfZ2();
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
