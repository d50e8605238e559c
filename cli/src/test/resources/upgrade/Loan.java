import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.time.Duration;
import java.util.List;

/** Its state is "INSTALMENTS_LEFT DELAY_MS". Each step pays the number that were left. */
public final class Loan implements Job {
  @Override
  public String kind() {
    return "loan";
  }

  @Override
  public Step step(ByteString state, long number) {
    String[] terms = state.toStringUtf8().split(" ");
    long left = Long.parseLong(terms[0]);
    var payment = Effect.newBuilder().setPayer("a").setPayee("b").setCurrency("EUR");
    List<Effect> effects = List.of(payment.setAmount(left).build());
    return left == 1
        ? new Step.Finish(effects)
        : new Step.Continue(
            effects,
            ByteString.copyFromUtf8((left - 1) + " " + terms[1]),
            Duration.ofMillis(Long.parseLong(terms[1])));
  }
}
