package custody.server;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import custody.api.Request;
import org.jspecify.annotations.Nullable;

/**
 * J8: when each job was last looked at. A killed caller's change may come out of a cut link after
 * that, and well before it expires. Used on the loop.
 */
final class RecentLooks {
  private static final int MOST_JOBS = 100_000;

  private final Cache<String, Long> nanosByJob =
      CacheBuilder.newBuilder().maximumSize(MOST_JOBS).build();

  void note(Request request) {
    if (request.hasJobHistory()) {
      nanosByJob.put(request.getJobHistory().getJob(), System.nanoTime());
    } else if (request.hasGetJob()
        && !request.getGetJob().getWithoutSink()
        && !request.getGetJob().hasMove()) {
      nanosByJob.put(request.getGetJob().getJob(), System.nanoTime());
    }
  }

  /** Whether the request changes a job that has been looked at since then. */
  boolean isOvertaken(Request request, long sinceNanos) {
    String job = changedBy(request);
    Long lookedNanos = job == null ? null : nanosByJob.getIfPresent(job);
    return lookedNanos != null && lookedNanos - sinceNanos > 0;
  }

  private static @Nullable String changedBy(Request request) {
    return switch (request.getCallCase()) {
      case SEND_TO_JOB -> request.getSendToJob().getJob();
      case SKIP_INSTRUCTION -> request.getSkipInstruction().getJob();
      case PAUSE_JOB -> request.getPauseJob().getJob();
      case UPGRADE_JOB -> request.getUpgradeJob().getJob();
      case RETIRE_JOB -> request.getRetireJob().getJob();
      case MOVE -> request.getMove().getJob();
      default -> null;
    };
  }
}
