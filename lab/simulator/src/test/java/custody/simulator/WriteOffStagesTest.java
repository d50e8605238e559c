package custody.simulator;

import static custody.api.MoveReply.Outcome.DESTINATION_CLOSED;
import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.EPOCH_NOT_HELD;
import static custody.api.MoveReply.Outcome.GAVE_UP;
import static custody.api.MoveReply.Outcome.RETIRED;
import static custody.api.MoveReply.Outcome.STRANDED;
import static custody.api.WriteOffReply.Stage.DECLARED_LOST;
import static custody.api.WriteOffReply.Stage.FINAL;
import static custody.api.WriteOffReply.Stage.IN_SERVICE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.GetSinkRequest;
import custody.api.GrownList;
import custody.api.ListHeadsRequest;
import custody.api.LostZone;
import custody.api.PeerCall;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.WriteOffReply.Stage;
import custody.api.WriteOffRequest;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a shard declares a zone lost, and when it makes that final. */
class WriteOffStagesTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();

  /** A stranded job never settles. */
  @AfterEach
  @Override
  void settle() {
    world.sites().forEach(SimulatedSite::checkReplay);
  }

  @Test
  void aDeclaredZonePaysNothingAndHasNoListUntilEveryOtherZoneHasCaughtUp() {
    isolate("z3");
    Call writeOff = call(request("z1").setForce(true));
    seconds(1);

    assertPaysNothingFor(100);
    assertThat(writeOff.isAnswered()).isFalse();
    assertThat(info().getDeclaredLostList())
        .map(it -> it.toBuilder().clearStamp().build())
        .containsExactly(LostZone.newBuilder().setZone("z1").addWaitingFor("z3").build());
    assertThat(list("z1").getRefusal().getMessage()).contains("not final");

    network.heal();
    assertThat(writeOff.await().getWriteOff().getStage()).isEqualTo(FINAL);
    assertThat(info().getDeclaredLostList()).isEmpty();
    assertListsTheJob("z1");
  }

  /** The zone answers the shard all the while, and only its records are late. */
  @Test
  void itIsNotFinalWhileAZoneStillOwesTheShardASealToTheLostZone() {
    Network.Tap records =
        network.hold(it ->
            it.body() instanceof Request request && request.getAdvance().getBundlesCount() > 0);
    var _ = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    awaitPacket(records);
    isolate("z2");
    declareLost("z2");

    seconds(20);

    assertThat(info().getDeclaredLostList())
        .as("the write-offs that wait for z1")
        .anyMatch(it -> it.getWaitingForList().contains("z1"));
    records.deliver();
    records.remove();
    until(() -> info().getDeclaredLostList().isEmpty());
  }

  @Test
  void itBecomesFinalWithNoFurtherCallUnderANewLeader() {
    isolate("z3");
    declareLost("z1");
    sink.replaceLeader();
    z2.replaceLeader();
    network.heal();
    seconds(5);

    assertListsTheJob("z1");
  }

  @Test
  void noJobIsSealedToAZoneThatIsOnlyDeclaredLost() {
    isolate("z3");
    declareLost("z2");
    seconds(1);

    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(DESTINATION_CLOSED);
  }

  @Test
  void aJobThatALiveZoneHadAdmittedGoesOnThoughTheSinkHadNotSeenItsSeal() {
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    isolate("z1");
    declareLost("z1");
    seconds(10);
    assertThat(stage("z1")).isEqualTo(DECLARED_LOST);

    advances.remove();

    assertThat(awaitList("z1")).isEmpty();
    assertPaysIn(z2);
  }

  @Test
  void aJobThatWasSealedToItIsListedThoughItsTransferHadSettled() {
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    seconds(3);
    isolate("z2");
    declareLost("z2");
    seconds(10);
    assertThat(list("z2").hasRefusal()).isTrue();

    advances.remove();

    assertListsTheJob("z2");
  }

  /** The job pays in z2 and goes on to z1. Returns what keeps that move from the sink. */
  private Network.Tap leaveZ2Unseen() {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    return advances;
  }

  private void loseZ2Before(Runnable recordsCanReachTheSink) {
    isolate("z2");
    declareLost("z2");
    seconds(10);
    recordsCanReachTheSink.run();
  }

  @Test
  void movesThatFollowItsUnseenSealAreDone() {
    Network.Tap advances = leaveZ2Unseen();
    Call onwards = z1.operator.move(JOB, "z3");
    until(() -> holds(z3));
    Call back = z3.operator.move(JOB, "z1");
    until(() -> holds(z1));
    Call late = z1.operator.move(JOB, 1, "z3", 0);

    loseZ2Before(advances::remove);

    assertThat(List.of(onwards, onwards.again(), back, back.again()))
        .extracting(Call::outcome)
        .containsOnly(DONE);
    assertThat(List.of(late, late.again())).extracting(Call::outcome).containsOnly(EPOCH_NOT_HELD);
    assertThat(awaitList("z2")).isEmpty();
    assertPaysIn(z1);
  }

  @Test
  void soIsARetire() {
    Network.Tap advances = leaveZ2Unseen();
    Call onwards = z1.operator.move(JOB, "z3");
    until(() -> holds(z3));
    z3.operator.move(JOB, "z1");
    until(() -> holds(z1));
    Call retire = z1.operator.retire(JOB);
    until(() -> z1.view().hasRetired(JOB));
    Call late = z1.operator.move(JOB, "z3");

    loseZ2Before(advances::remove);

    assertThat(List.of(onwards, onwards.again())).extracting(Call::outcome).containsOnly(DONE);
    assertThat(late.outcome()).isEqualTo(RETIRED);
    assertThat(retire.await().getRetireJob().getRetired()).isTrue();
    assertThat(awaitList("z2")).isEmpty();
    assertThat(PayingJob.countStatesIn(z1.store())).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void andADrainCountsSuchAMove(boolean comesBackFirst, boolean newLeader) {
    Network.Tap advances = leaveZ2Unseen();
    Network.Tap verdicts =
        network.hold(packet -> comesBackFirst && packet.isVerdict() && packet.goes("z3", "z1"));
    drainZ1To(z3);
    if (comesBackFirst) {
      z3.operator.move(JOB, "z1");
      until(() -> holds(z1));
    }

    loseZ2Before(advances::remove);

    assertThat(awaitList("z2")).isEmpty();
    verdicts.remove();
    assertTheDrainCountsTheJob(newLeader);
    assertPaysIn(comesBackFirst ? z1 : z3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainCountsAMoveThatTheLostZoneHadAdmittedUnseen(boolean newLeader) {
    Network.Tap advances = network.hold(Packet::isAdvance);
    drainZ1To(z2);
    seconds(2);

    loseZ2Before(advances::remove);

    assertTheDrainCountsTheJob(newLeader);
    assertListsTheJob("z2");
  }

  private void drainZ1To(SimulatedZone zone) {
    var plan = DrainPlan.newBuilder().setId("night").putLabels("region", "eu").addTo(zone.name);
    z1.operator.drain(plan).await();
    until(() -> holds(zone));
  }

  private void assertTheDrainCountsTheJob(boolean newLeader) {
    if (newLeader) {
      z1.replaceLeader();
    }
    GetDrainReply end = awaitEnd(z1, "night");
    assertThat(end.getDrain().getMoved()).isOne();
    assertThat(end.getLeftJobsList()).isEmpty();
  }

  @Test
  void aSealToItThatItsSenderCannotSignYetHoldsUpTheList() {
    seconds(2);
    z1.setCanSign(false);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> z1.view().isUnsettled(JOB));
    z1.replaceLeader();

    loseZ2Before(() -> {
      assertThat(stage("z2")).isEqualTo(DECLARED_LOST);
      z1.setCanSign(true);
    });

    assertListsTheJob("z2");
    assertThat(move.outcome()).isEqualTo(STRANDED);
  }

  @Test
  void aZoneThatIsCutFromTheSinkThroughoutSealsNothingToItOnceItIsBack() {
    network.cut("z1", SINK);
    isolate("z2");
    declareLost("z2");
    seconds(10);
    network.heal("z1", "z2");
    network.heal("z2", SINK);

    assertThat(z1.operator.move(JOB, 1, "z2", 10_000).outcome()).isEqualTo(GAVE_UP);

    assertThat(lineage()).isEqualTo("z1 CREATE");
    moveAndWait(z1, z3);
  }

  @Test
  void aDeclaredZoneCannotTakeItsOwnRecordsToTheSinkEvenThroughARelay() {
    isolate("z3");
    network.cut("z1", SINK);
    declareLost("z1");
    seconds(3);
    Network.Tap relayed = network.record(packet -> packet.goes("z2", SINK) && packet.isAdvance());

    z1.operator.retire(JOB);
    awaitPacket(relayed);
    seconds(3);
    network.heal();

    assertListsTheJob("z1");
  }

  @Test
  void norCanAnotherZoneBringOneThatNoRecordOfItsOwnCites() {
    isolate("z3");
    Network.Tap advances = network.hold(packet -> packet.goes("z1", SINK) && packet.isAdvance());
    z1.operator.retire(JOB);
    awaitPacket(advances);
    declareLost("z1");

    advance(z2, ((Request) advances.packets().getFirst().body()).getAdvance().getBundles(0));

    network.heal();
    assertListsTheJob("z1");
  }

  /** From now on z1 signs with keys that it never tells the sink of. */
  private void rotateKeysUnheard() {
    network.hold(packet -> packet.goes("z1", SINK));
    network.hold(packet -> packet.body() instanceof PeerCall call && call.hasRelay());
    z1.operator.rotateKeys();
    seconds(3);
  }

  /** The sink has only the reservation of the job "new", which z1 creates and sends to z2. */
  private void createAndSendUnheard() {
    Network.Tap creates = network.hold(packet -> packet.goes("z1", SINK) && packet.isAdvance());
    z1.operator.create("new", "eu");
    awaitPacket(creates);
    rotateKeysUnheard();
    z1.operator.move("new", "z2");
    until(() -> z2.view().holds("new"));
  }

  /** The sink then takes nothing that z1 signed with its second roster. */
  private void revokeNewKeys() {
    var revoke = SetSiteRequest.newBuilder().setSite(z1.keys.revoking(2));
    assertThat(call(Request.newBuilder().setSetSite(revoke)).await().hasSetSite()).isTrue();
  }

  @Test
  void aJobGoesOnThoughItLeftUnderKeysThatTheSinkNeverHeardOf() {
    createAndSendUnheard();

    declareLost("z1");

    assertListsTheJob("z1");
    awaitPayment("new");
  }

  @Test
  void aJobWhoseCreateTheSinkCanNeverTakeIsStranded() {
    Network.Tap advances = network.hold(packet -> packet.goes("z2", SINK) && packet.isAdvance());
    createAndSendUnheard();
    revokeNewKeys();
    advances.remove();

    declareLost("z1");

    assertListsTheJob("z1");
    until(() -> !z2.view().holds("new"));
    assertThat(world.books.steps("new")).isZero();
  }

  /** z1's new keys are revoked, so the sink can never take the Seal or z2's Admit. */
  @Test
  void recordsThatOnlyTheLostZoneCouldMakeGoodDoNotHoldItUp() {
    var revoke = SetSiteRequest.newBuilder().setSite(z1.keys.revoking(2));
    assertThat(call(Request.newBuilder().setSetSite(revoke)).await().hasSetSite()).isTrue();
    rotateKeysUnheard();
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    seconds(3);
    assertThat(z2.view().unconfirmedRecords(JOB)).isPositive();

    declareLost("z1");

    assertListsTheJob("z1");
  }

  @Test
  void norDoRecordsWhoseKeysAreRevokedOnlyAfterTheMove() {
    Network.Tap advances = network.hold(packet -> packet.goes("z2", SINK) && packet.isAdvance());
    rotateKeysUnheard();
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    revokeNewKeys();
    advances.remove();
    seconds(3);
    assertThat(z2.view().unconfirmedRecords(JOB)).isPositive();

    declareLost("z1");

    assertListsTheJob("z1");
  }

  @Test
  void twoLostZonesDoNotWaitForEachOtherAndAJobBetweenThemIsOnTheFirstList() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    seconds(1);
    List.of("z1", "z2").forEach(this::isolate);

    declareLost("z2");
    declareLost("z1");

    assertListsTheJob("z2");
    assertThat(awaitList("z1")).isEmpty();
  }

  @Test
  void aDryRunOrARefusalChangesNothing() {
    isolate("z2");
    seconds(60);
    assertThat(call(request("z2")).await().getRefusal().getMessage()).contains("90 s of silence");
    seconds(31);

    assertThat(call(request("z2").setDryRun(true)).await().getWriteOff().getWaitMs()).isZero();

    network.heal();
    seconds(5);
    assertThat(stage("z2")).isEqualTo(IN_SERVICE);
    moveAndWait(z1, z2);
    assertPaysIn(z2);
  }

  @Test
  void aZoneThatReachesTheSinkOnlyThroughARelaySaysWhomItHears() {
    List.of(SINK, "z3").forEach(site -> network.cut("z1", site));
    network.cut("z2", SINK);
    seconds(100);

    assertThat(call(request("z1")).await().getRefusal().getMessage()).contains("heard z1");
  }

  @Test
  void aShardThatHearsNoZoneCountsNoSilence() {
    isolate(SINK);
    seconds(200);

    assertThat(call(request("z1").setNoWait(true)).await().getRefusal().getMessage())
        .contains("hears fewer than half of the other zones");
    network.heal();
    assertPaysIn(z1);
  }

  @Test
  void norDoesItGoByTheSilenceFromBeforeItWasCutOff() {
    isolate("z1");
    seconds(100);
    network.heal();
    isolate(SINK);
    seconds(5);

    assertThat(call(request("z1").setNoWait(true)).await().hasRefusal()).isTrue();
  }

  @Test
  void norByTheTimeForWhichItWasCutOff() {
    isolate(SINK);
    seconds(200);
    isolate("z1");
    seconds(2);
    network.heal();
    isolate("z1");
    seconds(60);
    assertThat(call(request("z1").setNoWait(true)).await().hasRefusal()).isTrue();

    seconds(35);
    assertThat(call(request("z1")).await().getWriteOff().getStage()).isEqualTo(FINAL);
  }

  @Test
  void callsThatWaitForOneWriteOffDoNotKeepOutTheOneThatItNeeds() {
    List.of("z1", "z3").forEach(this::isolate);
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    Request waiting = Request.newBuilder().setWriteOff(request("z1").setForce(true)).build();
    for (int i = 0; i < 1300; i++) {
      sink.deliver(term -> term.leader().onRequest(operator, waiting, _ -> {}));
    }
    seconds(1);

    declareLost("z1");
    declareLost("z3");

    assertListsTheJob("z1");
  }

  @Test
  void aJobThatIsStrandedAfterTheListWasGivenIsReportedUntilTheOperatorNotesIt() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    isolate("z2");
    Network.Tap advances = network.hold(Packet::isAdvance);
    network.cut("z1", "z3");
    z1.operator.move(JOB, "z2");
    until(() -> !holds(z1) && !advances.packets().isEmpty());
    SimulatedSite.Backup trueDisks = z1.backUp();
    z1.restore(backup);
    assertThat(call(request("z2").setForce(true)).await().hasWriteOff()).isTrue();
    assertThat(awaitList("z2")).isEmpty();
    assertThat(info().getGrownListsList()).isEmpty();

    z1.restore(trueDisks);
    advances.remove();
    seconds(10);
    sink.replaceLeader();

    assertListsTheJob("z2");
    var grown = GrownList.newBuilder().setZone("z2").setAdded(1);
    assertThat(info().getGrownListsList()).containsExactly(grown.clone().addJobs(JOB).build());
    assertThat(call(request("z2").setNoted(1)).await().getWriteOff().getStage()).isEqualTo(FINAL);
    assertThat(info().getGrownListsList()).containsExactly(grown.setNoted(1).build());
  }

  @Test
  void aTriedWriteOffEndsNoWaitAfterAColdStart() {
    isolate("z1");
    startCold();
    seconds(100);

    for (WriteOffRequest.Builder tried :
        List.of(request("z1").setDryRun(true), request("z1"), request("z1").setForce(true))) {
      assertThat(call(tried).await().getRefusal().getMessage())
          .contains("federation excuse z1 --accept-risk");
    }
    assertThat(info().getAwaitedZonesList()).containsExactly("z1");

    sink.excuse("z1").await();
    assertThat(call(request("z1")).await().getWriteOff().getStage()).isEqualTo(FINAL);
    assertListsTheJob("z1");
  }

  @Test
  void aColdStartBetweenTheStagesWaitsForTheLostZoneToo() {
    List.of("z1", "z3").forEach(this::isolate);
    declareLost("z1");
    startCold();
    network.heal("z3", SINK);
    seconds(30);
    assertThat(info().getAwaitedZonesList()).containsExactly("z1");
    assertThat(info().getDeclaredLostList()).extracting(LostZone::getZone).containsExactly("z1");

    sink.excuse("z1").await();

    assertListsTheJob("z1");
  }

  @Test
  void aHaltedShardTakesNoWriteOffAndGivesNoList() {
    assertThat(call(request("z3").setForce(true)).await().hasWriteOff()).isTrue();
    SimulatedSite.Backup backup = sink.backUp();
    seconds(10);
    sink.restore(backup);
    seconds(10);

    assertThat(call(request("z1").setForce(true)).await().getRefusal().getMessage())
        .contains("has halted");
    assertThat(info().getDeclaredLostList()).isEmpty();
    assertThat(list("z3").getRefusal().getMessage()).contains("has halted");
  }

  @Test
  void neitherStageIsAcknowledgedOrListedUntilItIsInTheOffsiteLog() {
    SimulatedOffsite offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
    offsite.setFull(true);

    Call declared = call(request("z1").setForce(true).setNoWait(true));
    Call madeFinal = call(request("z1").setForce(true));
    seconds(10);
    assertThat(sink.ledger().lostZones().all()).containsExactly("z1");
    assertThat(List.of(declared, madeFinal)).noneMatch(Call::isAnswered);

    offsite.setFull(false);
    until(() -> !info().getDeclaredLostList().isEmpty());
    offsite.setFull(true);
    seconds(10);
    assertThat(info().getFederation().getZonesList()).anyMatch(Site::getWrittenOff);
    assertThat(madeFinal.isAnswered()).isFalse();
    assertThat(list("z1").getRefusal().getMessage()).contains("not in the off-site log");

    offsite.setFull(false);
    assertThat(madeFinal.await().getWriteOff().getStage()).isEqualTo(FINAL);
    assertListsTheJob("z1");
  }

  @Test
  void noWriteOffBeginsWhileTheOffsiteLogFails() {
    SimulatedOffsite offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
    offsite.fail(100);
    seconds(3);

    assertThat(call(request("z1").setForce(true)).await().getRefusal().getMessage())
        .contains("needs the off-site log");
    assertPaysIn(z1);
  }

  @Test
  @StartsWithFormat(sites = SINK)
  void aShardRefusesUntilItsUpgradeIsFinalized() {
    assertThat(call(request("z1").setForce(true)).await().getRefusal().getMessage())
        .contains("custody finalize sink");
    assertPaysIn(z1);

    sink.finalizeFormat();
    seconds(1);

    declareLost("z1");
    assertListsTheJob("z1");
  }

  private void startCold() {
    sink.restartProcesses();
    sink.replaceLeader();
  }

  private void isolate(String zone) {
    world.sites().forEach(site -> network.cut(zone, site.name));
  }

  private void declareLost(String zone) {
    assertThat(call(request(zone).setForce(true).setNoWait(true)).await().getWriteOff().getStage())
        .isEqualTo(DECLARED_LOST);
  }

  private void assertListsTheJob(String zone) {
    assertThat(awaitList(zone))
        .extracting(SinkJob::getJob, SinkJob::getLastStep)
        .containsExactly(tuple(JOB, world.books.steps(JOB)));
    assertPaysNothingFor(10);
  }

  private List<SinkJob> awaitList(String zone) {
    until(() -> list(zone).hasListHeads());
    return list(zone).getListHeads().getJobsList();
  }

  private Stage stage(String zone) {
    return call(request(zone).setDryRun(true)).await().getWriteOff().getStage();
  }

  private Reply list(String zone) {
    return call(Request.newBuilder()
            .setListHeads(
                ListHeadsRequest.newBuilder().setStrandedBy(zone).setAllowIncomplete(true)))
        .await();
  }

  private SinkInfo info() {
    return call(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()))
        .await()
        .getGetSink();
  }

  private static WriteOffRequest.Builder request(String zone) {
    return WriteOffRequest.newBuilder().setZone(zone);
  }

  private Call call(WriteOffRequest.Builder request) {
    return call(Request.newBuilder().setWriteOff(request));
  }

  private Call call(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build());
  }
}
