package custody.core.workers;

import custody.core.Host;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * R12: the jobs that a move has just brought overdue, and that have yet to pay here.
 *
 * <p>Such a job may first have to replay a step, and hear from the sink that it was paid. A move
 * can take less time than that, so a job that was always moved on at once would never pay again.
 */
public final class OverdueArrivals {
  /** Two round trips to a distant sink: one for the replay, and one for the new step. */
  private static final int LONGEST_WAIT_MS = 1000;

  private record Arrival(long untilMs, List<Runnable> waiting) {}

  private final Host host;
  private final SequencedMap<String, Arrival> byJob = new LinkedHashMap<>();

  OverdueArrivals(Host host) {
    this.host = host;
  }

  /** Whether a move should wait for the job to pay. One that has little time left does not. */
  public boolean holdUp(String job, long deadlineMs) {
    return has(job) && deadlineMs - host.monotonicMs() > 2 * LONGEST_WAIT_MS;
  }

  /** Runs the action once a job that {@linkplain #holdUp holds moves up} no longer does. */
  public void afterPayment(String job, Runnable action) {
    byJob.computeIfAbsent(job, _ -> newArrival()).waiting().add(action);
  }

  boolean has(String job) {
    return byJob.containsKey(job);
  }

  void add(String job) {
    byJob.putIfAbsent(job, newArrival());
  }

  private Arrival newArrival() {
    return new Arrival(host.monotonicMs() + LONGEST_WAIT_MS, new ArrayList<>(0));
  }

  /** The job has paid, or cannot. */
  void release(String job) {
    Arrival arrival = byJob.remove(job);
    if (arrival != null) {
      arrival.waiting().forEach(Runnable::run);
    }
  }

  void tick() {
    while (!byJob.isEmpty() && byJob.firstEntry().getValue().untilMs() <= host.monotonicMs()) {
      release(byJob.firstEntry().getKey());
    }
  }
}
