package custody.cli.local;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.client.worker.Step;
import custody.drill.job.SettlementJob;
import java.util.List;
import org.junit.jupiter.api.Test;

class PaymentCheckTest {
  private static final ByteString STATE = SettlementJob.initialState("a", 32, 1000);

  private final Step.Continue first = new SettlementJob().step(STATE, 1);
  private final Payment one = payment(1, first);
  private final Payment two = payment(2, new SettlementJob().step(first.state(), 2));

  @Test
  void noticesADoubledLostOrWrongPayment() {
    PaymentCheck.check(STATE, List.of(one, two));

    Payment fromStaleState = payment(2, new SettlementJob().step(STATE, 2));
    for (List<Payment> ledger :
        List.of(List.of(one, one, two), List.of(two), List.of(one, fromStaleState))) {
      assertThatThrownBy(() -> PaymentCheck.check(STATE, ledger))
          .hasMessageContaining("not what the job computes");
    }
  }

  private static Payment payment(long number, Step.Continue step) {
    return Payment.newBuilder().setJob("a").setStep(number).addAllEffects(step.effects()).build();
  }
}
