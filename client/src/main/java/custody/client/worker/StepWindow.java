package custody.client.worker;

import custody.api.Write;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Lets due jobs step only while the steps that the sink has yet to confirm take little memory. Each
 * kind and shard has one for arrivals and one for the rest, so that none holds up another.
 */
final class StepWindow {
  /** A step's effects are not known until it has been computed, so its count is bounded too. */
  static final int MAX_COMPUTING = 2048;

  private static final long STEP_BYTES = 1 << 10;

  private final long limitBytes;
  private final Queue<Run> waiting = new ArrayDeque<>();
  private long bytes;
  private int computing;

  StepWindow(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void add(Run run) {
    run.window = this;
    waiting.add(run);
  }

  /** Passes on the runs that may step now. Each is expected to leave a state as big as its last. */
  void admit(Consumer<Run> step) {
    while (!waiting.isEmpty() && bytes < limitBytes && computing < MAX_COMPUTING) {
      Run run = waiting.remove();
      if (run.phase == Run.Phase.COMPUTING) {
        charge(run, STEP_BYTES + run.state.size(), true);
        step.accept(run);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A state that a step hands on takes no more memory.
  void onStepped(Run run, Computed.Stepped stepped) {
    long held =
        STEP_BYTES + (stepped.state() == stepped.task().fromState ? 0 : stepped.state().size());
    for (Write write : stepped.writes()) {
      held += write.getSerializedSize();
    }
    charge(run, held, false);
  }

  void release(Run run) {
    charge(run, 0, false);
  }

  /** When the run that has waited longest fell due. */
  long oldestDueMs() {
    return waiting.isEmpty() ? Long.MAX_VALUE : waiting.element().dueSinceMs;
  }

  private void charge(Run run, long runBytes, boolean isComputing) {
    bytes += runBytes - run.chargedBytes;
    computing += (isComputing ? 1 : 0) - (run.chargedAsComputing ? 1 : 0);
    run.chargedBytes = runBytes;
    run.chargedAsComputing = isComputing;
  }
}
