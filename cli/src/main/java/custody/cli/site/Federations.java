package custody.cli.site;

import custody.api.Federation;
import custody.api.Site;
import custody.cli.Failure;
import custody.lineage.Descriptions;
import custody.transport.Directory;
import custody.transport.FederationFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Edits the federation file. */
public final class Federations {
  private Federations() {}

  /** Adds new sites and newer descriptions, making the file if there is none. */
  public static Federation add(Path file, List<Site> sites) {
    var directory =
        new Directory(
            Files.exists(file) ? FederationFile.read(file) : Federation.getDefaultInstance());
    for (Site site : sites) {
      checkSignature(site, directory.site(site.getName()));
      directory.learn(site);
      Site kept = Objects.requireNonNull(directory.site(site.getName()));
      if (kept.getVersion() > site.getVersion() && Descriptions.keepsRoot(site, kept)) {
        throw Failure.badInput(
            "%s has version %d of %s, which is newer than %d. Fetch that site's latest site.json",
            file, kept.getVersion(), site.getName(), site.getVersion());
      } else if (!kept.equals(site)) {
        throw Failure.badInput(
            "%s has another site named %s, with other keys. Give the new one a name of its own",
            file, site.getName());
      }
    }
    FederationFile.write(file, directory.federation());
    return directory.federation();
  }

  /** Only a site that has never signed its description may go without. */
  private static void checkSignature(Site site, @Nullable Site known) {
    boolean needed =
        Descriptions.claimsSignature(site)
            || (known != null
                && Descriptions.isSigned(known)
                && site.getVersion() > known.getVersion());
    if (needed && !site.getWrittenOff() && !Descriptions.isSigned(site)) {
      throw Failure.badInput(
          "this description of %s is not what its root key signed. Fetch its site.json again",
          site.getName());
    }
  }
}
