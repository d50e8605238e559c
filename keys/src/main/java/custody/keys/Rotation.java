package custody.keys;

import static java.util.function.Predicate.not;

import custody.api.Caller;
import custody.api.RetiredRoster;
import custody.api.Shards;
import custody.api.Site;
import custody.lineage.Descriptions;
import custody.lineage.Roster;
import custody.lineage.StandbyNote;
import custody.transport.Credentials;
import custody.transport.KeyFiles;
import custody.transport.Trust;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces the keys in a directory that {@link SiteKeys} made. Each step may be interrupted and
 * repeated. {@link TlsRotation} and {@link RosterChange} put them in order.
 */
public final class Rotation {
  private Rotation() {}

  /** Lists, beside the old authorities, one that has issued nothing. */
  public static Site addAuthority(Path directory) {
    var keys = new SiteDirectory(directory);
    Site site = keys.signedSite();
    Path file = keys.nextAuthorityFile();
    Authority next =
        Files.exists(file)
            ? Authority.load(file)
            : Authority.create(site.getName(), site.getVersion() + 1, file);
    return site.getTlsAuthority().contains(next.pem())
        ? site
        : keys.publish(site.toBuilder().setTlsAuthority(site.getTlsAuthority() + next.pem()));
  }

  /** From now on the authority that was added issues the certificates. */
  public static void promoteAuthority(Path directory) {
    var keys = new SiteDirectory(directory);
    KeyFiles.rename(keys.nextAuthorityFile(), keys.authorityFile(keys.site().getVersion()));
  }

  /**
   * The unsigned description that {@link #dropOldAuthorities} would make.
   *
   * @throws IllegalArgumentException if that would revoke a certificate in this directory
   */
  static Site withoutOldAuthorities(Path directory) {
    var keys = new SiteDirectory(directory);
    Site site = keys.signedSite();
    Site next = Descriptions.withAuthority(site, keys.issuingAuthority().pem());
    Trust trust = Trust.of(next);
    if (keys.authorityFiles().size() == 1 && !Files.exists(keys.nextAuthorityFile())) {
      throw new IllegalArgumentException(
          "%1$s has no old authority. Begin with `custody keys rotate-tls %1$s`"
              .formatted(site.getName()));
    }
    if (Files.exists(keys.nextAuthorityFile())
        || !holders(keys, site).stream().allMatch(it -> trust.accepts(Credentials.load(it)))) {
      throw new IllegalArgumentException(
          "`custody keys rotate-tls %s` did not finish: run it again first"
              .formatted(site.getName()));
    }
    return next;
  }

  /** Lists the issuing authority alone, which revokes every certificate from the others. */
  public static Site dropOldAuthorities(Path directory) {
    var keys = new SiteDirectory(directory);
    Site next = withoutOldAuthorities(directory);
    return next.getTlsAuthority().equals(Descriptions.authorities(keys.site()))
        ? keys.site()
        : keys.publish(next.toBuilder());
  }

  /** The directories here whose certificates are renewed. A removed replica's is not. */
  private static List<Path> holders(SiteDirectory keys, Site site) {
    List<Path> members =
        site.getReplicasList().stream().map(it -> keys.replica(it.getNumber())).toList();
    return keys.credentials().stream()
        .filter(directory -> {
          Caller holder = Credentials.load(directory).caller();
          return holder.site().equals(site.getName())
              && (holder.role() != Caller.Role.PEER || members.contains(directory));
        })
        .toList();
  }

