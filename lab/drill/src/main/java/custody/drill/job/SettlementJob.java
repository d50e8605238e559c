package custody.drill.job;

import com.google.protobuf.ByteString;
import custody.client.worker.Job;
import custody.client.worker.Step;

/** The job that {@code worker --stand-in} runs. {@link Settlement} says what it does. */
public final class SettlementJob implements Job {
  public static final String KIND = "settlement";
  public static final int MIN_STATE_BYTES = Settlement.PLAIN_HEADER_BYTES;

  /** The state to create a job with. It is never smaller than {@link #MIN_STATE_BYTES}. */
  public static ByteString initialState(String job, int stateBytes, long stepMs) {
    return new Settlement(stateBytes, stepMs, /* firstDelayMs= */ 0, /* churn= */ 0)
        .initialState(job);
  }

  @Override
  public String kind() {
    return KIND;
  }

  @Override
  public Step.Continue step(ByteString state, long number) {
    return Settlement.step(state, number);
  }
}
