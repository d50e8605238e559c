package custody.cli.site;

import custody.api.Federation;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.zone.SiteReports;
import custody.client.CustodyClient;
import custody.lineage.Authorities;
import custody.server.health.ReplicaReport;
import custody.transport.Directory;
import custody.transport.Trust;
import java.time.Duration;
import java.util.List;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Looks for a sign that a site has an authority which is newer than those of a description. */
record OldKeys(ConnectionOptions connection, Site own) {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** Returns the sign, or "". */
  String find(Federation filed) {
    var directory = new Directory(filed);
    if (directory.site(own.getName()) == null) {
      return "";
    }
    directory.learn(own);
    if (isRevoked(new Directory(filed))) {
      return "the federation file shows an authority of %s as revoked".formatted(own.getName());
    }
    CustodyClient client;
    try {
      client = connection.open(directory, PATIENCE);
    } catch (Failure | IllegalArgumentException _) {
      return ""; // There is no certificate to ask with, as when all have expired.
    }
    try (client) {
      return askSites(client);
    }
  }

  /** A site shows its own certificate even to a caller whose certificate it has revoked. */
  private String askSites(CustodyClient client) {
    List<String> asked =
        Stream.of(own.getName(), client.directory().shards().sites().getFirst())
            .distinct()
            .toList();
    List<List<ReplicaReport>> answers =
        asked.stream()
            .gather(
                Gatherers.mapConcurrent(
                    asked.size(),
                    it ->
                        SiteReports.askReplicas(
                            client, Sites.site(client.directory(), it), PATIENCE)))
            .toList();
    if (answers.getFirst().stream().anyMatch(it -> it.error().contains(Trust.NEWER_AUTHORITY))) {
      return "%s runs with a certificate from an authority that these files lack"
          .formatted(own.getName());
    }
    for (int i = 0; i < asked.size(); i++) {
      if (answers.get(i).stream().anyMatch(this::knowsNewer)) {
        var _ = client.learnSitesFrom(asked.get(i)).handle((_, _) -> true).join();
      }
    }
    return isRevoked(client.directory())
        ? "%s has revoked one of these authorities".formatted(own.getName())
        : "";
  }

  private boolean knowsNewer(ReplicaReport replica) {
    return replica.info() != null
        && replica.info().getSiteVersionsOrDefault(own.getName(), 0) > own.getVersion();
  }

  private boolean isRevoked(Directory known) {
    return Authorities.revives(Sites.site(known, own.getName()), own);
  }
}
