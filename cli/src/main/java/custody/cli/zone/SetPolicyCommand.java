package custody.cli.zone;

import static custody.client.CustodyClient.await;

import custody.api.DrainInfo;
import custody.api.JobInfo;
import custody.api.Policy;
import custody.api.SetPolicyReply;
import custody.api.SetPolicyRequest;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import custody.core.zone.Drains;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "set",
    description = "Change a zone's rules, and move out the jobs that may no longer stay.",
    footer = {
      "%nA rule is a CEL condition over labels, kind, from and to. One that is left out stays as it"
          + " is; '' allows every job. One that fails on a job, as on a missing label, refuses it,"
          + " but --stay does not move it out.",
      "%n  custody policy set z01 --stay '!has(labels.region) || labels.region == \"eu\"'"
    })
final class SetPolicyCommand implements Callable<Integer> {
  @Parameters(paramLabel = "ZONE", description = "The zone.")
  String zone;

  @Option(names = "--enter", paramLabel = "RULE", description = "Which jobs may be admitted.")
  @Nullable String enter;

  @Option(names = "--leave", paramLabel = "RULE", description = "Which jobs may be sent away.")
  @Nullable String leave;

  @Option(names = "--stay", paramLabel = "RULE", description = "Which jobs may be held.")
  @Nullable String stay;

  @Option(
      names = "--per-minute",
      paramLabel = "N",
      description = "The pace of moving out. Default: 6000.")
  @Nullable Integer perMinute;

  @Option(names = "--dry-run", description = "Only say which jobs the new rules would move out.")
  boolean dryRun;

  @Option(names = "--detach", description = "Do not wait for the jobs to move out.")
  boolean detach;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  @Override
  public Integer call() {
    if (enter == null && leave == null && stay == null) {
      throw Failure.badInput("give at least one rule: --enter, --leave or --stay");
    } else if (perMinute != null && perMinute < 1) {
      throw Failure.badInput("--per-minute cannot be %d. Give 1 or more", perMinute);
    }
    try (CustodyClient client = connection.open()) {
      ZoneClient source = client.zone(Sites.zone(client.directory(), zone));
      SetPolicyReply reply = await(source.setPolicy(changeTo(await(source.policy()))));
      if (dryRun) {
        output.show(reply, () -> PreviewPrinter.print(reply.getPreview(), /* perMinute= */ 0));
        return Exit.OK;
      }
      output.show(reply, () -> PolicyCommand.describe(reply.getPolicy()).print());
      if (leave != null && !leave.isEmpty()) {
        new Witnesses(client, zone).awaitLeaveRule();
      }
      DrainInfo eviction = detach ? null : evictionAskedFor(source, reply);
      return eviction == null || leftOnlyJobsThatHaveGone(source, eviction)
          ? Exit.OK
          : new DrainWatch(zone, source, output).follow(eviction);
    }
  }

  /** An eviction keeps the names of jobs that were retired, or moved by hand, after its end. */
  private static boolean leftOnlyJobsThatHaveGone(ZoneClient source, DrainInfo eviction) {
    if (!Drains.hasEnded(eviction) || eviction.getLeft() == 0 || eviction.getUnsettled() > 0) {
      return false;
    }
    return source
            .leftJobs(eviction.getPlan().getId())
            .gather(
                Gatherers.mapConcurrent(
                    100, left -> await(source.jobWithoutSink(left.getJob())).getStatus()))
            .takeWhile(it -> it == JobInfo.Status.RETIRED || it == JobInfo.Status.DEPARTED)
            .count()
        == eviction.getLeft();
  }

  /** A rule that was in force already has the eviction of the version that brought it. */
  private @Nullable DrainInfo evictionAskedFor(ZoneClient source, SetPolicyReply reply) {
    if (!reply.getDrain().isEmpty()) {
      return await(source.drain(reply.getDrain()));
    } else if (stay == null || stay.isEmpty()) {
      return null;
    }
    return Drains.evictionAmong(await(source.info()).getDrainsList().stream(), reply.getPolicy());
  }

  /** Pins the version that was read, so that another operator's change is never undone unseen. */
  private SetPolicyRequest changeTo(Policy old) {
    return SetPolicyRequest.newBuilder()
        .setPolicy(
            Policy.newBuilder()
                .setEnter(Objects.requireNonNullElse(enter, old.getEnter()))
                .setLeave(Objects.requireNonNullElse(leave, old.getLeave()))
                .setStay(Objects.requireNonNullElse(stay, old.getStay())))
        .setIfVersion(old.getVersion())
        .setEvictPerMinute(Objects.requireNonNullElse(perMinute, 0))
        .setDryRun(dryRun)
        .build();
  }
}
