package custody.simulator;

import static custody.api.MoveReply.Outcome.DESTINATION_CLOSED;
import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.EPOCH_NOT_HELD;
import static custody.api.MoveReply.Outcome.GAVE_UP;
import static custody.api.MoveReply.Outcome.RETURNED;
import static custody.api.MoveReply.Outcome.STRANDED;
import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Advanced;
import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.GetHeadsRequest;
import custody.api.JobInfo;
import custody.api.LeftJob;
import custody.api.LinkInfo;
import custody.api.ListHeadsRequest;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WriteOffRequest;
import custody.api.ZoneInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the zones make of a write-off. {@link WriteOffStagesTest} has the sink's side. */
class WriteOffTest extends Script {
  /** A stranded job never settles. */
  @AfterEach
  @Override
  void settle() {
    world.sites().forEach(SimulatedSite::checkReplay);
  }

  private void loseZ2() {
    isolate("z2");
    seconds(91);
    assertThat(writeOff("z2", false).hasWriteOff()).isTrue();
    seconds(3);
  }

  @Test
  void aWrittenOffZoneThatStillRunsCannotKeepItsCopiesFromBeingErased() {
    z1.operator.setStandbys(0, "z2").await();
    seconds(20);
    assertThat(z2.view().copy(JOB)).isNotNull();
    var _ = network.hold(packet -> packet.body() instanceof PeerCall call && call.hasRelay());
    network.cut("z1", SINK);
    seconds(91);
    assertThat(writeOff("z1", true).hasWriteOff()).isTrue();
    within(90_000, () -> z2.view().copy(JOB) == null);
  }

  /** After a few more moves, the sink's head no longer shows who held the second epoch. */
  @ParameterizedTest(name = "later moves: {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  void aRestoredSenderCallsNoReturnedMoveDone(int laterMoves) {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    seconds(1);
    SimulatedSite.Backup backup = z1.backUp();
    envelopes.remove();
    z1.operator.abort(JOB);
    assertThat(move.outcome()).isEqualTo(RETURNED);
    moveBetweenZ1AndZ3(laterMoves);

    isolate("z2");
    z1.restore(backup);
    loseZ2();
    Call repeat = move.again();
    seconds(30);

    assertThat(repeat.isAnswered()).as("the repeat has an outcome").isFalse();
    assertThat(z1.operator.getJob(JOB).await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.SEALED);
  }

  @ParameterizedTest(name = "later moves: {0}")
  @ValueSource(ints = {0, 1, 2})
  void aSoundSenderHearsFromTheSinkThatTheLostZoneHadAdmittedTheJob(int laterMoves) {
    network.hold(it -> it.isVerdict() && it.goes("z2", "z1"));
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    moveAndWait(z2, z3);
    for (int i = 0; i < laterMoves; i++) {
      moveAndWait(z3, z2);
      moveAndWait(z2, z3);
    }

    isolate("z2");
    seconds(6);
    assertThat(writeOff("z2", true).hasWriteOff()).isTrue();

    within(5000, move::isAnswered);
    assertThat(move.outcome()).isEqualTo(DONE);
  }

  @ParameterizedTest(name = "later moves: {0}")
  @ValueSource(ints = {0, 1, 2, 3})
  @StartsWithFormat(sites = SINK, number = 6)
  void norDoesARestoredSenderIfTheSinkKeepsNoRecords(int laterMoves) {
    aRestoredSenderCallsNoReturnedMoveDone(laterMoves);
  }

  @ParameterizedTest(name = "later moves: {0}")
  @ValueSource(ints = {0, 1, 2})
  @StartsWithFormat(sites = SINK, number = 6)
  void andASoundSenderStillHearsIt(int laterMoves) {
    aSoundSenderHearsFromTheSinkThatTheLostZoneHadAdmittedTheJob(laterMoves);
  }

  private void moveBetweenZ1AndZ3(int moves) {
    for (int i = 0; i < moves; i++) {
      moveAndWait(i % 2 == 0 ? z1 : z3, i % 2 == 0 ? z3 : z1);
    }
  }

  private void loseZ2InOneStage() {
    isolate("z2");
    seconds(91);
    writeOffInOneStage("z2");
    seconds(3);
  }

