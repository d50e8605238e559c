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
      if (isLate(job, byMs, nowMs)) {
        reply.addJobs(
            SinkJob.newBuilder()
                .setJob(job.getJob())
                .setLastStep(job.getLastStep())
                .setDueMs(dueMs(job)));
      }
    }
    return reply;
  }

  /** Adds the job to a page's count of overdue ones, if it is that late. */
  public static void count(SinkJob job, long byMs, long nowMs, HeadsReply.Builder page) {
    if (isLate(job, byMs, nowMs)) {
      long lateMs = dueMs(job) == 0 ? 0 : nowMs - dueMs(job);
      page.setOverdue(page.getOverdue() + 1)
          .setLongestOverdueMs(Math.max(page.getLongestOverdueMs(), lateMs));
    }
  }

  private static boolean isLate(SinkJob job, long byMs, long nowMs) {
    // A first step is due at once, even if its schedule has yet to begin.
    long dueMs = dueMs(job);
    boolean isLate = dueMs == 0 ? job.getLastStep() == 0 : nowMs - dueMs >= byMs;
    return isLate && job.hasHead() && !job.getFinished() && !job.getPaused();
  }

  /** When its next step is due, unless it is paused or finished. */
  public static long dueMs(SinkJob job) {
    LiveState live = job.getLive();
    long dueMs = Math.max(job.getDueMs(), live.getUntilMs());
    return live.getWakes() && live.getOldestMs() > 0 ? Math.min(dueMs, live.getOldestMs()) : dueMs;
  }
}
