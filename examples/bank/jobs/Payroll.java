package example;

import com.google.protobuf.ByteString;
import custody.api.BankAnswer;
import custody.api.Effect;
import custody.client.worker.Instruction;
import custody.client.worker.LiveJob;
import custody.client.worker.Step;
import custody.client.worker.StepContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Pays two people in each period until it is told to stop, and notes each rejection that it hears.
 * Its state is the period in milliseconds, when it pays next, how many payments it has made, and
 * the ids of those that were rejected. A first state is "1000 0 0".
 */
public final class Payroll implements LiveJob {
  private static final long NEVER = Long.MAX_VALUE;

  @Override
  public String kind() {
    return "payroll";
  }

  @Override
  public Step step(ByteString state, StepContext context) {
    var fields = new ArrayList<>(List.of(state.toStringUtf8().split(" ")));
    long dueMs = Long.parseLong(fields.get(1));
    long paid = Long.parseLong(fields.get(2));
    for (Instruction instruction : context.instructions()) {
      instruction.answer().filter(BankAnswer::getRejected).ifPresent(it -> fields.add(it.getId()));
      if (instruction.body().toStringUtf8().equals("stop")) {
        dueMs = NEVER;
      }
    }
    var payments = new ArrayList<Effect>();
    if (context.time().toEpochMilli() >= dueMs) {
      for (String payee : List.of("ada", "bob")) {
        String id = context.paymentId(payments.size() + 1);
        payments.add(
            Effect.newBuilder()
                .setPayer(context.job())
                .setPayee(payee)
                .setAmount(100)
                .setCurrency("EUR")
                .setReference("wage #" + ++paid + " as " + id)
                .build());
      }
      dueMs = context.time().toEpochMilli() + Long.parseLong(fields.get(0));
    }
    fields.set(1, Long.toString(dueMs));
    fields.set(2, Long.toString(paid));
    return new Step.Await(
        payments, ByteString.copyFromUtf8(String.join(" ", fields)), Instant.ofEpochMilli(dueMs));
  }

  /** The ids of the rejections that it has heard, in order. */
  @Override
  public String query(ByteString state, String question) {
    List<String> fields = List.of(state.toStringUtf8().split(" "));
    return String.join("\n", fields.subList(3, fields.size()));
  }
}
