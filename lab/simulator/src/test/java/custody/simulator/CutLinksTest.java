package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.GAVE_UP;
import static custody.api.MoveReply.Outcome.RETURNED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AdvanceRequest;
import custody.api.DrainPlan;
import custody.api.GetRecordsRequest;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.LinkInfo;
import custody.api.MoveReply;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Links that go dark, one way or both, between zones and towards the sink. */
class CutLinksTest extends Script {
  @Test
  void aSenderErasesTheStateThoughItsReceiverFallsSilentAfterTheAdmit() {
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.operator.move(JOB, "z2");
    until(() -> z2.view().holds(JOB));
    network.cut("z1", "z2");
    verdicts.remove();
    seconds(300);
    int kept = PayingJob.countStatesIn(z1.store());

    network.heal();

    until(() -> PayingJob.countStatesIn(z1.store()) == 0);
    assertThat(kept).as("states at the sender").isZero();
  }

  @Test
  void itThenKeepsTheSinksCopyOfThatAdmit() {
    network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    within(80_000, move::isAnswered);

    assertThat(move.outcome()).isEqualTo(DONE);
    var all = GetRecordsRequest.newBuilder().addJobs(JOB).setWithCopies(true);
    var read = Request.newBuilder().setGetRecords(all);
    assertThat(z1.operator.call(read).await().getGetRecords().getBundlesList())
        .extracting(it -> it.getCertificate().getZone())
        .contains("z2");
  }

  @Test
  void aJobKeepsPayingAtHomeWhileItsDestinationIsSilent() {
    network.cut("z1", "z2");
    seconds(5);
    Call move = z1.operator.move(JOB, "z2");
    seconds(55);
    assertThat(lineage()).isEqualTo("z1 CREATE");
    assertPaysIn(z1);

    network.heal();

    within(3000, move::isAnswered);
    assertThat(move.outcome()).isEqualTo(DONE);
  }

  @Test
  void onlyTheZoneThatAMoveWaitsForIsDialledFirst() {
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    seconds(5);
    var _ = z1.operator.move(JOB, "z3");
    seconds(1);

    var hurried = new ArrayList<String>();
    z1.deliver(term -> hurried.addAll(term.hurried));
    seconds(1);
    assertThat(hurried).containsExactly("z3");
  }

  @Test
  void aMoveGivesUpUnsealedWhenItsPatienceEnds() {
    network.cut("z1", "z2");
    seconds(5);

    assertThat(z1.operator.move(JOB, 1, "z2", 1000).outcome()).isEqualTo(GAVE_UP);
    assertThat(lineage()).isEqualTo("z1 CREATE");
  }

  @Test
  void aNewLeaderSaysThatItIsStillDiallingUntilSilenceMeansSomething() {
    network.cut("z1", "z2");
    z1.replaceLeader();
    seconds(1);
    assertThat(z1.operator.getZone().await().getGetZone().getLinksList())
        .extracting(LinkInfo::getDialling)
        .containsExactly(true, false);

    seconds(3);

    LinkInfo cut = z1.operator.getZone().await().getGetZone().getLinks(0);
    assertThat(cut.getSilent()).isTrue();
    assertThat(cut.getDialling()).isFalse();
  }

  @Test
  void aMoveThatGivesUpSaysSoThoughADrainTakesItsJobAtOnce() {
    network.cut("z1", "z2");
    seconds(5);
    Call move = z1.operator.move(JOB, 1, "z2", 3000);
    seconds(1);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z3")).await();
    z1.setQuorumDelay(1000);

    assertThat(move.outcome()).isEqualTo(GAVE_UP);
    z1.setQuorumDelay(2);
    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isEqualTo(1);
  }

  @Test
  void oldKeysAreRetiredAfterTheRecordsOfALeaderWhoseClockWasAhead() {
    requireNonNull(z1.leader()).jumpClocks(0, Duration.ofHours(12).toMillis());
    moveAndWait(z1, z2);
    z1.replaceLeader();

    long retiredMs = z1.operator.rotateKeys().await().getSetRoster().getLatestTimeMs();

    assertThat(retiredMs).isEqualTo(world.lineages.of(JOB).get(1).getTimeMs());
  }

