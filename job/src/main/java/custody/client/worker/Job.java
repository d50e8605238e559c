package custody.client.worker;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.NullMarked;

/**
 * A kind of job, as a deterministic step function.
 *
 * <p>One instance serves every job of its kind, on several threads, and any step may be computed
 * many times in many zones. So all that a job knows must be in its state, and all that it does must
 * be in its effects: no fields that change, clocks, randomness or I/O.
 */
@NullMarked
public interface Job {
  /** The name by which jobs ask for this function when they are created. */
  String kind();

  /**
   * Computes one step.
   *
   * @param state what the previous step left, or the state that the job was created with
   * @param number counts from 1
   * @throws Exception to fail this job, which harms no other
   */
  Step step(ByteString state, long number) throws Exception;
}
