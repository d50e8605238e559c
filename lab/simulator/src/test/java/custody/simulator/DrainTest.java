package custody.simulator;

import static custody.api.MoveReply.Outcome.DESTINATION_CLOSED;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainedJob;
import custody.api.GetDrainReply;
import custody.api.GetPolicyRequest;
import custody.api.LeftJob;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WatchDrainRequest;
import custody.core.Setting;
import custody.lineage.Hashes;
import custody.core.moves.Run;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Drains and evictions, alone and in each other's way. */
class DrainTest extends Script {
  private static DrainPlan.Builder plan(String id) {
    return DrainPlan.newBuilder().setId(id);
  }

  private static int held(SimulatedZone zone) {
    return zone.view().countHeld();
  }

  @Test
  void aDrainEmptiesTheZoneSpreadsItsJobsAndClosesItUntilItIsReopened() {
    var _ = createJobs(z1, "us", 99, 5000);
    z1.operator.drain(plan("night"));

    DrainInfo drain = awaitEnd(z1, "night").getDrain();

    assertThat(List.of(drain.getTotal(), drain.getMoved(), drain.getLeft()))
        .containsExactly(100L, 100L, 0L);
    assertThat(List.of(held(z2), held(z3))).allMatch(count -> count >= 35);
    seconds(2);
    SimulatedZone holder = holds(z2) ? z2 : z3;
    assertThat(holder.operator.move(JOB, "z1").outcome()).isEqualTo(DESTINATION_CLOSED);
    assertThat(z1.operator.create("new", "eu").await().getRefusal().getMessage())
        .contains("closed");
    z1.operator.reopen().await();
    seconds(2);
    moveAndWait(holder, z1);
  }

  @Test
  void aLeaderThatIsBehindWithItsInputStopsOneRunOfJobsEachTimeItCatchesUp() {
    int jobs = 1 + createJobs(z1, "us", 2 * Run.MAX_JOBS + 100, 600_000).size();
    z1.deliver(Term::fallBehindWithInput);
    z1.operator.drain(plan("night"));

    seconds(5);
    assertThat(held(z1)).isEqualTo(jobs - Run.MAX_JOBS);
    z1.deliver(Term::catchUpOnce);
    seconds(5);
    assertThat(held(z1)).isEqualTo(jobs - 2 * Run.MAX_JOBS);
    z1.deliver(Term::catchUpOnce);
    assertThat(awaitEnd(z1, "night").getDrain().getMoved()).isEqualTo(jobs);
  }

  @Test
  void aWatcherWhoStartsFromTheBeginningHoldsUpNobody() {
    int jobs = 1 + createJobs(z1, "us", 2000, 600_000).size();
    z1.operator.drain(plan("night"));
    awaitEnd(z1, "night");
    z1.replaceLeader();
    long end = z1.operator.watchDrain("night").await().getWatchDrain().getCursor();
    var heard = new ArrayList<Reply>();

    z1.deliver(term -> {
      term.letWorkTakeTime();
      var watch = WatchDrainRequest.newBuilder().setId("night");
      var first = new Caller("z1", Caller.Role.OPERATOR, "first");
      var second = new Caller("z1", Caller.Role.OPERATOR, "second");
      term.leader().onRequest(first, Request.newBuilder().setWatchDrain(watch).build(), heard::add);
      var policy = Request.newBuilder().setGetPolicy(GetPolicyRequest.getDefaultInstance());
      term.leader().onRequest(second, policy.build(), _ -> heard.add(Reply.getDefaultInstance()));
      // That read gets its turn before any watcher's. This one is behind the first watcher.
      var upToDate = Request.newBuilder().setWatchDrain(watch.setCursor(end));
      term.leader().onRequest(second, upToDate.build(), heard::add);
    });
    until(() -> heard.size() == 3);

    assertThat(heard)
        .map(reply -> reply.getWatchDrain().getDoneCount())
        .containsExactly(0, 0, jobs);
  }

  @Test
  void aWatcherHearsWhereSomeMovesTimeWent() {
    int jobs = 1 + createJobs(z1, "us", 319, 600_000).size();
    z2.setQuorumDelay(0);
    network.setRoundTrip("z1", "z2", 400);
    z1.operator.drain(plan("night").addTo("z2"));
    awaitEnd(z1, "night");

    List<DrainedJob> done = z1.operator.watchDrain("night").await().getWatchDrain().getDoneList();

    assertThat(done).hasSize(jobs);
    assertThat(done)
        .filteredOn(DrainedJob::hasTimes)
        .hasSize(jobs / 16)
        .allSatisfy(job -> assertThat(job.getTimes().getVerdictMs()).isBetween(400, 500));
  }