  @ParameterizedTest
  @CsvSource({"z1, z2, false", "z2, z1, true"})
  void aMoveSealedIntoAOneWayCutSettlesSoonAfterTheHeal(String from, String to, boolean admitted) {
    network.cutOneWay(from, to);
    Call move = z1.operator.move(JOB, "z2");
    seconds(60);
    assertThat(move.isAnswered()).isFalse();
    assertThat(holds(z1)).isFalse();
    assertThat(holds(z2)).isEqualTo(admitted);

    network.heal();

    within(3000, move::isAnswered);
    assertPaysIn(move.outcome() == DONE ? z2 : z1);
  }

  @Test
  void movesOverAFlappingLinkAllEnd() {
    List<String> jobs = createJobs(z1, "eu", 40, 1000);
    var moves = new ArrayList<Call>();
    for (String job : jobs) {
      moves.add(z1.operator.move(job, "z2"));
      world.time.runFor(7L * moves.size());
      network.cut("z1", "z2");
      world.time.runFor(50L * moves.size());
      network.heal();
    }

    assertThat(moves).extracting(Call::outcome).isSubsetOf(DONE, RETURNED).contains(DONE);
  }

  @Test
  void aSenderCutFromTheSinkCanStillMoveItsJobs() {
    network.cut("z1", SINK);

    moveAndWait(z1, z2);

    assertPaysIn(z2);
  }

  @Test
  void aReceiverCutFromTheSinkAdmitsButPaysOnlyAfterTheHeal() {
    network.cut("z2", SINK);
    moveAndWait(z1, z2);
    assertPaysNothingFor(20);

    network.heal();

    assertPaysIn(z2);
  }

  @Test
  void zonesThatAreBothCutFromTheSinkFenceThroughAThird() {
    network.cut("z1", SINK);
    network.cut("z2", SINK);

    moveAndWait(z1, z2);
    moveAndWait(z2, z3);

    assertPaysIn(z3);
  }

  @Test
  void nobodyHearsDoneOrRetiredWhileNoZoneReachesTheSink() {
    String other = createJobs(z3, "eu", 1, 1000).getFirst();
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    Call move = z1.operator.move(JOB, "z2");
    Call retire = z3.operator.retire(other);
    seconds(10);
    z1.replaceLeader();
    z3.replaceLeader();
    seconds(10);
    assertThat(holds(z2)).isTrue();
    assertThat(List.of(move, retire)).noneMatch(Call::isAnswered);

    network.heal();

    assertThat(move.outcome()).isEqualTo(DONE);
    assertThat(retire.await().getRetireJob().getRetired()).isTrue();
  }

  @Test
  void aChainStopsGrowingAtTheLimitOfUnconfirmedRecords() {
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    for (int hop = 0; hop < 12; hop++) {
      SimulatedZone from = holds(z1) ? z1 : z2;
      from.operator.move(JOB, from == z1 ? "z2" : "z1");
      seconds(1);
    }

    assertThat(world.lineages.of(JOB)).hasSize(1 + 16);
  }

  /** The sink takes the sender's Seal, and skips the Admit beside it, which the old keys signed. */
  @Test
  void anAdvanceThatTheSinkTakesOnlyInPartIsSentAgain() {
    Network.Tap advances = network.hold(packet -> packet.from().equals("z2") && packet.isAdvance());
    network.setRoundTrip("z2", SINK, 300);
    seconds(2);
    moveAndWait(z1, z2);
    awaitPacket(advances);
    z2.operator.rotateKeys().await();
    network.setRoundTrip("z2", SINK, 2);
    var _ = advance(z2, z2.keys.roster(2), List.of());

    advances.deliver();

    assertPaysIn(z2);
  }

