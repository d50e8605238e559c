package custody.core.sink.ledger;

import custody.api.HeadsReply;
import custody.api.LiveState;
import custody.api.SinkJob;

/** Picks the jobs whose next step should have been paid by now. */
public final class Overdue {
  private Overdue() {}

  public static HeadsReply.Builder among(HeadsReply heads, long byMs, long nowMs) {
    var reply = HeadsReply.newBuilder().setTimeMs(nowMs);
    for (SinkJob job : heads.getJobsList()) {
      // A first step is due at once, even if its schedule has yet to begin.
      long dueMs = dueMs(job);
      boolean isLate = dueMs == 0 ? job.getLastStep() == 0 : nowMs - dueMs >= byMs;
      if (isLate && job.hasHead() && !job.getFinished() && !job.getPaused()) {
        reply.addJobs(
            SinkJob.newBuilder()
                .setJob(job.getJob())
                .setLastStep(job.getLastStep())
                .setDueMs(dueMs));
      }
    }
    return reply;
  }

  private static long dueMs(SinkJob job) {
    LiveState live = job.getLive();
    long dueMs = Math.max(job.getDueMs(), live.getUntilMs());
    return live.getWakes() && live.getOldestMs() > 0 ? Math.min(dueMs, live.getOldestMs()) : dueMs;
  }
}
