package custody.keys;

import com.google.common.primitives.Ints;
import custody.api.Caller;
import custody.api.Member;
import custody.api.Site;
import custody.lineage.Descriptions;
import custody.lineage.NoteSigner;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.FederationFile;
import custody.transport.KeyFiles;
import java.nio.file.Path;
import java.util.List;

/** Where things are in the directory that holds a site's keys. */
public record SiteDirectory(Path path) {
  /** Names both its directory and the holder of its certificate. */
  public static String replicaName(int number) {
    return "replica-" + number;
  }

  /** As last edited here, which the running site may not have yet. */
  public Site site() {
    return FederationFile.readSite(siteFile());
  }

  /** Signs and writes the site's description at its next version. */
  public Site publish(Site.Builder changed) {
    NoteSigner root = rootSignerOf(changed.getRootKey());
    Site next = Descriptions.sign(changed.setVersion(changed.getVersion() + 1).build(), root);
    FederationFile.writeSite(siteFile(), next);
    return next;
  }

  NoteSigner rootSignerOf(String verifierKey) {
    NoteSigner root = SigningKeys.read(rootKey());
    if (!root.verifierKey().equals(verifierKey)) {
      throw new IllegalArgumentException(
          rootKey() + " is not the root key that " + siteFile() + " names: restore the right one");
    }
    return root;
  }

  /**
   * The description that a change starts from. A change must not sign what nobody has looked at.
   */
  Site signedSite() {
    requireRoot();
    Site site = site();
    if (!Descriptions.isSigned(site)) {
      throw new IllegalArgumentException(
          "%s is not signed by its root key: check it, and run `custody keys sign %s`"
              .formatted(siteFile(), site.getName()));
    }
    return site;
  }

  public void requireRoot() {
    if (authorityFiles().isEmpty()) {
      throw new IllegalArgumentException(
          root() + " holds no authority: run this where the site's root keys are");
    }
  }

  /** The highest number that a replica has ever had. */
  public int lastNumber() {
    Integer kept = Ints.tryParse(KeyFiles.read(lastNumberFile()).strip());
    if (kept == null) {
      throw new IllegalArgumentException(lastNumberFile() + " is damaged: restore it");
    }
    // The file may have come from a backup.
    return Math.max(kept, Descriptions.highestNumber(site()));
  }

  public void useNumbersUpTo(int number) {
    KeyFiles.writeSecret(lastNumberFile(), number + "\n");
  }

  public Path lastNumberFile() {
    return root().resolve("last-replica-number");
  }

  Path root() {
    return path.resolve("root");
  }

  public Path rootKey() {
    return root().resolve("root.key");
  }

  /** The newest roster that the root key has signed. */
  Path roster() {
    return root().resolve(SiteKeys.ROSTER);
  }

  /** The last one before that which the zone is known to have taken. */
  Path previousRoster() {
    return root().resolve("previous-" + SiteKeys.ROSTER);
  }

  Path replica(int number) {
    return path.resolve(replicaName(number));
  }

  /** Says that the replica has never had data. It is deleted when the site is founded. */
  public Path foundingMark(int number) {
    return replica(number).resolve("data", "founding");
  }

  /** Named for a version of the site, so that the newest comes last. */
  Path authorityFile(long version) {
    return authorities().file(version);
  }

  /** An authority that issues nothing yet, since some site may not trust it. */
  Path nextAuthorityFile() {
    return root().resolve("next-authority.pem");
  }

  List<Path> authorityFiles() {
    return authorities().list();
  }

  private KeyFileNames authorities() {
    return new KeyFileNames(root(), "authority-", 6, ".pem");
  }

  /** The newest that the description lists. */
  Authority issuingAuthority() {
    requireRoot();
    String listed = site().getTlsAuthority();
    return authorityFiles().reversed().stream()
        .map(Authority::load)
        .filter(authority -> listed.contains(authority.pem()))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "%s holds no authority that %s lists: restore the newest of both or, if that is lost, make one with `custody keys rotate-tls`"
                    .formatted(root(), siteFile())));
  }

  /** Every directory here that holds a certificate. */
  List<Path> credentials() {
    return KeyFiles.list(path).stream()
        .filter(entry -> entry.resolve(Credentials.CERTIFICATE).toFile().exists())
        .toList();
  }

  void certifyReplica(Authority authority, String site, Member replica) {
    authority.issue(
        new Caller(site, Caller.Role.PEER, replicaName(replica.getNumber())),
        Addresses.parse(replica.getAddress()).getHost(),
        replica(replica.getNumber()));
  }

  private Path siteFile() {
    return path.resolve(SiteKeys.SITE);
  }
}
