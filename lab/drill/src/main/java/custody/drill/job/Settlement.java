package custody.drill.job;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.Effect;
import custody.api.Limits;
import custody.client.worker.Step;
import custody.lineage.Hashes;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * The terms of a stand-in job, and its steps. Each step makes one payment, drawn from a hash of the
 * whole state and the step's number. So a state that is lost, stale, damaged or another job's shows
 * in the ledger from then on.
 *
 * <p>A state is a version byte, the period in milliseconds (7 bytes), the last step's hash (8
 * bytes) and random filler. Version 2 has the first delay (8 bytes) and the number of bytes that a
 * step rewrites (8) before the filler. Only jobs that need those use it.
 *
 * <p>Older releases' workers run this class too, from the jar of {@link PortableJob}. So it may use
 * nothing that 0.3.0 lacks.
 *
 * @param stateBytes raised to the size of the fields above, if it is less
 * @param firstDelayMs from the first step to the second; 0 for a part of {@code stepMs} that the
 *     job's id decides
 * @param churn the share of the state that each step rewrites, in one piece at a random place
 */
public record Settlement(int stateBytes, long stepMs, long firstDelayMs, double churn) {
  static final int PLAIN_HEADER_BYTES = 16;

  private static final int FULL_HEADER_BYTES = 32;
  private static final byte PLAIN = 1;
  private static final byte FULL = 2;
  private static final long MAX_STEP_MS = (1L << 56) - 1;
  private static final int HASH_OFFSET = 8;
  private static final int FIRST_DELAY_OFFSET = 16;
  private static final int CHURN_OFFSET = 24;
  private static final int ACCOUNTS = 10_000;

  public Settlement {
    checkArgument(
        stateBytes >= 0 && stateBytes <= Limits.STATE_BYTES,
        "a state cannot have %s bytes: use 0 to %s",
        stateBytes,
        Limits.STATE_BYTES);
    checkArgument(
        stepMs >= 1 && stepMs <= MAX_STEP_MS,
        "a step cannot take %s ms: use 1 to %s",
        stepMs,
        MAX_STEP_MS);
    checkArgument(firstDelayMs >= 0, "the first delay is negative");
    checkArgument(churn >= 0 && churn <= 1, "churn must be from 0 to 1");
    stateBytes = Math.max(stateBytes, headerBytes(version(firstDelayMs, churn)));
  }

  private static byte version(long firstDelayMs, double churn) {
    return firstDelayMs == 0 && churn == 0 ? PLAIN : FULL;
  }

  private static int headerBytes(byte version) {
    return version == PLAIN ? PLAIN_HEADER_BYTES : FULL_HEADER_BYTES;
  }

  /** The state to create a job with. To recompute its ledger, call {@link #step} from here. */
  public ByteString initialState(String job) {
    long seed = Hashing.sha256().hashString(job, UTF_8).asLong();
    byte[] state = new byte[stateBytes];
    new Random(seed).nextBytes(state);
    byte version = version(firstDelayMs, churn);
    var header = ByteBuffer.wrap(state).putLong(stepMs).putLong(seed).put(0, version);
    if (version == FULL) {
      header.putLong(firstDelayMs);
      header.putLong(Math.min(stateBytes - FULL_HEADER_BYTES, Math.round(churn * stateBytes)));
    }
    return UnsafeByteOperations.unsafeWrap(state);
  }

  public static Step.Continue step(ByteString state, long number) {
    byte version = state.isEmpty() ? 0 : state.byteAt(0);
    checkArgument(
        (version == PLAIN || version == FULL) && state.size() >= headerBytes(version),
        "not a settlement job's state: make it with SettlementJob.initialState");
    var counter = ByteString.copyFrom(Longs.toByteArray(Long.reverseBytes(number)));
    ByteBuffer hash = Hashes.state(counter, state).asReadOnlyByteBuffer();
    long stamp = hash.getLong();
    ByteBuffer next = ByteBuffer.wrap(state.toByteArray()).putLong(HASH_OFFSET, stamp);
    Effect payment =
        Effect.newBuilder()
            .setPayer("a" + Math.floorMod(hash.getInt(), ACCOUNTS))
            .setPayee("b" + Math.floorMod(hash.getInt(), ACCOUNTS))
            .setAmount(1 + Math.floorMod(hash.getInt(), 1_000_000))
            .setCurrency("EUR")
            .setReference(HexFormat.of().toHexDigits(stamp))
            .build();
    long delayMs = next.getLong(0) & MAX_STEP_MS;
    if (number == 1) {
      long givenMs = version == FULL ? next.getLong(FIRST_DELAY_OFFSET) : 0;
      // Jobs that are created together would otherwise pay together for ever.
      delayMs = givenMs > 0 ? givenMs : 1 + Math.floorMod(hash.getLong(), delayMs);
    }
    if (version == FULL) {
      rewriteFiller(next, stamp);
    }
    return new Step.Continue(
        List.of(payment),
        UnsafeByteOperations.unsafeWrap(next.array()),
        Duration.ofMillis(delayMs));
  }

  private static void rewriteFiller(ByteBuffer state, long seed) {
    var random = new SplittableRandom(seed);
    byte[] piece = new byte[(int) state.getLong(CHURN_OFFSET)];
    random.nextBytes(piece);
    state.put(random.nextInt(FULL_HEADER_BYTES, state.limit() - piece.length + 1), piece);
  }
}
