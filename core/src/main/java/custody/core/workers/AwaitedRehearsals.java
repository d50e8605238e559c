package custody.core.workers;

import custody.api.Order;
import custody.api.Rehearse;
import custody.core.workers.KindRecord.Rehearsal;
import java.util.HashSet;
import java.util.Set;

/**
 * The rehearsals that one call of envelopes waits for. A job that was paying is admitted only to a
 * worker which has shown that it can run the kind.
 */
public final class AwaitedRehearsals {
  /** The jobs run nowhere meanwhile, so after this long they are returned. */
  private static final int PATIENCE_MS = 3000;

  private final WorkerPool pool;
  private final Set<Rehearsal> awaited = new HashSet<>();
  private long deadlineMs = Long.MAX_VALUE;
  private boolean areGivenUp;
  private Runnable onOver = () -> {};

  public AwaitedRehearsals(WorkerPool pool) {
    this.pool = pool;
  }

  /** Whether the call may wait for a rehearsal of this job's step. */
  boolean mayAdd(String job) {
    return !areGivenUp && !pool.unanswered.bar(job, pool.host.monotonicMs());
  }

  void add(WorkerLink worker, Rehearse.Builder step) {
    deadlineMs = Math.min(deadlineMs, pool.host.monotonicMs() + PATIENCE_MS);
    awaited.add(
        worker.record.rehearsal(
            step.getKind(),
            step.getJob(),
            () -> worker.order(Order.newBuilder().setRehearse(step))));
  }

  public boolean arePending() {
    return !awaited.isEmpty();
  }

  /** Whether the call has waited for as long as it may. */
  public boolean areGivenUp() {
    return areGivenUp;
  }

  public void whenOver(Runnable action) {
    onOver = action;
    pool.rehearsing.add(this);
  }

  /** Runs that action, or else goes on waiting. */
  void poll() {
    awaited.removeIf(it -> it.isAnswered);
    if (arePending() && pool.host.monotonicMs() >= deadlineMs) {
      areGivenUp = true;
      awaited.forEach(this::onLate);
      awaited.clear();
      pool.onRanksChanged();
    }
    if (arePending()) {
      pool.rehearsing.add(this);
    } else {
      onOver.run();
    }
  }

  private void onLate(Rehearsal rehearsal) {
    if (!rehearsal.isLate) {
      rehearsal.isLate = true;
      pool.unanswered.add(rehearsal.job, pool.host.monotonicMs());
    }
  }
}
