package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import custody.api.DrainPlan;
import custody.api.DrainProgress;
import custody.api.DrainedJob;
import custody.api.Effect;
import custody.api.Footprint;
import custody.api.GetDrainReply;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Ping;
import custody.api.Policy;
import custody.api.PreviewDrainRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WorkerReport;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.core.workers.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A drain stops few jobs on a broken worker, and bad jobs do not keep it from a sound one. */
final class CanariesTest extends Script {
  private static final int MOST_CANARIES = WorkerPool.FAILURES_TO_GIVE_UP;
  private static final String BLAME = "hangs or fails its jobs";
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

  private void breakWorkerOfZ2() {
    worker(z2).setJob(BROKEN);
    z2.operator.create("first", "eu").await();
    seconds(2);
  }

  private void mendWorkerOfZ2() {
    z2.workers().forEach(SimulatedWorker::kill);
    z2.addWorker();
  }

  private void drainToZ2(int perMinute) {
    var plan = DrainPlan.newBuilder().setId("all").addTo("z2").setPerMinute(perMinute);
    z1.operator.drain(plan).await();
  }

  private GetDrainReply awaitGivingUp() {
    seconds(140);
    return awaitEnd(z1, "all");
  }

  private void createBadJobs(SimulatedZone zone, List<String> jobs, int periodMs) {
    jobs.forEach(
        job -> zone.operator.create(job, "eu", periodMs, PayingJob.FOR_EVER, BAD_BYTES).await());
  }

  private static List<String> badJobs(int count) {
    return IntStream.range(0, count).mapToObj(i -> "bad-" + i).toList();
  }

