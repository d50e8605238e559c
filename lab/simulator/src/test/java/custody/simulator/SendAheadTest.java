package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainProgress;
import custody.api.Limits;
import custody.api.MoveReply;
import custody.api.OrderTakeoverRequest;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Request;
import custody.api.StatesAhead;
import custody.core.zone.LaterState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A1 to A6: z2 is drained to z3, and sends its large states before it stops their jobs. */
final class SendAheadTest extends Script {
  private static final String BIG = "big";
  private static final int BYTES = 100_000;
  private static final int PERIOD_MS = 20_000;

  SendAheadTest() {
    world.sinks.forEach(SimulatedSink::setUpOffsiteLog);
  }

  @BeforeEach
  void runTheKindInZ3() {
    createJobs(z3, "eu", 1, PERIOD_MS);
  }

  @Test
  void theJobRunsUntilItsStateIsStoredAndThatIsWrittenOnce() {
    createBigJob(Limits.STATE_BYTES);
    long loggedBySender = z2.loggedBytes();
    long loggedByReceiver = z3.loggedBytes();
    Network.Tap inTheClear = statesInTheClear();

    Network.Tap ahead = drainAndHoldCiphertexts();
    seconds(1);
    assertThat(worker(z2).epochOf(BIG)).isOne();
    ahead.deliver();

    assertThat(awaitEnd(z2, "night").getDrain().getMovedBytes()).isEqualTo(Limits.STATE_BYTES);
    assertThat(inTheClear.packets()).isEmpty();
    assertThat(z2.loggedBytes() - loggedBySender).isLessThan(20_000);
    assertThat(z3.loggedBytes() - loggedByReceiver - Limits.STATE_BYTES).isBetween(0L, 20_000L);
    assertThat(z3.view().storedStep(BIG)).isOne();
    assertPaysIn(z3, BIG);
  }

