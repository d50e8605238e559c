package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import java.time.Duration;
import java.util.List;

/** Adds each step's number to its state and pays the sum, so step n pays n(n+1)/2 from zero. */
record Counter(Duration delay, long lastStep) implements Job {
  static final String KIND = "counter";

  static Counter every(long ms) {
    return new Counter(Duration.ofMillis(ms), Long.MAX_VALUE);
  }

  static long sumAfter(long step) {
    return step * (step + 1) / 2;
  }

  static ByteString stateAfter(long step) {
    return ByteString.copyFromUtf8(Long.toString(sumAfter(step)));
  }

  static List<Effect> pay(long amount) {
    return List.of(
        Effect.newBuilder()
            .setPayer("a")
            .setPayee("b")
            .setCurrency("EUR")
            .setAmount(amount)
            .build());
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Step step(ByteString state, long number) {
    long sum = Long.parseLong(state.toStringUtf8()) + number;
    return number == lastStep
        ? new Step.Finish(pay(sum))
        : new Step.Continue(pay(sum), ByteString.copyFromUtf8(Long.toString(sum)), delay);
  }
}
