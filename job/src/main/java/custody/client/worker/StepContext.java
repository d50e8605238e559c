package custody.client.worker;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.NullMarked;

/**
 * What one step of a {@link LiveJob} sees, beside its state.
 *
 * @param number counts from 1
 * @param time when the step fell due, however late it is computed, or when its last instruction
 *     arrived, if that is later. It never goes back.
 * @param instructions in order. This step consumes them.
 */
@NullMarked
public record StepContext(long number, Instant time, List<Instruction> instructions) {
  public StepContext {
    instructions = List.copyOf(instructions);
  }
}
