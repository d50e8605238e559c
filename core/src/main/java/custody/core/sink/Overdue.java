package custody.core.sink;

import custody.api.HeadsReply;
import custody.api.SinkJob;

/** Picks the jobs whose next step should have been paid by now. */
final class Overdue {
  private Overdue() {}

  static HeadsReply.Builder among(HeadsReply heads, long byMs, long nowMs) {
    var reply = HeadsReply.newBuilder().setTimeMs(nowMs);
    for (SinkJob job : heads.getJobsList()) {
      // A first step is due at once, even if its schedule has yet to begin.
      boolean isLate =
          job.getDueMs() == 0 ? job.getLastStep() == 0 : nowMs - job.getDueMs() >= byMs;
      if (isLate && job.hasHead() && !job.getFinished()) {
        reply.addJobs(
            SinkJob.newBuilder()
                .setJob(job.getJob())
                .setLastStep(job.getLastStep())
                .setDueMs(job.getDueMs()));
      }
    }
    return reply;
  }
}
