package custody.core.workers;

import com.google.protobuf.ByteString;
import custody.core.log.Checkpoint;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Jobs that are kept from running until {@link Workers#release}, and what they handed back. */
public final class StoppedRun {
  /** Tells the answers to these Stops from those to any earlier ones. */
  final ByteString token;

  final long deadlineMs;
  final Consumer<StoppedRun> onStopped;

  final List<Stops.Slot> slots;
  int unanswered;

  /** Salts on their way to the log, which a Seal must not overtake. */
  int unsalted;

  boolean told;

  private final List<ZoneJob> jobs;

  StoppedRun(
      List<ZoneJob> jobs, ByteString token, long deadlineMs, Consumer<StoppedRun> onStopped) {
    this.jobs = List.copyOf(jobs);
    this.token = token;
    this.deadlineMs = deadlineMs;
    this.onStopped = onStopped;
    this.slots = new ArrayList<>(jobs.size());
  }

  public List<ZoneJob> jobs() {
    return jobs;
  }

  /** Whether the job at this index was about to pay, and so is still running. Ask this first. */
  public boolean wasDeclined(int index) {
    return slots.get(index).declined;
  }

  /**
   * One for each job, to seal it with. It has a state only if the sink confirmed that state. Call
   * this once, when the run has stopped. It hashes the states, on any thread.
   */
  public List<Checkpoint> takeCheckpoints() {
    List<Checkpoint> checkpoints = slots.stream().map(Stops.Slot::checkpoint).toList();
    slots.clear();
    return checkpoints;
  }
}
