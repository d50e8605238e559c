package custody.core.sink.ledger;

import static custody.api.Written.Result.CONFLICT;
import static custody.api.Written.Result.REPEATED;
import static custody.api.Written.Result.STALE;
import static custody.core.sink.PayingSink.effect;
import static custody.core.sink.PayingSink.hash;
import static custody.core.sink.PayingSink.step;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Payment;
import custody.api.RecordType;
import custody.api.Write;
import custody.api.Written;
import custody.core.sink.PayingSink;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A replay that is confirmed from memory gets the answer that the ledger would give. */
final class FingerprintsTest {
  private final PayingSink sink = new PayingSink();

  private static Write.Builder paid() {
    return step("job", 1, 60_000).addEffects(effect(2));
  }

  @BeforeEach
  void pay() {
    sink.open("job");
    var _ = sink.write(paid());
  }

  @Test
  void anExactRepeatNeedsNoRead() {
    PayingSink restarted = sink.restarted();
    assertThat(fromMemory(sink)).isNotNull();
    assertThat(fromMemory(restarted)).isNull();

    Written fromLedger = restarted.write(paid());
    assertThat(fromLedger.getResult()).isEqualTo(REPEATED);
    assertThat(sink.write(paid()).toBuilder().clearWaitMs().build())
        .isEqualTo(fromLedger.toBuilder().clearWaitMs().build());
  }

  @Test
  void anyDifferenceIsAConflict() {
    List<Write.Builder> others =
        List.of(
            paid().setStateHash(hash("other")),
            paid().setFinishes(true),
            paid().removeEffects(1),
            paid().addEffects(effect(2)),
            paid().setEffects(1, effect(2).setPayee("c")),
            paid().setEffects(0, effect(2)).setEffects(1, effect(1)));
    assertThat(others).allMatch(other -> sink.write(other).getResult() == CONFLICT);
  }

  @Test
  void aStaleWriterNeverHearsThatItWasRight() {
    LedgerJob job = sink.ledger.find("job");
    long fingerprint = job.lastFingerprint;
    sink.setHead("job", RecordType.REASSIGN, 2);
    job.lastFingerprint = fingerprint;
    assertThat(sink.write(paid()).getResult()).isEqualTo(STALE);
  }

  private static @Nullable Payment fromMemory(PayingSink at) {
    return at.state.steps().recall(at.ledger.find("job"), paid().build());
  }
}
