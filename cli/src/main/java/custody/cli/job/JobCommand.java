package custody.cli.job;

import static custody.client.CustodyClient.await;

import custody.api.JobInfo;
import custody.api.LiveState;
import custody.api.QueryJobReply;
import custody.api.RetireJobReply;
import custody.api.RetryJobReply;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.LabelOptions;
import custody.cli.output.Listing;
import custody.cli.output.Output;
import custody.cli.output.Table;
import custody.client.CustodyClient;
import custody.lineage.Labels;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody job}. */
@Command(
    name = "job",
    description = "Create, find, instruct, pause, upgrade and retire jobs.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {
      CreateCommand.class,
      ImportCommand.class,
      SendCommand.class,
      HistoryCommand.class,
      SkipCommand.class,
      PauseCommand.Pause.class,
      PauseCommand.Resume.class,
      UpgradeCommand.class
    })
public final class JobCommand {
  private static final String PAUSED = "paused";
  private static final List<String> STATUSES =
      List.of("running", "waiting", PAUSED, "failed", "sealed", "disputed", "stranded", "lost");

  @Command(name = "show", description = "Find a job, wherever it is.")
  void show(
      @Parameters(paramLabel = "JOB", description = "The job's id.") String job,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      JobInfo info = await(client.locate(job));
      output.show(info, () -> describe(info).print());
      requireSinksPart(info);
    }
  }

  static void requireSinksPart(JobInfo job) {
    if (!job.getSinkProblem().isEmpty()) {
      throw new Failure(
          Exit.NO_ANSWER,
          "only the sink knows the steps, instructions, version and pause of %s: %s"
              .formatted(job.getJob(), job.getSinkProblem()));
    }
  }

  @Command(name = "list", description = "List the jobs that zones hold, in order of id.")
  void list(
      @Option(names = "--zone", paramLabel = "ZONE", description = "Only this zone's.")
          @Nullable String zone,
      @Option(
              names = "--status",
              paramLabel = "STATUS",
              description = "Only those with this status, such as failed or paused.")
          @Nullable String status,
      @Option(names = "--kind", paramLabel = "KIND", description = "Only those of this kind.")
          @Nullable String kind,
      @Mixin LabelOptions labels,
      @Mixin ConnectionOptions connection,
      @Mixin Listing listing) {
    if (status != null && !STATUSES.contains(status)) {
      throw Failure.badInput("--status must be one of %s", String.join(", ", STATUSES));
    }
    Predicate<JobInfo> isWanted =
        job -> (kind == null || kind.equals(job.getKind())) && (status == null || has(job, status));
    try (CustodyClient client = connection.open()) {
      var jobs = new JobList(client, labels.get());
      listing.print(
          "job zone status epoch kind labels problem",
          "No jobs.",
          rows ->
              jobs.forEach(
                  zone,
                  job -> {
                    if (isWanted.test(job)) {
                      rows.add(cells(job));
                    }
                  }));
    }
  }

  @Command(name = "query", description = "Ask a job's code about its state.")
  void query(
      @Parameters(paramLabel = "JOB", description = "The job's id.") String job,
      @Parameters(
              paramLabel = "QUESTION",
              arity = "0..1",
              defaultValue = "",
              description = "Any text that the job understands.")
          String question,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      QueryJobReply reply = await(client.job(job).query(question));
      output.show(
          reply,
          () -> {
            System.err.printf("After step %d:%n", reply.getStep());
            reply.getAnswer().lines().map(Text::printable).forEach(System.out::println);
          });
    }
  }

  @Command(name = "retry", description = "Start a failed job again, from its stored state.")
  void retry(
      @Parameters(paramLabel = "JOB", description = "The job's id.") String job,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      RetryJobReply reply = await(client.retry(job));
      if (!reply.getRetried()) {
        throw Failure.failed("%s has not failed. See `custody job show`", job);
      }
      output.say(reply, job + " is starting again. `custody job show` tells whether it runs.");
    }
  }

  @Command(name = "retire", description = "End a job for good. Its id is never used again.")
  void retire(
      @Parameters(paramLabel = "JOB", description = "The job's id.") String job,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              defaultValue = "",
              description = "Why, for the lineage.")
          String reason,
      @Option(
              names = "--zone",
              paramLabel = "ZONE",
              description = "Only if this zone holds it. Needed if another has a false copy.")
          @Nullable String zone,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      RetireJobReply reply =
          await(
              zone == null
                  ? client.retire(job, reason)
                  : client.retireIn(Sites.zone(client.directory(), zone), job, reason));
      if (reply.getJob().getStatus() == JobInfo.Status.STRANDED) {
        throw Failure.failed(
            "%s is stranded, so it cannot be retired. No remaining zone keeps its state now, but the write-off lists it if it owes a step. If it is meant to end, tell the sink's operator not to create it again",
            job);
      } else if (!reply.getRetired()) {
        throw Failure.failed(
            "%s is %s, so it was not retired. See `custody job show`",
            job, Text.words(reply.getJob().getStatus()));
      }
      String said = reply.getAlready() ? "%s had already ended, in %s." : "%s is retired, in %s.";
      output.say(
          reply,
          said.formatted(job, reply.getJob().getZone()) + unconsumed(reply.getJob().getLive()));
    }
  }

  private static String unconsumed(LiveState live) {
    if (live.getInboxInDoubt()) {
      return (" A recovery of the sink has lost which of its instructions from %d on it carried out."
              + " Send none again until `custody payments` shows that it was not paid.")
          .formatted(live.getConsumed() + 1);
    }
    return live.getAccepted() == live.getConsumed()
        ? ""
        : " It never consumed its instructions %d to %d%s."
            .formatted(
                live.getConsumed() + 1,
                live.getAccepted(),
                live.getSkippedInInbox() == 0
                    ? ""
                    : ", of which an operator skipped " + live.getSkippedInInbox());
  }

  private static Object status(JobInfo job) {
    return switch (job.getStatus()) {
      case RUNNING, WAITING -> {
        if (job.getPaused()) {
          yield PAUSED;
        }
        yield job.getStatus() == JobInfo.Status.RUNNING && !job.getSinkProblem().isEmpty()
            ? "running or paused"
            : job.getStatus();
      }
      default -> job.getStatus();
    };
  }

  /** A job can be paused whatever else it is. */
  private static boolean has(JobInfo job, String status) {
    return status.equals(PAUSED)
        ? job.getPaused()
        : status(job).toString().toLowerCase(Locale.ROOT).startsWith(status);
  }

  /** What its next step waits for, if the job is running. */
  private static String waitsFor(JobInfo job) {
    LiveState live = job.getLive();
    String due = job.getDueMs() == 0 ? "its worker" : Text.time(job.getDueMs());
    if (status(job).equals(PAUSED)) {
      return "`custody job resume`";
    } else if (job.getStatus() != JobInfo.Status.RUNNING) {
      return "";
    } else if (!live.getWakes()) {
      return Text.isNever(job.getDueMs()) ? "ever" : due;
    } else if (live.getAccepted() > live.getConsumed()) {
      return "its worker, to take its instructions";
    }
    return Text.isNever(job.getDueMs()) ? "an instruction" : "an instruction, or " + due;
  }

  private static Object[] cells(JobInfo job) {
    return new Object[] {
      job.getJob(),
      job.getZone(),
      status(job),
      job.getEpoch(),
      job.getKind(),
      Labels.encode(job.getLabelsMap()),
      job.getProblem()
    };
  }

  private static Table describe(JobInfo job) {
    var table = new Table();
    table.add("Job", job.getJob());
    table.add("Zone", job.getZone());
    table.add("Status", status(job));
    table.add("Epoch", job.getEpoch());
    table.addIfSet("Kind", job.getKind());
    if (job.getVersion() > 0) {
      table.add("Version", job.getVersion());
    }
    table.addIfSet("Labels", Labels.encode(job.getLabelsMap()));
    table.addIfSet("Destination", job.getDestination());
    table.addIfSet("Worker", job.getWorker());
    if (job.getSinkProblem().isEmpty()) {
      table.add("Last step", job.getLastStep());
      table.addIfSet("Waits for", waitsFor(job));
    }
    if (job.hasLive()) {
      LiveState live = job.getLive();
      table.add(
          "Instructions",
          "%s consumed, %s"
              .formatted(
                  Text.number(live.getConsumed()),
                  live.getInboxInDoubt()
                      ? "and any others in doubt since a recovery of the sink"
                      : Text.number(
                              live.getAccepted() - live.getConsumed() - live.getSkippedInInbox())
                          + " in its inbox"));
    }
    table.addIfSet("Standby", job.getStandby());
    table.addIfSet("Unprotected", job.getUnprotected());
    table.addIfSet("Problem", job.getProblem());
    return table;
  }
}