  @Test
  void aBigDrainsSealsShareTheirProofs() {
    int jobs = createJobs(z1, "us", 4000, 600_000).size();
    Network.Tap envelopes = network.record(Packet::isEnvelope);
    z1.operator.drain(plan("night"));

    awaitEnd(z1, "night");

    assertThat(held(z2) - held(z3)).isBetween(-100, 100);
    int proofBytes =
        envelopes.packets().stream()
            .mapToInt(it -> ((PeerCall) it.body()).getEnvelopes().getSeals().getProof().size())
            .sum();
    assertThat(proofBytes / Hashes.BYTES).isLessThan(jobs / 2);
  }

  @Test
  void aDrainWithASelectorTakesOnlyTheJobsThatMatchedAtItsStart() {
    var _ = createJobs(z1, "us", 10, 5000);
    z1.operator.drain(plan("us").putLabels("region", "us").setPerMinute(120)).await();
    z1.operator.create("later", "us").await();

    assertThat(awaitEnd(z1, "us").getDrain().getMoved()).isEqualTo(10);
    assertThat(List.of(JOB, "later")).allMatch(z1.view()::holds);
    assertThat(held(z1)).isEqualTo(2);
  }

  @Test
  void aDrainKeepsItsPaceAndItsCountThroughChangesOfLeader() {
    var _ = createJobs(z1, "us", 99, 5000);
    z1.operator.drain(plan("night").setPerMinute(600)).await();
    for (int i = 0; i < 5; i++) {
      seconds(1);
      z1.replaceLeader();
    }
    assertThat(held(z1)).isBetween(40, 75);

    assertThat(awaitEnd(z1, "night").getDrain().getMoved()).isEqualTo(100);
  }

  @Test
  void aPausedDrainSealsNothingUntilItIsResumed() {
    var _ = createJobs(z1, "us", 19, 5000);
    z1.operator.drain(plan("night").setPerMinute(600)).await();
    seconds(1);
    z1.operator.updateDrain("night", DrainInfo.State.PAUSED).await();
    int left = held(z1);
    z1.replaceLeader();
    seconds(200);
    assertThat(held(z1)).isEqualTo(left).isPositive();

    z1.operator.updateDrain("night", DrainInfo.State.RUNNING);

    assertThat(awaitEnd(z1, "night").getDrain().getMoved()).isEqualTo(20);
  }

  @Test
  void aCancelledDrainLeavesTheRestPayingAndLetsTheZoneReopen() {
    var _ = createJobs(z1, "us", 19, 1000);
    z1.operator.drain(plan("night").setPerMinute(600)).await();
    seconds(1);
    assertThat(z1.operator.reopen().await().getRefusal().getMessage()).contains("night");

    z1.operator.updateDrain("night", DrainInfo.State.CANCELLED).await();

    int left = held(z1);
    seconds(10);
    assertThat(held(z1)).isEqualTo(left).isPositive();
    assertThat(z1.operator.reopen().await().hasReopen()).isTrue();
  }

  @Test
  void aDrainAndAnEvictionThatOverlapBothEndAndMoveEachJobOnce() {
    var _ = createJobs(z1, "us", 49, 5000);
    z1.operator.drain(plan("all").setPerMinute(1200)).await();
    z1.operator.setPolicy(Policy.newBuilder().setStay("labels.region != 'us'")).await();

    long moved =
        awaitEnd(z1, "all").getDrain().getMoved() + awaitEnd(z1, "policy-1").getDrain().getMoved();

    assertThat(moved).isEqualTo(50);
    assertThat(held(z1)).isZero();
  }

  @Test
  void crossingDrainsSendEverythingToTheZoneThatStaysOpen() {
    var _ = createJobs(z1, "us", 29, 5000);
    var _ = createJobs(z2, "us", 30, 5000);
    z1.operator.drain(plan("night"));
    z2.operator.drain(plan("night"));

    assertThat(awaitEnd(z1, "night").getLeftJobsList()).isEmpty();
    assertThat(awaitEnd(z2, "night").getLeftJobsList()).isEmpty();
    assertThat(held(z3)).isEqualTo(60);
  }

  @Test
  void drainsOfEveryZoneAtOnceAllEnd() {
    world.zones().forEach(zone -> zone.operator.drain(plan("night")));

    assertThat(awaitEnd(z1, "night").getLeftJobsList())
        .extracting(LeftJob::getJob)
        .containsExactly(JOB);
    assertPaysIn(z1);
  }

  @Test
  void aDrainTakesAJobThatWasAwayAtItsStartAndThenReturned() {
    Network.Tap envelopes = network.hold(packet -> packet.goes("z1", "z2") && packet.isEnvelope());
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    z1.operator.drain(plan("night")).await();
    seconds(3);

    envelopes.deliver();

    assertThat(awaitEnd(z1, "night").getLeftJobsList()).isEmpty();
    assertThat(holds(z3)).isTrue();
  }

