package custody.keys;

import custody.api.Caller;
import custody.api.Member;
import custody.api.Shards;
import custody.api.Site;
import custody.lineage.Descriptions;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.FederationFile;
import custody.transport.KeyFiles;
import custody.transport.Subjects;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a site's keys, and the directories that its processes and people use. {@link Rotation}
 * replaces them. Bad input is an {@link IllegalArgumentException}, and changes nothing.
 */
public final class SiteKeys {
  /** The site's public description, for the federation file. */
  public static final String SITE = "site.json";

  /** In a replica's directory: the roster that the zone starts with. */
  public static final String ROSTER = "roster.txt";

  /**
   * In a replica's data directory: the recovery whose rows it must build before it first starts.
   */
  public static final String RECOVERING = "recovering";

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
    // Marks keys that nobody has heard of yet, which a second run may therefore replace.
    Path unfinished = directory.resolve(".unfinished");
    if (!Files.exists(unfinished) || Files.exists(directory.resolve(SITE))) {
      requireUnused(directory);
    }
    KeyFiles.createDirectory(unfinished);

    var keys = new SiteDirectory(directory);
    KeyFiles.createDirectory(keys.root());
    keys.useNumbersUpTo(addresses.size());
    var root = SigningKeys.readOrCreate(keys.rootKey(), name);
    var authority = Authority.create(name, 1, keys.authorityFile(1));
    site.setTlsAuthority(authority.pem());
    for (var role : List.of(Caller.Role.WORKER, Caller.Role.OPERATOR, Caller.Role.AUDITOR)) {
      authority.issue(
          new Caller(name, role, role.toString()), null, directory.resolve(role.toString()));
    }
    for (var replica : site.getReplicasList()) {
      keys.certifyReplica(authority, name, replica);
      // The only thing that lets a replica with no data start a site.
      KeyFiles.createDirectory(keys.replica(replica.getNumber()).resolve("data"));
      KeyFiles.writeSecret(keys.foundingMark(replica.getNumber()), "");
    }
    if (!Shards.isSink(name)) {
      createSigningKeys(keys, name, addresses.size(), root);
    }
    Site founded = keys.publish(site.setRootKey(root.verifierKey()));
    var _ = unfinished.toFile().delete();
    return founded;
  }

  /** Issues a certificate to a named worker, operator or auditor, into a new directory. */
  public static Caller issue(Path directory, Caller.Role role, String name, Path into) {
    if (role == Caller.Role.PEER) {
      throw new IllegalArgumentException("only a replica has the role peer: add a replica instead");
    }
    var keys = new SiteDirectory(directory);
    var holder = new Caller(keys.site().getName(), role, Subjects.checkName(name));
    // A directory with a key and no certificate is that of a run that was interrupted.
    if (Files.exists(into.resolve(Credentials.CERTIFICATE))
        || !Files.exists(into.resolve(Credentials.KEY))) {
      requireUnused(into);
    }
    keys.issuingAuthority().issue(holder, null, into);
    return holder;
  }

  /**
   * Makes {@code replica-N/} for each replica that will join the running site, with a number never
   * used before, and lists them in the site's next version. They sign nothing until {@link
   * Rotation#nextRoster} lists their keys. An address that was added, and whose replica has not yet
   * been moved or started, keeps that replica.
   */
  public static List<Member> addReplicas(Path directory, List<String> addresses) {
    var keys = new SiteDirectory(directory);
    Site site = keys.signedSite();
    int number = keys.lastNumber();
    var asked = new ArrayList<Member>();
    var fresh = new ArrayList<Member>();
    for (String address : addresses) {
      Member member = unstartedAt(keys, site, address);
      if (member == null) {
        member = Member.newBuilder().setNumber(++number).setAddress(address).build();
        fresh.add(member);
      }
      asked.add(member);
    }
    var next = site.toBuilder().addAllReplicas(fresh);
    FederationFile.checkReplicas(next);
    if (!fresh.isEmpty()) {
      keys.useNumbersUpTo(number);
      fresh.forEach(member -> makeReplica(keys, site.getName(), member));
      keys.publish(next);
    }
    return asked;
  }

  /** The description that {@link #replaceReplicas} would sign. Changes nothing. */
  public static Site planNewReplicas(Path directory, List<String> addresses) {
    var keys = new SiteDirectory(directory);
    Site site = keys.signedSite();
    int number = keys.lastNumber();
    var next = site.toBuilder().clearReplicas().setHighestNumber(number);
    for (String address : addresses) {
      next.addReplicas(Member.newBuilder().setNumber(++number).setAddress(address));
    }
    FederationFile.checkReplicas(next);
    var _ = keys.rootSignerOf(site.getRootKey());
    var _ = keys.issuingAuthority();
    next.getReplicasList().forEach(member -> requireUnused(keys.replica(member.getNumber())));
    return next.build();
  }

  /**
   * Replaces every replica of a shard by a new one, which will get its data from this recovery.
   * Once a site has the new description, it refuses the old replicas' certificates.
   */
  public static Site replaceReplicas(Path directory, List<String> addresses, int recovery) {
    var keys = new SiteDirectory(directory);
    Site next = planNewReplicas(directory, addresses);
    keys.useNumbersUpTo(next.getReplicasList().getLast().getNumber());
    for (Member member : next.getReplicasList()) {
      makeReplica(keys, next.getName(), member);
      KeyFiles.writeSecret(
          keys.replica(member.getNumber()).resolve("data", RECOVERING), recovery + "\n");
    }
    return keys.publish(next.toBuilder());
  }

  private static @Nullable Member unstartedAt(SiteDirectory keys, Site site, String address) {
    for (Member member : site.getReplicasList()) {
      Path data = keys.replica(member.getNumber()).resolve("data");
      if (member.getAddress().equals(address)
          && Files.isDirectory(data)
          && KeyFiles.list(data).isEmpty()) {
        return member;
      }
    }
    return null;
  }

  private static void makeReplica(SiteDirectory keys, String site, Member member) {
    Path replica = keys.replica(member.getNumber());
    requireUnused(replica);
    keys.certifyReplica(keys.issuingAuthority(), site, member);
    KeyFiles.createDirectory(replica.resolve("data"));
    if (!Shards.isSink(site)) {
      SigningKeys.add(replica);
      KeyFiles.write(replica.resolve(ROSTER), KeyFiles.read(keys.roster()));
    }
  }

  /**
   * The site's authorities in PEM, for a program that trusts every site's at once and checks only
   * host names. They vouch for no host but its replicas'.
   */
  public static String authoritiesOfOwnHosts(Site site) {
    return Authority.confine(
        site.getTlsAuthority(),
        site.getReplicasList().stream()
            .map(replica -> Addresses.parse(replica.getAddress()).getHost())
            .toList());
  }

  /** Moves each replica, in order, to its new address, with a certificate that names that. */
  public static Site readdress(Path directory, List<String> addresses) {
    var keys = new SiteDirectory(directory);
    Site site = keys.signedSite();
    if (addresses.size() != site.getReplicasCount()) {
      throw new IllegalArgumentException(
          "%s has %d replicas, not %d: give an address for each, changed or not"
              .formatted(site.getName(), site.getReplicasCount(), addresses.size()));
    }
    var next = site.toBuilder();
    for (int i = 0; i < addresses.size(); i++) {
      String first = Addresses.first(site.getReplicas(i));
      next.getReplicasBuilder(i)
          .setAddress(addresses.get(i))
          .setFirstAddress(first.equals(addresses.get(i)) ? "" : first);
    }
    FederationFile.checkReplicas(next);
    List<Member> moved =
        next.getReplicasList().stream().filter(it -> !site.getReplicasList().contains(it)).toList();
    moved.forEach(member -> keys.certifyReplica(keys.issuingAuthority(), site.getName(), member));
    return moved.isEmpty() ? site : keys.publish(next);
  }

  /** Leaves replicas out of the site's description, if it lists them. Their files stay. */
  public static Site removeReplicas(Path directory, Set<Integer> numbers) {
    var keys = new SiteDirectory(directory);
    Site site = keys.signedSite();
    Site next = site;
    for (Member member : site.getReplicasList()) {
      if (numbers.contains(member.getNumber())) {
        next = Descriptions.without(next, member);
      }
    }
    if (next.equals(site)) {
      return site;
    }
    return keys.publish(next.toBuilder().setHighestNumber(keys.lastNumber()));
  }

  private static void createSigningKeys(
      SiteDirectory keys, String zone, int replicas, NoteSigner root) {
    var verifierKeys = new ArrayList<String>();
    for (int number = 1; number <= replicas; number++) {
      verifierKeys.add(SigningKeys.add(keys.replica(number)));
    }
    String roster = Roster.issue(zone, 1, verifierKeys, root);
    KeyFiles.write(keys.roster(), roster);
    for (int number = 1; number <= replicas; number++) {
      KeyFiles.write(keys.replica(number).resolve(ROSTER), roster);
    }
  }

  private static void requireUnused(Path directory) {
    if (!KeyFiles.list(directory).stream().allMatch(KeyFiles::isDraft)) {
      throw new IllegalArgumentException(
          directory + " is not empty, and keys are never overwritten: choose a new directory");
    }
  }
}