  /** A relay's answer leaves nothing in the row of a job that the zone only ever refused. */
  @Test
  void aRefusalConfirmedThroughARelayIsRemembered() {
    network.cut("z2", SINK);
    seconds(3);
    Network.Tap envelopes = network.hold(packet -> packet.isEnvelope() && !packet.isReclaim());
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    z1.operator.abort(JOB);
    seconds(2);
    assertThat(z2.view().judgedEpoch(JOB)).isOne();
    assertThat(z2.view().head(JOB)).isEqualTo(Head.getDefaultInstance());
    assertThat(z2.view().unconfirmedRecords(JOB)).isZero();

    envelopes.deliver();

    seconds(1);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ABORT, z1 RETURN");
  }

  @Test
  void aLateReplyToARelayedAdvanceDoesNotHideTheRelaysOwnFence() {
    network.cut("z2", SINK);
    network.cut("z3", SINK);
    seconds(3);
    Predicate<Packet> isAboutSeal =
        packet -> packet.body() instanceof Reply reply && reply.getAdvance().hasHeads();
    Predicate<Packet> isToZ1 = packet -> packet.goes(SINK, "z1");
    Network.Tap own = network.hold(isToZ1.and(isAboutSeal));
    Network.Tap admit = network.hold(packet -> packet.goes("z2", "z1") && packet.isAdvance());
    Call first = z1.operator.move(JOB, "z2");
    seconds(2);
    z1.replaceLeader();
    seconds(1);
    Call repeat = first.again();
    seconds(1);
    Network.Tap others = network.hold(isToZ1.and(isAboutSeal.negate()));
    admit.deliver();
    seconds(3);

    others.deliver();
    own.deliver();
    network.heal();

    assertThat(repeat.outcome()).isEqualTo(MoveReply.Outcome.DONE);
  }

  @Test
  void noCopyQueuesBehindARelayedAdvanceHoweverOftenTheDirectWayComesAndGoes() {
    network.cut("z3", SINK);
    Predicate<Packet> isRelayed =
        packet -> packet.body() instanceof PeerCall call && call.hasRelay();
    Network.Tap queued =
        network.hold(isRelayed.and(Packet::isAdvance).or(isRelayed.and(Packet::isFence)));
    network.hold(packet -> packet.goes("z1", SINK) && packet.isAdvance());
    network.cut("z1", SINK);
    seconds(3);
    Call move = z1.operator.move(JOB, "z3");

    for (int i = 0; i < 5; i++) {
      seconds(3);
      network.heal("z1", SINK);
      seconds(1);
      network.cut("z1", SINK);
    }

    assertThat(queued.packets()).filteredOn(it -> it.goes("z1", "z2") && it.isAdvance()).hasSize(1);
    network.heal();
    assertThat(move.outcome()).isEqualTo(DONE);
  }

  @Test
  void norDoesARelayPassOneOnBehindACallThatItHasGivenUp() {
    List.of("z1", "z3").forEach(zone -> network.cut(zone, SINK));
    seconds(3);
    Network.Tap queued =
        network.hold(packet -> packet.goes("z2", SINK) && (packet.isAdvance() || packet.isFence()));
    network.hold(packet -> packet.goes("z3", "z2") && packet.isAdvance());
    Call move = z1.operator.move(JOB, "z3");

    for (int i = 0; i < 5; i++) {
      seconds(3);
      network.cut("z2", SINK);
      seconds(2);
      network.heal("z2", SINK);
    }

    assertThat(queued.packets()).filteredOn(Packet::isAdvance).hasSize(1);
    network.heal();
    assertThat(move.outcome()).isEqualTo(DONE);
  }

  @Test
  void aFinishedJobIsAskedAboutOnceWhileThatQuestionIsOnItsWay() {
    Predicate<Packet> isQuestion =
        packet ->
            packet.body() instanceof Request request
                && request.hasGetHeads()
                && request.getGetHeads().getOverdueByMs() == 0;
    Network.Tap queued = network.hold(isQuestion.or(Packet::isFence));
    z1.operator.create("brief", "eu", 1000, 1).await();
    seconds(15);

    assertThat(queued.packets()).filteredOn(isQuestion).hasSize(1);
    queued.remove();
    until(() -> !z1.view().holds("brief"));
  }