  /**
   * Gives a new key and certificate to each listed replica, and to every other holder whose
   * directory is directly inside this one. Running processes pick theirs up.
   */
  public static List<Caller> renewCertificates(Path directory) {
    var keys = new SiteDirectory(directory);
    var site = keys.site();
    var authority = keys.issuingAuthority();
    var renewed = new ArrayList<Caller>();
    for (var replica : site.getReplicasList()) {
      keys.certifyReplica(authority, site.getName(), replica);
      Path founding = keys.replica(replica.getNumber()).resolve(SiteKeys.ROSTER);
      if (Files.exists(keys.roster()) && !Files.exists(founding)) {
        // A zone that is rebuilt with no data begins its log with this.
        KeyFiles.write(founding, KeyFiles.read(keys.roster()));
      }
      renewed.add(Credentials.load(keys.replica(replica.getNumber())).caller());
    }
    for (Path credentials : holders(keys, site)) {
      var holder = Credentials.load(credentials).caller();
      if (holder.role() != Caller.Role.PEER) {
        authority.issue(holder, null, credentials);
        renewed.add(holder);
      }
    }
    return renewed;
  }

  /** The newest roster that the root key has signed. */
  public static Roster roster(Path directory) {
    var keys = new SiteDirectory(directory);
    var site = keys.site();
    if (Shards.isSink(site.getName())) {
      throw new IllegalArgumentException(
          "the sink writes no records, so it has no roster: name a zone");
    }
    return Roster.open(KeyFiles.read(keys.roster()), site.getName(), site.getRootKey());
  }

  /** The newest roster that the zone is known to have taken. It may have refused a later one. */
  public static Roster installedRoster(Path directory) {
    var keys = new SiteDirectory(directory);
    Site site = keys.site();
    Roster newest = roster(directory);
    return newestRetired(site) >= newest.version() - 1 || !Files.exists(keys.previousRoster())
        ? newest
        : Roster.open(KeyFiles.read(keys.previousRoster()), site.getName(), site.getRootKey());
  }

  /** Has {@link #installedRoster} catch up with the zone, as after a command that was killed. */
  static void noteInForce(Path directory, Roster inForce) {
    if (inForce.version() > installedRoster(directory).version()) {
      KeyFiles.write(new SiteDirectory(directory).previousRoster(), inForce.note());
    }
  }

  /** The version of the newest roster that the description retires, or 0. */
  static long newestRetired(Site zone) {
    return zone.getRetiredRostersList().stream()
        .mapToLong(RetiredRoster::getVersion)
        .max()
        .orElse(0);
  }

  /**
   * Signs a roster with one key for each replica. It follows {@link #roster}, the version that is
   * in force and the one after the newest retired one, since any of those may come from a backup.
   */
  public static Roster nextRoster(Path directory, long inForce, List<String> verifierKeys) {
    var keys = new SiteDirectory(directory);
    var last = roster(directory);
    var root = SigningKeys.read(keys.rootKey());
    long used = Math.max(Math.max(last.version(), inForce), newestRetired(keys.site()) + 1);
    KeyFiles.write(keys.previousRoster(), installedRoster(directory).note());
    KeyFiles.write(keys.roster(), Roster.issue(last.zone(), used + 1, verifierKeys, root));
    return roster(directory);
  }

  /** Signs a standby note with the zone's root key. */
  public static StandbyNote signStandbyNote(
      Path directory, long version, List<String> standbys, long takeoverAfterMs) {
    var keys = new SiteDirectory(directory);
    keys.requireRoot();
    return StandbyNote.issue(
        keys.site().getName(),
        version,
        standbys,
        takeoverAfterMs,
        SigningKeys.read(keys.rootKey()));
  }

  /**
   * Tells auditors, in the site's next version, that the rosters before {@link #roster} certify
   * nothing dated after {@code last}, and the revoked keys nothing at all. Call it once the zone
   * has taken that roster.
   */
  public static Site retireOldRosters(Path directory, Instant last, List<String> revokedKeys) {
    var keys = new SiteDirectory(directory);
    var retired =
        RetiredRoster.newBuilder()
            .setVersion(roster(directory).version() - 1)
            .setTimeMs(last.toEpochMilli());
    Site site = keys.signedSite();
    return keys.publish(
        site.toBuilder()
            .addRetiredRosters(retired)
            .addAllRevokedKeys(
                revokedKeys.stream().filter(not(site.getRevokedKeysList()::contains)).toList()));
  }
}
