package custody.core.sink.live;

import static custody.core.sink.PayingSink.START_MS;
import static custody.core.sink.PayingSink.ZONE;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.EncryptedInstruction;
import custody.api.Head;
import custody.api.LiveState;
import custody.api.RecordType;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Format;
import custody.core.KnownSites;
import custody.core.MemoryStore;
import custody.core.log.ShardNote;
import custody.core.log.SinkCall;
import custody.core.sink.Ledger;
import custody.core.sink.PayingSink;
import java.util.List;
import org.junit.jupiter.api.Test;

final class InstructionsTest {
  private static final long SET_BACK_MS = 600_000;

  @Test
  void aDateThatWasSetBackInFormat4BringsNoCutOffForward() {
    var ledger = new Ledger(new MemoryStore());
    ShardNote note = ShardNote.newBuilder().setOffsetMs(-SET_BACK_MS).build();
    ledger.setBack().onFormat(Format.V4, Format.NEWEST, note);
    ledger.putTotals(SinkInfo.newBuilder().setFormat(Format.NEWEST.number()).build());
    ledger.putJob(
        SinkJob.newBuilder()
            .setJob("a")
            .setHead(Head.newBuilder().setType(RecordType.CREATE).setEpoch(1).setZone(ZONE))
            .setLastStep(1)
            .setLive(LiveState.newBuilder().setUntilMs(START_MS))
            .setDueMs(START_MS + 2000)
            .build());
    // The date has passed the cut-off, but the wait for it has yet to be counted.
    var call = SinkCall.newBuilder().setSite(ZONE).setCalendarMs(START_MS + 1000);
    call.setOffsetMs(-SET_BACK_MS)
        .getRequestBuilder()
        .getAddInstructionsBuilder()
        .addAdditionsBuilder()
        .setJob("a")
        .addInstructions(EncryptedInstruction.newBuilder().setKeyHash(PayingSink.hash("key")));

    var _ = new Instructions(ledger, new KnownSites(List.of(), _ -> {})).apply(call.build());

    assertThat(ledger.find("a").live().getNewestMs()).isEqualTo(START_MS - 1);
  }
}
