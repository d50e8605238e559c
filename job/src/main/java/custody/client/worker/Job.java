package custody.client.worker;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.NullMarked;

/**
 * A kind of job, as a deterministic step function.
 *
 * <p>One instance serves every job of its kind, on several threads, and any step may be computed
 * many times in many zones. So all that a job knows must be in its state, and all that it does must
 * be in its effects: no fields that change, clocks, randomness or I/O. A job that needs the time,
 * or takes instructions, implements {@link LiveJob}.
 */
@NullMarked
public interface Job {
  /** The name by which jobs ask for this function when they are created. */
  String kind();

  /**
   * Raise this whenever steps would give other results. A worker may have several versions of a
   * kind, and each job keeps to its own until {@code custody job upgrade}.
   */
  default int version() {
    return 1;
  }

  /**
   * Converts a state for this version, before a job's first step in it. Like a step, it may read
   * only its arguments.
   *
   * @param fromVersion the earlier version that left the state, which may not be the one just
   *     before
   * @throws Exception to fail this job, which harms no other
   */
  default ByteString upgrade(ByteString state, int fromVersion) throws Exception {
    return state;
  }

  /**
   * Computes one step.
   *
   * @param state what the previous step left, or the state that the job was created with
   * @param number counts from 1
   * @throws Exception to fail this job, which harms no other
   */
  Step step(ByteString state, long number) throws Exception;

  /**
   * Answers {@code custody job query}. Like a step, it may read only its arguments.
   *
   * @param state what the job's last paid step left
   * @return at most 64 KiB of text
   * @throws Exception to refuse the question, which does the job no harm
   */
  default String query(ByteString state, String question) throws Exception {
    throw new UnsupportedOperationException("jobs of the kind " + kind() + " answer no queries");
  }
}
