package custody.client.worker;

import com.google.protobuf.ByteString;
import custody.api.Write;
import java.util.List;

/** What came of a {@link Task}. */
public sealed interface Computed {
  Task task();

  /** Steps for the sink to pay or compare, in order. The last one left {@code state}. */
  record Stepped(Task task, List<Write> writes, ByteString state) implements Computed {
    /** An effect's own object, and those of its texts. */
    private static final int BYTES_BESIDE_EFFECT = 256;

    long heapBytesOfWrites() {
      long bytes = 0;
      for (Write write : writes) {
        bytes += write.getSerializedSize() + (long) BYTES_BESIDE_EFFECT * write.getEffectsCount();
      }
      return bytes;
    }
  }

  /** The answer to a query, from the state after that step. */
  record Answered(Task task, long step, String answer) implements Computed {}

  /** It was not begun, since others' results fill its window, or too many queries wait. */
  record PutBack(Task task) implements Computed {}

  /** A long replay has further to go, and {@code rest} goes on with it. */
  record Interrupted(Task task, Task rest) implements Computed {}

  /** The step is taking long. Another answer follows. */
  record Slow(Task task) implements Computed {}

  /** The worker has no thread for the step or, if it says how much is needed, no room. */
  record Stalled(Task task, long neededBytes) implements Computed {}

  /** The step is ending the worker's process, and would end any other's. */
  record Fatal(Task task, String problem) implements Computed {}

  /** A live job's new step made too many effects. It may make fewer with fewer instructions. */
  record Overflowed(Task task, String problem) implements Computed {}

  /** Other sites see only {@code publicProblem}, which holds nothing of the state (R16). */
  record Failed(Task task, String problem, String publicProblem) implements Computed {
    Failed(Task task, String publicProblem) {
      this(task, publicProblem, publicProblem);
    }
  }
}