  @ParameterizedTest
  @CsvSource({"0, 0, 1", "1, 0, 1", "8, 0, 0", "8, 11, 0"})
  void aBrokenZoneGetsOneCanaryAtMostIfAnotherIsSound(int failed, int minutesLater, int canaries) {
    createJobs(z1, "eu", 20, 600_000);
    worker(z2).setJob(BROKEN);
    createBadJobs(z2, badJobs(failed), 1000);
    seconds(2 + 60 * minutesLater);

    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();

    assertThat(awaitEnd(z1, "all").getLeftJobsList()).isEmpty();
    assertThat(z3.view().countHeld()).isEqualTo(21 - canaries);
    assertThat(canariesInDoubt()).hasSize(canaries).allMatch(z2.view()::holds);
    badJobs(failed).forEach(job -> z2.operator.retire(job).await());
    mendWorkerOfZ2();
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "20, 8"})
  void anElectionHidesNoCanaryAndAddsNone(int jobs, int canaries) {
    createJobs(z1, "eu", jobs - 1, 600_000);
    worker(z2).setJob(BROKEN);
    drainToZ2(0);
    until(() -> z2.view().countHeld() == 4);

    z1.replaceLeader();
    awaitGivingUp();
    assertThat(z2.view().countHeld()).isEqualTo(canaries);
    assertThat(canariesInDoubt()).hasSize(canaries).allMatch(z2.view()::holds);

    z1.replaceLeader();
    seconds(3);
    assertThat(canariesInDoubt()).hasSize(canaries);

    mendWorkerOfZ2();
    until(() -> canariesInDoubt().isEmpty());
    seconds(1);
    network.cut("z1", "z2");
    z1.replaceLeader();
    assertThat(canariesInDoubt()).isEmpty();
  }

  private List<String> canariesInDoubt() {
    return awaitEnd(z1, "all").getDrain().getCanariesInDoubtList().stream()
        .map(DrainedJob::getJob)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainOfOneJobSaysWhetherItMayHaveStopped(boolean isBroken) {
    z2.addWorker();
    z2.workers().forEach(worker -> worker.setJob(isBroken ? BROKEN : PICKY));
    network.setRoundTrip("z2", SINK, 340);
    seconds(2);

    drainToZ2(0);

    assertThat(canariesInDoubt()).isEqualTo(isBroken ? List.of(JOB) : List.of());
    mendWorkerOfZ2();
    until(() -> canariesInDoubt().isEmpty());
  }

  @Test
  void aCanaryThatIsNotDueHoldsUpADrainOnlyForItsOwnRoundTrips() {
    var _ = createJobs(z3, "eu", 20, 600_000);
    seconds(2);
    z3.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2"));
    until(() -> z2.view().countHeld() == 1);
    long arrivedMs = world.time.nowMs();

    until(() -> z3.view().countHeld() == 0);

    // It took 490 ms while the Admit lingered, since the sink holds a step until it has that.
    assertThat(world.time.nowMs() - arrivedMs).isLessThan(300);
  }

  @Test
  void aNewWorkerGetsItsShareBesideOneThatHasPaid() {
    createJobs(z1, "eu", 99, 3_600_000);
    createJobs(z3, "eu", 1, 1000);

    z1.operator.drain(DrainPlan.newBuilder().setId("all")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(100);
    assertThat(z2.view().countHeld()).isBetween(40, 60);
  }

  @Test
  void aSenderOf041IsAskedForNoMoreJobsThanADrainWouldSend() {
    worker(z2).setJob(PICKY);
    createJobs(z2, "eu", 1, 3_600_000);
    worker(z2).setJob(BROKEN);
    createBadJobs(z2, List.of("breaks"), 1000);
    seconds(2);

    int sent = 0;
    while (sent < 3 * MOST_CANARIES && kindsThatZ2WantsOfRelease041().contains(PayingJob.KIND)) {
      createBadJobs(z2, List.of("test-" + sent++), 1000);
      seconds(1);
    }

    assertThat(sent).isBetween(1, MOST_CANARIES);
    mendWorkerOfZ2();
  }

  private List<String> kindsThatZ2WantsOfRelease041() {
    var answers = new ArrayList<PeerAnswer>();
    PeerCall ping = PeerCall.newBuilder().setPing(Ping.getDefaultInstance()).build();
    z2.deliver(term -> term.leader().onPeerCall("z1", ping, answers::add));
    until(() -> !answers.isEmpty());
    return answers.getFirst().getPong().getKindsToTestList();
  }

  private static WorkerReport asRelease041(WorkerReport report) {
    WorkerReport.Builder changed = report.toBuilder();
    for (String kind : report.getInventory().getKindsToProveList()) {
      changed.getInventoryBuilder().clearKindsToProve().putUnprovenKinds(kind, 0);
    }
    return changed.build();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void withNoOtherZoneItTriesAFewJobsAndNamesTheRest(boolean isOldWorker) {
    createJobs(z1, "eu", 200, 3_600_000);
    worker(z2).setMistake(report -> isOldWorker ? asRelease041(report) : report);
    worker(z2).setJob(BROKEN);
    seconds(1);

    drainToZ2(0);
    seconds(30);

    assertThat(
            z1.operator.getDrain("all").await().getGetDrain().getDrain().getProgress().getLimit())
        .isEqualTo(DrainProgress.Limit.WORKERS);
    assertThat(awaitGivingUp().getLeftJobsList())
        .hasSize(201 - MOST_CANARIES)
        .allMatch(left -> left.getReason().contains(BLAME));
    assertThat(count(RecordType.SEAL)).isEqualTo(MOST_CANARIES);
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
  void aDrainStopsOnlyCanariesOnAWorkerThatIsNotYetKnownToBeBroken(Fault fault) {
    List<String> jobs = createJobs(z1, "eu", 20, 1000);
    switch (fault) {
      case FAILS -> worker(z2).setJob(BROKEN);
      case FAILS_AFTER_PAYING -> {
        createJobs(z2, "eu", 1, 1000);
        worker(z2).setJob(BROKEN);
      }
      case PAYS_WHAT_THE_SINK_REFUSES -> worker(z2).setJob(REFUNDING);
      case HANGS -> worker(z2).slowDownAll(600_000);
      case DIES -> worker(z2).dieOf(JOB);
    }
    seconds(2);
    drainToZ2(0);
    seconds(40);
    Map<String, Long> before = Maps.toMap(jobs, world.books::steps);
    seconds(2);

    assertThat(count(RecordType.SEAL)).isBetween(1L, (long) MOST_CANARIES);
    assertThat(jobs)
        .filteredOn(z1.view()::holds)
        .allMatch(job -> world.books.steps(job) > before.getOrDefault(job, 0L));
    mendWorkerOfZ2();
    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(21);
  }

  @ParameterizedTest
  @CsvSource({"0, 1000, 4", "20, 1000, 4", "0, 3600000, 4", "20, 3600000, 2"})
  void aCanaryThatEndsItsProcessIsHeldOrSleepsAndTheRestFollow(
      int soundJobs, int periodMs, int expectedDeaths) {
    z1.operator.create("fatal", "us", periodMs, PayingJob.FOR_EVER).await();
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

    assertThat(deaths).isEqualTo(expectedDeaths);
    assertThat(z2.operator.getJob("fatal").await().getGetJob().getProblem().contains("job retry"))
        .as("held")
        .isEqualTo(deaths == 4);
    assertThat(sound).allMatch(z2.view()::holds);
    z2.operator.retire("fatal").await();
    z3.operator.setPolicy(Policy.newBuilder()).await();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anEvictionSendsNoMoreCanariesOnceTheyHaveFailed(int paidThere) {
    createJobs(z1, "us", 50, 3_600_000);
    createJobs(z2, "eu", paidThere, 1000);
    worker(z2).setJob(BROKEN);
    seconds(2);
    z3.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    z1.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'eu'")).await();
    seconds(400);
    assertThat(count(RecordType.SEAL)).isEqualTo(MOST_CANARIES);

    mendWorkerOfZ2();

    until(() -> z2.view().countHeld() == 50 + paidThere);
    z3.operator.setPolicy(Policy.newBuilder()).await();
  }

  @Test
  void aSlowJobPaysOnWhileADrainFails() {
    worker(z1).slowDown(JOB, 4000);
    worker(z2).setJob(BROKEN);
    createBadJobs(z2, badJobs(MOST_CANARIES), 1000);
    seconds(2);
    long before = world.books.steps(JOB);

    drainToZ2(0);
    seconds(45);

    assertThat(world.books.steps(JOB) - before).as("steps of 4 s in 45 s").isGreaterThan(9);
    worker(z1).slowDown(JOB, 0);
    badJobs(MOST_CANARIES).forEach(job -> z2.operator.retire(job).await());
    mendWorkerOfZ2();
  }

  @Test
  void jobsThatHaveFailedGoOnceTheCanariesAreUsedUp() {
    createJobs(z2, "eu", 1, 3_600_000);
    moveAndWait(z1, z3);
    List.of(z1, z2).forEach(zone -> worker(zone).setJob(PICKY));
    createBadJobs(z1, badJobs(20), 1000);
    seconds(1);

    drainToZ2(120);

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(20);
    badJobs(20).forEach(job -> z2.operator.retire(job).await());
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
  void aSlowStepMovesToTwoNewWorkers() {
    z2.addWorker();
    z2.workers().forEach(worker -> worker.slowDown(JOB, 8000));
    seconds(2);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
    z2.workers().forEach(worker -> worker.slowDown(JOB, 0));
  }

  @Test
  void aPacedDrainToABrokenWorkerGivesUp() {
    createJobs(z1, "eu", 100, 3_600_000);
    breakWorkerOfZ2();
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2").setPerMinute(30)).await();

    assertThat(awaitGivingUp().getLeftJobsList())
        .hasSizeGreaterThan(100 - MOST_CANARIES)
        .allMatch(left -> left.getReason().contains(BLAME));
    mendWorkerOfZ2();
  }

  @Test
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
  void aDrainOutlastsOneRestartOfTheNewWorker() {
    worker(z2).dieOf(JOB);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    seconds(2);
    assertThat(z2.workers()).isEmpty();
    z2.addWorker();
    seconds(120);

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).as("jobs moved").isOne();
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
  void aJobIsReturnedIfTheWorkerIsFoundBrokenWhileItsNextLeaderSendsIt() {
    worker(z2).setJob(BROKEN);
    Network.Tap lost = network.hold(Packet::isEnvelope);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    awaitPacket(lost);
    createBadJobs(z2, badJobs(MOST_CANARIES), 1000);
    seconds(1);
    z1.replaceLeader();
    lost.remove();
    seconds(10);

    assertThat(count(RecordType.ADMIT)).isZero();
    assertPaysIn(z1);
    badJobs(MOST_CANARIES).forEach(job -> z2.operator.retire(job).await());
    mendWorkerOfZ2();
  }

  @Test
  void soIsOneWhoseDestinationLosesItsWorkerMeanwhile() {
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
  void noNewLeaderOrOtherZoneSendsMoreCanaries() {
    createJobs(z1, "eu", 20, 1000);
    createJobs(z3, "eu", 20, 1000);
    breakWorkerOfZ2();

    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2"));
    z3.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2"));
    for (SimulatedZone zone : List.of(z1, z2, z1)) {
      seconds(5);
      zone.replaceLeader();
    }
    seconds(60);

    assertThat(z2.view().countHeld())
        .as("with one on its way")
        .isLessThanOrEqualTo(MOST_CANARIES + 1);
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
        .as("only canaries may stop")
        .hasSizeLessThanOrEqualTo(isBroken ? MOST_CANARIES + 1 : 0);
    unfit.kill();
    z2.addWorker();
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
  void aPausedJobIsAsGoodACanaryAsAny() {
    List<String> jobs = createJobs(z1, "us", 12, 1000);
    jobs.forEach(job -> z1.operator.live().setPaused(job, true).await());

    z1.operator.drain(DrainPlan.newBuilder().setId("us").putLabels("region", "us").addTo("z2"));

    within(2000, () -> z2.view().countHeld() == 12);
    jobs.forEach(job -> z2.operator.live().setPaused(job, false).await());
  }

  @Test
  void aCanaryGoesToTheSuspectedWorkerAndNotToTheLastRoomOfASoundOne() {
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
  void notEvenIfTheFirstCanaryIsReturned() {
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
    List<String> bad = badJobs(count);
    createBadJobs(z1, bad, 3_600_000);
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
  void oneBadJobOnARestartedWorkerSendsOnlyACanaryToABrokenWorker() {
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
    assertThat(sound).filteredOn(job -> worker(z3).epochOf(job) == 0).hasSizeLessThanOrEqualTo(1);
    mendWorkerOfZ2();
  }
}
