package custody.client.worker;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Lets due jobs step only while the steps that the sink has yet to confirm take little memory. Each
 * kind and shard has one for arrivals, one for jobs that await the sink and one for the rest, so
 * that none holds up another.
 */
final class StepWindow {
  /** A step's effects are not known until it has been computed, so its count is bounded too. */
  static final int MAX_COMPUTING = 2048;

  private static final long STEP_BYTES = 1 << 10;

  private final long limitBytes;
  private final Queue<RunningJob> waiting = new ArrayDeque<>();
  private final Queue<RunningJob> putBack = new ArrayDeque<>();
  private long bytes;

  /** Of the steps that have been computed. Steps' threads read it. */
  private final AtomicLong resultBytes = new AtomicLong();

  private int computing;

  StepWindow(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  void add(RunningJob run) {
    run.window = this;
    waiting.add(run);
  }

  /** The run was let in, and then found the window full of others' results. It goes first. */
  void putBack(RunningJob run) {
    release(run);
    putBack.add(run);
  }

  boolean hasWaiting() {
    return !(putBack.isEmpty() && waiting.isEmpty());
  }

  /** Any thread may ask. */
  boolean isFullOfResults() {
    return resultBytes.get() >= limitBytes;
  }

  /** Takes over a run that is computing in another window, if there is room. */
  void takeOver(RunningJob run) {
    if (bytes < limitBytes) {
      charge(run, STEP_BYTES + run.state.size(), true);
    }
  }

  /** Passes on the runs that may step now. Each is expected to leave a state as big as its last. */
  void admit(Consumer<RunningJob> step) {
    while (hasWaiting() && bytes < limitBytes && computing < MAX_COMPUTING) {
      RunningJob run = (putBack.isEmpty() ? waiting : putBack).remove();
      if (run.phase == RunningJob.Phase.COMPUTING) {
        charge(run, STEP_BYTES + run.state.size(), true);
        step.accept(run);
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A state that a step hands on takes no more memory.
  void onStepped(RunningJob run, Computed.Stepped stepped) {
    long held =
        STEP_BYTES + (stepped.state() == stepped.task().fromState ? 0 : stepped.state().size());
    charge(run, held + stepped.heapBytesOfWrites(), false);
  }

  void release(RunningJob run) {
    charge(run, 0, false);
  }

  private void charge(RunningJob run, long runBytes, boolean isComputing) {
    if (!equals(run.chargedTo)) {
      run.leaveWindow();
      run.chargedTo = this;
    }
    resultBytes.addAndGet(
        (isComputing ? 0 : runBytes) - (run.chargedAsComputing ? 0 : run.chargedBytes));
    bytes += runBytes - run.chargedBytes;
    computing += (isComputing ? 1 : 0) - (run.chargedAsComputing ? 1 : 0);
    run.chargedBytes = runBytes;
    run.chargedAsComputing = isComputing;
  }
}
