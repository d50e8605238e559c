package custody.cli.job;

import static custody.client.CustodyClient.await;

import com.google.protobuf.ByteString;
import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.Limits;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.InputFiles;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "create", description = "Create a job, and start it.")
final class CreateCommand implements Runnable {
  @Parameters(paramLabel = "JOB", description = "An id that no job in the federation has had.")
  String job;

  @Mixin JobDefaults defaults;

  @Option(names = "--state", paramLabel = "TEXT", description = "Its first state, as text.")
  @Nullable String stateText;

  @Option(
      names = "--state-file",
      paramLabel = "FILE",
      description = "Its first state, up to 4 MiB.")
  @Nullable Path stateFile;

  @Option(
      names = "--wait-for-copy",
      description = "Wait up to two minutes for a standby to have its copy, and fail if none has.")
  boolean waitForCopy;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Override
  public void run() {
    if (defaults.zone.isEmpty()) {
      throw Failure.badInput("say where the job starts, with --zone ZONE");
    }
    if (waitForCopy && defaults.noWaitForCopy) {
      throw Failure.badInput("give --wait-for-copy or --no-wait-for-copy, not both");
    }
    ByteString state = state();
    try (CustodyClient client = connection.open()) {
      String zone = Sites.zone(client.directory(), defaults.zone);
      String kind = defaults.kindIn(client, zone, defaults.kind);
      CreateJobRequest request = defaults.request(job, kind, defaults.labels.get(), state);
      CreateJobReply reply =
          await(client.create(zone, request.toBuilder().setWaitForCopy(waitForCopy).build()));
      if (reply.getUncompared()) {
        throw Failure.failed("%s: %s", job, uncompared(reply));
      } else if (!reply.getSame()) {
        throw Failure.failed(
            "the id %s is taken by %s. See `custody job show` before you create anything in its place",
            job, rival(reply, zone));
      }
      String said =
          reply.getCreated()
              ? "Created %s in %s."
              : "%s was already created in %s, just as asked"
                  + (reply.getEnded() ? ", and has ended" : "")
                  + ". Nothing was changed.";
      String copy =
          reply.getStandby().isEmpty() ? "" : " Its copy is in " + reply.getStandby() + ".";
      output.say(reply, said.formatted(job, reply.getZone()) + copy);
      if (waitForCopy && copy.isEmpty()) {
        throw Failure.failed(
            "%s exists, but is not known to be protected: %s",
            job,
            reply.getUnprotected().isEmpty()
                ? zone + " runs an earlier release"
                : reply.getUnprotected());
      } else if (!reply.getUnprotected().isEmpty()) {
        System.err.println(unprotected(job, reply));
      }
    }
  }

  static String unprotected(String job, CreateJobReply reply) {
    return Text.printable(
        "%s is not known to be protected: %s. See `custody standby show %s`."
            .formatted(job, reply.getUnprotected(), reply.getZone()));
  }

  static String uncompared(CreateJobReply reply) {
    return "it is already there, with this kind and these labels, but %s has lost its first state. Do not create it again under another id"
        .formatted(reply.getZone());
  }

  /** Only the zone that created a job can compare it with a request. */
  static String rival(CreateJobReply reply, String asked) {
    return reply.getZone().equals(asked)
        ? "a job with another kind, labels or first state"
        : "a job that was created in " + reply.getZone();
  }

  private @Nullable ByteString state() {
    if (stateFile == null) {
      return stateText == null ? null : ByteString.copyFromUtf8(stateText);
    } else if (stateText != null) {
      throw Failure.badInput("give --state or --state-file, not both");
    }
    return ByteString.copyFrom(InputFiles.read(stateFile, Limits.STATE_BYTES, "a job's state"));
  }
}
