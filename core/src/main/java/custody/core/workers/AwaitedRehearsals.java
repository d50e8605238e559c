package custody.core.workers;

import custody.api.JobReport;
import custody.api.Order;
import custody.api.Rehearse;
import java.util.HashSet;
import java.util.Set;

/** The steps that one call of envelopes waits for: until one succeeds, all throw, or 3 s pass. */
public final class AwaitedRehearsals {
  private static final int PATIENCE_MS = 3000;

  private final WorkerPool pool;
  private final Set<String> awaited = new HashSet<>();
  private final Set<String> threw = new HashSet<>();
  private long deadlineMs = Long.MAX_VALUE;
  private boolean isOver;
  private Runnable onOver = () -> {};

  public AwaitedRehearsals(WorkerPool pool) {
    this.pool = pool;
  }

  void add(WorkerLink worker, Rehearse.Builder step) {
    if (!isOver) {
      deadlineMs = pool.host.monotonicMs() + PATIENCE_MS;
      awaited.add(step.getJob());
      worker.order(Order.newBuilder().setRehearse(step));
    }
  }

  void onReport(JobReport report) {
    if (awaited.remove(report.getJob())) {
      if (report.getEvent() == JobReport.Event.FAILED) {
        threw.add(report.getJob());
      } else {
        awaited.clear();
      }
    }
  }

  public boolean threw(String job) {
    return threw.contains(job);
  }

  public boolean arePending() {
    return !awaited.isEmpty();
  }

  public void whenOver(Runnable action) {
    onOver = action;
    pool.rehearsing.add(this);
  }

  void poll() {
    if (arePending() && pool.host.monotonicMs() < deadlineMs) {
      pool.rehearsing.add(this);
    } else {
      isOver = true;
      awaited.clear();
      onOver.run();
    }
  }
}
