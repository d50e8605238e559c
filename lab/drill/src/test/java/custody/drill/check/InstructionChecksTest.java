package custody.drill.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.client.worker.Instruction;
import custody.client.worker.StepContext;
import custody.drill.job.LiveSettlementJob;
import custody.drill.job.SettlementJob;
import custody.drill.record.Call;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstructionChecksTest {
  /** The calls of b and c overlap, and d is never answered. */
  private static final List<Call> CALLS =
      List.of(call("a", 1, 2), call("b", 3, 6), call("b", 3, 7), call("c", 4, 5), call("d", 1, 0));

  @ParameterizedTest
  @CsvSource({"abc,0,0,0", "acbd,0,0,0", "abcb,1,0,0", "abcx,1,0,0", "ac,0,1,0", "bac,0,0,1"})
  void findsWhatIsWrongWithALedger(String keysPaid, int doubled, int lost, int reordered) {
    var findings = new Findings();
    var checks = new InstructionChecks(findings);

    checks.check(
        "job", CALLS, keysPaid.chars().mapToObj(InstructionChecksTest::payment).toList(), 0);

    Report.Instructions report = Objects.requireNonNull(checks.report());
    assertThat(report)
        .isEqualTo(
            new Report.Instructions(3, 3L - lost, doubled, lost, reordered, 1, report.waitMs()));
    assertThat(findings.violations()).hasSize(doubled + lost + reordered);
  }

  private static Call call(String key, long sentUs, long heardUs) {
    var call = Call.newBuilder().setSentUs(sentUs).setHeardUs(heardUs);
    call.getRequestBuilder().getSendToJobBuilder().addInstructionsBuilder().setKey(key);
    if (heardUs > 0) {
      call.getReplyBuilder().getSendToJobBuilder().addAcceptedBuilder().setNumber(1);
    }
    return call.build();
  }

  private static Payment payment(int key) {
    var instruction =
        new Instruction(1, Instant.EPOCH, ByteString.copyFromUtf8(Character.toString(key)));
    ByteString state = LiveSettlementJob.initialState(SettlementJob.initialState("job", 0, 1000));
    var step =
        new LiveSettlementJob()
            .step(state, new StepContext("job", "TAG", 1, Instant.EPOCH, List.of(instruction)));
    return Payment.newBuilder().addAllEffects(step.effects()).build();
  }
}
