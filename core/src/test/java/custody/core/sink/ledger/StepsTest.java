package custody.core.sink.ledger;

import static custody.api.Written.Result.CONFLICT;
import static custody.api.Written.Result.INVALID;
import static custody.api.Written.Result.NOT_YET;
import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.REPEATED;
import static custody.api.Written.Result.STALE;
import static custody.core.sink.PayingSink.DAY_MS;
import static custody.core.sink.PayingSink.START_MS;
import static custody.core.sink.PayingSink.effect;
import static custody.core.sink.PayingSink.hash;
import static custody.core.sink.PayingSink.step;
import static custody.core.sink.PayingSink.unhashed;
import static custody.core.sink.time.DueTimesTest.results;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Payment;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Write;
import custody.api.Written;
import custody.core.Committed;
import custody.core.log.Entry;
import custody.core.sink.PayingSink;
import custody.core.sink.SinkRequests;
import custody.lineage.Receipts;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

final class StepsTest {
  private final PayingSink sink = new PayingSink();

  @BeforeEach
  void open() {
    sink.open("a", "b", "c");
  }

  @Test
  void aReplayInALaterEpochGetsTheSameReceiptAndIsNotLogged() {
    Written paid = sink.write(step("a", 1, DAY_MS));
    assertThat(paid.getReceipt())
        .isEqualTo(Receipts.of("a", 1, hash("after 1"), START_MS + DAY_MS, false));
    sink.setHead("a", RecordType.REASSIGN, 2);
    sink.log.clear();
    assertThat(sink.write(step("a", 1, DAY_MS).setEpoch(2)))
        .isEqualTo(paid.toBuilder().setResult(REPEATED).build());
    assertThat(sink.log).isEmpty();
  }

  @Test
  void aRepeatIsNotConfirmedUntilTheLeaderIsKnownToLead() {
    sink.write(step("a", 1, 0));
    List<Reply> replies = sink.send(step("a", 1, 0));
    assertThat(replies).isEmpty();
    sink.settle();
    assertThat(results(replies.getFirst())).containsExactly(REPEATED);
  }

  @Test
  void aReplayThatDiffersInAnyWayConflicts() {
    sink.write(step("a", 1, 0));
    Reply reply =
        sink.call(
            step("a", 1, 0).setStateHash(hash("another")),
            step("a", 1, 0).setEffects(0, effect(2)),
            step("a", 1, 0).setFinishes(true));
    assertThat(results(reply)).containsExactly(CONFLICT, CONFLICT, CONFLICT);
    assertThat(reply.getWrite().getResultsList()).allMatch(each -> each.getReceipt().isEmpty());
  }

  @Test
  void aLongReplayFindsTheOneStepThatDiffers() {
    Write.Builder[] writes =
        LongStream.rangeClosed(1, 200).mapToObj(n -> step("a", n, 0)).toArray(Write.Builder[]::new);
    Stream.of(writes).forEach(sink::write);
    writes[129].setStateHash(hash("another"));
    List<Written.Result> results = results(sink.call(writes));
    assertThat(results.get(129)).isEqualTo(CONFLICT);
    assertThat(results).filteredOn(REPEATED::equals).hasSize(199);
  }

  @Test
  void aLoggedStepWithNoHashInAnEpochThatIsNotYetOpenStillCountsAsStale() {
    sink.payUnhashed("unknown", 1);

    assertThat(sink.ledger.totals().getPayments()).isZero();
    assertThat(sink.ledger.totals().getStaleRejected()).isEqualTo(1);
  }

  @Test
  void aStepWithNoHashIsComparedByItsEffects() {
    sink.payUnhashed("a", 1);
    assertThat(results(sink.call(step("a", 1, 0), step("a", 1, 0).setEffects(0, effect(2)))))
        .containsExactly(REPEATED, CONFLICT);
  }

  @Test
  void nothingFollowsAFinalStep() {
    sink.write(step("a", 1, 0).setFinishes(true));
    assertThat(sink.write(step("a", 2, 0)).getResult()).isEqualTo(INVALID);
  }

  @Test
  void onlyAnEpochThatMayStillOpenHearsNotYet() {
    sink.setHead("a", RecordType.SEAL, 1);
    sink.setHead("b", RecordType.RETIRE, 1);
    Reply reply =
        sink.call(
            step("a", 1, 0),
            step("a", 1, 0).setEpoch(2),
            step("b", 1, 0).setEpoch(2),
            step("c", 1, 0).setOpening(hash("a fork")),
            step("unknown", 1, 0));
    assertThat(results(reply)).containsExactly(STALE, NOT_YET, STALE, STALE, NOT_YET);
    sink.setHead("a", RecordType.RETURN, 2);
    assertThat(sink.write(step("a", 1, 0).setEpoch(2)).getResult()).isEqualTo(PAID);
  }

  static Stream<Effect.Builder> badEffects() {
    return Stream.of(
        effect(-1),
        effect(Long.MIN_VALUE),
        effect(1).clearPayer(),
        effect(1).setPayee(" "),
        effect(1).clearCurrency(),
        effect(1).setReference("a\0b"),
        effect(1).setReference("x".repeat(64 << 10)));
  }

  @ParameterizedTest
  @MethodSource("badEffects")
  void aBadEffectFailsItsOwnStepAndNoOther(Effect.Builder bad) {
    Reply reply = sink.call(step("a", 1, 0).addEffects(bad), step("b", 1, 0));
    assertThat(results(reply)).containsExactly(INVALID, PAID);
    assertThat(reply.getWrite().getResults(0).getProblem()).startsWith("made ");
    assertThat(sink.ledger.totals().getPayments()).isEqualTo(1);
  }

  @Test
  void aBadEffectIsNotPaidBehindAGoodStep() {
    assertThat(results(sink.call(step("a", 1, 0), step("a", 2, 0).addEffects(effect(-1)))))
        .containsExactly(PAID, INVALID);
  }

  @Test
  void aHashOfAnotherLengthIsInvalid() {
    Written written = sink.write(step("a", 1, 0).setStateHash(ByteString.copyFromUtf8("short")));
    assertThat(written.getResult()).isEqualTo(INVALID);
  }

  @Test
  void anEntryOfFormat1PaysWhatItPaidThen() {
    var writes =
        PayingSink.request(
            step("a", 1, DAY_MS).setFinishes(true), unhashed("a", 2).setEffects(0, effect(-5)));
    var entry = Entry.newBuilder().setFormat(1).setTimeMs(1234);
    entry.addCommands(SinkRequests.command(PayingSink.ZONE, writes));
    var _ = sink.state.apply(new Committed(entry.build()));
    var first = Payment.newBuilder().setJob("a").setEpoch(1).setZone("z01").setWorker("w");
    first.setStep(1).setSequence(1).setTimeMs(1234).addEffects(effect(1));
    assertThat(sink.payment("a", 1)).isEqualTo(first.build());
    assertThat(sink.payment("a", 2).getEffects(0).getAmount()).isEqualTo(-5);
    assertThat(sink.write(step("a", 2, 0).setEffects(0, effect(-5))).getResult())
        .isEqualTo(REPEATED);
  }
}
