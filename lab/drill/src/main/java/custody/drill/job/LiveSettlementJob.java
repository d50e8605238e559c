package custody.drill.job;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.api.Limits;
import custody.client.worker.Instruction;
import custody.client.worker.LiveJob;
import custody.client.worker.Step;
import custody.client.worker.StepContext;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;

/**
 * The stand-in for jobs that take instructions. It makes a {@link Settlement}'s payments, and one
 * more for each instruction. That one's reference is the instruction, and its amount counts them.
 *
 * <p>A state is three numbers of 8 bytes, and then a settlement's state. They are the instructions
 * paid, the periods paid, and when the next period is due.
 */
public final class LiveSettlementJob implements LiveJob {
  public static final String KIND = "live-settlement";

  private static final int HEADER_BYTES = 24;
  private static final Effect INSTRUCTED =
      Effect.newBuilder().setPayer("sender").setPayee("b").setCurrency("EUR").build();

  public static ByteString initialState(ByteString ofSettlement) {
    return state(0, 0, 0, ofSettlement);
  }

  public static boolean paysAnInstruction(Effect effect) {
    return effect.getPayer().equals(INSTRUCTED.getPayer());
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Step.Await step(ByteString state, StepContext context) {
    ByteBuffer header = state.substring(0, HEADER_BYTES).asReadOnlyByteBuffer();
    long instructions = header.getLong();
    long periods = header.getLong();
    long dueMs = periods == 0 ? context.time().toEpochMilli() : header.getLong();
    ByteString settlement = state.substring(HEADER_BYTES);
    var effects = new ArrayList<Effect>();
    for (Instruction each : context.instructions()) {
      if (each.answer().isPresent()) {
        continue;
      }
      effects.add(
          INSTRUCTED.toBuilder()
              .setAmount(++instructions)
              .setReference(each.body().toStringUtf8())
              .build());
    }
    if (context.time().toEpochMilli() >= dueMs && effects.size() < Limits.BATCH_INSTRUCTIONS) {
      Step.Continue period = Settlement.step(settlement, ++periods);
      effects.addAll(period.effects());
      settlement = period.state();
      dueMs += period.delay().toMillis();
    }
    return new Step.Await(
        effects, state(instructions, periods, dueMs, settlement), Instant.ofEpochMilli(dueMs));
  }

  private static ByteString state(
      long instructions, long periods, long dueMs, ByteString settlement) {
    var header =
        ByteBuffer.allocate(HEADER_BYTES).putLong(instructions).putLong(periods).putLong(dueMs);
    return ByteString.copyFrom(header.array()).concat(settlement);
  }
}