  @Test
  void theStoredCiphertextServesLaterLeadersWorkersAndMoves() {
    createBigJob(BYTES, 3_600_000);
    drain();
    awaitEnd(z2, "night");
    z2.operator.reopen().await();
    z3.replaceLeader();
    worker(z3).kill();
    z3.addWorker();
    until(() -> worker(z3).epochOf(BIG) == 3);
    seconds(2);
    Network.Tap ahead = network.record(Packet::isAhead);

    z3.operator.drain(DrainPlan.newBuilder().setId("on").addTo("z1"));

    assertThat(awaitEnd(z3, "on").getDrain().getMoved()).isEqualTo(2);
    assertThat(ahead.packets()).hasSize(1);
    assertThat(z1.operator.move(BIG, "z2").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertThat(count(RecordType.ABORT)).isZero();
  }

  @Test
  void aCheckpointReplacesTheCiphertextAndItsKey() {
    createBigJob(BYTES, 2000);
    drain();
    awaitEnd(z2, "night");
    assertThat(StatesSentAhead.countCiphertextsIn(z3.store())).isOne();

    within(300_000, () -> z3.view().storedStep(BIG) > 100);
    worker(z3).kill();
    z3.addWorker();

    assertThat(StatesSentAhead.countCiphertextsIn(z3.store())).isZero();
    assertPaysIn(z3, BIG);
  }

  @Test
  void aStateThatAnotherThreadReadsIsNotUsedOnceTheJobHasAnotherOrHasLeft() {
    createBigJob(BYTES, 2000);
    LaterState first = z2.view().stateLater(BIG);
    assertThat(first.isUnchanged().getAsBoolean()).isTrue();

    within(300_000, () -> z2.view().storedStep(BIG) > 0);
    assertThat(first.isUnchanged().getAsBoolean()).isFalse();

    LaterState second = z2.view().stateLater(BIG);
    assertThat(z2.operator.move(BIG, "z3").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertThat(second.isUnchanged().getAsBoolean()).isFalse();
  }

  @Test
  void aStandbyGetsAReadableCopyOfAStateThatArrivedEncrypted() {
    createBigJob(BYTES, 3_600_000);
    drain();
    awaitEnd(z2, "night");

    z3.operator.setStandbys(0, "z1").await();

    until(() -> z3.view().standbyOf(BIG).equals("z1"));
  }

  @Test
  void aJobThatPaysMeanwhileIsSealedWithItsNewStateAndNoKey() {
    createBigJob(BYTES, 2000);
    Network.Tap ahead = drainAndHoldCiphertexts();
    awaitPayment(BIG);
    seconds(1);

    ahead.deliver();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(z3.view().storedStep(BIG)).isEqualTo(2);
    assertLeftoverIsErased();
  }

  @Test
  void soIsALiveJobThatAnInstructionWakes() {
    z3.operator.createLive("proof", "eu", PERIOD_MS).await();
    z2.operator.createLive(BIG, "eu", 3_600_000, BYTES).await();
    until(() -> world.books.steps(BIG) > 0 && world.books.steps("proof") > 0);
    seconds(1);
    Network.Tap ahead = drainAndHoldCiphertexts();
    z2.operator.live().send(BIG, List.of("secret-1")).await();
    until(() -> world.books.steps(BIG) == 2);
    seconds(1);

    ahead.deliver();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(z3.view().storedStep(BIG)).isEqualTo(2);
    assertLeftoverIsErased();
    z3.operator.live().send(BIG, List.of("secret-2")).await();
    until(() -> world.books.steps(BIG) == 3);
  }

  @Test
  void aJobThatIsAlwaysAboutToPayIsStoppedFirst() {
    createBigJob(BYTES, 200);
    Network.Tap ahead = network.record(Packet::isAhead);
    drain();
    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(ahead.packets()).isEmpty();
  }

  @Test
  void soIsOneOfAPacedDrain() {
    createBigJob(BYTES);
    Network.Tap ahead = network.record(Packet::isAhead);
    z2.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z3").setPerMinute(6000));
    assertMovedAtTheFirstTry();
    assertThat(ahead.packets()).isEmpty();
  }

  @Test
  void soIsOneWhoseWorkerAnswersNoPeeks() {
    stopJobsFirstIn(z2);
    assertNothingGoesAhead();
  }

  @Test
  @StartsWithFormat(number = 6, sites = "z2")
  void aZoneThatIsNotFinalizedSendsNothingAhead() {
    assertNothingGoesAhead();
  }

  @Test
  @StartsWithFormat(number = 6, sites = "z3")
  void andIsSentNothing() {
    assertNothingGoesAhead();
  }

  @Test
  void aCancelledDrainSendsNoKeyAndNoElectionRenewsWhatItSent() {
    createBigJob(BYTES);
    Network.Tap ahead = drainAndHoldCiphertexts();
    z2.operator.updateDrain("night", DrainInfo.State.CANCELLED).await();

    ahead.deliver();

    until(() -> z3.view().countSentAhead() == 1);
    for (int elections = 0; elections < 7; elections++) {
      seconds(4);
      z3.replaceLeader();
    }
    within(4000, () -> z3.view().countSentAhead() == 0);
    assertThat(count(RecordType.SEAL)).isZero();
  }

  @Test
  void aSenderWhosePolicyIsTightenedSealsNothing() {
    createBigJob(BYTES);
    Network.Tap ahead = drainAndHoldCiphertexts();
    z2.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z3'")).await();

    ahead.deliver();

    assertThat(awaitEnd(z2, "night").getDrain().getLeft()).isOne();
    assertThat(count(RecordType.SEAL)).isZero();
    assertLeftoverIsErased();
  }

  @Test
  void norDoesItSendAStateThatItsWorkerGivesAfterThat() {
    createBigJob(BYTES);
    worker(z2).setDelay(200);
    Network.Tap ahead = network.record(Packet::isAhead);
    drain().await();

    z2.operator.setPolicy(Policy.newBuilder().setLeave("to != 'z3'")).await();

    assertThat(awaitEnd(z2, "night").getDrain().getLeft()).isOne();
    assertThat(ahead.packets()).isEmpty();
  }

  @Test
  void aReceiverWhosePolicyIsTightenedStoresNoCiphertext() {
    createBigJob(BYTES);
    Network.Tap ahead = drainAndHoldCiphertexts();
    z3.operator.setPolicy(Policy.newBuilder().setEnter("from != 'z2'")).await();

    ahead.deliver();

    assertThat(awaitEnd(z2, "night").getDrain().getLeft()).isOne();
    assertThat(z3.view().countSentAhead()).isZero();
  }

  @Test
  void norAKeyToOneThatItHasAndTheJobReturnsWithItsLatestState() {
    createBigJob(BYTES);
    Network.Tap seals = drainAndHoldSeals();
    z3.operator.setPolicy(Policy.newBuilder().setEnter("from != 'z2'")).await();

    seals.deliver();

    until(() -> count(RecordType.RETURN) == 1);
    assertThat(z2.view().storedStep(BIG)).isOne();
    assertLeftoverIsErased();
    assertPaysIn(z2, BIG);
  }

  /** The receiver has seen the first key, and must not be able to read the next state with it. */
  @Test
  void aJobThatComesBackGoesAheadUnderAnotherKey() {
    createBigJob(BYTES);
    Network.Tap seals = drainAndHoldSeals();
    z2.operator.updateDrain("night", DrainInfo.State.PAUSED).await();
    z2.operator.abort(BIG);
    seals.remove();
    until(() -> count(RecordType.RETURN) == 1);
    assertPaysIn(z2, BIG);
    // Until that step is shipped, the same state would go again.
    seconds(1);
    Network.Tap ahead = network.record(Packet::isAhead);

    z2.operator.updateDrain("night", DrainInfo.State.RUNNING).await();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(ahead.packets()).hasSize(1);
  }

  @Test
  void theReceiversNextLeaderFindsTheCiphertext() {
    createBigJob(BYTES);
    Network.Tap inTheClear = statesInTheClear();
    Network.Tap seals = drainAndHoldSeals();

    z3.replaceLeader();
    seals.remove();

    assertMovedAtTheFirstTry();
    assertThat(inTheClear.packets()).isEmpty();
  }

  @Test
  void theSendersNextLeaderHasNoKeyAndStartsAgain() {
    createBigJob(BYTES);
    Network.Tap seals = drainAndHoldSeals();

    z2.replaceLeader();
    seals.remove();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(count(RecordType.RETURN)).isOne();
    assertLeftoverIsErased();
  }

  @Test
  void aSealThatComesAfterTheErasureIsSentAgainWithItsState() {
    createBigJob(BYTES);
    Network.Tap seals = drainAndHoldSeals();
    assertLeftoverIsErased();

    seals.remove();

    assertMovedAtTheFirstTry();
  }

  @Test
  void soIsOneThatTheErasureOvertakesOnItsWayToTheLog() {
    createBigJob(BYTES);
    Network.Tap seals = drainAndHoldSeals();
    z3.setQuorumDelay(300);
    seconds(29);
    z3.onNextProposal(seals::deliver);

    assertMovedAtTheFirstTry();
    z3.setQuorumDelay(1);
  }

  @Test
  void soIsOneToAReceiverThatHasLostTheCiphertext() {
    createBigJob(BYTES);
    SimulatedSite.Backup before = z3.backUp();
    Network.Tap seals = drainAndHoldSeals();

    z3.restoreRunning(before);
    seals.remove();

    assertMovedAtTheFirstTry();
  }

  @Test
  void aCiphertextThatIsNotOfTheSealedStateGetsAnAbort() {
    createBigJob(BYTES);
    Network.Tap ahead = drainAndHoldCiphertexts();
    PeerCall.Builder damaged = ((PeerCall) ahead.packets().getFirst().body()).toBuilder();
    ByteString text = damaged.getAhead().getCiphertexts(0);
    damaged.getAheadBuilder().setCiphertexts(0, text.substring(1).concat(text.substring(0, 1)));
    z3.hearCall("z2", damaged.build());
    until(() -> z3.view().countSentAhead() == 1);

    ahead.deliver();

    until(() -> count(RecordType.RETURN) == 1);
    assertThat(world.lineages.of(BIG).get(2).getReason()).contains("does not match its seal");
    awaitPayment(BIG);
  }

  @Test
  void aMalformedBatchIsNotStored() {
    StatesAhead sound =
        StatesAhead.newBuilder()
            .addCiphertexts(ByteString.copyFrom(new byte[BYTES]))
            .addKinds(PayingJob.KIND)
            .addLabels("region=eu")
            .build();
    z3.operator.setPolicy(Policy.newBuilder().setEnter("kind != 'other'")).await();
    for (StatesAhead.Builder malformed :
        List.of(
            sound.toBuilder().clearCiphertexts(),
            sound.toBuilder().clearKinds().clearLabels(),
            sound.toBuilder().clearLabels(),
            sound.toBuilder().setLabels(0, "no equals sign"),
            sound.toBuilder().setCiphertexts(0, ByteString.copyFromUtf8("short")),
            sound.toBuilder()
                .setCiphertexts(0, ByteString.copyFrom(new byte[Limits.STATE_BYTES + 1])))) {
      z3.hearCall("z2", PeerCall.newBuilder().setAhead(malformed).build());
    }
    seconds(1);
    assertThat(z3.view().countSentAhead()).isZero();

    z3.hearCall("z2", PeerCall.newBuilder().setAhead(sound).build());
    until(() -> z3.view().countSentAhead() == 1);
  }

  @Test
  void aJobWhoseDestinationFallsSilentGoesElsewhereAndIsNeverStoppedForIt() {
    createBigJob(BYTES);
    Network.Tap ahead = network.hold(Packet::isAhead);
    z2.operator.drain(DrainPlan.newBuilder().setId("night"));
    awaitPacket(ahead);
    String chosen = ahead.packets().getFirst().to();

    network.cut("z2", chosen);
    ahead.remove();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(count(RecordType.SEAL)).isOne();
    assertThat(world.zone(chosen).view().holds(BIG)).isFalse();
  }

  @Test
  void aDrainThatOtherTrafficKeepsOffItsLinkStopsItsJobsFirst() {
    createBigJobs("big-", 50);
    var _ = drainAndHoldCiphertexts();
    seconds(30);
    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isEqualTo(50);
  }

  @Test
  void aRequestMayTakeTheJobMeanwhile() {
    createBigJob(BYTES);
    Network.Tap ahead = drainAndHoldCiphertexts();
    assertThat(z2.operator.move(BIG, "z1").outcome()).isEqualTo(MoveReply.Outcome.DONE);

    ahead.deliver();

    assertThat(awaitEnd(z2, "night").getDrain().getLeft()).isZero();
    assertLeftoverIsErased();
  }

  @Test
  void aStandbyTakesTheJobOverAndWhatWasSentAheadIsErased() {
    createBigJob(BYTES);
    z2.operator.setStandbys(0, "z1").await();
    until(() -> z2.view().standbyOf(BIG).equals("z1"));
    awaitPayment(BIG);
    Network.Tap seals = drainAndHoldSeals();
    until(() -> world.books.endedEpoch(BIG) == 1);

    List.of("z1", "z3", SINK).forEach(other -> network.cut("z2", other));
    worker(z2).cutFromSink();
    seals.remove();
    seconds(4);
    var order = OrderTakeoverRequest.newBuilder().setZone("z2");
    new Call(
            world,
            world.sinks.getFirst(),
            new Caller(SINK, Caller.Role.OPERATOR, "ada"),
            Request.newBuilder().setOrderTakeover(order).build())
        .await();

    until(() -> z1.view().holds(BIG));
    assertLeftoverIsErased();
    assertPaysIn(z1, BIG);
  }

  @Test
  void aLongLinkIsKeptFullAndItsQueueShort() {
    int rate = 10_000_000;
    int count = 600;
    network.setRoundTrip("z2", "z3", 340);
    network.setRate("z2", "z3", rate);
    createBigJobs("big-", count);
    drain();
    seconds(3);

    for (int looks = 0; looks < 20; looks++) {
      world.time.runFor(100);
      assertThat(network.aheadQueuedMs("z2", "z3")).isBetween(1.0, 500.0);
    }
    DrainInfo running = z2.operator.getDrain("night").await().getGetDrain().getDrain();
    assertThat(running.getProgress().getLimit()).isEqualTo(DrainProgress.Limit.LINK);
    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isEqualTo(count);
  }

  @Test
  void aDrainWhoseStatesHaveCrossedAndAreNotYetStoredWaitsForItsReceiver() {
    createBigJobs("big-", 100);

    Network.Tap slowDisk = drainAndHoldCiphertexts();
    seconds(3);

    DrainInfo running = z2.operator.getDrain("night").await().getGetDrain().getDrain();
    assertThat(running.getProgress().getLimit()).isEqualTo(DrainProgress.Limit.DESTINATION);
    slowDisk.deliver();
  }

  @Test
  void aFastDrainLeavesNoWideWindowForALinkThatHasNarrowed() {
    createBigJobs("fast-", 300);
    z2.operator.drain(DrainPlan.newBuilder().setId("fast").addTo("z3"));
    awaitEnd(z2, "fast");
    z2.operator.reopen().await();
    createBigJobs("slow-", 100);

    Network.Tap narrow = drainAndHoldCiphertexts();
    seconds(2);

    assertThat(narrow.packets().stream().mapToInt(it -> it.body().getSerializedSize()).sum())
        .isLessThan(1_500_000);
    narrow.deliver();
  }

  @Test
  void aZoneThatLargeStatesReachSlowlyGetsOnlyItsShareOfTheSmallOnes() {
    network.setRate("z2", "z1", 10_000_000);
    network.setRate("z2", "z3", 2_000_000);
    List<String> small = createJobs(z2, "eu", 1400, 3_600_000);
    createBigJobs("big-", 400);

    z2.operator.drain(DrainPlan.newBuilder().setId("night"));

    assertThat(awaitEnd(z2, "night").getDrain().getLeft()).isZero();
    assertThat(small.stream().filter(z3.view()::holds).count()).isBetween(500L, 900L);
  }

  private void createBigJobs(String prefix, int count) {
    for (int i = 0; i < count; i++) {
      z2.operator.create(prefix + i, "eu", 3_600_000, PayingJob.FOR_EVER, BYTES).await();
    }
    seconds(10);
  }

  private void createBigJob(int bytes) {
    createBigJob(bytes, PERIOD_MS);
  }

  private void createBigJob(int bytes, int periodMs) {
    z2.operator.create(BIG, "eu", periodMs, PayingJob.FOR_EVER, bytes).await();
    until(() -> world.books.steps(BIG) > 0);
    // S10: its state may go once its step is shipped.
    seconds(1);
  }

  @CanIgnoreReturnValue
  private Call drain() {
    return z2.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z3"));
  }

  /** It holds the fences too, as a slow link would. They would show that the call is lost. */
  private Network.Tap drainAndHoldCiphertexts() {
    var _ = network.hold(packet -> packet.body() instanceof PeerCall call && call.hasFence());
    Network.Tap held = network.hold(Packet::isAhead);
    drain();
    awaitPacket(held);
    return held;
  }

  private Network.Tap drainAndHoldSeals() {
    Network.Tap held = network.hold(Packet::isEnvelope);
    drain();
    awaitPacket(held);
    assertThat(z3.view().countSentAhead()).isOne();
    return held;
  }

  private Network.Tap statesInTheClear() {
    return network.record(packet ->
        packet.body() instanceof PeerCall call && PayingJob.hasStateIn(call.toByteString()));
  }

  private void assertNothingGoesAhead() {
    createBigJob(BYTES);
    Network.Tap ahead = network.record(Packet::isAhead);
    drain();
    assertMovedAtTheFirstTry();
    assertThat(ahead.packets()).isEmpty();
  }

  private void assertMovedAtTheFirstTry() {
    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(count(RecordType.ABORT)).isZero();
    assertPaysIn(z3, BIG);
  }

  private void assertLeftoverIsErased() {
    assertThat(z3.view().countSentAhead()).isOne();
    within(StatesSentAhead.ERASED_WITHIN_MS, () -> z3.view().countSentAhead() == 0);
  }

  private void assertPaysIn(SimulatedZone zone, String job) {
    awaitPayment(job);
    assertThat(requireNonNull(world.books.head(job)).getZone()).isEqualTo(zone.name);
  }
}
