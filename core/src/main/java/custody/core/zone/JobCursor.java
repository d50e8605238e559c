package custody.core.zone;

import org.jspecify.annotations.Nullable;

/**
 * One pass over the active jobs, which may be spread over many turns. It visits once each job that
 * is active throughout. It may miss a job that arrives meanwhile.
 */
public final class JobCursor {
  private final ZoneJobs jobs;
  private int nextSlot;
  private int slotsLeft;
  private int end;

  /** It has nothing to visit until {@link #restart}. */
  public JobCursor(ZoneJobs jobs) {
    this.jobs = jobs;
  }

  /** Begins a pass. One that is under way goes on and wraps round, so restarts starve no job. */
  public void restart() {
    nextSlot = isDone() ? 0 : nextSlot;
    slotsLeft = jobs.slots();
    end = slotsLeft;
  }

  public void stop() {
    slotsLeft = 0;
  }

  public boolean isDone() {
    return slotsLeft == 0;
  }

  /** The job in the next slot, or null if that slot is free. */
  public @Nullable ZoneJob next() {
    int slot = nextSlot < end ? nextSlot : 0;
    nextSlot = slot + 1;
    slotsLeft--;
    return jobs.atSlot(slot);
  }
}