  private void isolate(String zone) {
    Stream.of("z1", "z2", "z3", SINK)
        .filter(not(zone::equals))
        .forEach(site -> network.cut(zone, site));
  }

  private Reply writeOff(String zone, boolean force) {
    return atSink(
        Request.newBuilder()
            .setWriteOff(WriteOffRequest.newBuilder().setZone(zone).setForce(force)));
  }

  private Reply atSink(Request.Builder request) {
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    return new Call(world, world.sinks.getFirst(), operator, request.build()).await();
  }

  private String strandedBy() {
    return atSink(Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addJobs(JOB)))
        .getGetHeads()
        .getJobs(0)
        .getStrandedBy();
  }

  private static ZoneInfo info(SimulatedZone zone) {
    return zone.operator.getZone().await().getGetZone();
  }

  private static JobInfo.Status status(SimulatedZone zone) {
    return zone.operator.getJob(JOB).await().getGetJob().getStatus();
  }

  private static long statesIn(SimulatedZone zone) {
    return PayingJob.countStatesIn(zone.store());
  }

  private void assertAwaitsNothing(SimulatedZone zone) {
    Network.Tap advances =
        network.record(packet -> packet.goes(zone.name, SINK) && packet.isAdvance());
    zone.replaceLeader();
    seconds(10);
    ZoneInfo info = zone.operator.getZone().await().getGetZone();
    assertThat(List.of(info.getUnsettled(), info.getUnconfirmed(), info.getHeld()))
        .containsOnly(0L);
    assertThat(info.getLinksList())
        .filteredOn(LinkInfo::getWrittenOff)
        .extracting(LinkInfo::getZone)
        .containsExactly("z2");
    assertThat(advances.packets()).isEmpty();
  }

  @Test
  void nobodyHearsDoneOfAMoveThatTheWriteOffKeptFromTheSink() {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    Call onwards = z1.operator.move(JOB, "z3");
    until(() -> holds(z3));
    z3.operator.move(JOB, "z1");
    until(() -> holds(z1));
    isolate("z2");
    writeOffInOneStage("z2");

    advances.remove();

    assertThat(onwards.outcome()).isEqualTo(STRANDED);
    assertThat(onwards.again().outcome()).isEqualTo(STRANDED);
  }

  @Test
  void norDisputedIfTheJobHasComeBackAndBeenRetired() {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    Call onwards = z1.operator.move(JOB, "z3");
    until(() -> holds(z3));
    z3.operator.move(JOB, "z1");
    until(() -> holds(z1));
    Call retire = z1.operator.retire(JOB);
    until(() -> z1.view().hasRetired(JOB));
    Call late = z1.operator.move(JOB, "z3");
    seconds(1);
    isolate("z2");
    writeOffInOneStage("z2");

    advances.remove();

    assertThat(onwards.outcome()).isEqualTo(STRANDED);
    assertThat(onwards.again().outcome()).isEqualTo(STRANDED);
    assertThat(late.outcome()).isEqualTo(STRANDED);
    assertThat(retire.await().getRetireJob().getJob().getStatus())
        .isEqualTo(JobInfo.Status.STRANDED);
    assertThat(statesIn(z1)).isZero();
    assertAwaitsNothing(z1);
  }

  /** The Java client goes on after EPOCH_NOT_HELD, and finds what another copy has heard. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateCopyHearsOnlyThatItsEpochIsOverThoughTheJobHasComeBackAndIsStranded(boolean retires) {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    if (retires) {
      z1.operator.retire(JOB);
      until(() -> z1.view().hasRetired(JOB));
    }
    Call waiting = z1.operator.move(JOB, 1, "z3", 0);
    seconds(1);
    isolate("z2");
    writeOffInOneStage("z2");
    advances.remove();
    until(() -> status(z1) == JobInfo.Status.STRANDED);

    assertThat(List.of(waiting, waiting.again(), z1.operator.move(JOB, 1, "z3", 0)))
        .extracting(Call::outcome)
        .containsOnly(EPOCH_NOT_HELD);
    assertThat(z1.operator.move(JOB, "z3").outcome()).isEqualTo(STRANDED);
  }

  /** z2's Admit gets to z1 after the sink's word that the job is stranded, and before z1's log. */
  private Call admitAsTheJobIsStranded(Supplier<Call> start) {
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call call = start.get();
    until(() -> holds(z2));
    assertPaysIn(z2);
    isolate("z2");
    Network.Tap stranded =
        network.hold(packet ->
            packet.goes(SINK, "z1")
                && packet.body() instanceof Reply reply
                && reply.getAdvance().getJobsList().stream()
                    .anyMatch(job -> job.getResult() == Advanced.Result.STRANDED));
    assertThat(writeOff("z2", true).hasWriteOff()).isTrue();
    awaitPacket(stranded);
    z1.setQuorumDelay(200);
    stranded.deliver();
    world.time.runFor(50);
    verdicts.deliver();
    return call;
  }

  @Test
  void aMoveWhoseAdmitComesAsItIsBeingStrandedHasOneOutcome() {
    Call move = admitAsTheJobIsStranded(() -> z1.operator.move(JOB, "z2"));

    assertThat(move.outcome()).isEqualTo(STRANDED);
    assertThat(move.again().outcome()).isEqualTo(STRANDED);
  }

  @Test
  void andItsDrainNamesTheJob() {
    var night = DrainPlan.newBuilder().setId("night").addTo("z2");
    admitAsTheJobIsStranded(() -> z1.operator.drain(night)).await();

    assertThat(awaitEnd(z1, "night").getLeftJobsList())
        .extracting(LeftJob::getJob)
        .containsExactly(JOB);
  }

  /** The sink takes z1's Seal, and says in the same answer that the job is stranded. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainCountsAMoveWhoseReceiverIsWrittenOffBeforeTheSinkHasItsSeal(boolean newLeader) {
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2")).await();
    until(() -> holds(z2));
    seconds(2);
    assertThat(info(z1).getUnsettled()).isZero();
    isolate("z2");
    writeOffInOneStage("z2");
    if (newLeader) {
      z1.replaceLeader();
    }

    advances.remove();

    GetDrainReply end = awaitEnd(z1, "night");
    assertThat(strandedBy()).isEqualTo("z2");
    assertThat(end.getDrain().getMoved()).isEqualTo(1);
    assertThat(end.getLeftJobsList()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butOnlyNamesAJobWhoseSealTheSinkNeverTakes(boolean newLeader) {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z3")).await();
    until(() -> holds(z3));
    seconds(2);
    isolate("z2");
    writeOffInOneStage("z2");

    advances.remove();
    until(() -> status(z1) == JobInfo.Status.STRANDED);
    if (newLeader) {
      z1.replaceLeader();
    }

    GetDrainReply end = awaitEnd(z1, "night");
    assertThat(end.getDrain().getMoved()).isZero();
    assertThat(end.getLeftJobsList()).extracting(LeftJob::getJob).containsExactly(JOB);
  }

  /** The job is back before z1 has the Admit, and so is no longer one that the drain takes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evenIfItHasComeBackAndItsTransferIsUnsettled(boolean newLeader) {
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    network.hold(packet -> packet.isVerdict() && packet.goes("z3", "z1"));
    var plan = DrainPlan.newBuilder().setId("night").putLabels("region", "eu").addTo("z3");
    z1.operator.drain(plan).await();
    until(() -> holds(z3));
    z3.operator.move(JOB, "z1");
    until(() -> holds(z1));
    if (newLeader) {
      z1.replaceLeader();
    }
    seconds(2);
    assertThat(info(z1).getUnsettled()).isEqualTo(1);
    isolate("z2");
    writeOffInOneStage("z2");

    advances.remove();
    until(() -> status(z1) == JobInfo.Status.STRANDED);
    if (newLeader) {
      z1.replaceLeader();
    }

    GetDrainReply end = awaitEnd(z1, "night");
    assertThat(end.getDrain().getMoved()).isZero();
    assertThat(end.getLeftJobsList()).extracting(LeftJob::getJob).containsExactly(JOB);
  }

  @Test
  void nothingIsSealedToAWrittenOffZoneThatComesBack() {
    int jobs = createJobs(z1, "us", 19, 1000).size() + 1;
    loseZ2();
    network.heal();
    z1.replaceLeader();

    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(DESTINATION_CLOSED);
    z1.operator.drain(DrainPlan.newBuilder().setId("night"));

    assertThat(awaitEnd(z1, "night").getDrain().getMoved()).isEqualTo(jobs);
    assertThat(z3.view().countHeld()).isEqualTo(jobs);
    assertPaysIn(z3);
  }

  @Test
  void norByAZoneThatHasBeenCutFromTheSinkSinceBeforeTheWriteOff() {
    network.cut("z1", SINK);
    loseZ2InOneStage();
    network.heal("z1", "z2");
    network.heal("z2", SINK);

    assertThat(z1.operator.move(JOB, 1, "z2", 10_000).outcome()).isEqualTo(GAVE_UP);

    assertThat(lineage()).isEqualTo("z1 CREATE");
    moveAndWait(z1, z3);
  }

  @Test
  void aDrainDoesNotWaitForAWrittenOffZone() {
    z3.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    loseZ2();
    z1.operator.drain(DrainPlan.newBuilder().setId("night"));

    assertThat(awaitEnd(z1, "night").getLeftJobsList())
        .extracting(LeftJob::getReason)
        .singleElement()
        .asString()
        .contains("z2 is written off");
  }

  @Test
  void theSinkIsAskedOnceAboutATransferToItWhileThatQuestionIsOnItsWay() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    seconds(2);
    Network.Tap queued =
        network.hold(packet -> packet.goes("z1", SINK) && (packet.isAdvance() || packet.isFence()));

    loseZ2InOneStage();
    seconds(10);

    assertThat(queued.packets()).filteredOn(Packet::isAdvance).hasSize(1);
    queued.remove();
    assertThat(move.outcome()).isEqualTo(STRANDED);
  }

  @Test
  void aTransferToItClosesAsStrandedAndItsStateIsKeptUntilTheJobIsRetired() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);

    loseZ2();

    assertThat(move.outcome()).isEqualTo(STRANDED);
    assertAwaitsNothing(z1);
    assertThat(move.again().outcome()).isEqualTo(STRANDED);
    assertThat(status(z1)).isEqualTo(JobInfo.Status.STRANDED);
    assertThat(z1.operator.getZone().await().getGetZone().getStranded()).isOne();
    assertThat(statesIn(z1)).isOne();

    assertThat(z1.operator.retire(JOB).await().getRetireJob().getRetired())
        .as("retired, though the write-off lists it")
        .isFalse();
    assertThat(statesIn(z1)).isZero();
    assertThat(z1.operator.getZone().await().getGetZone().getStranded()).isZero();
  }

  @Test
  void aTransferWhoseJobWentOnFromThereIsDoneThoughItsVerdictNeverComes() {
    var _ = network.hold(packet -> packet.goes("z2", "z1") && packet.isVerdict());
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    moveAndWait(z2, z3);

    loseZ2();

    assertThat(move.outcome()).isEqualTo(DONE);
    assertAwaitsNothing(z1);
    assertThat(status(z1)).isEqualTo(JobInfo.Status.DEPARTED);
    assertThat(statesIn(z1)).isZero();
    assertPaysIn(z3);
  }

  @Test
  void aJobThatWasOnItsWayFromItIsStrandedWhereItArrived() {
    moveAndWait(z1, z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z3");
    until(() -> holds(z3));

    loseZ2InOneStage();
    advances.remove();

    until(() -> !holds(z3));
    assertAwaitsNothing(z3);
    assertThat(status(z3)).isEqualTo(JobInfo.Status.STRANDED);
    assertThat(statesIn(z3)).isOne();
    assertPaysNothingFor(5);
  }

  @Test
  void aZoneThatTheSinkHearsIsNotWrittenOff() {
    List.of("z2", "z3").forEach(zone -> network.cut("z1", zone));
    seconds(100);

    assertThat(writeOff("z1", false).getRefusal().getMessage()).startsWith("sink heard z1");
    assertPaysIn(z1);
  }

  @Test
  void norOneThatOnlyAnotherZoneHears() {
    List.of(SINK, "z3").forEach(site -> network.cut("z2", site));
    seconds(100);

    assertThat(writeOff("z2", false).getRefusal().getMessage()).startsWith("z1 heard z2");
  }

  @Test
  void norOneThatIsCutOffForAMinuteWhoeverLeadsTheSink() {
    seconds(100);
    isolate("z2");
    seconds(60);
    assertThat(writeOff("z2", false).hasRefusal()).isTrue();

    world.sinks.getFirst().replaceLeader();
    seconds(5);
    assertThat(writeOff("z2", false).getRefusal().getMessage()).contains("took office");
  }

  @Test
  void aDeposedLeaderDoesNotSayThatAWrittenOffZoneIsInService() {
    SimulatedSink sink = world.sinks.getFirst();
    SinkTerm deposed = sink.depose();
    sink.elect();
    assertThat(writeOff("z2", true).hasWriteOff()).isTrue();
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    var dryRun = WriteOffRequest.newBuilder().setZone("z2").setDryRun(true);
    var list = ListHeadsRequest.newBuilder().setStrandedBy("z2");
    var replies = new ArrayList<Reply>();

    deposed
        .leader()
        .onRequest(operator, Request.newBuilder().setWriteOff(dryRun).build(), replies::add);
    deposed
        .leader()
        .onRequest(operator, Request.newBuilder().setListHeads(list).build(), replies::add);
    seconds(3);

    assertThat(replies).isEmpty();
  }

  @Test
  void aZoneThatKeepsTalkingIsWrittenOffByForce() {
    assertThat(writeOff("z1", true).hasWriteOff()).isTrue();
    assertPaysNothingFor(5);
    assertThat(info(z2).getLinksList())
        .filteredOn(LinkInfo::getWrittenOff)
        .extracting(LinkInfo::getZone)
        .containsExactly("z1");
  }

  @Test
  void aJobIsStrandedByTheFirstOfItsEndsToBeWrittenOff() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    loseZ2();
    assertThat(strandedBy()).isEqualTo("z2");

    assertThat(writeOff("z1", true).hasWriteOff()).isTrue();
    assertThat(strandedBy()).isEqualTo("z2");
  }

  @Test
  void aZoneShowsThatTheSinkLacksTheSealOfATransferThatHasSettled() {
    List.of("z1", "z2", "z3").forEach(zone -> network.cut(zone, SINK));
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    seconds(3);
    ZoneInfo behind = info(z1);
    assertThat(behind.getUnsettled()).isZero();
    assertThat(behind.getConfirmedSize()).isEqualTo(behind.getTreeSize() - 1);

    network.heal();
    seconds(10);
    assertThat(info(z1).getConfirmedSize()).isEqualTo(behind.getTreeSize());
  }

  @Test
  void andSoDoesOneThatReachesTheSinkButCannotSign() {
    seconds(2);
    z1.setCanSign(false);
    z1.operator.move(JOB, "z2");
    until(() -> z1.view().isUnsettled(JOB));
    z1.replaceLeader();
    loseZ2InOneStage();

    ZoneInfo behind = info(z1);
    assertThat(behind.getSinkReachable()).isTrue();
    assertThat(behind.getConfirmedSize()).isLessThan(behind.getTreeSize());
  }

  @Test
  void aJobThatIsStillStoppingIsNotSealedOnceItsDestinationIsWrittenOff() {
    Network.Tap views = network.hold(packet -> packet.goes(SINK, "z1"));
    var declare = WriteOffRequest.newBuilder().setZone("z2").setForce(true).setNoWait(true);
    assertThat(atSink(Request.newBuilder().setWriteOff(declare)).hasWriteOff()).isTrue();
    world.time.runFor(700);
    z1.workers().getFirst().pause();
    Call move = z1.operator.move(JOB, "z2");
    world.time.runFor(40);
    views.deliver();

    assertThat(move.outcome()).isEqualTo(DESTINATION_CLOSED);
    z1.workers().getFirst().resume();
    assertPaysIn(z1);
  }

  /** z1 is restored, and sends z3 a second branch, of which the sink does not hear yet. */
  private Network.Tap forkIntoZ3() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.workers().getFirst().pause();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.restoreUnnoticed(backup);
    z1.operator.move(JOB, "z3");
    until(() -> holds(z3));
    return advances;
  }

  private void assertWriteOffOfZ1EndsTheDisputeInZ3(Network.Tap advances) {
    advances.deliver();
    until(() -> z3.view().disputes(JOB));
    assertThat(info(z3).getDisputed()).isOne();
    assertThat(writeOff("z1", true).hasWriteOff()).isTrue();
    seconds(3);
    assertThat(info(z3).getDisputed()).isZero();
  }

  @Test
  void itEndsTheDisputeOverAFalseBranchFromItsZone() {
    assertWriteOffOfZ1EndsTheDisputeInZ3(forkIntoZ3());
  }

  @Test
  void aDrainNamesAFalseCopyOnlyUntilThen() {
    Network.Tap advances = forkIntoZ3();
    advances.deliver();
    until(() -> z3.view().disputes(JOB));
    z3.operator.drain(DrainPlan.newBuilder().setId("before")).await();
    assertThat(awaitEnd(z3, "before").getLeftJobsList()).hasSize(1);

    assertThat(writeOff("z1", true).hasWriteOff()).isTrue();
    seconds(3);
    z3.operator.drain(DrainPlan.newBuilder().setId("after")).await();
    assertThat(awaitEnd(z3, "after").getLeftJobsList()).isEmpty();
    assertPaysIn(z2);
  }

  @Test
  void evenIfThatBranchWasSealedOnwardsBeforeTheSinkRefusedIt() {
    Network.Tap advances = forkIntoZ3();
    var _ = network.hold(Packet::isEnvelope);
    z3.operator.move(JOB, 2, "z2", 10_000);
    until(() -> !holds(z3));
    assertWriteOffOfZ1EndsTheDisputeInZ3(advances);
    z3.replaceLeader();
    assertThat(info(z3).getDisputed()).isZero();
  }

  /** z1 is restored to before it retired the job, and its false branch is sealed from z3 to z2. */
  private Network.Tap forkThroughZ3() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.retire(JOB).await();
    z1.workers().getFirst().pause();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.restoreUnnoticed(backup);
    z1.operator.move(JOB, "z3");
    until(() -> holds(z3));
    z3.operator.move(JOB, 2, "z2", 10_000);
    return advances;
  }

  private void assertWriteOffOfZ1LeavesNoProblem() {
    assertThat(writeOff("z1", true).hasWriteOff()).isTrue();
    seconds(10);
    for (SimulatedZone zone : List.of(z2, z3)) {
      ZoneInfo info = info(zone);
      assertThat(List.of(info.getDisputed(), info.getUnconfirmed(), info.getUnsettled()))
          .as(zone.name)
          .containsOnly(0L);
    }
  }

  @Test
  void orWasAdmittedByAFurtherZone() {
    Network.Tap advances = forkThroughZ3();
    until(() -> holds(z2));
    advances.deliver();
    until(() -> z2.view().disputes(JOB));

    assertThat(z2.operator.getJob(JOB).await().getGetJob().getForkedBy()).isEqualTo("z1");
    assertWriteOffOfZ1LeavesNoProblem();
  }

  @Test
  void orWasStillOnItsWayThere() {
    Network.Tap envelopes = network.hold(packet -> packet.isEnvelope() && packet.goes("z3", "z2"));
    Network.Tap advances = forkThroughZ3();
    awaitPacket(envelopes);
    advances.deliver();
    until(() -> z3.view().disputes(JOB));
    envelopes.remove();
    z3.replaceLeader();

    assertWriteOffOfZ1LeavesNoProblem();
  }

  @Test
  void butNotADisputeThatAnotherZoneCaused() {
    moveAndWait(z1, z2);
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    moveAndWait(z2, z3);
    z2.restoreUnnoticed(backup);
    z2.operator.retire(JOB);
    until(() -> z2.view().disputes(JOB));

    assertThat(writeOff("z1", true).hasWriteOff()).isTrue();
    seconds(3);

    assertThat(info(z2).getDisputed()).isOne();
  }
}
