package custody.keys;

import custody.api.ReplicaInfo;
import custody.api.Shards;
import custody.api.Site;
import custody.keys.RunningSites.Replica;
import custody.lineage.LineageException;
import custody.lineage.RevokedKeys;
import custody.lineage.Roster;
import custody.lineage.VerifierKey;
import java.security.PublicKey;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Makes a zone's roster list the newest signing key of each of its replicas.
 *
 * @param acceptsRisk whether to do so even in a zone that was, or may have been, restored
 */
public record RosterChange(SiteChange change, boolean acceptsRisk) {
  public RosterChange(SiteChange change) {
    this(change, /* acceptsRisk= */ false);
  }

  /**
   * What is now true at every site.
   *
   * @param unasked for each replica that keeps its key only since it could name none, the reason
   */
  public record Outcome(Roster before, Roster roster, List<String> told, List<String> unasked) {}

  /** The revoked keys' past signatures then count for nothing either. */
  public Outcome apply(List<String> revoked) {
    Outcome own = installNewest(revoked);
    List<String> told = change.tellOthers(List.of());
    // The sink waits for the zones, so a failure should name one of those.
    told.stream()
        .sorted(Comparator.comparing(Shards::isSink))
        .forEach(site -> awaitAt(site, own.roster()));
    return new Outcome(own.before(), own.roster(), told, own.unasked());
  }

  /** The zone's own part, which tells no other site. */
  Outcome installNewest(List<String> revoked) {
    Site zone = change.description();
    revoked.forEach(key -> checkOwner(zone, key));
    Site revoking = zone.toBuilder().addAllRevokedKeys(revoked).build();
    if (!revoked.isEmpty()) {
      checkNoneRevokedInUse(revoking);
    }
    long lastSigned = Rotation.roster(change.directory()).version();
    change.tellItself();
    Roster before = change.sites().roster(zone.getName());
    Rotation.noteInForce(change.directory(), before);
    List<Roster> history = change.sites().rosters(zone.getName());
    List<String> retired = retiredKeys(zone, history, before);
    var keys = new ArrayList<String>();
    var unasked = new ArrayList<String>();
    var obstacleByKey = new HashMap<String, String>();
    // Asks the replicas themselves: a roster of keys that they lack would stop the zone signing.
    for (Replica replica : askSigners(zone)) {
      ReplicaInfo info = replica.info();
      if (info == null || info.getSigningKeysCount() == 0 || !info.getSigningProblem().isEmpty()) {
        keys.add(presentKey(replica, before));
        String why = info == null ? replica.obstacle() : "cannot sign: " + info.getSigningProblem();
        unasked.add("replica " + replica.number() + " " + why);
        obstacleByKey.put(keys.getLast(), unasked.getLast());
      } else if (retired.contains(info.getSigningKeysList().getLast())) {
        keys.add(presentKey(replica, before));
        unasked.add("replica " + replica.number() + " has only retired keys");
      } else {
        keys.add(info.getSigningKeysList().getLast());
      }
    }
    checkDistinct(keys);
    checkNoneRevived(zone, before, keys);
    keys.forEach(key -> checkNotRevoked(revoking, key, obstacleByKey.get(key)));
    // A roster that was signed but never installed is superseded too.
    Roster roster =
        keys.equals(before.keys()) && lastSigned == before.version()
            ? before
            : Rotation.nextRoster(change.directory(), before.version(), keys);
    install(zone, roster, revoked);
    return new Outcome(before, roster, List.of(), unasked);
  }

  /** The usual mistake is refused before anything is sent or written. */
  private void checkNoneRevokedInUse(Site revoking) {
    List<String> inUse = Rotation.installedRoster(change.directory()).keys();
    for (Replica replica : askSigners(revoking)) {
      ReplicaInfo info = replica.info();
      if (info != null
          && info.getSigningProblem().isEmpty()
          && info.getSigningKeysCount() > 0
          && inUse.contains(info.getSigningKeysList().getLast())) {
        checkNotRevoked(revoking, info.getSigningKeysList().getLast(), null);
      }
    }
  }

  /** A replica answers without waiting long for its token, which may take seconds to open. */
  private List<Replica> askSigners(Site zone) {
    RunningSites sites = change.sites();
    return sites.poll(
        () -> sites.askReplicas(zone), all -> all.stream().noneMatch(RosterChange::awaitsToken));
  }

