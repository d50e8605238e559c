package custody.cli.job;

import static custody.client.CustodyClient.await;

import com.google.common.util.concurrent.RateLimiter;
import custody.api.JobInfo;
import custody.api.SinkJob;
import custody.api.Versions;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.input.LabelOptions;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.core.Inputs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "upgrade",
    description = "Move a kind's jobs to a later version of its code. Safe to run again.")
final class UpgradeCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "KIND", description = "The kind.")
  String kind;

  @Parameters(index = "1..*", paramLabel = "JOB", description = "Only these jobs.")
  List<String> ids = new ArrayList<>();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "VERSION",
      description = "A version that the jobs' zones accept.")
  int version;

  @Option(
      names = "--per-minute",
      paramLabel = "JOBS",
      description = "How many jobs to upgrade in a minute. Default: 30000.")
  int perMinute = 30_000;

  @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the lineage.")
  String reason = "";

  @Mixin LabelOptions labels;
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  private record Chosen(long line, String job, int version) implements Bulk.Item {}

  @Override
  public Integer call() {
    var _ = Inputs.reason(reason);
    if (version <= Versions.FIRST) {
      throw Failure.badInput("--to must be 2 or more, since versions only rise");
    } else if (perMinute < 1) {
      throw Failure.badInput("--per-minute must be 1 or more");
    } else if (!ids.isEmpty() && !labels.get().isEmpty()) {
      throw Failure.badInput("choose the jobs in one way: by id or by --label");
    }
    try (CustodyClient client = connection.open()) {
      List<Chosen> jobs =
          ids.isEmpty()
              ? ofKind(client)
              : ids.stream().distinct().map(id -> named(client, id)).toList();
      RateLimiter pace = RateLimiter.create(perMinute / 60.0);
      return Bulk.run(
              "Upgrading", client.directory().shards(), jobs, job -> upgrade(client, job, pace))
          .report(output);
    }
  }

  private Chosen named(CustodyClient client, String id) {
    JobInfo job = await(client.locate(id));
    JobCommand.requireSinksPart(job);
    if (!job.getKind().equals(kind)) {
      throw Failure.failed("%s has the kind %s, so no job was upgraded", id, job.getKind());
    }
    return new Chosen(0, id, job.getVersion());
  }

  private List<Chosen> ofKind(CustodyClient client) {
    Map<String, String> wanted = labels.get();
    List<SinkJob> found =
        client
            .sink()
            .heads()
            .filter(job -> stillSteps(job, kind) && JobList.isWanted(job, wanted))
            .toList();
    if (found.isEmpty()) {
      throw Failure.failed(
          "no job has the kind %s%s", kind, wanted.isEmpty() ? "" : " and those labels");
    }
    return Selection.inOwnZones(found, client, connection).stream()
        .map(job -> new Chosen(0, job.getJob(), job.getVersions().getVersion()))
        .toList();
  }

  static boolean stillSteps(SinkJob job, String kind) {
    return job.getHead().getKind().equals(kind)
        && JobList.isWanted(job, Map.of())
        && !job.getFinished()
        && job.getStrandedBy().isEmpty();
  }

  private CompletableFuture<Bulk.Outcome> upgrade(
      CustodyClient client, Chosen chosen, RateLimiter pace) {
    if (chosen.version() < version) {
      pace.acquire();
    }
    String unchanged = "already at version " + Math.max(version, chosen.version());
    CompletableFuture<Bulk.Outcome> outcome =
        client
            .job(chosen.job())
            .upgrade(version, reason)
            .thenApply(changed -> Bulk.Outcome.good(changed ? "upgraded" : unchanged));
    return ids.isEmpty() ? Selection.unlessEnded(client, chosen.job(), outcome) : outcome;
  }
}
