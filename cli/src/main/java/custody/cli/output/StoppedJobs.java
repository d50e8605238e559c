package custody.cli.output;

import custody.api.LiveState;
import custody.api.SinkJob;
import custody.cli.Text;
import java.util.stream.Stream;

/** Lists jobs that cannot go on, with what an operator needs to create them again. */
public final class StoppedJobs {
  private StoppedJobs() {}

  public static void print(Listing listing, String ifNone, Stream<SinkJob> jobs) {
    listing.print(
        "job kind labels last_step next_due paused unconsumed",
        ifNone,
        rows ->
            jobs.forEach(job ->
                rows.add(
                    job.getJob(),
                    job.getHead().getKind(),
                    job.getHead().getLabels(),
                    job.getLastStep(),
                    due(job.getDueMs()),
                    job.getPaused(),
                    unconsumed(job.getLive()))));
  }

  private static String due(long dueMs) {
    return dueMs == 0 ? "" : Text.isNever(dueMs) ? "never" : Text.time(dueMs);
  }

  /** The numbers of the instructions that were acknowledged, and that no step will carry out. */
  private static String unconsumed(LiveState live) {
    long first = live.getConsumed() + 1;
    if (live.getInboxInDoubt()) {
      return "in doubt from " + first;
    } else if (first > live.getAccepted()) {
      return "";
    }
    long skipped = live.getSkippedInInbox();
    return first + " to " + live.getAccepted() + (skipped == 0 ? "" : " (" + skipped + " skipped)");
  }
}
