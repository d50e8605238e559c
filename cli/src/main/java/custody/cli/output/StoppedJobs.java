package custody.cli.output;

import custody.api.SinkJob;
import custody.cli.Text;
import java.util.stream.Stream;

/** Lists jobs that cannot go on, with what an operator needs to create them again. */
public final class StoppedJobs {
  private StoppedJobs() {}

  public static void print(Listing listing, String ifNone, Stream<SinkJob> jobs) {
    listing.print(
        "job kind labels last_step next_due paused",
        ifNone,
        rows ->
            jobs.forEach(job ->
                rows.add(
                    job.getJob(),
                    job.getHead().getKind(),
                    job.getHead().getLabels(),
                    job.getLastStep(),
                    job.getDueMs() == 0 ? "" : Text.time(job.getDueMs()),
                    job.getPaused())));
  }
}
