package custody.cli.zone;

import static custody.client.CustodyClient.await;

import custody.api.AbortReply;
import custody.api.JobInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody abort}. */
@Command(
    name = "abort",
    description = "End a move that is waiting, or ask for a sealed job back.",
    footer =
        "%nOnce a job is sealed, only the destination decides. It comes back once that zone agrees, and stays there"
            + " if it was admitted first.")
public final class AbortCommand implements Runnable {
  @Parameters(paramLabel = "JOB", description = "The job's id.")
  String job;

  @Option(
      names = "--from",
      paramLabel = "ZONE",
      description = "The zone that it is leaving. Default: wherever it is found.")
  @Nullable String from;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      // A rerun may find the job in another zone, so this call must die with the job's epoch.
      JobInfo found =
          from == null
              ? locate(client)
              : await(client.zone(Sites.zone(client.directory(), from)).jobWithoutSink(job));
      String sender = found.getZone();
      // A zone that has never had the job gives no epoch, and a call without one would not die.
      AbortReply reply =
          found.getEpoch() == 0
              ? AbortReply.getDefaultInstance()
              : await(client.zone(sender).abort(job, found.getEpoch()));
      if (reply.getCalledOff() && !reply.getReclaiming()) {
        output.say(reply, "The move of %s has ended. It stays in %s.".formatted(job, sender));
        return;
      }
      if (!reply.getReclaiming()) {
        throw Failure.failed(
            "%s has no unsettled transfer from %s. See `custody transfers`", job, sender);
      }
      output.say(
          reply,
          "%s is asking for %s back. `custody transfers` lists it until its destination answers."
              .formatted(sender, job));
    }
  }

  private JobInfo locate(CustodyClient client) {
    JobInfo found = await(client.locate(job));
    if (found.getStatus() == JobInfo.Status.STRANDED) {
      throw Failure.failed("%s is stranded: %s", job, found.getProblem());
    }
    return found;
  }
}
