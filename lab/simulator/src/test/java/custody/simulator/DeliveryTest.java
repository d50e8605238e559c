package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AnswerForJob;
import custody.api.BankAnswer;
import custody.api.Caller;
import custody.api.DelayedJob;
import custody.api.DeliveryInfo;
import custody.api.DismissAnswersRequest;
import custody.api.Effect;
import custody.api.ListAnswersRequest;
import custody.api.ListDelayedRequest;
import custody.api.ListPaymentsRequest;
import custody.api.Mark;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Resolution;
import custody.api.ResolveInDoubtRequest;
import custody.api.SetDeliveryRequest;
import custody.api.SinkInfo;
import custody.api.StepOfJob;
import custody.api.WriteOffRequest;
import custody.client.deliver.Bank.Outcome;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** D1 to D4, with the real rules of {@code custody deliver} and of the sink. */
final class DeliveryTest extends Script {
  private static final String LIVE = "live";

  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private final List<SimulatedDeliverer> copies = new ArrayList<>();
  private SimulatedBank bank = new SimulatedBank(world.time, 0);
  private SimulatedOffsite offsite;
  private long callId;

  @BeforeEach
  void shipAndAddALiveJob() {
    offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
    z2.operator.createLive(LIVE, "eu", 500).await();
    awaitPayment(LIVE);
  }

