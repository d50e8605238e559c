package outside;

import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.time.Duration;
import java.util.Collections;
import java.util.List;

/** Fails in the way that its state names. With any other state it is a {@link HashChain}. */
public final class Misbehaving implements Job {
  private static final ByteString FICKLE = ByteString.copyFromUtf8("fickle");

  @Override
  public String kind() {
    return "misbehaving";
  }

  @Override
  public Step step(ByteString state, long number) {
    return switch (state.toStringUtf8()) {
      case "throw" -> throw new IllegalStateException("misbehaving on purpose");
      case "hang" -> hang();
      case "random" -> new Step.Finish(List.of(payment(System.nanoTime())));
      case "too many effects" -> new Step.Finish(Collections.nCopies(1001, payment(1)));
      default -> state.endsWith(FICKLE) ? fickle(state, number) : new HashChain().step(state, number);
    };
  }

  /** Deterministic within one process, so only a replay in another can tell. */
  private static Step fickle(ByteString state, long number) {
    return new HashChain().step(state, number, ProcessHandle.current().pid());
  }

  private static Effect payment(long amount) {
    return Effect.newBuilder().setPayer("a").setPayee("b").setAmount(amount).setCurrency("EUR").build();
  }

  private static Step hang() {
    try {
      Thread.sleep(Duration.ofDays(1));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    throw new IllegalStateException("woke from misbehaving on purpose");
  }
}
