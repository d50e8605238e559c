package custody.server.migration;

import custody.api.Member;
import custody.api.Site;
import custody.keys.SigningKeys;
import custody.keys.SiteDirectory;
import custody.keys.SiteKeys;
import custody.lineage.Descriptions;
import custody.lineage.LineageException;
import custody.lineage.RevokedKeys;
import custody.lineage.VerifierKey;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Brings a site's keys up from 0.2.0, which signed no description, gave the sink no root key, and
 * kept no count of replica numbers.
 */
public final class RootSigning {
  private static final int MOST_FOUNDERS = 5;

  private RootSigning() {}

  /** Returns the signed description. Safe to interrupt, and to repeat. */
  public static Site sign(Path directory) {
    var keys = new SiteDirectory(directory);
    Site site = keys.site();
    if (Descriptions.isSigned(site)) {
      return site;
    }
    keys.requireRoot();
    checkRevokedKeys(site, directory.resolve(SiteKeys.SITE));
    if (!Files.exists(keys.lastNumberFile())) {
      keys.useNumbersUpTo(highestPossibleNumber(site));
    }
    var next =
        (omitsNumbers(keys) ? Descriptions.withNumbersUsed(site, keys.lastNumber()) : site)
            .toBuilder();
    if (site.getRootKey().isEmpty()) {
      next.setRootKey(SigningKeys.readOrCreate(keys.rootKey(), site.getName()).verifierKey());
    }
    return keys.publish(next);
  }

  private static boolean omitsNumbers(SiteDirectory keys) {
    return keys.lastNumber() > Descriptions.highestNumber(keys.site());
  }

  /** No entry can be taken back, so a part of a key may stay once the whole one is listed too. */
  private static void checkRevokedKeys(Site site, Path file) {
    List<String> whole =
        site.getRevokedKeysList().stream().filter(key -> isKeyOf(site, key)).toList();
    for (String key : site.getRevokedKeysList()) {
      if (whole.stream().noneMatch(it -> RevokedKeys.mayMean(key, it))) {
        throw new IllegalArgumentException(
            "%s revokes \"%s\", which is not a signing key of %s. Copy a whole one from `custody keys list`"
                .formatted(file, key, site.getName()));
      }
    }
  }

  private static boolean isKeyOf(Site site, String key) {
    try {
      VerifierKey parsed = VerifierKey.parse(key);
      return parsed.toString().equals(key) && parsed.name().startsWith(site.getName() + "/");
    } catch (LineageException _) {
      return false;
    }
  }

  /**
   * Removed replicas left no trace, except that each addition and each removal took a version. So
   * additions + removals < version, and additions - removals = present - founders.
   */
  private static int highestPossibleNumber(Site site) {
    int listed = site.getReplicasList().stream().mapToInt(Member::getNumber).max().orElse(0);
    long changes = site.getVersion() - 1;
    return changes == 0
        ? listed
        : Math.max(
            listed, Math.toIntExact((changes + site.getReplicasCount() + MOST_FOUNDERS) / 2));
  }
}