  static LongStream seeds() {
    long from = Long.getLong("delivery.from", 1);
    return LongStream.range(from, from + Long.getLong("delivery.seeds", 15));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachPaymentReachesTheBankOnceAndEachRejectionItsJobWhateverFails(long seed) {
    var random = new Random(seed * 7919);
    bank = new SimulatedBank(world.time, seed);
    bank.rejectedPercent = 20;
    bank.retriedPercent = random.nextInt(30);
    bank.unansweredPercent = random.nextInt(10);
    bank.busyPercent = seed > 12 ? (int) (seed % 3) * 15 : 0;
    List<String> jobs = new ArrayList<>(createJobs(z3, "eu", 4, 300));
    jobs.add(LIVE);
    begin();
    start();
    for (int i = 0; i < 25; i++) {
      harm(random, jobs.get(random.nextInt(jobs.size())));
      world.time.runFor(random.nextInt(4000));
    }
    bank.retriedPercent = bank.unansweredPercent = bank.busyPercent = 0;
    checkAllIsDelivered();
    assertThat(heard()).isNotEmpty();
  }

  private void harm(Random random, String job) {
    SimulatedDeliverer copy = copies.get(random.nextInt(copies.size()));
    switch (random.nextInt(10)) {
      case 0 -> {
        copy.loop.kill();
        copies.remove(copy);
        start();
      }
      case 1 -> {
        copy.loop.pause();
        world.time.after(random.nextInt(15_000), copy.loop::resume);
      }
      case 2 -> sink.replaceLeader();
      case 3 -> {
        bank.isDown = true;
        world.time.after(random.nextInt(8000), () -> bank.isDown = false);
      }
      case 4, 5, 6 -> {
        var failing = List.of(bank.retried, bank.poisonous, bank.hanging).get(random.nextInt(3));
        failing.add(job);
        world.time.after(random.nextInt(20_000), () -> failing.remove(job));
      }
      case 7 -> loseTheSink(random.nextInt(3000));
      case 8 -> {
        copy.loop.run(copy.rules::stop);
        copies.remove(copy);
        start();
      }
      default -> {
        sink.restartProcesses();
        sink.replaceLeader();
      }
    }
  }

  @ParameterizedTest
  @MethodSource("waysToFail")
  void aJobThatTheBankKeepsFailingDelaysOnlyItselfEvenForTheNextCopy(int way) {
    List<String> others = createJobs(z3, "eu", 20, 500);
    var failing = List.of(bank.retried, bank.poisonous, bank.hanging).get(way);
    failing.add(JOB);
    begin();
    seconds(20);
    assertThat(delayed()).extracting(DelayedJob::getJob).containsExactly(JOB);
    assertThat(delayed().getFirst().getProblem()).isNotEmpty();
    assertThat(end().getRefusal().getMessage()).contains("delayed jobs");

    copies.removeFirst().loop.kill();
    start();
    seconds(5);
    for (int i = 0; i < 60; i++) {
      seconds(1);
      DeliveryInfo delivery = info().getDelivery();
      List<Payment> ledger = ledger();
      long nowMs = World.START_OF_TIME_MS + world.time.nowMs();
      assertThat(ledger.subList((int) delivery.getThrough(), ledger.size()))
          .allMatch(it -> it.getTimeMs() > nowMs - 1000);
      assertThat(delivery.getDelayedJobs()).isOne();
      assertThat(delivery.getLagMs()).as("with the delayed job").isGreaterThan(25_000 + 1000L * i);
      assertThat(copies.getFirst().rules.bytes()).isLessThan(50_000);
    }
    assertThat(bank.count(JOB)).isZero();
    assertThat(others).allMatch(job -> bank.count(job) > 150);

    checkAllIsDelivered();
  }

  static Stream<Integer> waysToFail() {
    return Stream.of(0, 1, 2);
  }

  @Test
  void aBankThatIsDownIsAskedSeldomAndNoJobIsBlamed() {
    begin();
    seconds(2);
    bank.isDown = true;
    int before = bank.requests;
    seconds(120);

    assertThat(bank.requests - before).isBetween(30, 120);
    assertThat(delayed()).isEmpty();
    assertThat(info().getDelivery().getLagMs()).isBetween(118_000L, 122_000L);
    checkAllIsDelivered();
  }

  @Test
  void aCopyThatCannotReachTheBankGivesWay() {
    begin();
    seconds(2);
    start();
    seconds(10);
    assertThat(bank.repeats).as("the second copy waits").isZero();

    copies.getFirst().isCutFromBank = true;
    seconds(40);

    assertThat(info().getDelivery().getLagMs()).isLessThan(1000);
  }

  @Test
  void aCopyThatIsStoppedLeavesNothingToPostAgain() {
    begin();
    seconds(2);
    start();
    seconds(3);
    copies.getFirst().rules.stop();
    seconds(2);

    assertThat(copies.getLast().rules.hasTurn()).isTrue();
    assertThat(bank.repeats).isZero();
    assertThat(end().getSetDelivery().getThrough()).isPositive();
    assertThat(info().hasDelivery()).isFalse();
  }

  @Test
  void noCopyGuessesWhereToBeginOrPostsToAnotherBank() {
    SimulatedDeliverer early = start();
    until(() -> early.rules.refusal() != null);
    assertThat(requireNonNull(early.rules.refusal()).getMessage()).contains("--after SEQUENCE");
    long paidByOthers = info().getPayments();
    assertThat(set(paidByOthers + 1000).hasRefusal()).isTrue();
    assertThat(set(paidByOthers).hasSetDelivery()).isTrue();
    assertThat(set(0).getRefusal().getMessage()).contains("leave --after out");

    SimulatedDeliverer stray = start();
    stray.url = "https://test.example/payments";
    until(() -> stray.rules.refusal() != null);
    assertThat(bank.books).isEmpty();

    start();
    until(() -> !bank.books.isEmpty());
    assertThat(bank.books.keySet())
        .doesNotContainAnyElementsOf(
            ledger().stream().limit(paidByOthers).map(it -> it.getIds(0)).toList());
  }

  /** The recovered ledger gives the sequences that the copy has read to other payments. */
  @Test
  void aCopyThatOutlivesTheEndOfTheLogStartsAgainFromTheLoggedPlace() {
    z2.operator.retire(LIVE).await();
    createJobs(z3, "eu", 5, 700);
    begin();
    seconds(3);
    Runnable putBack = offsite.snapshot();
    seconds(10);
    copies.getFirst().loop.pause();
    recoverFromOldLog(putBack);
    seconds(20);
    copies.getFirst().loop.resume();

    checkAllIsDelivered();
    assertThat(bank.repeats).isGreaterThan(50);
  }

  @Test
  void anAnswerThatALostStepMayHaveConsumedIsNotCalledUnheard() {
    bank.rejectedPercent = 100;
    assertThat(set(0).hasSetDelivery()).isTrue();
    Runnable putBack = offsite.snapshot();
    start();
    until(() -> heard().size() > 5);
    seconds(3);

    recoverFromOldLog(putBack);
    until(() -> !answersOf(LIVE).isEmpty());
    z2.operator.retire(LIVE).await();

    assertThat(answersOf(LIVE))
        .allMatch(it -> heard().contains(it.getAnswer().getId()))
        .allMatch(it -> it.getKeptBecause().contains("already dealt with"));
  }

  @Test
  void aReplayWithOtherAmountsThanItsWorkerHeardConfirmedStaysUnknown() {
    begin();
    offsite.fail(100);
    seconds(3);
    network.hold(it -> it.body() instanceof Request call && call.hasWrite());
    seconds(1);
    worker(z1).setJob(new OtherFees(world.books.steps(JOB)));
    network.heal();
    offsite.heal();
    recovery.run();

    awaitPayment(JOB);

    Payment step = recovery.inDoubt().getLast();
    assertThat(step.getEffectsList()).isEmpty();
    assertThat(refusal(resolve(step, true))).contains("not known");
    assertThat(refusal(resolve(step, false))).isEmpty();
    var unchecked = ResolveInDoubtRequest.newBuilder().setRelease(true);
    assertThat(refusal(resolve(recovery.inDoubt().getFirst(), unchecked)))
        .as("a replay that has the worker's hash")
        .isEmpty();
  }

  /** Another build, which pays one step twice over. */
  private record OtherFees(long changedStep) implements Job {
    @Override
    public String kind() {
      return PayingJob.KIND;
    }

    @Override
    public Step step(ByteString state, long number) {
      var right = (Step.Continue) PayingJob.next(state, number);
      Effect fee = right.effects().getFirst();
      return number != changedStep
          ? right
          : new Step.Continue(List.of(fee, fee), right.state(), right.delay());
    }
  }

  @Test
  void aStepThatNoWorkerReportedIsReleasedOnlyIfItsKindHasOneBuild() {
    begin();
    offsite.fail(100);
    seconds(3);
    worker(z1).kill();
    z1.addWorker();
    until(() -> count(RecordType.REASSIGN) > 0);
    awaitPayment(JOB);
    loseTheSink(0);
    Payment step = recovery.inDoubt().getFirst();
    until(() -> recovery.inDoubt().getFirst().getEffectsCount() > 0);

    var ofOtherKind = ResolveInDoubtRequest.newBuilder().setRelease(true).addKindsWithOneBuild("x");
    assertThat(refusal(resolve(step, ofOtherKind))).contains("another build");
    assertThat(refusal(resolve(step, true))).isEmpty();
  }

  @Test
  void andOnlyIfEveryZoneThatCouldHavePaidItWasAsked() {
    loseStepsThatNoWorkerReports(_ -> new PayingJob());
    Payment step = recovery.inDoubt().getFirst();

    var withoutZ3 =
        ResolveInDoubtRequest.newBuilder()
            .setRelease(true)
            .addKindsWithOneBuild(PayingJob.KIND)
            .addAllZonesAsked(List.of("z1", "z2"));
    assertThat(refusal(resolve(step, withoutZ3))).contains("z3");
  }

  @Test
  void norDoesAReplayThatPaysNothingCloseItWithoutThatProof() {
    loseStepsThatNoWorkerReports(NoFees::new);
    Payment step = recovery.inDoubt().getFirst();
    long open = info().getOpenInDoubt();
    assertThat(step.getUnproven()).isTrue();

    var unchecked = ResolveInDoubtRequest.newBuilder().setRelease(true);
    assertThat(refusal(resolve(step, unchecked))).contains("another build");
    assertThat(refusal(resolve(step, true))).isEmpty();

    assertThat(info().getOpenInDoubt()).isEqualTo(open - 1);
    assertThat(info().getReleasedInDoubt()).isZero();
  }

  /** Another build, in which one step pays nothing. */
  private record NoFees(long changedStep) implements Job {
    @Override
    public String kind() {
      return PayingJob.KIND;
    }

    @Override
    public Step step(ByteString state, long number) {
      var right = (Step.Continue) PayingJob.next(state, number);
      return number == changedStep
          ? new Step.Continue(List.of(), right.state(), right.delay())
          : right;
    }
  }

  private void loseStepsThatNoWorkerReports(LongFunction<Job> replayerOfFirst) {
    begin();
    offsite.fail(100);
    seconds(3);
    moveAndWait(z1, z3);
    List.of(z1, z3).forEach(zone -> worker(zone).kill());
    recovery.run();
    offsite.heal();
    until(() -> !info().getRecovery().getUnderWay());
    Job replayer = replayerOfFirst.apply(recovery.inDoubt().getFirst().getStep());
    z3.addWorker();
    worker(z3).setJob(replayer);
    until(() -> !recovery.inDoubt().getFirst().getStateHash().isEmpty());
  }

  @Test
  void aReaderIsToldThatARecoveryHasLostPaymentsWhichItGot() {
    begin();
    Runnable putBack = offsite.snapshot();
    seconds(3);
    Mark late = list(Mark.getDefaultInstance()).getListPayments().getMark();

    recoverFromOldLog(putBack);

    assertThat(list(late).getRefusal().getMessage()).contains("lost its end");
    assertThat(sink.hasHalted()).isFalse();
    z2.operator.retire(LIVE).await();
  }

  @Test
  void aMarkFromARehearsalOfARecoveryHaltsNothing() {
    begin();
    Runnable unclaim = offsite.snapshot();
    offsite.claim(/* importsDatabase= */ false);
    Mark ofRehearsal = offsite.lastFile().getMark();
    unclaim.run();

    assertThat(list(ofRehearsal).getRefusal().getMessage()).contains("a copy of the sink");

    seconds(2);
    assertThat(sink.hasHalted()).isFalse();
  }

  private Reply list(Mark mark) {
    var list = ListPaymentsRequest.newBuilder().setMark(mark);
    return call(Request.newBuilder().setListPayments(list)).await();
  }

  private void recoverFromOldLog(Runnable putBack) {
    putBack.run();
    offsite.claim(/* importsDatabase= */ false);
    sink.expectHalt();
    recovery.replaceReplicas();
    until(() -> !info().getRecovery().getUnderWay());
  }

  @Test
  void aStepInDoubtIsReleasedOrSettledOnceAndOnlyForGood() {
    begin();
    loseTheSink(5000);
    until(() -> recovery.inDoubt().stream().allMatch(it -> it.getEffectsCount() > 0));
    List<Payment> steps = recovery.inDoubt();
    Payment settled = steps.get(0);
    Payment released = steps.get(1);
    assertThat(info().getOpenInDoubt()).isEqualTo(steps.size());

    Call settle = resolve(settled, false);
    assertThat(refusal(settle)).isEmpty();
    assertThat(refusal(settle.again())).as("a retry").isEmpty();
    assertThat(refusal(resolve(settled, false))).contains("sink/operator/ada settled it", "why");
    assertThat(refusal(resolve(settled, true))).contains("settled it");

    offsite.fail(100);
    Call unshipped = resolve(released, true);
    seconds(10);
    assertThat(unshipped.isAnswered()).isFalse();
    assertThat(bank.books).doesNotContainKey(released.getIds(0));
    unshipped.giveUp();
    loseTheSink(0);
    assertThat(recovery.inDoubt().get(0).getResolution().getOutcome())
        .isEqualTo(Resolution.Outcome.SETTLED);
    assertThat(recovery.inDoubt().get(1).hasResolution()).isFalse();

    checkAllIsDelivered();
    assertThat(bank.books).containsKey(released.getIds(0)).doesNotContainKey(settled.getIds(0));
    assertThat(refusal(resolve(released, false))).contains("released it");
  }

  @Test
  void anAnswerThatNoStepConsumesIsKeptUntilItIsDismissed() {
    bank.rejectedPercent = 100;
    z2.operator.live().setPaused(LIVE, true).await();
    begin();
    until(() -> !answersOf(LIVE).isEmpty());
    AnswerForJob waiting = answersOf(LIVE).getFirst();
    assertThat(waiting.getKeptBecause()).isEmpty();
    assertThat(dismiss(waiting)).contains("in the job's inbox");
    assertThat(answersOf(JOB).getFirst().getKeptBecause()).contains("takes no instructions");

    z2.operator.retire(LIVE).await();
    z1.operator.retire(JOB).await();
    seconds(3);
    assertThat(answersOf(LIVE)).allMatch(it -> it.getKeptBecause().contains("has ended"));
    assertThat(info().getKeptAnswers()).isEqualTo(bank.books.size());

    assertThat(dismiss(waiting)).isEmpty();
    assertThat(dismiss(waiting)).contains("dismissed it");
    copies.removeFirst().loop.kill();
    assertThat(end().hasSetDelivery()).isTrue();
    begin();
    until(() -> bank.repeats == bank.books.size());
    seconds(2);
    assertThat(info().getKeptAnswers()).isEqualTo(bank.books.size() - 1);
  }

  @Test
  void soIsOneInTheInboxOfAJobThatAWriteOffStrands() {
    bank.rejectedPercent = 100;
    z1.operator.retire(JOB).await();
    z2.operator.live().setPaused(LIVE, true).await();
    begin();
    seconds(3);
    long keptBefore = info().getKeptAnswers();
    assertThat(answersOf(LIVE)).isNotEmpty().allMatch(it -> it.getKeptBecause().isEmpty());

    world.sites().forEach(site -> network.cut("z2", site.name));
    var writeOff = WriteOffRequest.newBuilder().setZone("z2").setForce(true);
    var _ = call(Request.newBuilder().setWriteOff(writeOff.setNoWait(true)));
    seconds(30);

    assertThat(answersOf(LIVE)).allMatch(it -> it.getKeptBecause().contains("stranded"));
    assertThat(info().getKeptAnswers()).isEqualTo(keptBefore + answersOf(LIVE).size());
    answersOf(LIVE).forEach(answer -> assertThat(dismiss(answer)).isEmpty());
    assertThat(info().getKeptAnswers()).isEqualTo(keptBefore);
    // The job is stranded, so it never settles.
    world.expectForks();
  }

  private void begin() {
    assertThat(set(0).hasSetDelivery()).isTrue();
    start();
  }

  private SimulatedDeliverer start() {
    copies.add(new SimulatedDeliverer(world, sink, bank, ++callId));
    return copies.getLast();
  }

  private void loseTheSink(int unshippedMs) {
    offsite.fail(100);
    world.time.runFor(unshippedMs);
    offsite.heal();
    recovery.run();
    until(() -> !info().getRecovery().getUnderWay());
    awaitPayment(JOB);
  }

  private void checkAllIsDelivered() {
    bank.isDown = false;
    bank.rejectedPercent = 0;
    Stream.of(bank.retried, bank.poisonous, bank.hanging).forEach(it -> it.clear());
    seconds(5);
    for (Payment step : recovery.inDoubt()) {
      if (!step.hasResolution()) {
        assertThat(refusal(resolve(step, step.getEffectsCount() > 0))).isEmpty();
      }
    }
    List<Payment> owed = ledger();
    seconds(50);
    SinkInfo info = info();
    assertThat(info.getDelivery().getThrough()).isGreaterThanOrEqualTo(owed.size());
    assertThat(info.getDelivery().getDelayedJobs()).isZero();
    assertThat(info.getOpenInDoubt() + info.getReleasedInDoubt()).isZero();
    recovery.inDoubt().stream()
        .filter(it -> it.getResolution().getOutcome() == Resolution.Outcome.DELIVERED)
        .forEach(owed::add);
    assertThat(bank.books.keySet())
        .containsAll(owed.stream().flatMap(it -> it.getIdsList().stream()).toList());

    var told = new ArrayList<>(heard());
    answersOf("").forEach(it -> told.add(it.getAnswer().getId()));
    assertThat(answersOf(LIVE)).isEmpty();
    assertThat(told)
        .containsExactlyInAnyOrderElementsOf(
            bank.books.keySet().stream()
                .filter(id -> requireNonNull(bank.books.get(id)).answer().outcome() != Outcome.PAID)
                .toList());
  }

  private List<String> heard() {
    return world.books.live(LIVE).steps().stream()
        .flatMap(step -> step.instructions().stream())
        .flatMap(it -> it.answer().stream())
        .map(BankAnswer::getId)
        .toList();
  }

  private List<Payment> ledger() {
    var all = new ArrayList<Payment>();
    sink.ledger().payments().visit(0, step -> all.add(PaymentIds.addedTo(step)));
    return all;
  }

  private SinkInfo info() {
    return recovery.info();
  }

  private Reply set(long after) {
    var set = SetDeliveryRequest.newBuilder().addEndpoints(SimulatedDeliverer.URL).setAfter(after);
    return call(Request.newBuilder().setSetDelivery(set)).await();
  }

  private Reply end() {
    return call(Request.newBuilder().setSetDelivery(SetDeliveryRequest.newBuilder())).await();
  }

  private List<DelayedJob> delayed() {
    return call(Request.newBuilder().setListDelayed(ListDelayedRequest.newBuilder()))
        .await()
        .getListDelayed()
        .getJobsList();
  }

  private List<AnswerForJob> answersOf(String prefix) {
    var list = Request.newBuilder().setListAnswers(ListAnswersRequest.newBuilder());
    return call(list).await().getListAnswers().getAnswersList().stream()
        .filter(it -> it.getJob().startsWith(prefix))
        .toList();
  }

  private String dismiss(AnswerForJob answer) {
    var request = DismissAnswersRequest.newBuilder().setReason("why").setCallId(++callId);
    request.addAnswersBuilder().setJob(answer.getJob()).setId(answer.getAnswer().getId());
    return call(Request.newBuilder().setDismissAnswers(request))
        .await()
        .getDismissAnswers()
        .getRefusals(0);
  }

  private Call resolve(Payment step, boolean release) {
    return resolve(
        step,
        ResolveInDoubtRequest.newBuilder()
            .setRelease(release)
            .addKindsWithOneBuild(PayingJob.KIND)
            .addAllZonesAsked(List.of("z1", "z2", "z3")));
  }

  private Call resolve(Payment step, ResolveInDoubtRequest.Builder how) {
    var request =
        how.addSteps(StepOfJob.newBuilder().setJob(step.getJob()).setStep(step.getStep()))
            .setReason("why")
            .setCallId(++callId);
    return call(Request.newBuilder().setResolveInDoubt(request));
  }

  private static String refusal(Call resolve) {
    return resolve.await().getResolveInDoubt().getRefusals(0);
  }

  private Call call(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build());
  }
}
