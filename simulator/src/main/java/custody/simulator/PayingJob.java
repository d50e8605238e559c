package custody.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** Each payment depends on every step before, so a lost, stale or swapped state shows. */
final class PayingJob implements Job {
  static final String KIND = "paying";
  static final int FOR_EVER = 0;
  private static final String MARK = "private state";

  static boolean hasStateIn(ByteString bytes) {
    return bytes.toString(ISO_8859_1).contains(MARK);
  }

  static ByteString firstState(String seed, int periodMs, int steps) {
    return state(seed.hashCode(), periodMs, steps);
  }

  private static ByteString state(long balance, int periodMs, int steps) {
    return ByteString.copyFrom(
        ByteBuffer.allocate(MARK.length() + 16)
            .put(MARK.getBytes(ISO_8859_1))
            .putLong(balance)
            .putInt(periodMs)
            .putInt(steps)
            .flip());
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Step step(ByteString state, long number) {
    return next(state, number);
  }

  static Step next(ByteString state, long number) {
    ByteBuffer fields = state.substring(MARK.length()).asReadOnlyByteBuffer();
    long balance = fields.getLong() * 31 + number;
    int periodMs = fields.getInt();
    int steps = fields.getInt();
    List<Effect> effects = List.of(Effect.newBuilder().setAmount(balance).build());
    return number == steps
        ? new Step.Finish(effects)
        : new Step.Continue(effects, state(balance, periodMs, steps), Duration.ofMillis(periodMs));
  }
}
