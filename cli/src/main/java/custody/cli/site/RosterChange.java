package custody.cli.site;

import static custody.client.CustodyClient.await;

import custody.api.ReplicaInfo;
import custody.api.RetiredRoster;
import custody.api.Site;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.zone.SiteStatus;
import custody.client.CustodyClient;
import custody.keys.Rotation;
import custody.keys.SiteDirectory;
import custody.lineage.LineageException;
import custody.lineage.Roster;
import custody.lineage.VerifierKey;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Makes a zone's roster list the newest signing key of each of its replicas. */
record RosterChange(OwnSite zone, CustodyClient client) {
  private static final Duration GLANCE = Duration.ofSeconds(5);

  /**
   * What is now true at every site.
   *
   * @param unasked for each replica that keeps its key only since it could name none, the reason
   */
  record Outcome(Roster roster, Announcement told, List<String> unasked) {}

  /** Each part is skipped if it is done, so a change that was interrupted can be run again. */
  Outcome apply(List<String> revoked) {
    zone.tellItself(client);
    Roster old = inForce(client, zone.name);
    // Asks the replicas themselves: a roster of keys that they lack would stop the zone signing.
    List<SiteStatus.Replica> replicas = SiteStatus.askReplicas(client, zone.description());
    Roster roster = install(replicas.stream().map(it -> newestKey(it, old)).toList(), old, revoked);
    Announcement told = zone.tellOthers(client);
    told.told().forEach(site -> zone.awaitClear(() -> lacking(site, roster)));
    return new Outcome(
        roster, told, replicas.stream().flatMap(it -> whyNoKey(it).stream()).toList());
  }

  private Roster install(List<String> keys, Roster old, List<String> revoked) {
    Roster roster = old;
    for (String key : revoked) {
      checkRevocable(key, keys);
    }
    // A roster that was signed but never installed is superseded too.
    if (!keys.equals(roster.keys())
        || Rotation.roster(zone.directory()).version() != roster.version()) {
      roster = Rotation.nextRoster(zone.directory(), keys);
    }
    // By this machine's clock alone, a zone whose own is ahead would lose its latest records.
    long lastMs = await(client.zone(zone.name).setRoster(roster.note())).getLatestTimeMs();
    retireOlderThan(
        roster, Instant.ofEpochMilli(Math.max(lastMs, System.currentTimeMillis())), revoked);
    return roster;
  }

  static Roster inForce(CustodyClient client, String zone) {
    String rootKey = Sites.site(client.directory(), zone).getRootKey();
    return Roster.open(await(client.zone(zone).info()).getRoster(), zone, rootKey);
  }

  /**
   * The zone hands its roster to each site by itself. One replica's word shows that it is stored.
   */
  private Optional<String> lacking(String site, Roster roster) {
    boolean has =
        SiteStatus.askReplicas(client, Sites.site(client.directory(), site), GLANCE).stream()
            .map(SiteStatus.Replica::info)
            .anyMatch(it ->
                it != null && it.getRosterVersionsOrDefault(zone.name, 0) >= roster.version());
    return has
        ? Optional.empty()
        : Optional.of(
            "%s has not heard of %s, and still takes the old keys. See `custody status`, and run this again."
                .formatted(site, roster));
  }

  private static Optional<String> whyNoKey(SiteStatus.Replica replica) {
    ReplicaInfo info = replica.info();
    if (info != null && info.getSigningKeysCount() > 0) {
      return Optional.empty();
    }
    return Optional.of(
        "replica %d %s"
            .formatted(
                replica.number(),
                info == null
                    ? replica.obstacle()
                    : "has no key to use. " + info.getSigningProblem()));
  }

  private String newestKey(SiteStatus.Replica replica, Roster roster) {
    ReplicaInfo info = replica.info();
    if (info != null && info.getSigningKeysCount() > 0) {
      return info.getSigningKeysList().getLast();
    }
    String owner = zone.name + "/" + SiteDirectory.replicaName(replica.number());
    return roster.keys().stream()
        .filter(key -> ownerOf(key).equals(owner))
        .findFirst()
        .orElseThrow(() ->
            Failure.failed(
                "%s has no key in the roster, and has not named one. Start it, then run this again",
                owner));
  }

  private void checkRevocable(String key, List<String> staying) {
    if (!ownerOf(key).startsWith(zone.name + "/")) {
      throw Failure.badInput("%s is not a key of %s. See `custody keys list`", key, zone.name);
    } else if (staying.contains(key)) {
      throw Failure.badInput(
          "%s has no newer key. Make one with `custody keys add-signing`, or replace the replica",
          ownerOf(key));
    }
  }

  private void retireOlderThan(Roster roster, Instant last, List<String> revoked) {
    Site site = zone.description();
    long retired =
        site.getRetiredRostersList().stream().mapToLong(RetiredRoster::getVersion).max().orElse(0);
    if (retired < roster.version() - 1 || !site.getRevokedKeysList().containsAll(revoked)) {
      var _ = Rotation.retireOldRosters(zone.directory(), last, revoked);
    }
    zone.tellItself(client);
  }

  private static String ownerOf(String key) {
    try {
      return VerifierKey.parse(key).name();
    } catch (LineageException e) {
      throw Failure.badInput(
          "%s is not a signing key. Copy a whole one from `custody keys list`", key);
    }
  }
}
