package custody.simulator;

import custody.api.AdvanceRequest;
import custody.api.Bundle;
import custody.core.Committed;
import custody.lineage.OpenBundle;
import custody.promises.Promise;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** When each job's next step falls due by the true time, which no replica or worker can read. */
final class Timetable {
  private final Timeline time;
  private final Map<String, Long> dueMs = new HashMap<>();

  Timetable(Timeline time) {
    this.time = time;
  }

  /** A first step is due when the sink first hears of its job's Create. */
  void onArrival(AdvanceRequest request) {
    for (Bundle bundle : request.getBundlesList()) {
      OpenBundle open = Committed.tryOpen(bundle);
      if (open != null) {
        open.records().forEach(it -> dueMs.putIfAbsent(it.record().getJob(), time.nowMs()));
      }
    }
  }

  /** The delay is the job's own, whatever its worker told the sink. */
  void onPayment(String job, long step, Duration delay) {
    long earlyMs = dueMs.getOrDefault(job, Long.MAX_VALUE) - time.nowMs();
    Promise.NEVER_EARLY.require(
        earlyMs <= 0, "step %d of %s was paid %d ms early", step, job, earlyMs);
    dueMs.merge(job, delay.toMillis(), Long::sum);
  }
}
