package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Advanced;
import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.GetTakenRecordsRequest;
import custody.api.GetTakeoverObstaclesRequest;
import custody.api.GetZoneRequest;
import custody.api.LeftJob;
import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.api.OrderTakeoverRequest;
import custody.api.Parcel;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.WriteOffReply;
import custody.api.WriteOffRequest;
import custody.core.Setting;
import custody.knownbug.KnownBug;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T5 to T10, with two shards. z3 is the standby of z1 and z2. */
class TakeoverTest extends Script {
  TakeoverTest() {
    super(new Shards(2));
    world.sinks.forEach(SimulatedSink::setUpOffsiteLog);
  }

  @BeforeEach
  void nameStandbys() {
    z1.operator.setStandbys(0, "z3").await();
    z2.operator.setStandbys(0, "z3").await();
    seconds(5);
  }

  @Test
  void aStandbyPaysOnAndTheZoneLetsGoWhenItIsBack() {
    List<String> asleep = createJobs(z1, "eu", 600, 86_400_000);
    seconds(10);
    takeOver(z1);

    awaitTakeoverBy(z3);
    until(() -> asleep.stream().allMatch(z3.view()::holds));
    assertThat(z3.view().head(JOB).getEpoch()).isEqualTo(1L << 32);
    network.heal();
    until(() -> z1.view().countHeld() == 0);
    assertThat(z1.view().countDisputed()).isZero();
    moveAndWait(z3, z1);
    assertPaysIn(z1);
  }

  @Test
  void aZoneSaysThatItHasYetToLetGoAndTheRecordSaysWhoAsked() {
    createJobs(z1, "eu", 10, 86_400_000);
    seconds(10);
    takeOver(z1);
    awaitTakeoverBy(z3);
    assertThat(world.lineages.of(JOB))
        .filteredOn(it -> it.getType() == RecordType.TAKEOVER)
        .singleElement()
        .matches(it -> it.getRequestedBy().equals("sink/operator/ada"));
    network.heal();
    Network.Tap lookUps =
        network.hold(it ->
            it.from().equals("z1")
                && it.body() instanceof Request call
                && call.getId() >= 1L << 40);
    awaitPacket(lookUps);

    assertThat(z1.operator.getZone().await().getGetZone().getLettingGo()).isTrue();
    lookUps.deliver();
    seconds(15);
    assertThat(z1.operator.getZone().await().getGetZone().getLettingGo()).isFalse();
  }

