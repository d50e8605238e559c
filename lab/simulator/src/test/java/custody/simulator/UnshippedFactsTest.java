package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.GetHeadsRequest;
import custody.api.JobHistoryRequest;
import custody.api.OrderTakeoverRequest;
import custody.api.Payment;
import custody.api.PeerCall;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ResolveInDoubtRequest;
import custody.api.SetSiteRequest;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.SkipInstructionRequest;
import custody.api.WriteOffRequest;
import custody.knownbug.KnownBug;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** S2 and S9: nobody relies on what the off-site log lacks. The storage is away in each story. */
final class UnshippedFactsTest extends Script {
  private static final String LOAN = "loan";

  private final SimulatedSink sink = world.sinks.getFirst();
  private final SinkRecovery recovery = new SinkRecovery(world, sink);
  private SimulatedOffsite offsite;

  @BeforeEach
  void ship() {
    offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
  }

  @Test
  void aFinalPaymentOutlastsTheSinkAndItsWorker() {
    z1.operator.create(LOAN, "eu", 3000, 2).await();
    until(() -> world.books.steps(LOAN) == 1);
    seconds(1);
    offsite.fail(100);
    until(() -> world.books.steps(LOAN) == 2);
    seconds(5);
    assertThat(count(RecordType.RETIRE)).isZero();
    worker(z1).kill();
    z1.addWorker();
    seconds(20);

    recover();

    until(() -> row(LOAN).getHead().getType() == RecordType.RETIRE);
    assertThat(row(LOAN).getLastStep()).isEqualTo(2);
    assertThat(recovery.inDoubt()).noneMatch(step -> step.getJob().equals(LOAN));
  }

  @Test
  void aRowThatTheLogLacksIsMarkedOrRefused() {
    offsite.fail(100);
    seconds(2);
    SinkJob paying = head(JOB);
    assertThat(paying.getUnshipped()).isTrue();
    assertThat(paying.getHeadUnshipped()).isFalse();

    moveAndWait(z1, z2);

    assertThat(head(JOB).getHeadUnshipped()).isTrue();
    var shipped = GetHeadsRequest.newBuilder().addJobs(JOB).setOnceShipped(true);
    assertThat(ask(Request.newBuilder().setGetHeads(shipped)).getRefusal().getMessage())
        .contains("not in the off-site log");
    assertThat(head("unknown").getUnshipped()).isFalse();
  }

  @Test
  void anInstructionThatTheLogLacksIsNeitherShownNorSkipped() {
    z1.operator.createLive(LOAN, "eu", 3_600_000).await();
    seconds(2);
    offsite.fail(100);
    z1.operator.live().send(LOAN, List.of("secret-1"));
    seconds(2);

    Call history =
        z1.operator.call(
            Request.newBuilder().setJobHistory(JobHistoryRequest.newBuilder().setJob(LOAN)));

    assertThat(history.await().getJobHistory().getFound()).isFalse();
    var skip = SkipInstructionRequest.newBuilder().setJob(LOAN).setNumber(1).setReason("a typo");
    Reply toSkip = z1.operator.call(Request.newBuilder().setSkipInstruction(skip)).await();
    assertThat(toSkip.getRefusal().getMessage()).contains("may lack that instruction");
    offsite.heal();
    seconds(2);
    assertThat(history.again().await().getJobHistory().getStepsCount()).isEqualTo(2);
  }

  @Test
  void aStepIsListedAsSettledOnlyOnceThatIsShipped() {
    offsite.fail(100);
    seconds(3);
    recover();
    Payment step = recovery.inDoubt().getFirst();
    offsite.setFull(true);
    var settle = ResolveInDoubtRequest.newBuilder().setReason("paid by hand").setCallId(1);
    settle.addStepsBuilder().setJob(JOB).setStep(step.getStep());

    Call settling = call(Request.newBuilder().setResolveInDoubt(settle));
    seconds(1);

    assertThat(recovery.inDoubt()).noneMatch(Payment::hasResolution);
    offsite.setFull(false);
    assertThat(settling.await().hasResolveInDoubt()).isTrue();
    assertThat(recovery.inDoubt().getFirst().hasResolution()).isTrue();
  }

  @Test
  void nobodyHearsOfAWriteOffThatIsNotShipped() {
    z2.operator.create(LOAN, "eu").await();
    seconds(2);
    offsite.hang();
    var writeOff = WriteOffRequest.newBuilder().setZone("z3").setForce(true);
    Call call = call(Request.newBuilder().setWriteOff(writeOff));
    until(() -> sink.ledger().lostZones().contains("z3"));
    call.giveUp();
    seconds(5);
    sink.replaceLeader();
    seconds(5);

    assertThat(recovery.info().getDeclaredLostList()).isEmpty();
    assertThat(recovery.info().getFederation().getZonesList()).noneMatch(Site::getWrittenOff);
    offsite.heal();
  }

  @Test
  void anOrderThatIsNotShippedStopsNoJob() {
    z1.operator.setStandbys(0, "z2").await();
    seconds(10);
    offsite.setFull(true);
    network.cut("z1", SINK);
    seconds(5);
    var order = OrderTakeoverRequest.newBuilder().setZone("z1");
    Call call = call(Request.newBuilder().setOrderTakeover(order));
    seconds(15);
    call.giveUp();

    assertThat(count(RecordType.TAKEOVER)).isZero();
    network.heal();
    assertPaysIn(z1);
    offsite.setFull(false);
  }

