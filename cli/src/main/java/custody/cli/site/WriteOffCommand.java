package custody.cli.site;

import static custody.client.CustodyClient.await;

import custody.api.Site;
import custody.cli.Connection;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Listing;
import custody.cli.zone.SiteStatus;
import custody.client.CustodyClient;
import custody.lineage.Succession;
import custody.transport.Directory;
import java.util.List;
import java.util.Set;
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
      Site site = asTheSinkKnowsIt(client);
      if (!site.getWrittenOff()) {
        site = writeOff(client, site);
      }
      var _ = Federations.add(connection.home().federationPath(), List.of(site));
      listStranded(client);
      List<String> untold =
          Announcement.toOthers(client, connection.operatedSites(client.directory()), site)
              .untold();
      System.err.println(zone + " is written off.");
      if (!untold.isEmpty()) {
        System.err.println(
            "The operators of " + String.join(", ", untold) + " should run this too.");
      }
    }
  }

  private Site asTheSinkKnowsIt(CustodyClient client) {
    var known = new Directory(await(client.sink().info()).getFederation());
    return Sites.site(known, Sites.zone(known, zone));
  }

  private Site writeOff(CustodyClient client, Site site) {
    if (SiteStatus.askReplicas(client, site).stream().anyMatch(SiteStatus.Replica::serves)) {
      throw Failure.failed("%s is running. Drain it, and stop it first", zone);
    }
    if (!accepted) {
      throw Failure.badInput(
          "no job in %s, or on its way to or from it, will ever pay again, even if the zone comes back. To go ahead, add --accept-risk",
          zone);
    }
    // The last version, so that no description that its operator once made can follow it.
    Site last = site.toBuilder().setWrittenOff(true).setVersion(Long.MAX_VALUE).build();
    var _ = await(client.sink().setSite(last));
    return last;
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
