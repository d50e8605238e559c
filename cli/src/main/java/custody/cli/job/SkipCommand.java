package custody.cli.job;

import static custody.client.CustodyClient.await;

import custody.api.Decision;
import custody.api.JobInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Text;
import custody.cli.delivery.Decisions;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.Polling;
import java.time.Duration;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody job skip}. Needs the certificate of an operator of the job's zone. */
@Command(
    name = "skip",
    description = "Take an instruction out of a job's inbox, so that no step sees it.",
    footer =
        "%nThis cannot be undone. The instruction stays in `custody job history`, with who skipped"
            + " it and why. A job that has failed is then started again.")
final class SkipCommand implements Runnable {
  /** Somewhat over a worker's usual {@code step_timeout_ms}. */
  private static final Duration LONGEST_STEP = Duration.ofSeconds(15);

  @Parameters(index = "0", paramLabel = "JOB", description = "The job's id.")
  String job = "";

  @Parameters(index = "1", paramLabel = "NUMBER", description = "As in `custody job history`.")
  long number;

  @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Why.")
  String reason = "";

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      Decision skipped = await(client.job(job).skip(number, reason));
      String record = Text.printable(Decisions.describe("skipped", skipped));
      output.say(skipped, "Instruction %d of %s was %s".formatted(number, job, record));
      if (afterStepUnderWay(client).getStatus() == JobInfo.Status.FAILED
          && await(client.retry(job)).getRetried()) {
        System.err.println(job + " had failed, and is starting again.");
      }
    }
  }

  /** A worker may have been given the instruction just before the skip, and may yet fail on it. */
  private JobInfo afterStepUnderWay(CustodyClient client) {
    JobInfo first = await(client.locate(job));
    Predicate<JobInfo> isPast = it -> !mayBeStepping(it) || it.getLastStep() > first.getLastStep();
    return isPast.test(first)
        ? first
        : Polling.until(() -> await(client.locate(job)), isPast, LONGEST_STEP);
  }

  private boolean mayBeStepping(JobInfo info) {
    return info.getStatus() == JobInfo.Status.RUNNING
        && info.hasLive()
        && info.getLive().getConsumed() < number
        && (info.getLive().getWakes() || info.getDueMs() <= System.currentTimeMillis());
  }
}
