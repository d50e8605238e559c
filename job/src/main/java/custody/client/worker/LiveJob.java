package custody.client.worker;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.NullMarked;

/**
 * A kind of job whose steps read the time and take instructions. The sink records both with each
 * payment, so a step that is computed again sees the same ones.
 */
@NullMarked
public interface LiveJob extends Job {
  /**
   * Computes one step. No later step sees these instructions, so keep what you need of them in the
   * state. Do not throw for a bad instruction: the job would fail, and meet it again when retried.
   *
   * @throws Exception to fail this job, which harms no other
   */
  Step step(ByteString state, StepContext context) throws Exception;

  /** Custody never calls this on a live job. */
  @Override
  default Step step(ByteString state, long number) throws Exception {
    throw new UnsupportedOperationException("a live job's step needs a StepContext");
  }
}
