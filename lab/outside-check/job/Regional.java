package outside;

import com.google.protobuf.ByteString;
import custody.client.worker.Job;
import custody.client.worker.Step;

/** A {@link HashChain} of a kind that only one zone's workers have. */
public final class Regional implements Job {
  @Override
  public String kind() {
    return "only-in-" + System.getenv("OUTSIDE_CHECK_SITE");
  }

  @Override
  public Step step(ByteString state, long number) {
    return new HashChain().step(state, number);
  }
}