  @Test
  void aNewLeaderConfirmsNoDescriptionThatIsNotShipped() {
    offsite.setFull(true);
    var revoke = SetSiteRequest.newBuilder().setSite(z3.keys.revoking(2));
    Call call = call(Request.newBuilder().setSetSite(revoke));
    seconds(3);
    sink.replaceLeader();
    seconds(10);

    assertThat(call.isAnswered()).isFalse();
    offsite.setFull(false);
    assertThat(call.await().hasSetSite()).isTrue();
  }

  @Test
  void aStandbyNoteCountsAsKnownToTheSinkOnlyOnceItIsShipped() {
    offsite.setFull(true);
    z1.operator.setStandbys(0, "z2").await();
    seconds(5);
    assertThat(z1.operator.getZone().await().getGetZone().getProtection().getKnownToSink())
        .isFalse();

    offsite.setFull(false);
    seconds(3);

    assertThat(z1.operator.getZone().await().getGetZone().getProtection().getKnownToSink())
        .isTrue();
  }

  @Test
  void aPauseAndARetirementThatATakeoverMadeVoidAreNotAcknowledged() {
    z1.operator.create(LOAN, "eu", 3_600_000, PayingJob.FOR_EVER).await();
    z1.operator.setStandbys(0, "z2").await();
    seconds(10);
    Call retirement = z1.operator.retire(LOAN);
    until(() -> z1.view().hasRetired(LOAN));
    offsite.fail(100);
    Call pause = z1.operator.live().setPaused(JOB, true);
    until(() -> row(JOB).getPaused() && row(LOAN).getHead().getType() == RecordType.RETIRE);
    seconds(2);
    List.of(SINK, "z2", "z3").forEach(site -> network.cut("z1", site));
    // The two records are lost with their zone and the sink, and the standby's take their places.
    world.expectForks();
    recover();
    List.of(JOB, LOAN).forEach(job -> world.books.dropWhatBothHaveLost(job, row(job), _ -> true));
    recovery.excuse("z1");
    seconds(10);
    var order = OrderTakeoverRequest.newBuilder().setZone("z1");
    assertThat(ask(Request.newBuilder().setOrderTakeover(order)).hasOrderTakeover()).isTrue();
    until(() -> holds(z2) && z2.view().holds(LOAN));

    network.heal();
    seconds(20);

    assertThat(pause.await().getPauseJob().getDone()).isFalse();
    assertThat(retirement.isAnswered() && retirement.await().getRetireJob().getRetired()).isFalse();
    retirement.giveUp();
  }

  @Test
  void aMoveBetweenSoundZonesOutlastsTheSinkAndAZoneThatTheJobHadLeft() {
    offsite.fail(100);
    worker(z1).leave();
    z1.addWorker();
    until(() -> row(JOB).getHead().getType() == RecordType.REASSIGN);
    assertPaysIn(z1);
    moveAndWait(z1, z2);
    moveAndWait(z2, z3);

    recoverWithout("z1");

    assertThat(row(JOB).getHead().getZone()).isEqualTo("z3");
  }

  @Test
  void aJobThatTouredWhileTheLogWasBehindOutlastsAllTheZonesThatItHadLeft() {
    offsite.fail(100);
    seconds(3);
    z1.operator.create(LOAN, "eu").await();
    awaitPayment(LOAN);
    for (List<SimulatedZone> hop : List.of(List.of(z1, z2), List.of(z2, z1), List.of(z1, z3))) {
      hop.getFirst().operator.move(LOAN, hop.getLast().name).await();
      awaitPayment(LOAN);
    }

    recoverWithout("z1", "z2");

    assertThat(row(LOAN).getHead().getZone()).isEqualTo("z3");
  }

  @Test
  @KnownBug(value = "move-between-sound-zones-is-undone", failsWith = "the recovered head's zone")
  void soDoesOneThatMovedTwiceJustAsTheLogFailed() {
    offsite.fail(100);
    moveAndWait(z1, z2);
    moveAndWait(z2, z3);

    recoverWithout("z1", "z2");

    assertThat(row(JOB).getHead().getZone()).as("the recovered head's zone").isEqualTo("z3");
  }

  @Test
  void noRecordThatIsShippedTravelsWithASeal() {
    z1.operator.live().setPaused(JOB, false).await();
    seconds(2);
    Network.Tap envelopes =
        network.record(it -> it.body() instanceof PeerCall call && call.hasEnvelopes());

    moveAndWait(z1, z2);

    assertThat(envelopes.packets())
        .isNotEmpty()
        .allMatch(it -> ((PeerCall) it.body()).getEnvelopes().getUnconfirmedCount() == 0);
  }

  private void recoverWithout(String... lost) {
    for (String zone : lost) {
      List.of(SINK, "z1", "z2", "z3").forEach(site -> network.cut(zone, site));
    }
    recover();
    List.of(lost).forEach(recovery::excuse);
    seconds(20);
  }

  private SinkJob head(String job) {
    var get = GetHeadsRequest.newBuilder().addJobs(job);
    return ask(Request.newBuilder().setGetHeads(get)).getGetHeads().getJobs(0);
  }

  private Reply ask(Request.Builder request) {
    return call(request).await();
  }

  private Call call(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build());
  }

  private void recover() {
    recovery.run();
    offsite.heal();
    seconds(15);
  }

  private SinkJob row(String job) {
    return requireNonNull(sink.ledger().job(job));
  }
}
