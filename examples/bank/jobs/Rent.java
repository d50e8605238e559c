package example;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.time.Duration;
import java.util.List;

/**
 * Pays once in each period. It takes no instructions, so the sink keeps its rejections for an
 * operator. Its state is the period in milliseconds.
 */
public final class Rent implements Job {
  @Override
  public String kind() {
    return "rent";
  }

  @Override
  public Step step(ByteString state, long number) {
    var payment =
        Effect.newBuilder()
            .setPayer("tenant")
            .setPayee("landlord")
            .setAmount(500)
            .setCurrency("EUR")
            .setReference("rent #" + number);
    Duration period = Duration.ofMillis(Long.parseLong(state.toStringUtf8()));
    return new Step.Continue(List.of(payment.build()), state, period);
  }
}
