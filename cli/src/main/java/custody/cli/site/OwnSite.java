package custody.cli.site;

import custody.api.Shards;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.output.Output;
import custody.keys.SiteChange;
import custody.keys.SiteKeys;
import custody.transport.FederationFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** A site whose root keys are in the home directory. */
final class OwnSite {
  @Parameters(
      index = "0",
      paramLabel = "SITE",
      description = "A zone, sink, or a shard like sink-1-of-4.")
  String name;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  Path directory() {
    Path directory = connection.home().site(name);
    if (!Files.exists(directory.resolve(SiteKeys.SITE))) {
      throw Failure.badInput(
          "%s does not hold the keys of %s. Run this where `custody init` made them, or give --home",
          connection.home().directory(), name);
    }
    return directory;
  }

  /** Its description as last edited here, which the site itself may not have yet. */
  Site description() {
    return FederationFile.readSite(directory().resolve(SiteKeys.SITE));
  }

  /**
   * The same as {@link #directory}, for issuing certificates. That must work while every site is
   * down, so it refuses only if the federation file or a running site shows that the keys are old.
   */
  Path issuingDirectory() {
    Path file = connection.home().federationPath();
    Site own = description();
    String sign =
        Files.exists(file) ? new OldKeys(connection, own).find(FederationFile.read(file)) : "";
    if (!sign.isEmpty()) {
      throw Failure.badInput(
          "%s, so %s is from an old backup. Put back the newest root/, site.json and federation file",
          sign, directory());
    }
    return directory();
  }

  boolean isSink() {
    return Shards.isSink(name);
  }

  <T> T change(Function<SiteChange, T> steps) {
    Path directory = directory();
    Federations.checkCurrent(connection.home().federationFile(), description());
    try (var sites = new CalledSites(connection, name)) {
      var change = new SiteChange(directory, sites);
      change.requireCurrent();
      return steps.apply(change);
    }
  }

  Announcement toldTo(List<String> sites) {
    return new Announcement(name, description().getVersion(), sites, List.of());
  }
}
