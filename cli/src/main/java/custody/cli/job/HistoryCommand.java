package custody.cli.job;

import static custody.client.CustodyClient.await;

import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody job history}. Needs the certificate of an operator of the job's zone. */
@Command(
    name = "history",
    description = "Show what each of a job's steps was told and paid, and what is in its inbox.")
final class HistoryCommand implements Runnable {
  private static final int USUAL_STEPS = 100;

  @Parameters(paramLabel = "JOB", description = "The job's id.")
  String job = "";

  @Option(
      names = "--from",
      paramLabel = "STEP",
      description = "Show every step from this one. Default: the last 100.")
  @Nullable Long from;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  @Override
  public void run() {
    if (from != null && from < 1) {
      throw Failure.badInput("steps count from 1");
    }
    try (CustodyClient client = connection.open()) {
      long lastStep = await(client.sink().heads(List.of(job))).getFirst().getLastStep();
      long after = from != null ? from - 1 : Math.max(0, lastStep - USUAL_STEPS);
      listing.print(
          "step time event number id from to amount currency text note",
          "It has no such step.",
          rows ->
              HistoryRows.forEach(
                  client.job(job), after, Long.MAX_VALUE, row -> rows.add(cells(row))));
      if (from == null && after > 0) {
        System.err.printf("It has %s before these. See --from.%n", Text.count(after, "step"));
      }
    }
  }

  private static Object[] cells(HistoryRows.Row row) {
    return new Object[] {
      row.step() == 0 ? "" : row.step(),
      Text.time(row.timeMs()),
      row.event(),
      row.number() == 0 ? "" : row.number(),
      row.id(),
      row.from(),
      row.to(),
      row.currency().isEmpty() ? "" : row.amount(),
      row.currency(),
      row.text(),
      row.note()
    };
  }
}
