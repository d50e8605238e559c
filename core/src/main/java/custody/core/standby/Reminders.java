package custody.core.standby;

import custody.api.CopyCall;
import custody.api.JobIds;
import custody.api.Limits;
import custody.api.PeerCall;
import custody.core.term.Lane;
import custody.core.term.Term;
import custody.core.zone.Copies;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells standbys which of their copies this zone has stopped using. That only hurries their {@link
 * Eraser}, so a reminder may be lost.
 */
final class Reminders {
  private static final int EVERY_MS = 5000;

  private final Term term;
  private final Map<String, JobIds.Builder> byStandby = new TreeMap<>();
  private long sendAtMs = Long.MIN_VALUE;

  Reminders(Term term) {
    this.term = term;
  }

  /** Takes any {@link Job#standby}. */
  void add(String standby, String job) {
    if (!standby.isEmpty() && !standby.equals(Copies.FORBIDDEN)) {
      JobIds.Builder jobs =
          byStandby.computeIfAbsent(standby, _ -> JobIds.newBuilder()).addJobs(job);
      if (jobs.getJobsCount() == Limits.PAGE_ITEMS) {
        send(standby, jobs);
        byStandby.remove(standby);
      }
    }
  }

  void tick() {
    if (term.nowMs() >= sendAtMs) {
      sendAtMs = term.nowMs() + EVERY_MS;
      byStandby.forEach(this::send);
      byStandby.clear();
    }
  }

  private void send(String standby, JobIds.Builder jobs) {
    var review = CopyCall.newBuilder().setReview(jobs);
    term.host().toPeer(standby, Lane.BULK, PeerCall.newBuilder().setCopies(review).build());
  }
}
