package custody.core.sink;

import static custody.core.sink.PayingSink.ZONE;
import static custody.core.sink.PayingSink.request;
import static custody.core.sink.PayingSink.step;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.SinkJob;
import custody.api.StepInput;
import custody.api.Write;
import custody.api.Written;
import custody.core.Committed;
import custody.core.Format;
import custody.core.MemoryStore;
import custody.core.log.Command;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Until a shard is finalized, it applies each entry as a replica of 0.4.1 does. */
final class Format6Test {
  private final Ledger ledger = new Ledger(new MemoryStore());
  private final SinkState state = new SinkState(Shard.WHOLE, ledger);

  Format6Test() {
    apply(Command.newBuilder().setStartMarks(ByteString.copyFromUtf8("key")));
    var head = Head.newBuilder().setType(RecordType.CREATE).setEpoch(1).setZone(ZONE);
    ledger.putJob(SinkJob.newBuilder().setJob("a").setHead(head).build());
  }

  @Test
  void aLoggedWriteIsPaidWhateverItSaysOfVersionsAndInputs() {
    for (Write.Builder write :
        List.of(
            step("a", 1, 0).setVersion(2),
            step("a", 2, 0).setAsksVersions(true),
            step("a", 3, 0).setInput(StepInput.newBuilder().setConsumed(5)))) {
      Command.Builder command = SinkRequests.command(ZONE, request(write));
      command.getSinkCallBuilder().setCalendarMs(1000).setAnchorMs(1000);

      assertThat(apply(command).getWrite().getResults(0).getResult())
          .isEqualTo(Written.Result.PAID);
    }
    assertThat(ledger.find("a").isLive()).isFalse();
  }

  @Test
  void declaringAZoneLostGetsAMark() {
    long decided = ledger.history().lastDecided();

    apply(Command.newBuilder().setDeclareLost("z09"));

    assertThat(ledger.history().lastDecided()).isGreaterThan(decided);
  }

  @Test
  void theOutboxCountsNoRecords() {
    var _ = ledger.addRecordHash("a", 0, PayingSink.hash("create"), 0);

    apply(Command.newBuilder().setUseOffsiteLog(ByteString.copyFromUtf8("log")));

    assertThat(ledger.outbox().shipped().getRecords()).isZero();
    assertThat(ledger.outbox().get(ledger.history().position()).getRecords()).isZero();
  }

  @CanIgnoreReturnValue
  private Reply.Builder apply(Command.Builder command) {
    var entry = Committed.entry(new Format(6), 1000, List.of(command.build()));
    return state.apply(new Committed(entry)).getFirst();
  }
}
