package custody.cli.site;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.WriteOffReply;
import custody.api.WriteOffRequest;
import custody.cli.Connection;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.client.ShardClient;
import custody.drill.Await;
import custody.lineage.Descriptions;
import custody.server.health.ReplicaReport;
import custody.transport.Directory;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody federation write-off}. */
@Command(
    name = "write-off",
    description = "Give up a lost zone for good, and list the jobs that can then never pay again.")
final class WriteOffCommand implements Runnable {
  @Parameters(paramLabel = "ZONE", description = "The lost zone.")
  String zone;

  @Option(names = "--accept-risk", description = "Go ahead. It cannot be undone.")
  boolean accepted;

  @Option(
      names = "--force",
      description =
          "Do not wait for it to be silent for 90 s, or for the other zones to catch up. For a zone"
              + " that is hostile.")
  boolean force;

  @Mixin Connection connection;
  @Mixin Listing listing;

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      Site site = writeOffAtEveryShard(client);
      Federations.writeOff(connection.home().federationPath(), site);
      client.directory().learn(site);
      try {
        new OtherZones(client, zone).awaitLastSeals();
      } catch (Failure e) {
        throw e.advising(
            "The jobs that are listed are stranded, but the list may lack some that were sealed to %s. Run this again",
            zone);
      } finally {
        listStranded(client);
      }
      requireNoLoss(client);
      System.err.println(zone + " is written off.");
    }
  }

  /**
   * Returns the zone's last description once every shard has it. Until then, a job that was made
   * again could pay beside its old self. Nothing is changed unless every shard answers first.
   */
  private Site writeOffAtEveryShard(CustodyClient client) {
    Map<String, SinkInfo> shards =
        ask(client, client.directory().shards().sites(), ShardClient::info);
    Directory known = Sites.newestIn(List.copyOf(shards.values()));
    Site site = Sites.site(known, Sites.zone(known, zone));
    Federations.requireSameRoot(connection.home().federationPath(), client.directory(), site);
    known.zones().forEach(client.directory()::learn);
    List<String> lacking = List.copyOf(Maps.filterValues(shards, this::canStillPay).keySet());
    if (lacking.isEmpty()) {
      return site;
    }
    // What one shard has begun cannot be undone, so the others must follow.
    boolean decided = force || site.getWrittenOff();
    if (!decided) {
      requireStopped(client, site);
    }
    if (!accepted) {
      throw Failure.badInput(
          "no job in %s, or on its way to or from it, will ever pay again, even if the zone comes back. To go ahead, add --accept-risk",
          zone);
    }
    if (!decided) {
      awaitSilence(client, lacking, zone);
      new OtherZones(client, zone).requireReady(other -> requireLost(client, shards, other));
    }
    var request = WriteOffRequest.newBuilder().setZone(zone).setForce(decided).build();
    var _ = ask(client, lacking, shard -> shard.writeOff(request));
    return Descriptions.writtenOff(site);
  }

  private boolean canStillPay(SinkInfo shard) {
    return shard.getFederation().getZonesList().stream()
        .noneMatch(site -> site.getName().equals(zone) && site.getWrittenOff());
  }

  private <T> Map<String, T> ask(
      CustodyClient client, List<String> shards, Function<ShardClient, CompletableFuture<T>> call) {
    try {
      return Sites.ask(shards, shard -> call.apply(client.sink().shard(shard)));
    } catch (Failure e) {
      throw e.advising(
          "The write-off of %s is not confirmed by all of the sink, so its jobs may still pay. Make none of them again until this command succeeds",
          zone);
    }
  }

  private void requireStopped(CustodyClient client, Site site) {
    if (SiteReports.askReplicas(client, site, client.timeout()).stream()
        .anyMatch(ReplicaReport::serves)) {
      throw Failure.failed("%s is running. Drain it, and stop it first", zone);
    }
  }

  /** Only this machine may be cut off from it. No job is sealed to one that its shard lacks. */
  private void requireLost(CustodyClient client, Map<String, SinkInfo> shards, String other) {
    Set<String> knowing =
        Maps.filterValues(
                shards,
                shard ->
                    shard.getFederation().getZonesList().stream()
                        .anyMatch(site -> site.getName().equals(other)))
            .keySet();
    if (!knowing.isEmpty()) {
      System.err.println(
          other + " does not answer, and may hold jobs that have left " + zone + ".");
      awaitSilence(client, List.copyOf(knowing), other);
    }
  }

  /** Its last messages may come late, so it counts as running only if it outlasts the timeout. */
  private void awaitSilence(CustodyClient client, List<String> shards, String silent) {
    WriteOffReply first = longestWait(client, shards, silent);
    if (first.getWaitMs() == 0) {
      return;
    }
    System.err.println(
        "Waiting " + Text.duration(first.getWaitMs()) + ": " + first.getObstacle() + ".");
    var waited = Stopwatch.createStarted();
    Duration patience = client.timeout().plusMillis(first.getWaitMs());
    WriteOffReply last =
        Await.poll(
            patience,
            Duration.ofSeconds(1),
            () -> longestWait(client, shards, silent),
            left ->
                left.getWaitMs() == 0
                    || waited.elapsed().plusMillis(left.getWaitMs()).compareTo(patience) > 0);
    if (last.getWaitMs() > 0) {
      throw Failure.failed(
          "%s may be running: %s. Nothing was changed. See `custody status` from another machine",
          silent, last.getObstacle());
    }
  }

  private WriteOffReply longestWait(CustodyClient client, List<String> shards, String silent) {
    var dryRun =
        WriteOffRequest.newBuilder()
            .setZone(silent)
            .setDryRun(true)
            .setIntended(silent.equals(zone))
            .build();
    return Collections.max(
        ask(client, shards, shard -> shard.writeOff(dryRun)).values(),
        Comparator.comparingLong(WriteOffReply::getWaitMs));
  }

  /** A shard that has lost payments gives last steps that are too low. */
  private void requireNoLoss(CustodyClient client) {
    ask(client, client.directory().shards().sites(), ShardClient::info)
        .forEach((shard, info) -> {
          if (!info.getHalted().isEmpty()) {
            throw Failure.failed(
                "%s has halted, so the list may lack jobs and steps. Make no job again from it. See \"The sink has halted\" in the runbook",
                shard);
          }
        });
  }

  /** One that has paid its final step owes nothing, and must not be made again. */
  private void listStranded(CustodyClient client) {
    listing.print(
        "job kind labels last_step next_due",
        "No job is stranded.",
        rows ->
            client
                .sink()
                .heads()
                .filter(job -> job.getStrandedBy().equals(zone) && !job.getFinished())
                .forEach(job ->
                    rows.add(
                        job.getJob(),
                        job.getHead().getKind(),
                        job.getHead().getLabels(),
                        job.getLastStep(),
                        job.getDueMs() == 0 ? "" : Text.time(job.getDueMs()))));
  }
}
