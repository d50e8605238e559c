package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.RETURNED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.PeerAnswer;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Written;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each test is a failure that another system has had. journal/known-failures.md says whose. */
class KnownFailuresTest extends Script {
  @Test
  void aWorkerPausedWhileItsJobMovedWakesAndStopsWithoutPaying() {
    SimulatedWorker sleeper = z1.workers().getFirst();
    sleeper.pause();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    assertThat(sleeper.epochOf(JOB)).isOne();

    sleeper.resume();

    until(() -> sleeper.epochOf(JOB) == 0);
  }

  @Test
  void aStartOrderThatArrivesAfterTheJobHasLeftRunsNothing() {
    SimulatedWorker late = z2.workers().getFirst();
    late.pause();
    moveAndWait(z1, z2);
    until(() -> world.runners.wasStarted(JOB, 2));
    moveAndWait(z2, z3);
    z3.workers().getFirst().pause();
    seconds(1);

    late.resume();

    assertPaysNothingFor(1);
    assertThat(late.epochOf(JOB)).isZero();
  }

  @Test
  void aLeaderFrozenPastEveryTimerChangesNothingWhenItWakes() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    Term frozen = z1.depose();
    frozen.loop().pause();
    z1.elect();
    envelopes.remove();
    assertThat(move.outcome()).isEqualTo(DONE);
    moveAndWait(z2, z1);
    seconds(600);
    String before = lineage();
    Network.Tap reclaims = network.record(Packet::isEnvelope);

    frozen.loop().resume();

    awaitPacket(reclaims);
    seconds(30);
    assertThat(lineage()).isEqualTo(before);
    assertPaysIn(z1);
  }

  @Test
  void aDeposedLeaderServesNoRead() {
    var _ = z1.depose();

    Call read = z1.operator.getJob(JOB);

    seconds(10);
    assertThat(read.isAnswered()).isFalse();
  }

  @Test
  void aDrainTowardsAStalledZoneSealsFewJobsAndTheRestKeepRunning() {
    List<String> jobs = createJobs(z1, "eu", 300, 1000);
    requireNonNull(z2.leader()).loop().pause();

    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2").setPerMinute(600)).await();

    seconds(40);
    List<String> home = jobs.stream().filter(job -> z1.view().holds(job)).toList();
    assertThat(home).hasSizeGreaterThan(270);
    home.forEach(this::awaitPayment);
  }

  @Test
  void leadersThatKnowASealAndARefusalOnlyFromASnapshotHonourThem() {
    Network.Tap envelopes = network.hold(packet -> packet.isEnvelope() && !packet.isReclaim());
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    z1.operator.abort(JOB);
    awaitPacket(verdicts);
    z1.replaceLeader();
    z2.replaceLeader();

    envelopes.deliver();
    assertPaysNothingFor(5);
    verdicts.remove();

    assertThat(move.outcome()).isEqualTo(RETURNED);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ABORT, z1 RETURN");
  }

  @Test
  void aDrainEndsAndNamesTheJobThatEveryDestinationForbids() {
    var _ = createJobs(z1, "us", 5, 1000);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();
    z3.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'us'")).await();

    z1.operator.drain(DrainPlan.newBuilder().setId("night"));

    GetDrainReply drain = awaitEnd(z1, "night");
    assertThat(drain.getDrain().getMoved()).isEqualTo(5);
    assertThat(drain.getLeftJobsList())
        .singleElement()
        .satisfies(left -> {
          assertThat(left.getJob()).isEqualTo(JOB);
          assertThat(left.getReason()).contains("forbidden");
        });
    assertPaysIn(z1);
  }

  @Test
  void aMoveResolvesThoughEveryReplyComesAfterItsTimeout() {
    Call move = z1.operator.move(JOB, "z2");
    z1.workers().getFirst().setDelay(5000);
    for (SimulatedSite<?> site : world.sites()) {
      world.zones().forEach(zone -> network.setRoundTrip(site.name, zone.name, 40_000));
    }

    assertThat(move.outcome()).isIn(DONE, RETURNED);

    for (SimulatedSite<?> site : world.sites()) {
      world.zones().forEach(zone -> network.setRoundTrip(site.name, zone.name, 20));
    }
  }

  @Test
  void aRestartedSinkStillRejectsWritesOfEndedEpochsAndRetiredJobs() {
    Network.Tap writes =
        network.record(packet ->
            packet.body() instanceof Request request && request.getWrite().getWritesCount() > 0);
    assertPaysIn(z1);
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    z2.operator.retire(JOB).await();
    seconds(1);
    world.sinks.getFirst().replaceLeader();
    Network.Tap replies =
        network.record(packet ->
            packet.body() instanceof Reply reply && reply.getWrite().getResultsCount() > 0);

    writes.deliver();

    seconds(1);
    assertThat(replies.packets())
        .hasSizeGreaterThan(1)
        .flatExtracting(packet -> ((Reply) packet.body()).getWrite().getResultsList())
        .extracting(Written::getResult)
        .containsOnly(Written.Result.STALE);
  }

  @Test
  void replayingEveryMessageOfARoundTripChangesNothing() {
    Network.Tap everything = network.record(_ -> true);
    moveAndWait(z1, z2);
    moveAndWait(z2, z1);
    seconds(1);
    everything.remove();
    world.sites().forEach(SimulatedSite::replaceLeader);
    seconds(2);

    everything.deliver();

    seconds(5);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ADMIT, z2 SEAL, z1 ADMIT");
    assertPaysIn(z1);
  }

  @Test
  void oneRefusalDeliveredManyTimesAcrossACrashReturnsTheJobOnce() {
    var _ = network.hold(packet -> packet.isEnvelope() && !packet.isReclaim());
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    z1.operator.move(JOB, "z2");
    until(() -> !holds(z1));
    z1.operator.abort(JOB);
    awaitPacket(verdicts);
    PeerAnswer abort = (PeerAnswer) verdicts.packets().getFirst().body();

    for (int i = 0; i < 6; i++) {
      z1.hearAnswer("z2", abort);
      z1.hearAnswer("z2", abort);
      world.time.runFor(20L * i * i + 1);
      z1.replaceLeader();
    }

    assertPaysIn(z1);
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z2 ABORT, z1 RETURN");
  }

  @Test
  void aNewLeaderSettlesEveryTransferThatTheOldOneLeft() {
    List<String> jobs = createJobs(z1, "eu", 3000, 20_000);
    network.cutOneWay("z1", "z2");
    jobs.forEach(job -> z1.operator.move(job, "z2"));
    until(() -> z1.view().countUnsettledTo("z2") == jobs.size());
    seconds(30);
    z1.replaceLeader();
    z2.replaceLeader();
    seconds(30);

    network.heal();

    within(3000, () -> z1.view().countUnsettledTo("z2") == 0);
  }
}
