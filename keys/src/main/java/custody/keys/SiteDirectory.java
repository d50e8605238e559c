package custody.keys;

import custody.api.Caller;
import custody.api.Member;
import custody.api.Site;
import custody.transport.Addresses;
import custody.transport.Credentials;
import custody.transport.FederationFile;
import custody.transport.KeyFiles;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/** Where things are in the directory that holds a site's keys. */
public record SiteDirectory(Path path) {
  private static final String AUTHORITY_PREFIX = "authority-";

  /** Names both its directory and the holder of its certificate. */
  public static String replicaName(int number) {
    return "replica-" + number;
  }

  Site site() {
    return FederationFile.readSite(siteFile());
  }

  /** Writes the site's description at its next version. */
  Site publish(Site.Builder changed) {
    Site next = changed.setVersion(changed.getVersion() + 1).build();
    FederationFile.writeSite(siteFile(), next);
    return next;
  }

  Path root() {
    return path.resolve("root");
  }

  Path rootKey() {
    return root().resolve("root.key");
  }

  /** The newest roster that the root key has signed. */
  Path roster() {
    return root().resolve(SiteKeys.ROSTER);
  }

  Path replica(int number) {
    return path.resolve(replicaName(number));
  }

  /** Named for the version of the site that first lists it. */
  Path authorityFile(long version) {
    return root().resolve(AUTHORITY_PREFIX + "%06d.pem".formatted(version));
  }

  Authority newestAuthority() {
    return Authority.load(
        KeyFiles.list(root()).stream()
            .filter(file -> file.getFileName().toString().startsWith(AUTHORITY_PREFIX))
            .max(Comparator.naturalOrder())
            .orElseThrow(() ->
                new IllegalArgumentException(
                    root() + " holds no authority: run this where the site's root keys are")));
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
