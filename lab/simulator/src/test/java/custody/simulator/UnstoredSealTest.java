package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.MoveReply;
import custody.api.PeerCall;
import custody.api.Policy;
import custody.api.PreviewDrainRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.core.rows.CopyRow;
import org.junit.jupiter.api.Test;

/** R18: a drain's Seal names a large state that only the sending leader's memory has. */
final class UnstoredSealTest extends Script {
  private static final String BIG = "big";
  private static final int BYTES = 100_000;

  @Test
  void theReceiverGetsTheLatestStateAndTheSenderLogsNone() {
    createBigJob();
    long paid = world.books.steps(BIG);
    long logged = z2.loggedBytes();

    drain();

    DrainInfo drain = awaitEnd(z2, "night").getDrain();
    assertThat(drain.getMovedBytes()).isEqualTo(BYTES);
    assertThat(z2.loggedBytes() - logged).isLessThan(BYTES / 4);
    assertThat(z3.view().storedStep(BIG)).isGreaterThanOrEqualTo(paid);
    assertThat(PayingJob.countStatesIn(z2.store())).isZero();
    assertBigJobPaysIn(z3);
  }

  @Test
  void aDryRunCountsTheBytesThatMustMove() {
    createBigJob();
    var dryRun = PreviewDrainRequest.newBuilder().setPlan(DrainPlan.newBuilder().setId("night"));
    Reply reply = z2.operator.call(Request.newBuilder().setPreviewDrain(dryRun)).await();
    assertThat(reply.getPreviewDrain().getStateBytes()).isEqualTo(BYTES);
  }

  @Test
  void aRequestedMoveLogsItsState() {
    createBigJob();
    long logged = z2.loggedBytes();
    assertThat(z2.operator.move(BIG, "z3").outcome()).isEqualTo(MoveReply.Outcome.DONE);
    assertThat(z2.loggedBytes() - logged).isGreaterThan(BYTES);
  }

  @Test
  @StartsWithFormat(number = 6, sites = "z2")
  void soDoesADrainOfAZoneThatIsNotFinalized() {
    createBigJob();
    long logged = z2.loggedBytes();
    drain();
    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(z2.loggedBytes() - logged).isGreaterThan(BYTES);
  }

  @Test
  void aLostEnvelopeIsSentAgainWithItsState() {
    createBigJob();
    Network.Tap lost = drainAndLoseEnvelopes();
    seconds(2);
    lost.remove();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(count(RecordType.ABORT)).isZero();
    assertBigJobPaysIn(z3);
  }

  @Test
  void aNewLeaderAsksForTheJobBackAndMovesItAgain() {
    createBigJob();
    Network.Tap lost = drainAndLoseEnvelopes();
    z2.replaceLeader();
    lost.remove();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(world.lineages.of(BIG))
        .filteredOn(record -> record.getType() == RecordType.ABORT)
        .singleElement()
        .satisfies(abort -> assertThat(abort.getReason()).isEqualTo("reclaimed by z2"));
    assertBigJobPaysIn(z3);
  }

  @Test
  void aNewLeaderLearnsOfAnAdmitWithoutTheState() {
    createBigJob();
    Network.Tap lost = network.hold(Packet::isVerdict);
    drain();
    awaitPacket(lost);
    z2.replaceLeader();
    lost.remove();

    assertThat(awaitEnd(z2, "night").getDrain().getMovedBytes()).isEqualTo(BYTES);
    assertThat(count(RecordType.ABORT)).isZero();
    assertBigJobPaysIn(z3);
  }

  @Test
  void aJobThatIsRefusedComesBackWithItsLatestState() {
    createBigJob();
    Network.Tap held = drainAndLoseEnvelopes();
    long paid = world.books.steps(BIG);
    assertThat(z2.view().storedStep(BIG)).isLessThan(paid);
    z3.operator.setPolicy(Policy.newBuilder().setEnter("labels.region == 'us'")).await();
    held.deliver();
    held.remove();

    until(() -> count(RecordType.RETURN) == 1);
    assertThat(z2.view().storedStep(BIG)).isEqualTo(paid);
    assertBigJobPaysIn(z2);
  }

  /** T12 compares the copy with the stay's state, which is not the one that was sealed. */
  @Test
  void aStandbyWithAnOlderCopyIsSentTheStateAtOnce() {
    createBigJob();
    z2.operator.setStandbys(0, "z3").await();
    until(() -> z2.view().standbyOf(BIG).equals("z3"));
    Network.Tap envelopes = network.record(Packet::isEnvelope);

    drain();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    assertThat(envelopes.packets())
        .isNotEmpty()
        .allMatch(packet -> packet.body().getSerializedSize() > BYTES);
  }

  /** T13 */
  @Test
  void theSenderKeepsItsOlderStateAsACopyUnderThatStatesOwnHash() {
    createBigJob();
    z2.operator.setStandbys(0, "z1").await();
    z3.operator.setStandbys(0, "z2").await();
    seconds(3);
    var _ = network.hold(packet -> packet.body() instanceof PeerCall call && call.hasCopies());

    drain();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isOne();
    CopyRow kept = requireNonNull(z2.view().copy(BIG));
    assertThat(kept.getStep()).isZero();
    assertThat(kept.getStateHash()).isEqualTo(world.lineages.of(BIG).getFirst().getStateHash());
  }

  private void createBigJob() {
    stopJobsFirstIn(z2);
    z2.operator.create(BIG, "eu", 2000, PayingJob.FOR_EVER, BYTES).await();
    until(() -> world.books.steps(BIG) >= 3);
  }

  private void drain() {
    z2.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z3"));
  }

  private Network.Tap drainAndLoseEnvelopes() {
    Network.Tap held = network.hold(Packet::isEnvelope);
    drain();
    awaitPacket(held);
    return held;
  }

  private void assertBigJobPaysIn(SimulatedZone zone) {
    awaitPayment(BIG);
    assertThat(requireNonNull(world.books.head(BIG)).getZone()).isEqualTo(zone.name);
  }
}
