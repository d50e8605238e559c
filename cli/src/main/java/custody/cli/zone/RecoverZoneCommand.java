package custody.cli.zone;

import static custody.client.CustodyClient.await;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.JobInfo;
import custody.api.Limits;
import custody.api.RecoverZoneRequest;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.ZoneInfo;
import custody.api.ZoneRecovery;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.cli.output.StoppedJobs;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody zone recover}. The zone does the work, so stopping this changes nothing. */
@Command(
    name = "recover",
    description =
        "Bring back a zone that was restored from a backup, and list the jobs that it lost.")
final class RecoverZoneCommand implements Runnable {
  private static final Duration POLL = Duration.ofMillis(500);

  @Parameters(paramLabel = "ZONE", description = "The restored zone.")
  String name;

  @Option(
      names = "--accept-risk",
      description =
          "Begin. Confirms that its original disks will never run again, and its policy is right.")
  boolean accepted;

  @Option(
      names = "--declare-restored",
      description = "Only tell the zone that it was restored, if it has not found that out.")
  boolean declares;

  @Option(
      names = "--trust-revoked-keys",
      description =
          "With --accept-risk: until the search ends, the sink takes other zones' copies of what the zone's revoked keys signed. A thief of those keys could use that too.")
  boolean trustsRevokedKeys;

  @Mixin ConnectionOptions connection;
  @Mixin Listing listing;

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      ZoneClient zone = client.zone(Sites.zone(client.directory(), name));
      if (declares) {
        var _ =
            await(zone.recover(RecoverZoneRequest.newBuilder().setDeclareRestored(true).build()));
        System.err.println(
            name
                + " now counts as restored. Rotate its signing keys with --accept-risk, and then recover it.");
        return;
      }
      begin(zone);
      report(client, follow(client, zone));
    }
  }

  private void begin(ZoneClient zone) {
    ZoneInfo info = await(zone.info());
    boolean isRestored = !info.getRestored().isEmpty();
    if (trustsRevokedKeys && !accepted) {
      throw Failure.badInput("--trust-revoked-keys needs --accept-risk");
    } else if (!accepted && isRestored && !info.getRecovery().getSearching()) {
      throw Failure.badInput(
          "after a recovery the original disks of %1$s are of no use, so put them back instead if they exist. Its policy is as old as the backup, so check `custody policy show %1$s`. To go ahead, add --accept-risk",
          name);
    } else if (!isRestored && !info.hasRecovery()) {
      throw Failure.badInput(
          "%s has found no sign that it was restored. If it was, add --declare-restored", name);
    } else if (accepted) {
      var request =
          RecoverZoneRequest.newBuilder()
              .setPolicyVersion(info.getPolicy().getVersion())
              .setTrustRevokedKeys(trustsRevokedKeys);
      var _ = await(zone.recover(request.build()));
    }
  }

  private ZoneInfo follow(CustodyClient client, ZoneClient zone) {
    String shown = "";
    ZoneInfo info = await(zone.info());
    while (info.getRecovery().getSearching()) {
      String progress =
          progress(info.getRecovery())
              + adviceOnUnknownZones(info)
              + adviceOnRevokedKeys(client, info.getRecovery());
      if (!progress.equals(shown)) {
        System.err.println(Text.printable(progress));
        shown = progress;
      }
      Uninterruptibles.sleepUninterruptibly(POLL);
      info = await(zone.info());
    }
    return info;
  }

  private String progress(ZoneRecovery recovery) {
    return "%s is comparing its jobs with the sink, and has resumed %s.%s"
        .formatted(
            name,
            Text.count(recovery.getResumedJobs(), "job"),
            recovery.getWaitingForCount() == 0
                ? ""
                : " It waits for " + String.join(", ", recovery.getWaitingForList()) + ".");
  }

  private String adviceOnUnknownZones(ZoneInfo info) {
    return info.getRecovery().getWaitingForList().stream()
        .filter(site -> !Shards.isSink(site))
        .filter(site -> info.getLinksList().stream().noneMatch(it -> it.getZone().equals(site)))
        .map(site ->
            " It has not been told of %1$s, so run `custody federation announce %1$s`."
                .formatted(site))
        .collect(Collectors.joining());
  }

  /** The sink cannot tell a forgotten record under revoked keys from a thief's. */
  private String adviceOnRevokedKeys(CustodyClient client, ZoneRecovery recovery) {
    boolean mayHelp =
        !recovery.getTrustsRevokedKeys()
            && recovery.getWaitingForList().stream().anyMatch(site -> !Shards.isSink(site))
            && requireNonNull(client.directory().site(name)).getRevokedKeysCount() > 0;
    return mayHelp
        ? " If that lasts though they are up, they may have records that only revoked keys of %1$s certify. Unless a thief can use those keys, run `custody zone recover %1$s --accept-risk --trust-revoked-keys`."
            .formatted(name)
        : "";
  }

  private void report(CustodyClient client, ZoneInfo info) {
    if (!info.getRestored().isEmpty()) {
      throw Failure.failed("%s counts as restored again: %s", name, info.getRestored());
    }
    StoppedJobs.print(
        listing, "No job is lost.", info.getLost() == 0 ? Stream.empty() : lost(client));
    System.err.printf(
        "%s is recovered. It resumed %s, and let go of %s that had left or ended.%n",
        name,
        Text.count(info.getRecovery().getResumedJobs(), "job"),
        Text.count(info.getRecovery().getDepartedJobs(), "job"));
    if (info.getLost() > 0) {
      throw Failure.failed(
          "no zone has a state of %s. Retire each, and only then read its last step and create it again",
          Text.count(info.getLost(), "job"));
    }
  }

  private Stream<SinkJob> lost(CustodyClient client) {
    return client
        .zone(name)
        .jobsWithoutSink(Map.of())
        .filter(job -> job.getStatus() == JobInfo.Status.LOST)
        .map(JobInfo::getJob)
        .gather(Gatherers.windowFixed(Limits.PAGE_ITEMS))
        .flatMap(jobs -> await(client.sink().heads(jobs)).stream());
  }
}