  @Test
  void aZoneCutFromTheSinkCanBeDrained() {
    var _ = createJobs(z1, "us", 19, 5000);
    network.cut("z1", SINK);
    z1.operator.drain(plan("night"));

    assertThat(awaitEnd(z1, "night").getDrain().getMoved()).isEqualTo(20);
  }

  @Test
  void aNewResidencyRuleEvictsJobsToZonesThatMayHoldThemAndIsTheirReason() {
    var _ = createJobs(z1, "us", 5, 5000);
    z2.operator.setPolicy(Policy.newBuilder().setStay("labels.region == 'us'")).await();
    seconds(2);

    String eviction =
        z1.operator
            .setPolicy(Policy.newBuilder().setStay("labels.region != 'eu'"))
            .await()
            .getSetPolicy()
            .getDrain();

    assertThat(awaitEnd(z1, eviction).getDrain().getMoved()).isOne();
    assertThat(lineage()).isEqualTo("z1 CREATE, z1 SEAL, z3 ADMIT");
    assertThat(world.lineages.of(JOB).get(1).getReason()).contains("labels.region != 'eu'");
  }

  @Test
  void aRuleIsEnforcedUntilNoJobIsOutOfPlaceAndCannotBeCancelled() {
    var _ = createJobs(z1, "us", 5, 5000);
    List.of(z2, z3)
        .forEach(zone -> zone.operator.setPolicy(Policy.newBuilder().setEnter("false")).await());
    String eviction =
        z1.operator
            .setPolicy(Policy.newBuilder().setStay("labels.region == 'eu'"))
            .await()
            .getSetPolicy()
            .getDrain();
    assertThat(awaitEnd(z1, eviction).getLeftJobsList()).hasSize(5);
    assertThat(
            z1.operator
                .updateDrain(eviction, DrainInfo.State.CANCELLED)
                .await()
                .getRefusal()
                .getMessage())
        .contains("stay rule");
    z1.replaceLeader();
    seconds(600);
    assertThat(z1.operator.getZone().await().getGetZone().getOutOfPlace()).isEqualTo(5);

    z3.operator.setPolicy(Policy.newBuilder());

    within(5000, () -> held(z3) == 5);
    assertThat(awaitEnd(z1, eviction).getLeftJobsList()).isEmpty();
    assertThat(z1.operator.getZone().await().getGetZone().getOutOfPlace()).isZero();
  }

  @Test
  void aDrainNeitherCountsNorOverlooksAJobWhoseOldEpochCanStillPay() {
    world.settings.put(Setting.DRAIN_PATIENCE_MS, 10_000);
    z1.operator.create("retiring", "eu").await();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.retire("retiring");
    seconds(1);
    z1.operator.drain(plan("night"));

    GetDrainReply end = awaitEnd(z1, "night");

    assertThat(held(z1)).isZero();
    assertThat(end.getDrain().getMoved()).isZero();
    assertThat(end.getLeftJobsList())
        .hasSize(2)
        .allMatch(left -> left.getReason().contains("may still pay"));
    advances.remove();
    seconds(10);
    GetDrainReply later = z1.operator.getDrain("night").await().getGetDrain();
    assertThat(later.getDrain().getMoved()).isOne();
    assertThat(later.getLeftJobsList()).extracting(LeftJob::getJob).doesNotContain(JOB);
  }

  @Test
  void aDrainForgetsARefusalOnceItsRuleIsLifted() {
    var _ = createJobs(z1, "us", 29, 5000);
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.drain(plan("night").addTo("z2").setPerMinute(120));
    awaitPacket(envelopes);
    z2.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();
    envelopes.deliver();
    until(() -> lineage().endsWith("z1 RETURN"));
    seconds(2);

    z2.operator.setPolicy(Policy.newBuilder());

    assertThat(awaitEnd(z1, "night").getLeftJobsList()).isEmpty();
  }

  @Test
  void aRuleThatIsReplacedEvictsNoMore() {
    network.cut("z1", "z2");
    network.cut("z1", "z3");
    seconds(5);
    String eviction =
        z1.operator
            .setPolicy(Policy.newBuilder().setStay("labels.region != 'eu'"))
            .await()
            .getSetPolicy()
            .getDrain();

    z1.operator.setPolicy(Policy.newBuilder()).await();
    network.heal();

    seconds(10);
    assertThat(awaitEnd(z1, eviction).getDrain().getState()).isEqualTo(DrainInfo.State.CANCELLED);
    assertThat(lineage()).isEqualTo("z1 CREATE");
  }
}
