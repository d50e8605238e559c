package outside;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import custody.api.Effect;
import custody.client.worker.Job;
import custody.client.worker.Step;
import java.time.Duration;
import java.util.List;

/** Pays the hash of its whole state, so the ledger shows any state that was not the right one. */
public final class HashChain implements Job {
  private static final int SHORT_LIVED_BYTES = 64;
  private static final int LAST_STEP = 6;

  @Override
  public String kind() {
    return "hash-chain";
  }

  @Override
  public Step step(ByteString state, long number) {
    return step(state, number, number);
  }

  Step step(ByteString state, long number, long amount) {
    HashCode hash = Hashing.sha256().hashBytes(state.toByteArray());
    Effect payment =
        Effect.newBuilder().setPayer("a").setPayee("b").setAmount(amount).setCurrency("EUR").setReference("" + hash).build();
    if (state.size() == SHORT_LIVED_BYTES && number == LAST_STEP) {
      return new Step.Finish(List.of(payment));
    }
    ByteString next = ByteString.copyFrom(hash.asBytes()).concat(state.substring(32));
    return new Step.Continue(List.of(payment), next, Duration.ofSeconds(2));
  }
}