  /** The sender reads the sink's head because its receiver was restored. */
  @Test
  void aTakeoverIsNotTakenForAnAdmitThatTheReceiverHasForgotten() {
    SimulatedSite.Backup backup = z2.backUp();
    z2.operator.create("later", "eu").await();
    Network.Tap envelopes = network.hold(it -> it.isEnvelope() && !it.isReclaim());
    Call move = z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1);
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.operator.abort(JOB);
    envelopes.remove();
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.ABORT);
    z2.restore(backup);
    until(() -> z2.view().isRestored());
    seconds(2);
    takeOver(z1);
    awaitTakeoverBy(z3);

    network.heal();
    // Only the look-ups for takeovers have such ids.
    var _ =
        network.hold(it ->
            it.from().equals("z1")
                && it.body() instanceof Request call
                && call.getId() >= 1L << 40);
    verdicts.deliver();

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.TAKEN_OVER);
    assertPaysIn(z3);
  }

  @Test
  void aJobIsEvictedIfTheStayRuleChangedWhileItsTakeoverWasUnjudged() {
    Network.Tap takeovers =
        network.hold(packet ->
            packet.body() instanceof Request request && request.getAdvance().getHasTakeovers());
    takeOver(z1);
    awaitPacket(takeovers);
    z3.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'us'")).await();
    world.time.runFor(Setting.DRAIN_PATIENCE_MS.in(world.settings));
    assertThat(awaitEnd(z3, "policy-1").getDrain().getLeft()).isOne();

    takeovers.deliver();

    until(() -> holds(z2));
  }

  @Test
  void aMoveHearsOfTheTakeoverThoughTheJobCameBackBeforeItsAbort() {
    Network.Tap envelopes =
        network.hold(packet -> packet.isEnvelope() && packet.from().equals("z1"));
    Call move = z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1 && z1.view().unconfirmedRecords(JOB) == 0);
    takeOver(z1);
    awaitTakeoverBy(z3);
    network.hold(packet ->
        packet.from().equals("z1")
            && packet.body() instanceof Request request
            && request.hasGetHeads());
    world.sites().forEach(site -> network.heal("z1", site.name));
    moveAndWait(z3, z1);
    assertPaysIn(z1);

    envelopes.remove();

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.TAKEN_OVER);
  }

  @Test
  void aPauseThatATakeoverMadeVoidIsNotDoneThoughTheJobCameBack() {
    takeOver(z1);
    awaitTakeoverBy(z3);
    // z1 admits the job only if its true chain is longer than the void one.
    z3.operator.live().setPaused(JOB, true).await();
    z3.operator.live().setPaused(JOB, false).await();
    Call pause = z1.operator.live().setPaused(JOB, true);
    until(() -> z1.view().unconfirmedRecords(JOB) > 0);
    network.heal("z1", "z3");
    Network.Tap news = keepTheSinksNewsFromZ1();
    world.sinks.forEach(shard -> network.heal("z1", shard.name));
    network.hold(packet -> packet.isEnvelope() && packet.from().equals("z1"));
    z1.operator.move(JOB, "z3");
    until(() -> !holds(z1));
    moveAndWait(z3, z1);

    news.remove();

    assertThat(pause.await().getPauseJob().getDone()).isFalse();
    assertPaysIn(z1);
  }

  @Test
  void aJobIsTakenOverThoughItsReceiverAbortedItAsAnotherBranch() {
    z3.operator.setStandbys(0, "z2").await();
    takeOver(z1);
    awaitTakeoverBy(z3);
    until(() -> z3.view().standbyOf(JOB).equals("z2"));
    // z1 still thinks that it holds the job when that is sent back.
    Network.Tap news = keepTheSinksNewsFromZ1();
    network.hold(Packet::isVerdict);
    world.sites().forEach(site -> network.heal("z1", site.name));
    z3.operator.move(JOB, "z1");
    until(() -> count(RecordType.ABORT) == 1 && z3.view().unconfirmedRecords(JOB) == 0);
    news.remove();

    takeOver(z3);

    assertPaysIn(z2);
  }

  private Network.Tap keepTheSinksNewsFromZ1() {
    return network.hold(packet ->
        packet.to().equals("z1")
            && packet.body() instanceof Reply reply
            && (reply.hasGetHeads() || reply.getAdvance().getJobsCount() > 0));
  }

  @Test
  void noEntryOpensSoManyJobsThatItsLeaderWouldFallSilent() {
    int jobs = createJobs(z1, "eu", 8000, 86_400_000).size();
    seconds(10);
    takeOver(z1);

    var heldBefore = new AtomicLong();
    until(() -> {
      long held = z3.view().countHeld();
      assertThat(held - heldBefore.getAndSet(held)).isLessThanOrEqualTo(3 * 512);
      return held > jobs;
    });
  }

  @Test
  void aJobThatMovesInStartsBeforeTheTakenOverJobsThatStillWait() {
    // A lone worker is sent 16 MiB of such states in each round trip.
    List<String> big = IntStream.range(0, 104).mapToObj(i -> "big-" + i).toList();
    for (String job : big) {
      z1.operator.create(job, "eu", 86_400_000, PayingJob.FOR_EVER, 1 << 20).await();
    }
    z2.operator.create("moved", "eu").await();
    seconds(10);
    SimulatedWorker worker = worker(z3);
    worker.setDelay(400);
    takeOver(z1);
    until(() -> big.stream().allMatch(z3.view()::holds));

    z2.operator.move("moved", "z3");

    until(() -> worker.epochOf("moved") > 0);
    assertThat(big).as("some still wait").anyMatch(job -> worker.epochOf(job) == 0);
    until(() -> big.stream().allMatch(job -> worker.epochOf(job) > 0));
  }

  @Test
  void aStandbyWorksOnATakeoverOnlyInTheTimeThatMovesLeave() {
    List<String> jobs = createJobs(z1, "eu", 100, 86_400_000);
    z2.operator.create("moved", "eu").await();
    seconds(10);
    var slices = new ArrayDeque<Runnable>();
    z3.deliver(term -> term.withholdSpareTime(slices));

    takeOver(z1);
    seconds(2);
    assertThat(jobs).noneMatch(z3.view()::holds);
    while (jobs.stream().noneMatch(z3.view()::holds)) {
      z3.deliver(_ -> slices.remove().run());
      world.time.runFor(200);
    }
    assertThat(z2.operator.move("moved", "z3").outcome()).isEqualTo(Outcome.DONE);
    until(() -> worker(z3).epochOf("moved") > 0);
    assertThat(jobs).allMatch(job -> worker(z3).epochOf(job) == 0);

    z3.deliver(term -> {
      term.withholdSpareTime(null);
      slices.forEach(Runnable::run);
    });
    until(() -> jobs.stream().allMatch(job -> worker(z3).epochOf(job) > 0));
  }

  @Test
  void aBigTakeoverBeginsWithTheJobsThatAreDue() {
    List<String> asleep = createJobs(z1, "eu", 3000, 86_400_000);
    // These ids come last.
    List<String> due = createJobs(z1, "us", 10, 5000);
    seconds(10);
    takeOver(z1);

    until(() -> asleep.stream().anyMatch(z3.view()::holds));
    assertThat(due).anyMatch(z3.view()::holds);
    until(() -> asleep.stream().allMatch(job -> worker(z3).epochOf(job) > 0));
  }

  @Test
  void takenOverJobsAreCopiedOnceTheyHaveAllStarted() {
    z3.operator.setStandbys(0, "z2").await();
    List<String> big = IntStream.range(0, 104).mapToObj(i -> "big-" + i).toList();
    for (String job : big) {
      z1.operator.create(job, "eu", 86_400_000, PayingJob.FOR_EVER, 1 << 20).await();
    }
    seconds(10);
    SimulatedWorker worker = worker(z3);
    worker.setDelay(400);
    takeOver(z1);

    until(() -> big.stream().filter(job -> worker.epochOf(job) > 0).count() >= 64);
    assertThat(big).allMatch(job -> z3.view().standbyOf(job).isEmpty());
    until(() -> big.stream().allMatch(job -> z3.view().standbyOf(job).equals("z2")));
  }

  @Test
  void copiesInAnAbsentZoneAreMadeAgainSoASecondLossStrandsNothing() {
    z2.operator.setStandbys(0, "z1", "z3").await();
    seconds(5);
    List<String> jobs = createJobs(z2, "eu", 20, 86_400_000);
    seconds(10);
    assertThat(jobs).map(z2.view()::standbyOf).containsOnly("z1", "z3");

    takeOver(z1);
    seconds(10);

    assertThat(jobs).map(z2.view()::standbyOf).containsOnly("z3");
    takeOver(z2);
    until(() -> jobs.stream().allMatch(z3.view()::holds));
  }

  @Test
  void aJobWhoseOnlyStandbyIsAbsentIsUnprotectedUntilThatIsBack() {
    z3.operator.setStandbys(0, "z2").await();
    seconds(5);
    takeOver(z3);
    seconds(150);
    assertThat(z1.view().standbyOf(JOB)).isEmpty();

    network.heal();

    until(() -> z1.view().standbyOf(JOB).equals("z3"));
  }

  @Test
  void aShardThatIsDownDoesNotKeepItAbsent() {
    z3.operator.setStandbys(0, "z2").await();
    seconds(5);
    takeOver(z3);
    until(() -> z1.view().standbyOf(JOB).isEmpty());
    SimulatedSink other = world.sinks.get(1 - world.shards.indexOf(JOB));

    network.heal();
    world.zones().forEach(zone -> network.cut(zone.name, other.name));

    until(() -> z1.view().standbyOf(JOB).equals("z3"));
  }

  @Test
  void aZoneThatIsHeardOrNamesNoStandbyIsNotTakenOver() {
    assertThat(order(world.sinks.getFirst(), z1).getOrderTakeover().getWaitMs()).isPositive();
    assertThat(order(world.sinks.getFirst(), z3).getRefusal().getMessage()).contains("no standbys");
    seconds(10);
    assertPaysIn(z1);
  }

  @Test
  void aSenderTakesBackAJobThatAnAbsentReceiverHasAdmittedUnheard() {
    network.hold(
        packet -> packet.from().equals("z2") && (packet.isVerdict() || packet.isAdvance()));
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    takeOver(z2);

    assertThat(move.outcome()).isEqualTo(Outcome.TAKEN_OVER);
    awaitTakeoverBy(z1);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z1 TAKEOVER");
  }

  @Test
  void aDrainMovesOrNamesAJobThatItsZoneHasTakenBack() {
    network.hold(packet -> packet.isEnvelope() && packet.to().equals("z2"));
    z1.operator.drain(DrainPlan.newBuilder().setId("out").addTo("z2"));
    until(() -> world.books.endedEpoch(JOB) == 1);
    takeOver(z2);

    awaitTakeoverBy(z1);
    seconds(400);
    assertThat(awaitEnd(z1, "out").getLeftJobsList())
        .as("the jobs named as left")
        .extracting(LeftJob::getJob)
        .contains(JOB);
  }

  @Test
  void aDrainNamesAJobThatItsZoneTakesOverFromTheReceiver() {
    z2.operator.setStandbys(0, "z1").await();
    seconds(5);
    network.hold(
        packet -> packet.isVerdict() || (packet.body() instanceof PeerCall it && it.hasCopies()));
    z1.operator.drain(DrainPlan.newBuilder().setId("out").putLabels("region", "eu").addTo("z2"));
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.ADMIT);
    takeOver(z2);

    awaitTakeoverBy(z1);

    GetDrainReply end = awaitEnd(z1, "out");
    assertThat(end.getLeftJobsList()).extracting(LeftJob::getJob).containsExactly(JOB);
    assertThat(end.getDrain().getMoved()).isZero();
    assertThat(end.getDrain().getUnsettled()).isZero();
  }

  @Test
  void aDrainDoesNotCountAMoveThatATakeoverMadeVoid() {
    network.hold(packet -> packet.isAdvance() && !packet.from().equals("z3"));
    z1.operator.drain(DrainPlan.newBuilder().setId("out").addTo("z2"));
    until(() -> z1.view().hasHeardAdmit(JOB, 1));
    seconds(2);
    isolate(z2);
    takeOver(z1);
    awaitTakeoverBy(z3);

    network.heal();

    DrainInfo end = awaitEnd(z1, "out").getDrain();
    assertThat(end.getMoved()).as("jobs moved").isZero();
    assertThat(end.getUnsettled()).isZero();
  }

  @Test
  void aDrainWaitsForAJobThatItsZoneHadBegunToTakeOver() {
    Network.Tap takeovers = takeOverUnjudged();
    z3.operator.drain(DrainPlan.newBuilder().setId("out").addTo("z2")).await();
    seconds(3);
    takeovers.remove();

    awaitEnd(z3, "out");
    assertPaysIn(z2);
  }

  @Test
  void aDrainNamesAJobWhoseTakeoverTheSinkNeverJudges() {
    var _ = takeOverUnjudged();
    z3.operator.drain(DrainPlan.newBuilder().setId("out").addTo("z2")).await();
    seconds(400);

    assertThat(awaitEnd(z3, "out").getLeftJobsList()).extracting(LeftJob::getJob).contains(JOB);
  }

  @Test
  void theSinkTakesNoTakeoverFromAZoneThatIsNoStandby() {
    var _ = takeOverUnjudged();
    var z2Keys = new Forger("z2", z2.keys);
    var takeover =
        z2Keys
            .after(z1.view().head(JOB), RecordType.TAKEOVER)
            .setEpoch(1L << 32)
            .setPeer("z1")
            .setAbsence(1);
    var advance =
        AdvanceRequest.newBuilder()
            .setZone("z2")
            .setRoster(z2.foundingRoster)
            .addBundles(z2Keys.certify(takeover));
    SimulatedSink shard = world.sinks.get(world.shards.indexOf(JOB));

    Reply reply =
        new Call(
                world,
                shard,
                new Caller("z2", Caller.Role.PEER, "1"),
                Request.newBuilder().setAdvance(advance).build())
            .await();

    assertThat(reply.getAdvance().getJobs(0).getResult()).isEqualTo(Advanced.Result.BEHIND);
  }

  @Test
  void aStandbyRunsNothingUntilItsTakeoverIsInTheOffsiteLog() {
    Network.Tap takeovers = takeOverUnjudged();
    SimulatedOffsite offsite = requireNonNull(world.sinks.get(world.shards.indexOf(JOB)).offsite);
    offsite.hang();
    takeovers.deliver();
    seconds(10);
    assertThat(holds(z3)).as("held before it is shipped").isFalse();

    offsite.heal();
    awaitTakeoverBy(z3);
  }

  @Test
  @KnownBug(value = "takeover-stops-jobs-while-the-log-is-away", failsWith = "steps paid meanwhile")
  void aJobPaysOnThoughTheStorageHangsJustAsItIsTakenOver() {
    Network.Tap takeovers = takeOverUnjudged();
    SimulatedOffsite offsite = requireNonNull(world.sinks.get(world.shards.indexOf(JOB)).offsite);
    offsite.hang();
    takeovers.deliver();
    seconds(2);
    network.heal();
    long before = world.books.steps(JOB);
    seconds(20);
    long paid = world.books.steps(JOB) - before;
    offsite.heal();

    assertThat(paid).as("steps paid meanwhile").isPositive();
  }

  @Test
  void aShardTakesNoTakeoverWhileItsOffsiteLogFails() {
    Network.Tap takeovers = takeOverUnjudged();
    SimulatedOffsite offsite = requireNonNull(world.sinks.get(world.shards.indexOf(JOB)).offsite);
    offsite.fail(100);
    seconds(3);
    takeovers.deliver();
    seconds(10);
    assertThat(requireNonNull(world.books.head(JOB)).getZone()).isEqualTo("z1");

    offsite.heal();
    awaitTakeoverBy(z3);
  }

  @Test
  void aTakeoverIsVoidOnceItsAbsenceHasEnded() {
    Network.Tap takeovers = takeOverUnjudged();
    world.sinks.forEach(shard -> network.heal("z1", shard.name));
    seconds(3);
    takeovers.deliver();
    seconds(10);

    assertPaysIn(z1);
    network.heal();
    moveAndWait(z1, z3);
  }

  @Test
  void aSenderIgnoresAnAdmitUntilTheSinkHasJudgedItsTakeover() {
    network.hold(packet -> packet.from().equals("z2") && packet.isAdvance());
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    seconds(2);
    Network.Tap takeovers =
        network.hold(packet -> packet.from().equals("z1") && packet.isAdvance());
    takeOver(z2);
    awaitPacket(takeovers);
    z1.hearAnswer("z2", (PeerAnswer) verdicts.packets().getFirst().body());
    seconds(2);
    takeovers.deliver();

    assertThat(move.outcome()).isEqualTo(Outcome.TAKEN_OVER);
    awaitTakeoverBy(z1);
  }

  /** By the time z1 hears that its Takeover was taken, z3 has taken the job from z1 in turn. */
  @Test
  void aTakeoverEndsItsSendersMoveThoughItsOwnEpochHasEnded() {
    network.hold(packet -> packet.from().equals("z2") && packet.isAdvance());
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    seconds(2);
    takeOver(z2);
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.TAKEOVER);
    takeOver(z1);
    until(() -> holds(z3));

    network.hold(packet ->
        packet.to().equals("z1") && packet.body() instanceof Reply reply && reply.hasGetHeads());
    world.sinks.forEach(shard -> network.heal("z1", shard.name));
    seconds(15);
    z1.hearAnswer("z2", (PeerAnswer) verdicts.packets().getFirst().body());

    assertThat(move.outcome()).isEqualTo(Outcome.TAKEN_OVER);
  }

  @Test
  void aDoneMoveKeepsItsAdmitThoughTheReceiverNeverToldTheSink() {
    network.hold(packet -> packet.from().equals("z2") && packet.isAdvance());
    moveAndWait(z1, z2);
    takeOver(z2);

    awaitTakeoverBy(z3);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ADMIT, z3 TAKEOVER");
  }

  @Test
  void theReceiverAbortsTheSealOfAnAbsentSenderAndTheStandbyGoesOn() {
    sealUndelivered();
    takeOver(z1);

    awaitTakeoverBy(z3);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z3 TAKEOVER");
  }

  @ParameterizedTest
  @ValueSource(strings = {"z2", SINK})
  void evenIfTheSenderHasChangedItsKeysAndOnlyOneSiteHasHeard(String unaware) {
    sealUndelivered();
    network.cut("z1", unaware);
    network.cut("z1", "z3");
    if (unaware.equals(SINK)) {
      world.sinks.forEach(shard -> network.cut("z1", shard.name));
      network.hold(it -> it.body() instanceof PeerCall call && call.hasRelay());
    }
    z1.operator.rotateKeys().await();
    seconds(2);
    takeOver(z1);

    awaitTakeoverBy(z3);
  }

  @Test
  void aPeerCannotReclaimAJobWithItsRetiredKeys() {
    world.lineages.expectForks();
    z1.operator.rotateKeys().await();
    seconds(3);
    var thief = new Forger("z1", z1.keys);
    PeerCall.Builder reclaim =
        thief
            .envelope(thief.seal(z1.view().head(JOB), "z2", ByteString.EMPTY), ByteString.EMPTY)
            .toBuilder();
    reclaim.getEnvelopesBuilder().setParcels(0, Parcel.getDefaultInstance());
    long size = z2.view().treeSize();

    z2.hearCall("z1", reclaim.build());
    seconds(2);

    assertThat(z2.view().treeSize()).isEqualTo(size);
  }

  @Test
  void aMoveBetweenTwoAbsentZonesWaitsUntilItsSenderIsDeclaredLost() {
    sealUndelivered();
    isolate(z2);
    takeOver(z1);
    takeOver(z2);
    assertPaysNothingFor(30);

    var writeOff = WriteOffRequest.newBuilder().setZone("z1").setForce(true).setNoWait(true);
    world.sinks.forEach(shard -> call(shard, Request.newBuilder().setWriteOff(writeOff)));

    awaitTakeoverBy(z3);
  }

  @Test
  void aMoveThatTheSinkNeverHeardOfIsVoidAtBothEnds() {
    network.hold(packet -> packet.isAdvance() && !packet.from().equals("z3"));
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    isolate(z2);
    takeOver(z1);
    awaitTakeoverBy(z3);

    network.heal();

    assertThat(move.outcome()).isEqualTo(Outcome.TAKEN_OVER);
    until(() -> !holds(z2));
  }

  @Test
  void aStandbyObeysItsPresentPolicy() {
    isolate(z1);
    z3.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    takeOver(z1);

    assertPaysNothingFor(30);
    assertThat(obstacle(z3, JOB)).contains("forbidden by the enter rule of z3");
    assertThat(obstacle(z2, JOB)).as("z2 is no standby").isEmpty();
  }

  @Test
  void aStandbySaysWhyItHasNoCopy() {
    z1.operator.setPolicy(Policy.newBuilder().setLeave("labels.region != 'ch'")).await();
    z1.operator.create("barred", "ch").await();
    seconds(5);
    network.cut("z1", "z3");
    z1.operator.create("new", "eu").await();
    awaitPayment("new");
    takeOver(z1);
    awaitTakeoverBy(z3);

    assertThat(obstacle(z3, "barred")).contains("z3 has no copy", "the leave rule of z1");
    assertThat(obstacle(z3, "new")).contains("z3 has no copy", "none in another zone");
  }

  @Test
  void aClosedStandbySaysSoBeforeAndAfterTheOrder() {
    z3.operator.drain(DrainPlan.newBuilder().setId("out")).await();
    seconds(5);
    assertThat(shortfall()).isEqualTo("is closed to arrivals");

    takeOver(z1);
    seconds(5);
    assertThat(obstacle(z3, JOB)).isEqualTo("z3 is closed to arrivals");
  }

  @Test
  void aStandbyThatLacksAJobsVersionAnswersNoQuery() {
    z1.deployNextVersion();
    seconds(1);
    z1.operator.live().accept(PayingJob.KIND, 2).await();
    z1.operator.live().setPaused(JOB, true).await();
    seconds(2);
    z1.operator.live().upgrade(JOB, 2).await();
    seconds(10);
    takeOver(z1);
    until(() -> holds(z3));
    seconds(2);

    assertThat(z3.operator.live().query(JOB).await().getRefusal().getMessage())
        .contains("does not accept version 2");
    z3.operator.retire(JOB).await();
  }

  @Test
  void aStandbyRunsNoVersionUntilItHasAcceptedItAndSaysSoBeforehand() {
    z1.deployNextVersion();
    z3.deployNextVersion();
    seconds(1);
    z1.operator.live().accept(PayingJob.KIND, 2).await();
    z1.operator.live().upgrade(JOB, 2).await();
    seconds(30);
    assertThat(shortfall()).startsWith("lacks version 2 of " + PayingJob.KIND);

    takeOver(z1);
    until(() -> holds(z3));

    assertPaysNothingFor(10);
    assertThat(z3.operator.getJob(JOB).await().getGetJob().getProblem())
        .contains("version 2", "custody code accept");
    z3.replaceLeader();
    z3.operator.live().accept(PayingJob.KIND, 2).await();
    assertPaysIn(z3);
  }

  @Test
  void aZoneSaysThatItsStandbyLacksAWorkerOrRoomOnlyWhileItHasJobsForIt() {
    assertThat(shortfall()).isEmpty();
    worker(z3).leave();
    seconds(30);
    assertThat(shortfall()).isEqualTo("has no worker");

    z3.addWorker(1);
    seconds(30);
    assertThat(shortfall()).isEqualTo("has 0 MiB free on its workers, and would need 1 MiB");

    moveAndWait(z1, z2);
    assertThat(shortfall()).isEmpty();
    z3.addWorker();
  }

  @Test
  void aZoneThatComesBackFromAnOldDiskRunsNothingStaleAndRejoins() {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.create("later", "eu").await();
    seconds(5);
    takeOver(z1);
    awaitTakeoverBy(z3);

    z1.restore(backup);
    network.heal();

    until(() -> !holds(z1) && worker(z1).epochOf(JOB) == 0);
    assertThat(z1.view().countDisputed()).isZero();
    awaitPayment("later");

    z1.operator.recover();
    until(() -> !z1.view().recovery().getSearching());
    moveAndWait(z3, z1);
    assertPaysIn(z1);
  }

  @Test
  void silenceCausesATakeoverOnlyWithConsentAndAfterThreeMinutes() {
    isolate(z1);
    seconds(200);
    network.heal();
    z1.operator.setStandbys(180_000, "z3").await();
    seconds(5);
    isolate(z1);
    seconds(175);
    assertThat(count(RecordType.TAKEOVER)).isZero();

    awaitTakeoverBy(z3);
  }

  @Test
  void electionsAtTheSinkDoNotPutThatOff() {
    z1.operator.setStandbys(180_000, "z3").await();
    seconds(5);
    isolate(z1);

    electEvery16Seconds(world.sinks, 11);
    assertThat(count(RecordType.TAKEOVER)).isZero();
    electEvery16Seconds(world.sinks, 9);

    assertThat(count(RecordType.TAKEOVER)).as("Takeovers written").isOne();
  }

  @Test
  void electionsInAStandbyDoNotPutOffAWriteOff() {
    declareLost(z1);

    electEvery16Seconds(List.of(z2, z3), 2);

    assertThat(isWrittenOff(z1)).isTrue();
    assertPaysIn(z3);
  }

  @Test
  @StartsWithFormat(
      number = 6,
      sites = {"sink-1-of-2", "sink-2-of-2"})
  void norDoesASealOfWhichTheSinkHasNoCopy() {
    network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z3");
    until(() -> world.books.endedEpoch(JOB) == 1);
    world.sinks.forEach(SimulatedSink::finalizeFormat);
    seconds(3);

    declareLost(z1);
    seconds(30);

    assertThat(isWrittenOff(z1)).isTrue();
    // The job is stranded, so it never settles.
    world.expectForks();
  }

  @Test
  @StartsWithFormat(
      number = 6,
      sites = {"sink-1-of-2", "sink-2-of-2"})
  void aJobFromBeforeTheUpgradeKeepsItsLineageWithoutItsZone() {
    world.sinks.forEach(SimulatedSink::finalizeFormat);
    seconds(60);
    takeOver(z1);
    awaitTakeoverBy(z3);

    var create = GetTakenRecordsRequest.newBuilder();
    create.addRecordsBuilder().setJob(JOB).setPosition(0);
    SimulatedSink shard = world.sinks.get(world.shards.indexOf(JOB));
    Reply reply = call(shard, Request.newBuilder().setGetTakenRecords(create));

    assertThat(reply.hasGetTakenRecords()).isTrue();
    assertThat(reply.getGetTakenRecords().getBundlesList()).as("copies of the Create").hasSize(1);
  }

  /** With no standby, z1 is lost without ever being absent. */
  @Test
  void norDoesASealFromASecondLostZone() {
    z1.operator.setStandbys(0).await();
    seconds(5);
    sealUndelivered();

    declareLost(z1);
    declareLost(z2);
    seconds(30);

    assertThat(isWrittenOff(z1)).isTrue();
    assertThat(isWrittenOff(z2)).isTrue();
    // The job is stranded, so it never settles.
    world.expectForks();
  }

  @Test
  void aWriteOffWaitsWhileAStandbyCannotReadTheSealThatItMustCite() {
    Network.Tap reads =
        network.hold(it ->
            it.from().equals("z3")
                && it.body() instanceof Request request
                && request.hasGetTakenRecords());
    sealUndelivered();

    declareLost(z1);
    seconds(120);
    assertThat(isWrittenOff(z1)).isFalse();
    reads.remove();

    awaitTakeoverBy(z3);
  }

  private void declareLost(SimulatedZone zone) {
    isolate(zone);
    world.sinks.forEach(shard -> call(shard, Request.newBuilder().setWriteOff(writeOffOf(zone))));
  }

  private boolean isWrittenOff(SimulatedZone zone) {
    var dryRun = Request.newBuilder().setWriteOff(writeOffOf(zone).setDryRun(true));
    return world.sinks.stream()
        .allMatch(it -> call(it, dryRun).getWriteOff().getStage() == WriteOffReply.Stage.FINAL);
  }

  private static WriteOffRequest.Builder writeOffOf(SimulatedZone zone) {
    return WriteOffRequest.newBuilder().setZone(zone.name).setForce(true).setNoWait(true);
  }

  @Test
  void aSealThatArrivesAfterItsSenderTookTheJobBackDoesNotUseUpTheNewCopy() {
    z3.operator.setStandbys(0, "z2").await();
    String job = createJobs(z1, "eu", 1, 86_400_000).getFirst();
    until(() -> z1.view().standbyOf(job).equals("z3"));
    skipCanariesTo(z3);
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").setToStandbys(true));
    until(() -> world.books.endedEpoch(job) == 1);
    z1.operator.updateDrain("all", DrainInfo.State.CANCELLED);
    takeOver(z3);
    until(() -> requireNonNull(world.books.head(job)).getType() == RecordType.TAKEOVER);
    world.sites().forEach(site -> network.heal("z3", site.name));
    until(() -> requireNonNull(z3.view().copy(job)).getEpoch() > 1);
    z3.operator.setStandbys(0).await();
    seconds(2);

    envelopes.deliver();
    seconds(60);

    assertThat(z3.view().copy(job)).isNotNull();
  }

  @Test
  void aWriteOffWaitsUntilTheStandbyCanTellAReceiverOfItsSeal() {
    sealUndelivered();

    assertWriteOffWaitsForACut(z1, z2);
  }

  @Test
  void orASenderOfAnAdmitThatTheSinkLacks() {
    var _ = network.hold(packet -> packet.isAdvance() && packet.from().equals("z2"));
    moveAndWait(z1, z2);
    until(() -> world.books.endedEpoch(JOB) == 1);
    assertThat(requireNonNull(world.books.head(JOB)).getType()).isEqualTo(RecordType.SEAL);

    assertWriteOffWaitsForACut(z2, z1);
  }

  @Test
  void orFetchTheOnlyStateOfAJob() {
    var _ =
        network.hold(it -> it.goes("z2", "z3") && it.body() instanceof PeerCall c && c.hasCopies());
    z1.operator.setStandbys(0, "z2").await();
    within(300_000, () -> !z3.view().hasStateOf(JOB));
    moveAndWait(z1, z2);
    assertPaysIn(z2);

    assertWriteOffWaitsForACut(z2, z1);
  }

  /** The standby's rounds are 16 s apart by then, so the heal comes at several points of one. */
  @ParameterizedTest
  @ValueSource(ints = {36, 41, 46})
  void orUntilTheReceiverReachesTheShard(int cutSeconds) {
    sealUndelivered();
    network.cut("z2", shardOfJob().name);
    declareLost(z1);
    seconds(cutSeconds);
    network.heal("z2", shardOfJob().name);

    awaitTakeoverBy(z3);
  }

  /** Such a zone would give no verdict on the sink's copy of a Seal, and drop no void move. */
  @Test
  @StartsWithFormat(number = 6, sites = "z2")
  void noZoneNamesStandbysUntilEveryZoneIsFinalized() {
    assertThat(z1.operator.setStandbys(0, "z3").await().getRefusal().getMessage())
        .contains("`custody finalize z2`");
    assertThat(z1.operator.setStandbys(0).await().hasSetStandbys()).isTrue();

    z2.finalizeFormat();
    assertThat(z1.operator.setStandbys(0, "z3").await().hasSetStandbys()).isTrue();
    seconds(5);
    sealUndelivered();
    takeOver(z1);

    awaitTakeoverBy(z3);
  }

  @Test
  @StartsWithFormat(number = 6, sites = "z2")
  void orIsWrittenOff() {
    declareLost(z2);
    until(() -> isWrittenOff(z2));

    assertThat(z1.operator.setStandbys(0, "z3").await().hasSetStandbys()).isTrue();
  }

  private SimulatedSink shardOfJob() {
    return world.sinks.get(world.shards.indexOf(JOB));
  }

  private void assertWriteOffWaitsForACut(SimulatedZone lost, SimulatedZone otherEnd) {
    network.cut(otherEnd.name, "z3");
    declareLost(lost);
    seconds(40);
    network.heal(otherEnd.name, "z3");

    awaitTakeoverBy(z3);
    seconds(30);
    assertThat(isWrittenOff(lost)).isTrue();
    assertPaysIn(z3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainCountsAMoveThatWasAdmittedBeforeTheTakeover(boolean sealIsConfirmed) {
    var _ = network.hold(packet -> packet.goes("z2", "z1") && packet.isVerdict());
    Network.Tap news = sealIsConfirmed ? network.hold(_ -> false) : keepTheSinksNewsFromZ1();
    z1.operator.drain(DrainPlan.newBuilder().setId("out").addTo("z2"));
    until(() -> holds(z2));
    seconds(1);
    isolate(z1);
    news.remove();
    until(() -> z2.view().standbyOf(JOB).equals("z3"));
    takeOver(z2);
    awaitTakeoverBy(z3);

    world.sinks.forEach(shard -> network.heal("z1", shard.name));

    assertThat(awaitEnd(z1, "out").getDrain().getMoved()).as("moves that it counts").isOne();
  }

  private void electEvery16Seconds(List<? extends SimulatedSite<?>> sites, int times) {
    for (int i = 0; i < times; i++) {
      sites.forEach(SimulatedSite::replaceLeader);
      seconds(16);
    }
  }

  @Test
  void aSinkThatWasItselfCutOffCountsNoSilence() {
    z1.operator.setStandbys(180_000, "z3").await();
    seconds(5);
    List.of(z1, z2, z3).forEach(this::isolate);
    seconds(200);
    network.heal();
    isolate(z1);
    seconds(60);

    assertThat(count(RecordType.TAKEOVER)).as("Takeovers written").isZero();
  }

  /** The tap holds z3's Takeover of z1's job back from the sink. */
  private Network.Tap takeOverUnjudged() {
    Network.Tap takeovers =
        network.hold(packet -> packet.from().equals("z3") && packet.isAdvance());
    takeOver(z1);
    awaitPacket(takeovers);
    return takeovers;
  }

  private String obstacle(SimulatedZone zone, String job) {
    SimulatedSink shard = world.sinks.get(world.shards.indexOf(job));
    var ask =
        GetTakeoverObstaclesRequest.newBuilder()
            .addHeads(requireNonNull(shard.ledger().job(job)).getHead());
    return zone.operator
        .call(Request.newBuilder().setGetTakeoverObstacles(ask))
        .await()
        .getGetTakeoverObstacles()
        .getReasons(0);
  }

  /** What z1 says that its standby lacks. */
  private String shortfall() {
    Reply reply =
        z1.operator
            .call(Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()))
            .await();
    return reply.getGetZone().getProtection().getStandbys(0).getShortfall();
  }

  private void sealUndelivered() {
    network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1);
  }

  private void awaitTakeoverBy(SimulatedZone zone) {
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.TAKEOVER);
    assertPaysIn(zone);
  }

  private void isolate(SimulatedZone zone) {
    world.sites().stream()
        .filter(site -> !site.equals(zone))
        .forEach(site -> network.cut(zone.name, site.name));
  }

  private void takeOver(SimulatedZone zone) {
    isolate(zone);
    seconds(4);
    world.sinks.forEach(
        shard -> assertThat(order(shard, zone).getOrderTakeover().hasAbsence()).isTrue());
  }

  private Reply order(SimulatedSink shard, SimulatedZone zone) {
    return call(
        shard,
        Request.newBuilder()
            .setOrderTakeover(OrderTakeoverRequest.newBuilder().setZone(zone.name)));
  }

  private Reply call(SimulatedSink shard, Request.Builder request) {
    return new Call(world, shard, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build())
        .await();
  }
}
