package custody.cli.site;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import custody.api.Federation;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Home;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.keys.SiteKeys;
import custody.transport.Directory;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code custody federation}. */
@Command(
    name = "federation",
    description = "Keep the list of sites, and tell running sites of changes to it.",
    subcommands = {ExcuseCommand.class, WriteOffCommand.class, TargetsCommand.class},
    synopsisSubcommandLabel = "COMMAND")
public final class FederationCommand {
  @Command(
      name = "add",
      description = "Put sites, or newer descriptions of them, in the federation file.")
  void add(
      @Parameters(arity = "1..*", paramLabel = "SITE.JSON", description = "From `custody init`.")
          List<Path> files,
      @Mixin Home home,
      @Mixin Output output)
      throws IOException {
    List<Site> sites = files.stream().map(FederationFile::readSite).toList();
    Files.createDirectories(home.federationPath().toAbsolutePath().getParent());
    Federation federation = Federations.add(home.federationPath(), sites);
    output.say(
        federation,
        "%s lists %s and %s."
            .formatted(
                home.federationPath(),
                Text.count(federation.getZonesCount(), "zone"),
                Text.sink(Shards.of(federation))));
  }

  @Command(
      name = "refresh",
      description = "Put the running sites' newer descriptions in the federation file.",
      footer =
          "%nIt takes only what the root keys in the file have signed, and adds no site. Its --timeout is 5s by default.")
  void refresh(@Mixin ConnectionOptions connection, @Mixin Output output) {
    try (CustodyClient client = connection.open(Duration.ofSeconds(5))) {
      Directory directory = client.directory();
      var filed = new Directory(directory.federation());
      var answered = new TreeSet<String>();
      // What one round learns may be the way to a site that did not answer in it.
      for (Map<String, Long> before = Map.of(); !before.equals(directory.versions()); ) {
        before = directory.versions();
        Maps.toMap(
                Sites.names(directory),
                site -> client.learnSitesFrom(site).handle((_, failure) -> failure == null))
            .forEach((site, hasAnswered) -> {
              if (hasAnswered.join()) {
                answered.add(site);
              }
            });
      }
      if (answered.isEmpty()) {
        throw new Failure(
            Exit.NO_ANSWER,
            "no site answers as the file describes it. See `custody status`, or get a newer file");
      }
      List<Site> newer =
          Shards.sitesIn(directory.federation()).stream()
              .filter(it -> !it.equals(filed.site(it.getName())))
              .toList();
      Path file = connection.home().federationPath();
      if (newer.isEmpty()) {
        output.say(
            directory.federation(),
            "%s is as new as what is known to %s.".formatted(file, String.join(", ", answered)));
      } else {
        newer.stream().filter(Site::getWrittenOff).forEach(it -> Federations.writeOff(file, it));
        output.say(
            Federations.add(file, newer),
            "%s now has %s."
                .formatted(
                    file, newer.stream().map(FederationCommand::news).collect(joining(", "))));
      }
      requireAllOfSinks(client, answered);
    }
  }

  private static String news(Site site) {
    return site.getWrittenOff()
        ? "the keys that " + site.getName() + " has given up"
        : "version " + site.getVersion() + " of " + site.getName();
  }

  /**
   * No root key in the file vouches for a new zone. And a site keeps no signed description of a
   * zone that it wrote off before format 8.
   */
  private static void requireAllOfSinks(CustodyClient client, Set<String> answered) {
    List<String> shards = answered.stream().filter(Shards::isSink).limit(1).toList();
    var atSink = Sites.ask(shards, it -> client.sink().shard(it).info());
    for (Site zone : Sites.newestIn(List.copyOf(atSink.values())).zones()) {
      Site filed = client.directory().site(zone.getName());
      if (filed == null && !zone.getWrittenOff()) {
        throw new Failure(
            Exit.NO_ANSWER,
            "the federation file still lacks %s. Get its site.json, for `custody federation add`"
                .formatted(zone.getName()));
      } else if (zone.getWrittenOff()
          && filed != null
          && !filed.getRevokedKeysList().containsAll(zone.getRevokedKeysList())) {
        throw new Failure(
            Exit.NO_ANSWER,
            "%s revoked keys before it was written off, and no site can prove that. Get its last site.json, for `custody federation add`"
                .formatted(zone.getName()));
      }
    }
  }

  @Command(
      name = "announce",
      description =
          "Tell the running sites that you operate to trust a site as the file describes it.")
  void announce(
      @Parameters(paramLabel = "SITE", description = "The new or changed site.") String name,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      Site filed = Sites.site(client.directory(), name);
      Site site = filed.getWrittenOff() ? lastSigned(connection.home(), name) : filed;
      List<String> operated = connection.operatedSites(client.directory());
      Announcement told = Announcement.to(operated, client, site);
      if (told.told().isEmpty()) {
        throw Failure.badInput(
            "you operate no site but %s. Give an operator's --credentials", name);
      }
      output.say(told, told.toString());
      Sites.requireListedBy(client, told.told());
    }
  }

  /** The federation file has no signature over what a zone revokes after its write-off. */
  private static Site lastSigned(Home home, String zone) {
    Path file = home.site(zone).resolve(SiteKeys.SITE);
    if (!Files.exists(file)) {
      throw Failure.badInput(
          "%s is written off, so only its own signed description can be announced. Put that in %s",
          zone, file);
    }
    return FederationFile.readSite(file);
  }
}