  private static boolean awaitsToken(Replica replica) {
    ReplicaInfo info = replica.info();
    return info != null && !info.getSigningProblem().isEmpty() && info.getKeysOnTrialCount() > 0;
  }

  /** A replica may still have one. Revoked ones are left out, to be refused outright. */
  private static List<String> retiredKeys(Site zone, List<Roster> history, Roster inForce) {
    return history.stream()
        .flatMap(roster -> roster.keys().stream())
        .filter(key -> !inForce.keys().contains(key) && !RevokedKeys.include(zone, key))
        .toList();
  }

  /** A zone that was restored from a backup may not know that its roster is retired. */
  private void checkNoneRevived(Site zone, Roster before, List<String> keys) {
    long retired = Rotation.newestRetired(zone);
    Roster installed = Rotation.installedRoster(change.directory());
    for (String key : keys) {
      boolean hasStayed = installed.version() > retired && installed.keys().contains(key);
      if (before.version() <= retired && before.keys().contains(key) && !hasStayed) {
        throw new ChangeException(
            "%s has only a key that is retired, as after a restore from a backup. Give it a new one with `custody keys add-signing`, then run this again",
            ownerOf(key));
      }
    }
  }

  private void install(Site zone, Roster roster, List<String> revoked) {
    // By this machine's clock alone, a zone whose own is ahead would lose its latest records.
    long lastMs = Math.max(change.sites().install(roster, acceptsRisk), nowMs(zone));
    if (Rotation.newestRetired(zone) < roster.version() - 1
        || !zone.getRevokedKeysList().containsAll(revoked)) {
      Rotation.retireOldRosters(change.directory(), Instant.ofEpochMilli(lastMs), revoked);
      change.tellItself();
    }
  }

  /** A fast clock on this machine must not let the old keys certify for longer. */
  private long nowMs(Site zone) {
    long ownMs = System.currentTimeMillis();
    long zonesMs =
        change.sites().askReplicas(zone).stream()
            .mapToLong(it -> it.info() == null ? 0 : it.info().getTimeMs())
            .max()
            .orElse(0);
    return zonesMs == 0 ? ownMs : Math.min(ownMs, zonesMs);
  }

  /** The zone hands its roster to each site by itself. */
  private void awaitAt(String site, Roster roster) {
    String lacking =
        "%s has not heard of %s, or awaits records that the old keys signed, and still takes those keys. See `custody status`, and run this again."
            .formatted(site, roster);
    RunningSites sites = change.sites();
    sites.await(() -> sites.has(site, roster) ? Optional.empty() : Optional.of(lacking));
  }

  private static String presentKey(Replica replica, Roster roster) {
    String owner = SigningKeys.name(roster.zone(), replica.number());
    return roster.keys().stream()
        .filter(key -> ownerOf(key).equals(owner))
        .findFirst()
        .orElseThrow(() ->
            new ChangeException(
                "%s has no key in the roster, and has not named one. Start it, then run this again",
                owner));
  }

  private static void checkDistinct(List<String> keys) {
    var owners = new HashMap<PublicKey, String>();
    for (String key : keys) {
      String first = owners.put(VerifierKey.parse(key).publicKey(), ownerOf(key));
      if (first != null) {
        throw new ChangeException(
            "%s and %s have the same key. Give one its own with `custody keys add-signing`, then run this again",
            first, ownerOf(key));
      }
    }
  }

  private static void checkOwner(Site zone, String key) {
    if (!ownerOf(key).startsWith(zone.getName() + "/")) {
      throw new IllegalArgumentException(
          "%s is not a key of %s. See `custody keys list`".formatted(key, zone.getName()));
    }
  }

  private static void checkNotRevoked(Site zone, String key, @Nullable String obstacle) {
    boolean isRevoked = RevokedKeys.include(zone, key);
    if (isRevoked && obstacle != null) {
      throw new ChangeException(
          "%s, so its key cannot be replaced, and nothing was revoked. Mend or replace it, then run this again",
          obstacle);
    } else if (isRevoked) {
      throw new IllegalArgumentException(
          ownerOf(key)
              + " has no newer key than a revoked one. Make one with `custody keys add-signing`, or replace the replica");
    }
  }

  private static String ownerOf(String key) {
    try {
      return VerifierKey.parse(key).name();
    } catch (LineageException e) {
      throw new IllegalArgumentException(
          key + " is not a signing key. Copy a whole one from `custody keys list`", e);
    }
  }
}
