package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.ListTransfersRequest;
import custody.api.MoveReply.Outcome;
import custody.api.OrderTakeoverRequest;
import custody.api.PeerAnswer;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.WriteOffReply;
import custody.api.WriteOffRequest;
import org.junit.jupiter.api.Test;

/** Z2: a restored zone gives no verdict, so a job that is sealed to it waits for an operator. */
final class SilentZoneTest extends Script {
  private record Waiting(Call move, Runnable putTrueDisksBack) {}

  SilentZoneTest() {
    world.sinks.forEach(SimulatedSink::setUpOffsiteLog);
  }

  @Test
  void theJobWaitsUntilTheTrueDisksAreBack() {
    Waiting waiting = sealToARestoredZone();
    assertWaits(waiting.move());

    waiting.putTrueDisksBack().run();

    assertThat(waiting.move().outcome()).isEqualTo(Outcome.RETURNED);
    assertPaysIn(z1);
    assertThat(z2.view().isRestored()).isFalse();
    moveAndWait(z1, z2);
  }

  @Test
  void orTheZoneIsRecovered() {
    Call move = sealToARestoredZone().move();
    assertWaits(move);

    z2.operator.recover();

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
    assertPaysIn(z1);
  }

  @Test
  void orItIsStoppedAndTakenOver() {
    z2.operator.setStandbys(0, "z3").await();
    Call move = sealToARestoredZone().move();
    assertWaits(move);

    isolate(z2);
    var order = OrderTakeoverRequest.newBuilder().setZone("z2");
    assertThat(callSink(Request.newBuilder().setOrderTakeover(order)).hasOrderTakeover()).isTrue();

    assertThat(move.outcome()).isEqualTo(Outcome.TAKEN_OVER);
    assertPaysIn(z1);
  }

  /** It names no standby, so only the sender can take the job back. */
  @Test
  void orItIsWrittenOff() {
    Call move = sealToARestoredZone().move();
    assertWaits(move);

    isolate(z2);
    var _ = writeOff("z2");

    assertThat(move.outcome()).isEqualTo(Outcome.TAKEN_OVER);
    assertPaysIn(z1);
  }

  /** The zone would judge it by the builds and the workers of its backup. */
  @Test
  void evenAQuickRecoveryDoesNotAdmitIt() {
    Call move = sealToARestoredZone().move();

    z2.operator.recover();

    assertThat(move.outcome()).isEqualTo(Outcome.RETURNED);
  }

  @Test
  void theWriteOffOfItsSenderWaitsForTheRecoveryAndDoesNotStrandIt() {
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    var _ = sealToARestoredZone();
    isolate(z1);
    var _ = writeOff("z1");
    seconds(60);
    assertThat(writeOff("z1").getStage()).isNotEqualTo(WriteOffReply.Stage.FINAL);
    assertThat(count(RecordType.ABORT)).isZero();

    z2.operator.recover();

    assertPaysIn(z3);
    until(() -> writeOff("z1").getStage() == WriteOffReply.Stage.FINAL);
  }

  /** The sender may hear that before it hears of the restore. */
  @Test
  void aSenderIgnoresTheAbortThatAZoneOf041SignsOnABackup() {
    world.expectRestoredZone();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);

    var abort = PeerAnswer.newBuilder().setVerdicts(new AbortsOnBackups(this).sign());
    z1.hearAnswer("z2", abort.build());
    seconds(2);
    envelopes.deliver();

    assertThat(move.outcome()).isEqualTo(Outcome.DONE);
    assertThat(count(RecordType.RETURN)).isZero();
  }

  private Waiting sealToARestoredZone() {
    SimulatedSite.Backup backup = z2.backUp();
    z2.operator.create("later", "eu").await();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> world.books.endedEpoch(JOB) == 1);
    Runnable putTrueDisksBack = z2.restoreByMistake(backup);
    envelopes.remove();
    seconds(2);
    assertThat(z2.view().isRestored()).isTrue();
    return new Waiting(move, putTrueDisksBack);
  }

  private void assertWaits(Call move) {
    long size = z2.view().treeSize();
    z1.replaceLeader();
    seconds(90);

    assertThat(move.isAnswered()).isFalse();
    assertThat(z2.view().treeSize()).as("leaves of z2").isEqualTo(size);
    assertThat(requireNonNull(world.books.head(JOB)).getType()).isEqualTo(RecordType.SEAL);
    var list = Request.newBuilder().setListTransfers(ListTransfersRequest.getDefaultInstance());
    assertThat(z1.operator.call(list).await().getListTransfers().getTransfers(0).getWaitingFor())
        .contains("z2, which was restored");
  }

  private void isolate(SimulatedZone zone) {
    world.sites().forEach(site -> network.cut(zone.name, site.name));
    seconds(4);
  }

  private WriteOffReply writeOff(String zone) {
    var writeOff = WriteOffRequest.newBuilder().setZone(zone).setForce(true).setNoWait(true);
    return callSink(Request.newBuilder().setWriteOff(writeOff)).getWriteOff();
  }

  private Reply callSink(Request.Builder request) {
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    return new Call(world, world.sinks.getFirst(), operator, request.build()).await();
  }
}
