package custody.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.GetHeadsRequest;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.OrderTakeoverRequest;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.lineage.HeadTree;
import custody.lineage.StandbyNote;
import java.util.List;
import org.junit.jupiter.api.Test;

/** T11: the sink confirms only a record that it can never lose or replace. */
final class ConfirmedHeadsTest extends Script {
  private final SimulatedSink sink = world.sinks.getFirst();

  @Test
  void aShardWithNoOffsiteLogConfirmsNothing() {
    assertThat(isConfirmed(heads())).isFalse();
    assertThat(heads().getConfirmation().getProblem()).contains("no off-site log");
  }

  @Test
  void aRecoveryLosesOnlyHeadsThatWereNotConfirmed() {
    SimulatedOffsite offsite = beginOffsiteLog();
    moveAndWait(z1, z2);
    assertPaysIn(z2);
    HeadsReply shipped = heads();
    offsite.fail(100);
    moveAndWait(z2, z3);
    assertPaysIn(z3);
    HeadsReply unshipped = heads();

    assertThat(isConfirmed(shipped)).isTrue();
    assertThat(isConfirmed(unshipped)).as("an unshipped head is confirmed").isFalse();
    new SinkRecovery(world, sink).run();
    assertThat(head()).isEqualTo(shipped.getJobs(0).getHead());

    offsite.heal();
    seconds(30);
    Head lost = unshipped.getJobs(0).getHead();
    assertThat(sink.ledger().recordHash(requireNonNull(sink.ledger().job(JOB)), lost.getPosition()))
        .isEqualTo(lost.getHash());
    assertThat(isConfirmed(heads())).isTrue();
  }

  @Test
  void anAbortIsNotConfirmedSinceATakeoverMayReplaceIt() {
    var _ = beginOffsiteLog();
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    network.hold(Packet::isEnvelope);
    Network.Tap takeovers = network.hold(it -> it.from().equals("z3") && it.isAdvance());
    z1.operator.move(JOB, "z2");
    until(() -> head().getType() == RecordType.SEAL);
    takeOverZ1();
    until(() -> head().getType() == RecordType.ABORT);
    HeadsReply aborted = heads();

    takeovers.deliver();
    until(() -> holds(z3));

    assertThat(head().getPosition()).isEqualTo(aborted.getJobs(0).getHead().getPosition());
    assertThat(isConfirmed(aborted)).as("an Abort is confirmed").isFalse();
    assertThat(isConfirmed(heads())).isTrue();
  }

  @Test
  void theNoteThatAllowedATakeoverOutlastsItsZonesNextNote() {
    var _ = beginOffsiteLog();
    z1.operator.setStandbys(0, "z3").await();
    seconds(5);
    takeOverZ1();
    until(() -> holds(z3));

    network.heal();
    z1.operator.setStandbys(0, "z2").await();
    seconds(5);

    String note = heads().getConfirmation().getStandbyNotesOrThrow(1);
    assertThat(StandbyNote.unchecked(note).standbys()).containsExactly("z3");
  }

  private SimulatedOffsite beginOffsiteLog() {
    SimulatedOffsite offsite = sink.setUpOffsiteLog();
    sink.replaceLeader();
    seconds(3);
    return offsite;
  }

  private void takeOverZ1() {
    List.of("z2", "z3", SINK).forEach(site -> network.cut("z1", site));
    seconds(4);
    var order = OrderTakeoverRequest.newBuilder().setZone("z1");
    assertThat(call(Request.newBuilder().setOrderTakeover(order)).getOrderTakeover().hasAbsence())
        .isTrue();
  }

  private Head head() {
    return requireNonNull(sink.ledger().job(JOB)).getHead();
  }

  private HeadsReply heads() {
    var request = GetHeadsRequest.newBuilder().addJobs(JOB).setConfirm(true);
    return call(Request.newBuilder().setGetHeads(request)).getGetHeads();
  }

  private static boolean isConfirmed(HeadsReply reply) {
    return new HeadTree(reply.getJobsList())
            .confirmationOf(reply.getJobs(0).getHead().getHash(), reply.getConfirmation())
        != null;
  }

  private Reply call(Request.Builder request) {
    return new Call(world, sink, new Caller(SINK, Caller.Role.OPERATOR, "ada"), request.build())
        .await();
  }
}