  @Test
  void zonesThatBothRelayStillTradeAfterAnElection() {
    network.hold(packet ->
        (packet.goes("z1", SINK) || packet.goes("z2", SINK))
            && !((Request) packet.body()).hasWrite());
    seconds(3);
    z1.replaceLeader();

    assertThat(z1.operator.move(JOB, 1, "z2", 10_000).outcome()).isEqualTo(DONE);
  }

  @Test
  void butNotOnTheRelaysWordAlone() {
    List.of(z1, z2).forEach(zone -> network.cut(zone.name, SINK));
    seconds(8);
    z1.replaceLeader();

    assertThat(z1.operator.move(JOB, 1, "z2", 10_000).outcome()).isEqualTo(GAVE_UP);
  }

  @Test
  void aRelayAsksForNoReplyThatNamesAnotherZonesLeaves() {
    Network.Tap passedOn =
        network.record(packet ->
            packet.goes("z1", SINK)
                && packet.body() instanceof Request request
                && request.getAdvance().getZone().equals("z2"));
    var advance = AdvanceRequest.newBuilder().setZone("z2").setByLeaf(true);
    PeerCall call =
        PeerCall.newBuilder().setRelay(Request.newBuilder().setAdvance(advance)).build();

    z1.deliver(term -> term.leader().onPeerCall("z2", call, _ -> {}));
    awaitPacket(passedOn);

    assertThat(((Request) passedOn.packets().getFirst().body()).getAdvance().getByLeaf()).isFalse();
  }

  @Test
  void aRuleThatWasLiftedBehindACutRefusesNothing() {
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    seconds(2);
    network.cutOneWay("z2", "z1");
    z2.operator.setPolicy(Policy.newBuilder()).await();
    Call move = z1.operator.move(JOB, "z2");
    seconds(5);
    network.heal();

    assertThat(move.outcome()).isEqualTo(MoveReply.Outcome.DONE);
  }

  @Test
  void aWorkersAbandonedStreamDoesNotDisplaceItsNewOne() {
    z2.workers().getFirst().redial();
    seconds(5);

    moveAndWait(z1, z2);

    assertPaysIn(z2);
  }

  /**
   * A zone once took a peer's copy of its own Seal in place of the Seal, and could not sign it
   * anew.
   */
  @Test
  void keysMayChangeWhileAJobThatWentAndCameBackIsUnconfirmed() {
    world.zones().forEach(zone -> network.cut(zone.name, SINK));
    z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    z1.operator.rotateKeys().await();
    z2.operator.rotateKeys().await();
    seconds(5);

    network.heal("z1", SINK);
    seconds(5);
    network.heal();

    assertPaysIn(z1);
  }

  @Test
  void aJobStaysDepartedThoughACopyOfItsSealComesBack() {
    seconds(2);
    network.hold(packet -> packet.isAdvance() && packet.from().equals("z2"));
    Call move = z1.operator.move(JOB, "z2");
    assertThat(move.outcome()).isEqualTo(DONE);
    seconds(1);
    network.hold(Packet::isAdvance);
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z2.operator.move(JOB, "z1");
    awaitPacket(envelopes);
    z1.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    envelopes.deliver();
    until(() -> holds(z2));
    assertThat(lineage()).endsWith("z1 ABORT, z2 RETURN");
    assertThat(z1.view().unconfirmedRecords(JOB)).as("from its own Seal on").isEqualTo(4);

    assertThat(z1.operator.getJob(JOB).await().getGetJob().getStatus())
        .isEqualTo(JobInfo.Status.DEPARTED);
    assertThat(move.again().outcome()).isEqualTo(DONE);
  }
}
