package custody.cli.site;

import com.google.common.collect.Maps;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.cli.Connection;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Listing;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.client.ShardClient;
import custody.lineage.Descriptions;
import custody.lineage.Succession;
import custody.server.health.ReplicaReport;
import custody.transport.Directory;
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

  @Mixin Connection connection;
  @Mixin Listing listing;

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      Site site = writeOffAtEveryShard(client);
      var _ = Federations.add(connection.home().federationPath(), List.of(site));
      listStranded(client);
      List<String> untold =
          Announcement.to(connection.operatedSites(client.directory()), client, site).untold();
      System.err.println(zone + " is written off.");
      if (!untold.isEmpty()) {
        System.err.println(
            "The operators of " + String.join(", ", untold) + " should run this too.");
      }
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
    List<String> lacking =
        List.copyOf(Maps.filterValues(shards, shard -> !hasWrittenItOff(shard)).keySet());
    if (lacking.isEmpty()) {
      return site;
    }
    requireGivenUp(client, site);
    Site last = Descriptions.writtenOff(site);
    var _ = ask(client, lacking, shard -> shard.setSite(last));
    return last;
  }

  private boolean hasWrittenItOff(SinkInfo shard) {
    return shard.getFederation().getZonesList().stream()
        .anyMatch(site -> site.getName().equals(zone) && site.getWrittenOff());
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

  private void requireGivenUp(CustodyClient client, Site site) {
    if (SiteReports.askReplicas(client, site, client.timeout()).stream()
        .anyMatch(ReplicaReport::serves)) {
      throw Failure.failed("%s is running. Drain it, and stop it first", zone);
    }
    if (!accepted) {
      throw Failure.badInput(
          "no job in %s, or on its way to or from it, will ever pay again, even if the zone comes back. To go ahead, add --accept-risk",
          zone);
    }
  }

  private void listStranded(CustodyClient client) {
    listing.print(
        "job kind labels last_step",
        "No job is stranded.",
        rows ->
            client
                .sink()
                .heads()
                .filter(job -> Succession.involves(job.getHead(), Set.of(zone)))
                .forEach(job ->
                    rows.add(
                        job.getJob(),
                        job.getHead().getKind(),
                        job.getHead().getLabels(),
                        job.getLastStep())));
  }
}
