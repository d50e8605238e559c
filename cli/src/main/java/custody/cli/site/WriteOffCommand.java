package custody.cli.site;

import com.google.common.collect.Maps;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.cli.Connection;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Listing;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.client.ShardClient;
import custody.drill.Await;
import custody.lineage.Descriptions;
import custody.lineage.Succession;
import custody.server.health.ReplicaReport;
import custody.transport.Directory;
import java.time.Duration;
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
      client.directory().learn(site);
      List<String> untold;
      try {
        untold =
            Announcement.to(connection.operatedSites(client.directory()), client, site).untold();
        awaitLastSeals(client);
      } catch (Failure e) {
        throw e.advising(
            "The jobs that are listed are stranded, but the list may lack some that were sealed to %s. Run this again",
            zone);
      } finally {
        listStranded(client);
      }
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
    known.zones().forEach(client.directory()::learn);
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

  /** A Seal to the lost zone strands its job only once the sink has it. */
  private void awaitLastSeals(CustodyClient client) {
    List<String> others = Sites.zones(client.directory(), null);
    Set<String> late =
        Await.poll(
            client.timeout(),
            Duration.ofMillis(200),
            () ->
                Maps.filterValues(
                        Sites.ask(others, name -> client.zone(name).info()), it -> !isDone(it))
                    .keySet(),
            Set::isEmpty);
    if (!late.isEmpty()) {
      throw Failure.failed(
          "the sink has yet to get every Seal to %s from %s. See `custody status`",
          zone, String.join(", ", late));
    }
  }

  /** A transfer to a written-off zone settles only on the sink's word. */
  private boolean isDone(ZoneInfo other) {
    return other.getSinkReachable()
        && other.getLinksList().stream()
            .filter(link -> link.getZone().equals(zone))
            .allMatch(it -> it.getWrittenOff() && it.getUnsettled() == 0);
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
