package custody.cli.local;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.cli.Failure;
import custody.client.worker.Step;
import custody.drill.job.SettlementJob;
import java.util.List;

/** Compares a settlement job's payments with what its step function computes. */
public final class PaymentCheck {
  private PaymentCheck() {}

  /** Throws unless the payments are the job's first steps, each once and in order. */
  public static void check(ByteString initialState, List<Payment> payments) {
    var job = new SettlementJob();
    ByteString state = initialState;
    long number = 0;
    for (Payment payment : payments) {
      Step.Continue step = job.step(state, ++number);
      if (payment.getStep() != number || !payment.getEffectsList().equals(step.effects())) {
        throw Failure.failed(
            "payment %d of %s is not what the job computes", number, payment.getJob());
      }
      state = step.state();
    }
  }
}
