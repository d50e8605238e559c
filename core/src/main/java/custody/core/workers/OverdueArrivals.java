package custody.core.workers;

import static java.util.Objects.requireNonNull;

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
 *
 * <p>S10: nor would it have a state stored, since that waits for the off-site log. So once its
 * replays have grown long, a move also waits for that.
 */
public final class OverdueArrivals {
  /** Two round trips to a distant sink: one for the replay, and one for the new step. */
  private static final int LONGEST_WAIT_MS = 1000;

  /** For the log to ship a step, and for the zone to hear so. */
  private static final int LONGEST_WAIT_FOR_STATE_MS = 2000;

  private record Arrival(long untilMs, List<Runnable> waiting) {}

  private final Host host;
  private final SequencedMap<String, Arrival> byJob = new LinkedHashMap<>();
  private final SequencedMap<String, Arrival> storing = new LinkedHashMap<>();

  OverdueArrivals(Host host) {
    this.host = host;
  }

  /** Whether a move should wait for the job. One that has little time left does not. */
  public boolean holdUp(String job, long deadlineMs) {
    long leftMs = deadlineMs - host.monotonicMs();
    return (has(job) && leftMs > 2 * LONGEST_WAIT_MS)
        || (storing.containsKey(job) && leftMs > 2 * LONGEST_WAIT_FOR_STATE_MS);
  }

  /** Runs the action once a job that {@linkplain #holdUp holds moves up} no longer does. */
  public void afterPayment(String job, Runnable action) {
    requireNonNull(has(job) ? byJob.get(job) : storing.get(job)).waiting().add(action);
  }

  boolean has(String job) {
    return byJob.containsKey(job);
  }

  void add(String job) {
    byJob.putIfAbsent(job, newArrival(LONGEST_WAIT_MS));
  }

  /** The job has arrived with a long replay, and its new state waits for the log. */
  void awaitState(String job) {
    storing.putIfAbsent(job, newArrival(LONGEST_WAIT_FOR_STATE_MS));
  }

  private Arrival newArrival(int waitMs) {
    return new Arrival(host.monotonicMs() + waitMs, new ArrayList<>(0));
  }

  /** The job has paid, or cannot. */
  void release(String job) {
    release(byJob, job);
  }

  void onStateStored(String job) {
    release(storing, job);
  }

  private static void release(SequencedMap<String, Arrival> arrivals, String job) {
    Arrival arrival = arrivals.remove(job);
    if (arrival != null) {
      arrival.waiting().forEach(Runnable::run);
    }
  }

  void tick() {
    expire(byJob);
    expire(storing);
  }

  private void expire(SequencedMap<String, Arrival> arrivals) {
    while (!arrivals.isEmpty()
        && arrivals.firstEntry().getValue().untilMs() <= host.monotonicMs()) {
      release(arrivals, arrivals.firstEntry().getKey());
    }
  }
}
