package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.Caller;
import custody.api.CustodyRecord;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.LeftJob;
import custody.api.Limits;
import custody.api.MoveReply;
import custody.api.PeerAnswer;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.core.Committed;
import custody.core.log.Command;
import custody.lineage.Hashes;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A zone that lies, or is restored from a backup, is outside the promises. Still it must not get a
 * step paid twice or run another zone's job, which the books check throughout. The restores here go
 * unnoticed, as they do beside sites of 0.3.1. {@link RestoredZoneTest} has the ones that do not.
 */
class ContainmentTest extends Script {
  private static final ByteString LOOT = PayingJob.loot();

  private JobInfo.Status statusIn(SimulatedZone zone) {
    return zone.operator.getJob(JOB).await().getGetJob().getStatus();
  }

  private void awaitDispute(SimulatedZone zone) {
    until(() -> zone.view().disputes(JOB));
    assertThat(statusIn(zone)).isEqualTo(JobInfo.Status.DISPUTED);
  }

  @Test
  void aRestoredZoneDisputesAJobThatHadLeftAndDoesNotRunIt() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);

    z1.restoreUnnoticed(backup);

    awaitDispute(z1);
    assertThat(z1.operator.move(JOB, "z3").outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    assertPaysIn(z2);
    assertThat(z1.workers().getFirst().epochOf(JOB)).isZero();
  }

  @Test
  void aDisputeIsNotTheOutcomeOfALateCopyForAnEarlierEpoch() {
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.restoreUnnoticed(backup);
    awaitDispute(z1);

    assertThat(z1.operator.move(JOB, 1, "z3", 0).outcome())
        .isEqualTo(MoveReply.Outcome.EPOCH_NOT_HELD);
  }

  @Test
  void aRestoredZoneThatForgotARefusalMovesTheJobOnlyOnce() {
    SimulatedSite.Backup backup = z1.backUp();
    network.cut("z1", "z2");
    seconds(5);
    Call refused = z1.operator.move(JOB, 1, "z2", 500);
    assertThat(refused.outcome()).isEqualTo(MoveReply.Outcome.GAVE_UP);
    network.heal();

    z1.restoreUnnoticed(backup);
    seconds(5);

    assertThat(refused.again().outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertThat(refused.again().outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertPaysIn(z2);
    assertThat(z2.view().head(JOB).getEpoch()).isEqualTo(2);
  }

  @Test
  void aSecondBranchFromARestoredZoneNeverRuns() {
    seconds(1);
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.workers().getFirst().pause();
    z1.restoreUnnoticed(backup);

    Call second = z1.operator.move(JOB, "z3");

    awaitDispute(z3);
    assertThat(second.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    assertPaysIn(z2);
  }

  /**
   * Restores z1 to before "twice" left it. Returns the advance of its Create, whose answer will say
   * that epoch 1 has ended, by the Seal that z1 has forgotten.
   */
  private Network.Tap restoreWithACreateUnconfirmed() {
    Network.Tap creates = network.hold(Packet::isAdvance);
    Call create = z1.operator.create("twice", "eu");
    awaitPacket(creates);
    SimulatedSite.Backup backup = z1.backUp();
    creates.deliver();
    create.await();
    assertThat(z1.operator.move("twice", "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    z1.workers().getFirst().pause();
    Network.Tap old = network.hold(packet -> packet.isAdvance() && packet.from().equals("z1"));
    z1.restoreUnnoticed(backup);
    awaitPacket(old);
    old.remove();
    return old;
  }

  @Test
  void nobodyHearsDoneOfASecondBranch() {
    Network.Tap old = restoreWithACreateUnconfirmed();
    Network.Tap later = network.hold(Packet::isAdvance);

    Call second = z1.operator.move("twice", "z3");
    until(() -> z3.view().holds("twice"));
    old.deliver();
    seconds(1);
    later.deliver();

    assertThat(second.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norByRepeatingItOnceTheTrueBranchHasComeThere(boolean isSettled) {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.workers().getFirst().pause();
    z1.restoreUnnoticed(backup);
    Network.Tap verdicts =
        network.hold(packet -> !isSettled && packet.isVerdict() && packet.from().equals("z3"));
    Call second = z1.operator.move(JOB, "z3");
    assertThat(second.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    z1.workers().getFirst().resume();
    seconds(2);
    moveAndWait(z2, z1);
    assertPaysIn(z1);

    Call repeat = second.again();
    seconds(1);
    verdicts.deliver();

    assertThat(repeat.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    z1.replaceLeader();
    assertThat(second.again().outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    moveAndWait(z1, z3);
  }

  /** Whichever branch reaches the sink first is the true one. */
  @ParameterizedTest
  @CsvSource({"z2, DISPUTED, z1", "z1, DONE, z3"})
  void norIfAnotherBranchComesBeforeTheSinkHasJudgedEither(
      String first, MoveReply.Outcome expected, String holder) {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z1.restoreUnnoticed(backup);
    Call second = z1.operator.move(JOB, 1, "z3", 60_000);
    until(() -> holds(z3));
    z2.operator.move(JOB, 2, "z1", 60_000);
    until(() -> holds(z1));
    advances.remove();
    Network.Tap rival = network.hold(it -> it.isAdvance() && it.from().equals("z3"));
    Network.Tap later = network.hold(it -> it.isAdvance() && !it.from().equals(first));
    until(() -> world.books.endedEpoch(JOB) > 0);
    later.remove();

    MoveReply.Outcome outcome = second.outcome();
    rival.deliver();

    assertThat(outcome).isEqualTo(expected);
    assertPaysIn(world.zone(holder));
    assertThat(second.again().outcome()).isEqualTo(expected);
  }

  /** Returns what keeps z1's records from the sink, which has taken the job's move to z2. */
  private Network.Tap restoreZ1AfterAMove() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    z1.workers().getFirst().kill();
    z1.restoreUnnoticed(backup);
    return network.hold(packet -> packet.isAdvance() && packet.from().equals("z1"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTrueBranchPaysThoughItComesAfterAnUnjudgedFalseSeal(boolean leaderChanges) {
    Network.Tap advances = restoreZ1AfterAMove();
    Call second = z1.operator.move(JOB, "z3");
    awaitDispute(z3);
    z1.addWorker();
    moveAndWait(z2, z1);
    if (leaderChanges) {
      z1.replaceLeader();
    }

    advances.remove();

    assertThat(second.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    assertPaysIn(z1);
    assertThat(second.again().outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
  }

  @Test
  void aDrainDoesNotCountAFalseSealThatTheTrueBranchOvertook() {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z1.restoreUnnoticed(backup);
    z1.operator.drain(DrainPlan.newBuilder().setId("cure").putLabels("region", "eu").addTo("z3"));
    until(() -> holds(z3));
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    Network.Tap others = network.hold(it -> it.isAdvance() && !it.from().equals("z2"));
    advances.remove();
    until(() -> world.books.endedEpoch(JOB) == 2);

    others.remove();

    assertPaysIn(z1);
    assertThat(awaitEnd(z1, "cure").getDrain().getMoved()).isZero();
  }

  @Test
  void aRepeatHearsNoDoneWhileTheTrueBranchAwaitsTheSinkThere() {
    Network.Tap advances = restoreZ1AfterAMove();
    advances.remove();
    Network.Tap verdicts = network.hold(it -> it.isVerdict() && it.from().equals("z3"));
    Call second = z1.operator.move(JOB, "z3");
    assertThat(second.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    advances = network.hold(packet -> packet.isAdvance() && packet.from().equals("z1"));
    z1.addWorker();
    moveAndWait(z2, z1);

    Call repeat = second.again();
    seconds(1);
    advances.deliver();
    seconds(1);
    verdicts.deliver();

    assertThat(repeat.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
  }

  /** The zone has format 3, so the refusal is logged as 0.3.0 logged it. */
  @Test
  @StartsWithFormat(number = 3, sites = "z1")
  void norForADisputeFromBeforeTheUpgrade() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.restoreUnnoticed(backup);
    Network.Tap advances = network.hold(Packet::isAdvance);
    Call second = z1.operator.move(JOB, "z3");
    until(() -> holds(z3));
    advances.deliver();
    assertThat(second.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    assertThat(z1.view().usesFormat4()).isFalse();
    z1.finalizeFormat();

    moveAndWait(z2, z1);

    assertPaysIn(z1);
    assertThat(second.again().outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
  }

  /** That release logged the sink's ended epoch as it came, whichever branch had ended it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norByAnEndThatAnEarlierReleaseLogged(boolean isDrain) {
    Network.Tap advances = restoreZ1AfterAMove();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call second =
        isDrain
            ? z1.operator.drain(DrainPlan.newBuilder().setId("cure").addTo("z3"))
            : z1.operator.move(JOB, "z3");
    awaitPacket(verdicts);
    var ended =
        AdvanceReply.newBuilder().addJobs(Advanced.newBuilder().setJob(JOB).setEndedEpoch(1));
    z1.depose().loop().kill();
    z1.commit(
        Committed.entry(
            World.START_OF_TIME_MS, List.of(Command.newBuilder().setConfirm(ended).build())),
        z1.restart(z1.store().rows()));
    z1.elect();
    seconds(3);
    verdicts.deliver();
    seconds(3);
    assertThat(statusIn(z1)).isEqualTo(JobInfo.Status.SEALED);

    advances.remove();

    if (isDrain) {
      assertCureLeft(JOB);
    } else {
      assertThat(second.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    }
  }

  @Test
  void nobodyHearsReturnedFromAZoneThatHasForgottenItsAdmit() {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    assertPaysIn(z2);
    z1.operator.abort(JOB).await();

    z2.restoreUnnoticed(backup);
    verdicts.remove();

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
    assertThat(move.again().outcome()).isEqualTo(MoveReply.Outcome.DISPUTED);
  }

  /** Z1: the Admit is the only verdict that the sender hears, so the sink must take it. */
  @Test
  void aJobPaysWhereItWasAdmittedByAZoneThatHasForgottenItsAbort() {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    network.cutOneWay("z2", "z1");
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    envelopes.deliver();
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.ABORT);

    z2.restoreUnnoticed(backup);
    network.heal();

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertPaysIn(z2);
  }

  @Test
  void norThatAJobIsRetiredWhichPaysElsewhere() {
    Network.Tap old = restoreWithACreateUnconfirmed();
    Network.Tap later = network.hold(Packet::isAdvance);

    Call retire = z1.operator.retire("twice");
    awaitPacket(later);
    old.deliver();
    seconds(1);
    later.deliver();

    assertThat(retire.await().getRetireJob().getRetired()).isFalse();
  }

  @Test
  void aDisputedRecordDoesNotKeepOutTheBranchThatTheSinkTook() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.restoreUnnoticed(backup);
    awaitDispute(z1);

    moveAndWait(z2, z1);

    assertPaysIn(z1);
    assertThat(PayingJob.countStatesIn(z1.store())).as("the disputed state is gone").isOne();
  }

  @Test
  void peersRaiseAnAlarmWithTheEvidenceWhenAZoneLosesItsPast() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    long size = z1.view().treeSize();
    within(120_000, () -> z3.view().witnessedSize("z1") == size);

    z1.restoreUnnoticed(backup);

    within(120_000, () -> !z3.view().alarms().isEmpty());
    assertThat(z3.operator.getZone().await().getGetZone().getAlarmsList())
        .singleElement()
        .satisfies(alarm -> {
          assertThat(alarm.getZone()).isEqualTo("z1");
          assertThat(alarm.getEarlier().getSize()).isEqualTo(size);
          z1.view().roster().check(alarm.getEarlier());
          z1.view().roster().check(alarm.getLater().getCertificate());
        });
  }

  @Test
  void anAlarmIsRaisedEvenIfTheRestoredTreeHasGrownPastTheOld() {
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    long size = z1.view().treeSize();
    within(120_000, () -> z3.view().witnessedSize("z1") == size);
    network.cut("z1", "z3");
    z1.restoreUnnoticed(backup);
    var _ = createJobs(z1, "us", 5, 1000);

    network.heal();

    within(120_000, () -> !z3.view().alarms().isEmpty());
    assertThat(z3.view().alarms().getFirst().getLater().getCertificate().getSize())
        .isGreaterThan(size);
  }

  @Test
  void aLyingQuorumCannotGiveAwayAnotherZonesJob() {
    world.lineages.expectForks();
    var liar = new Forger("z3", z3.keys);

    z2.hearCall("z3", liar.envelope(liar.seal(z1.view().head(JOB), "z2", LOOT), LOOT));

    seconds(10);
    assertThat(z2.view().head(JOB).getType()).isEqualTo(RecordType.ADMIT);
    assertThat(statusIn(z2)).isNotEqualTo(JobInfo.Status.RUNNING);
    assertPaysIn(z1);
  }

  @Test
  void aLyingQuorumCannotTakeAnotherZonesJobAtTheSink() {
    var liar = new Forger("z3", z3.keys);
    Head head = z1.view().head(JOB);
    Write write =
        Write.newBuilder()
            .setJob(JOB)
            .setEpoch(1)
            .setOpening(head.getHash())
            .setStep(world.books.steps(JOB) + 1)
            .build();

    Reply written =
        new Call(
                world,
                world.sinks.getFirst(),
                new Caller("z3", Caller.Role.WORKER, "thief"),
                Request.newBuilder()
                    .setWrite(WriteRequest.newBuilder().setWorker("thief").addWrites(write))
                    .build())
            .await();

    assertThat(written.getWrite().getResults(0).getResult()).isEqualTo(Written.Result.STALE);
    for (RecordType type : List.of(RecordType.REASSIGN, RecordType.RETIRE, RecordType.ADMIT)) {
      assertThat(advance(z3, liar.certify(liar.after(head, type))).getJobs(0).getResult())
          .isEqualTo(Advanced.Result.FORKED);
    }
    assertPaysIn(z1);
  }

  @Test
  void aLyingQuorumCannotStartAChainForAnIdThatItDidNotReserve() {
    CustodyRecord.Builder create =
        CustodyRecord.newBuilder()
            .setFormat(1)
            .setType(RecordType.CREATE)
            .setJob("unreserved")
            .setZone("z3")
            .setEpoch(1);

    assertThat(advance(z3, new Forger("z3", z3.keys).certify(create)).getJobs(0).getResult())
        .isEqualTo(Advanced.Result.FORKED);
  }

  @Test
  void aReceiverThatBothAdmitsAndAbortsGetsOnlyOneBranchRun() {
    world.lineages.expectForks();
    var _ = network.hold(Packet::isVerdict);
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    assertPaysIn(z2);

    z1.hearAnswer("z2", new Forger("z2", z2.keys).verdict(z1.view().head(JOB), RecordType.ABORT));

    awaitDispute(z1);
    assertPaysIn(z2);
  }

  @Test
  void aLyingRelayCanNeitherDisputeAJobNorSkipItsSteps() {
    network.cut("z2", SINK);
    seconds(3);
    Network.Tap relayed =
        network.hold(packet -> packet.body() instanceof PeerAnswer answer && answer.hasRelayed());
    moveAndWait(z1, z2);
    awaitPacket(relayed);
    var answer = ((PeerAnswer) relayed.packets().getFirst().body()).toBuilder();
    answer
        .getRelayedBuilder()
        .getAdvanceBuilder()
        .getJobsBuilder(0)
        .setHeadPosition(99)
        .setEndedEpoch(99)
        .setLastStep(99);

    z2.hearAnswer("z1", answer.build());
    network.heal();

    assertPaysIn(z2);
    moveAndWait(z2, z1);
    moveAndWait(z1, z2);
  }

  @Test
  void aFalseSealDoesNotDisturbTheZoneThatHoldsTheJob() {
    world.lineages.expectForks();
    var liar = new Forger("z3", z3.keys);
    Head later = z1.view().head(JOB).toBuilder().setEpoch(50).setPosition(99).build();

    z1.hearCall("z3", liar.envelope(liar.seal(later, "z1", LOOT), LOOT));

    seconds(2);
    assertPaysIn(z1);
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    assertPaysIn(z1);
  }

  @Test
  void aFalseSealForAJobThatIsAwayDoesNotStopItsReturn() {
    world.lineages.expectForks();
    Network.Tap envelopes = network.hold(packet -> packet.isEnvelope() && !packet.isReclaim());
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    var liar = new Forger("z3", z3.keys);
    Head invented =
        z1.view().head(JOB).toBuilder().setEpoch(2).setHash(Hashes.sha256(LOOT)).build();
    z1.hearCall("z3", liar.envelope(liar.seal(invented, "z1", LOOT), LOOT));
    awaitDispute(z1);

    z1.operator.abort(JOB);

    assertPaysIn(z1);
  }

  /** The settlement of a false branch's Seal shares an entry with a true Seal of the same epoch. */
  @Test
  void anEpochThatALiarHasTheZoneSealTwiceIsSettledTwice() {
    world.lineages.expectForks();
    // The forgery would make z3 take itself for restored, and z2 would then ignore its verdicts.
    z3.restoreUnnoticed(z3.backUp());
    var liar = new Forger("z3", z3.keys);
    Head invented = z1.view().head(JOB).toBuilder().setHash(Hashes.sha256(LOOT)).build();
    Network.Tap advances = network.hold(Packet::isAdvance);
    Network.Tap envelopes = network.hold(packet -> packet.isEnvelope() && packet.goes("z2", "z3"));
    z2.hearCall("z3", liar.envelope(liar.seal(invented, "z2", LOOT), LOOT));
    until(() -> holds(z2));
    // With more patience it would wait for the job to pay, and z3 would close meanwhile.
    z2.operator.move(JOB, z2.view().head(JOB).getEpoch(), "z3", /* patienceMs= */ 2000);
    awaitPacket(envelopes);
    Head falseSeal = z2.view().head(JOB);
    advances.deliver();
    awaitDispute(z2);
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    assertThat(z2.view().head(JOB).getEpoch()).isEqualTo(falseSeal.getEpoch());
    seconds(2);

    z2.hearAnswer("z3", liar.verdict(falseSeal, RecordType.ADMIT));
    moveAndWait(z2, z1);

    assertPaysIn(z1);
    until(() -> !z2.view().isUnsettled(JOB));
    assertThat(z2.store().rows().values()).noneMatch(PayingJob::hasStateIn);
  }

  @Test
  void aPeerThatPadsItsEvidenceHoldsUpNoOtherJobsRecords() {
    world.lineages.expectForks();
    var liar = new Forger("z3", z3.keys);
    var padding = UnknownFieldSet.Field.newBuilder();
    padding.addLengthDelimited(ByteString.copyFrom(new byte[Limits.REQUEST_BYTES * 2 / 3]));
    Network.Tap advances = network.hold(packet -> packet.isAdvance() && packet.from().equals("z2"));
    for (String job : List.of("false-1", "false-2")) {
      Head invented = z1.view().head(JOB).toBuilder().setJob(job).build();
      var call = liar.envelope(liar.seal(invented, "z2", LOOT), LOOT).toBuilder();
      call.getEnvelopesBuilder()
          .getSealsBuilder()
          .setUnknownFields(UnknownFieldSet.newBuilder().addField(99, padding.build()).build());
      z2.hearCall("z3", call.build());
      until(() -> z2.view().holds(job));
    }
    moveAndWait(z1, z2);

    z2.replaceLeader();
    advances.remove();

    assertPaysIn(z2);
  }

  /** The sink hears nothing of the drain until its false branch has been admitted, if so asked. */
  private void drainRestoredZ1(boolean sinkIsLate) {
    seconds(2);
    SimulatedSite.Backup backup = z1.backUp();
    moveAndWait(z1, z2);
    z1.workers().getFirst().pause();
    z1.restoreUnnoticed(backup);
    Network.Tap late = network.hold(sinkIsLate ? Packet::isAdvance : Packet::isVerdict);
    z1.operator.drain(DrainPlan.newBuilder().setId("cure").addTo("z3"));
    awaitPacket(late);
    seconds(1);
    late.deliver();
  }

  private void assertCureLeft(String job) {
    GetDrainReply drain = awaitEnd(z1, "cure");
    assertThat(drain.getLeftJobsList()).extracting(LeftJob::getJob).contains(job);
    assertThat(drain.getDrain().getMoved() + drain.getDrain().getLeft())
        .isEqualTo(drain.getDrain().getTotal());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredZonesDrainDoesNotCountASecondBranchAsMoved(boolean sinkIsLate) {
    drainRestoredZ1(sinkIsLate);

    assertCureLeft(JOB);
    seconds(2);
    assertThat(awaitEnd(z1, "cure").getDrain().getMoved()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norOnceTheTrueBranchHasComeThere(boolean sinkIsLate) {
    drainRestoredZ1(sinkIsLate);
    assertCureLeft(JOB);
    z1.workers().getFirst().resume();
    z1.operator.reopen().await();
    seconds(2);

    moveAndWait(z2, z1);

    assertPaysIn(z1);
    seconds(2);
    assertThat(awaitEnd(z1, "cure").getDrain().getMoved()).isZero();
  }

  @Test
  void norOnAnAnswerAboutAnEarlierRecord() {
    skipCanariesTo(z3);
    Network.Tap old = restoreWithACreateUnconfirmed();
    Network.Tap later = network.hold(Packet::isAdvance);

    z1.operator.drain(DrainPlan.newBuilder().setId("cure").addTo("z3"));
    until(() -> z3.view().holds("twice"));
    old.deliver();
    seconds(2);
    assertThat(z1.operator.getJob("twice").await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.SEALED);
    later.deliver();

    assertCureLeft("twice");
  }
}
