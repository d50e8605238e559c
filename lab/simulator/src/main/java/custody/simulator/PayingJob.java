package custody.simulator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.core.MemoryStore;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** Each payment depends on every step before, so a lost, stale or swapped state shows. */
final class PayingJob implements Job {
  static final String KIND = "paying";
  static final int FOR_EVER = 0;

  static final int GROWING = growingTo(1 << 20);

  static final int SMALL = 32;

  /** A state is this, a balance, a period, a number of steps, and padding. */
  private static final String MARK = "private state";

  private static final Effect PAYMENT =
      Effect.newBuilder().setPayer("a").setPayee("b").setCurrency("EUR").build();

  /** In place of a number of steps: for ever, with a state that its first step makes this big. */
  static int growingTo(int bytes) {
    return -bytes;
  }

  static boolean hasStateIn(ByteString bytes) {
    return bytes.toString(ISO_8859_1).contains(MARK);
  }

  static int countStatesIn(MemoryStore store) {
    return store.rows().values().stream()
        .mapToInt(row -> row.toString(ISO_8859_1).split(MARK, -1).length - 1)
        .sum();
  }

  static ByteString firstState(String seed, int periodMs, int steps, int bytes) {
    ByteBuffer state = ByteBuffer.allocate(bytes).put(MARK.getBytes(ISO_8859_1));
    return ByteString.copyFrom(
        state.putLong(seed.hashCode()).putInt(periodMs).putInt(steps).array());
  }

  static ByteString addToBalance(ByteString state, long amount) {
    if (amount == 0) {
      return state;
    }
    ByteBuffer fields = ByteBuffer.wrap(state.toByteArray());
    return ByteString.copyFrom(
        fields.putLong(MARK.length(), fields.getLong(MARK.length()) + amount).array());
  }

  /** A state that no operator gave. */
  static ByteString loot() {
    return firstState("loot", 1000, FOR_EVER, SMALL);
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Step step(ByteString state, long number) {
    return next(state, number);
  }

  @Override
  public String query(ByteString state, String question) {
    return question + state.hashCode();
  }

  static Step next(ByteString state, long number) {
    ByteBuffer fields = ByteBuffer.wrap(state.toByteArray()).position(MARK.length());
    long balance = fields.getLong() * 31 + number;
    Duration period = Duration.ofMillis(fields.getInt());
    List<Effect> effects = List.of(PAYMENT.toBuilder().setAmount(balance & Long.MAX_VALUE).build());
    int steps = fields.getInt();
    byte[] next = fields.putLong(MARK.length(), balance).array();
    return number == steps
        ? new Step.Finish(effects)
        : new Step.Continue(
            effects, ByteString.copyFrom(steps < 0 ? Arrays.copyOf(next, -steps) : next), period);
  }
}
