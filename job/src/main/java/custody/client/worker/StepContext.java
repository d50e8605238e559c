package custody.client.worker;

import custody.api.PaymentIds;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * What one step of a {@link LiveJob} sees, beside its state.
 *
 * @param job the job's id
 * @param jobTag what the ids of all its payments begin with
 * @param number counts from 1
 * @param time when the step fell due, however late it is computed, or when its last instruction
 *     arrived, if that is later. It never goes back.
 * @param instructions in order. This step consumes them.
 */
@NullMarked
public record StepContext(
    String job, String jobTag, long number, Instant time, List<Instruction> instructions) {
  public StepContext {
    instructions = List.copyOf(instructions);
  }

  /**
   * The id that the bank will get with one of this step's effects, and that its answer will name.
   *
   * @param line the effect's place in the step's list, from 1
   */
  public String paymentId(int line) {
    if (line < 1) {
      throw new IllegalArgumentException("a step's first effect is line 1");
    }
    return PaymentIds.of(jobTag, number, line);
  }
}
