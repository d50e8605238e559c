package custody.core.sink.restore;

import static custody.api.Refusal.Code.DATA_LOSS;
import static custody.api.Refusal.Code.DEADLINE_EXCEEDED;
import static custody.api.Written.Result.PAID;
import static custody.core.sink.PayingSink.step;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.ListPaymentsRequest;
import custody.api.Mark;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.core.sink.PayingSink;
import custody.knownbug.KnownBug;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard with {@code offsite=none} is restored with its processes' memory. */
final class SnapshotTest {
  @Test
  void aReaderThatGotALostStepHaltsItAndDoesNotGetThatAgain() {
    var sink = new PayingSink();
    sink.open("a");
    var _ = sink.write(step("a", 1, 0));
    Mark early = list(sink, Mark.getDefaultInstance()).getListPayments().getMark();
    PayingSink snapshot = sink.restarted();
    var _ = sink.write(step("a", 2, 0));
    Mark late = list(sink, early).getListPayments().getMark();
    snapshot.pass(50);
    assertThat(snapshot.write(step("a", 2, 0)).getResult()).isEqualTo(PAID);
    assertThat(list(snapshot, early).hasListPayments()).isTrue();

    assertThat(list(snapshot, late).hasRefusal()).isTrue();

    assertThat(snapshot.ledger.history().halted()).contains("the reader");
    assertThat(list(snapshot, early).getRefusal().getCode()).isEqualTo(DATA_LOSS);
    assertThat(list(sink, late).hasListPayments()).isTrue();
  }

  @Test
  void aShardThatHasHaltedDoesNotRefuseADescriptionThatItTakes() {
    var sink = new PayingSink();
    sink.open("a");
    PayingSink snapshot = sink.restarted();
    var _ = sink.write(step("a", 1, 0));
    snapshot.pass(50);
    var _ = list(snapshot, list(sink, Mark.getDefaultInstance()).getListPayments().getMark());
    var set = SetSiteRequest.newBuilder().setSite(snapshot.state.trust().sites().iterator().next());

    List<Reply> replies = snapshot.ask(Request.newBuilder().setSetSite(set));
    snapshot.settle();

    assertThat(replies.getFirst().getRefusal().getMessage()).contains("has halted");
    assertThat(replies.getFirst().getRefusal().getCode()).isEqualTo(DEADLINE_EXCEEDED);
  }

  @Test
  void aMarkThatItNeverGaveStopsOnlyThatReader() {
    var sink = new PayingSink();
    sink.open("a");
    var _ = sink.write(step("a", 1, 0));

    Reply reply = list(sink, Mark.newBuilder().setPosition(1000).build());

    assertThat(reply.getRefusal().getCode()).isEqualTo(DATA_LOSS);
    assertThat(list(sink, Mark.getDefaultInstance()).hasListPayments()).isTrue();
  }

  private static Reply list(PayingSink sink, Mark mark) {
    List<Reply> replies =
        sink.ask(
            Request.newBuilder().setListPayments(ListPaymentsRequest.newBuilder().setMark(mark)));
    sink.settle();
    return replies.getFirst();
  }

  @Test
  @KnownBug(value = "snapshot-skips-the-gate", failsWith = "the lost step")
  void itPaysNoStepAgain() {
    var sink = new PayingSink();
    sink.open("a");
    PayingSink snapshot = sink.restarted();
    assertThat(sink.write(step("a", 1, 0)).getResult()).isEqualTo(PAID);

    assertThat(snapshot.call(step("a", 1, 0)).getWrite().getResultsList())
        .as("the lost step")
        .noneMatch(written -> written.getResult() == PAID);
  }
}
