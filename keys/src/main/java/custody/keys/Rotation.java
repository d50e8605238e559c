package custody.keys;

import custody.api.Caller;
import custody.api.RetiredRoster;
import custody.api.Shards;
import custody.api.Site;
import custody.lineage.Roster;
import custody.transport.Credentials;
import custody.transport.KeyFiles;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * Replaces the keys in a directory that {@link SiteKeys} made.
 *
 * <p>To revoke a TLS key with traffic running: {@link #addAuthority} and tell every site; delete
 * the key's directory and {@link #renewCertificates}; {@link #dropOldAuthorities} and tell every
 * site. To replace a signing key: {@link SigningKeys#add}, then {@link #nextRoster}.
 */
public final class Rotation {
  private Rotation() {}

  /** Lists a new authority beside the old ones. From now on the new one issues certificates. */
  public static Site addAuthority(Path directory) {
    var keys = new SiteDirectory(directory);
    var site = keys.site();
    keys.newestAuthority(); // Fails unless the root keys are here.
    long version = site.getVersion() + 1;
    var authority = Authority.create(site.getName(), version, keys.authorityFile(version));
    return keys.publish(site.toBuilder().setTlsAuthority(site.getTlsAuthority() + authority.pem()));
  }

  /** Lists the newest authority alone, which revokes every certificate from the others. */
  public static Site dropOldAuthorities(Path directory) {
    var keys = new SiteDirectory(directory);
    return keys.publish(keys.site().toBuilder().setTlsAuthority(keys.newestAuthority().pem()));
  }

  /**
   * Gives a new key and certificate to each listed replica, and to every other holder whose
   * directory is directly inside this one. Running processes pick theirs up.
   */
  public static List<Caller> renewCertificates(Path directory) {
    var keys = new SiteDirectory(directory);
    var site = keys.site();
    var authority = keys.newestAuthority();
    var renewed = new ArrayList<Caller>();
    for (var replica : site.getReplicasList()) {
      keys.certifyReplica(authority, site.getName(), replica);
      renewed.add(Credentials.load(keys.replica(replica.getNumber())).caller());
    }
    for (Path credentials : keys.credentials()) {
      var holder = Credentials.load(credentials).caller();
      if (holder.role() != Caller.Role.PEER && holder.site().equals(site.getName())) {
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
          "the sink signs nothing, so it has no roster: name a zone");
    }
    return Roster.open(KeyFiles.read(keys.roster()), site.getName(), site.getRootKey());
  }

  /** Signs the roster that follows {@link #roster}, with one key for each replica. */
  public static Roster nextRoster(Path directory, List<String> verifierKeys) {
    var keys = new SiteDirectory(directory);
    var last = roster(directory);
    var root = SigningKeys.read(keys.rootKey());
    KeyFiles.write(
        keys.roster(), Roster.issue(last.zone(), last.version() + 1, verifierKeys, root));
    return roster(directory);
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
    return keys.publish(
        keys.site().toBuilder().addRetiredRosters(retired).addAllRevokedKeys(revokedKeys));
  }
}
