package custody.keys;

import custody.api.Caller;
import custody.api.Member;
import custody.api.Shards;
import custody.api.Site;
import custody.lineage.Roster;
import custody.transport.FederationFile;
import custody.transport.KeyFiles;
import custody.transport.Subjects;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Makes a site's keys, and the directories that its processes and people use. {@link Rotation}
 * replaces them. Bad input is an {@link IllegalArgumentException}, and changes nothing.
 */
public final class SiteKeys {
  /** The site's public description, for the federation file. */
  public static final String SITE = "site.json";

  /** In a replica's directory: the roster that the zone starts with. */
  public static final String ROSTER = "roster.txt";

  private SiteKeys() {}

  /** Founds a zone, or the sink, with a replica at each address, in a new or empty directory. */
  public static Site create(Path directory, String name, List<String> addresses) {
    var site = Site.newBuilder().setName(Subjects.checkName(name));
    for (String address : addresses) {
      site.addReplicas(
          Member.newBuilder().setNumber(site.getReplicasCount() + 1).setAddress(address));
    }
    if (Shards.isSink(name)) {
      var _ = Shards.including(name);
    }
    FederationFile.checkReplicas(site);
    requireUnused(directory);

    var keys = new SiteDirectory(directory);
    KeyFiles.createDirectory(keys.root());
    var authority = Authority.create(name, 1, keys.authorityFile(1));
    site.setTlsAuthority(authority.pem());
    for (var role : List.of(Caller.Role.WORKER, Caller.Role.OPERATOR, Caller.Role.AUDITOR)) {
      authority.issue(
          new Caller(name, role, role.toString()), null, directory.resolve(role.toString()));
    }
    for (var replica : site.getReplicasList()) {
      keys.certifyReplica(authority, name, replica);
      // The only thing that lets a replica with no data start a site.
      Path data = KeyFiles.createDirectory(keys.replica(replica.getNumber()).resolve("data"));
      KeyFiles.writeSecret(data.resolve("founding"), "");
    }
    if (!Shards.isSink(name)) {
      site.setRootKey(createSigningKeys(keys, name, addresses.size()));
    }
    return keys.publish(site);
  }

  /** Issues a certificate to a named worker, operator or auditor, into a new directory. */
  public static Caller issue(Path directory, Caller.Role role, String name, Path into) {
    if (role == Caller.Role.PEER) {
      throw new IllegalArgumentException("only a replica has the role peer: add a replica instead");
    }
    var keys = new SiteDirectory(directory);
    var holder = new Caller(keys.site().getName(), role, Subjects.checkName(name));
    requireUnused(into);
    keys.newestAuthority().issue(holder, null, into);
    return holder;
  }

  /**
   * Makes {@code replica-N/} for a replica that will join the running site, with a number never
   * used before, and lists it last in the site's next version. It signs nothing until {@link
   * Rotation#nextRoster} lists its key.
   */
  public static Site addReplica(Path directory, String address) {
    var keys = new SiteDirectory(directory);
    var site = keys.site().toBuilder();
    int number = site.getReplicasList().stream().mapToInt(Member::getNumber).max().orElse(0) + 1;
    while (Files.exists(keys.replica(number))) {
      number++;
    }
    var replica = Member.newBuilder().setNumber(number).setAddress(address).build();
    FederationFile.checkReplicas(site.addReplicas(replica));
    keys.certifyReplica(keys.newestAuthority(), site.getName(), replica);
    KeyFiles.createDirectory(keys.replica(number).resolve("data"));
    if (!Shards.isSink(site.getName())) {
      SigningKeys.add(keys.replica(number));
      KeyFiles.write(keys.replica(number).resolve(ROSTER), KeyFiles.read(keys.roster()));
    }
    return keys.publish(site);
  }

  /** Leaves a replica out of the site's next version. Its files stay. */
  public static Site removeReplica(Path directory, int number) {
    var keys = new SiteDirectory(directory);
    var site = keys.site();
    var others = site.getReplicasList().stream().filter(it -> it.getNumber() != number).toList();
    if (others.size() == site.getReplicasCount()) {
      throw new IllegalArgumentException(
          "%s has no replica %d: see %s"
              .formatted(site.getName(), number, directory.resolve(SITE)));
    }
    return keys.publish(site.toBuilder().clearReplicas().addAllReplicas(others));
  }

  /** Returns the root's verifier key. */
  private static String createSigningKeys(SiteDirectory keys, String zone, int replicas) {
    var root = SigningKeys.create(keys.rootKey(), zone);
    var verifierKeys = new ArrayList<String>();
    for (int number = 1; number <= replicas; number++) {
      verifierKeys.add(SigningKeys.add(keys.replica(number)));
    }
    String roster = Roster.issue(zone, 1, verifierKeys, root);
    KeyFiles.write(keys.roster(), roster);
    for (int number = 1; number <= replicas; number++) {
      KeyFiles.write(keys.replica(number).resolve(ROSTER), roster);
    }
    return root.verifierKey();
  }

  private static void requireUnused(Path directory) {
    if (!KeyFiles.list(directory).isEmpty()) {
      throw new IllegalArgumentException(
          directory + " is not empty, and keys are never overwritten: choose a new directory");
    }
  }
}
