package custody.drill.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.Effect;
import custody.api.Limits;
import custody.client.worker.Job;
import custody.client.worker.Step;
import custody.lineage.Hashes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/**
 * Makes one payment a step, drawn from a hash of its whole state and the step's number, so a state
 * that is lost, stale, damaged or another job's shows in the ledger from then on.
 *
 * <p>The state is a version byte, the period in milliseconds (7 bytes), the last step's hash (8
 * bytes) and filler. To recompute a job's ledger, call {@link #step} from {@link #initialState}.
 */
public final class SettlementJob implements Job {
  public static final String KIND = "settlement";
  public static final int MIN_STATE_BYTES = 16;

  private static final byte VERSION = 1;
  private static final long MAX_STEP_MS = (1L << 56) - 1;
  private static final int HASH_OFFSET = 8;
  private static final int ACCOUNTS = 10_000;

  /** The state to create a job with. It is never smaller than {@link #MIN_STATE_BYTES}. */
  public static ByteString initialState(String job, int stateBytes, long stepMs) {
    if (stateBytes < 0 || stateBytes > Limits.STATE_BYTES) {
      throw new IllegalArgumentException(
          "a state cannot have %d bytes: use 0 to %d".formatted(stateBytes, Limits.STATE_BYTES));
    }
    if (stepMs < 1 || stepMs > MAX_STEP_MS) {
      throw new IllegalArgumentException(
          "a step cannot take %d ms: use 1 to %d".formatted(stepMs, MAX_STEP_MS));
    }
    long seed = Hashing.sha256().hashString(job, UTF_8).asLong();
    byte[] state = new byte[Math.max(stateBytes, MIN_STATE_BYTES)];
    new Random(seed).nextBytes(state);
    ByteBuffer.wrap(state).putLong(stepMs).putLong(seed).put(0, VERSION);
    return UnsafeByteOperations.unsafeWrap(state);
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Step.Continue step(ByteString state, long number) {
    if (state.size() < MIN_STATE_BYTES || state.byteAt(0) != VERSION) {
      throw new IllegalArgumentException(
          "not a settlement job's state: make it with SettlementJob.initialState");
    }
    byte[] next = state.toByteArray();
    var counter = ByteString.copyFrom(Longs.toByteArray(Long.reverseBytes(number)));
    ByteBuffer hash = Hashes.state(counter, state).asReadOnlyByteBuffer();
    long stamp = hash.getLong();
    long stepMs = ByteBuffer.wrap(next).putLong(HASH_OFFSET, stamp).getLong() & MAX_STEP_MS;
    Effect payment =
        Effect.newBuilder()
            .setPayer("a" + Math.floorMod(hash.getInt(), ACCOUNTS))
            .setPayee("b" + Math.floorMod(hash.getInt(), ACCOUNTS))
            .setAmount(1 + Math.floorMod(hash.getInt(), 1_000_000))
            .setCurrency("EUR")
            .setReference(HexFormat.of().toHexDigits(stamp))
            .build();
    // Jobs that are created together would otherwise pay together for ever.
    long delayMs = number == 1 ? 1 + Math.floorMod(hash.getLong(), stepMs) : stepMs;
    return new Step.Continue(
        List.of(payment), UnsafeByteOperations.unsafeWrap(next), Duration.ofMillis(delayMs));
  }
}
