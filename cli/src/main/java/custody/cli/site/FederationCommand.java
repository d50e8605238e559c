package custody.cli.site;

import custody.api.Federation;
import custody.api.Shards;
import custody.api.Site;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Home;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.transport.FederationFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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
      name = "announce",
      description =
          "Tell the running sites that you operate to trust a site as the file describes it.")
  void announce(
      @Parameters(paramLabel = "SITE", description = "The new or changed site.") String name,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      Site site = Sites.site(client.directory(), name);
      List<String> operated = connection.operatedSites(client.directory());
      Announcement told = Announcement.to(operated, client, site);
      if (told.told().isEmpty()) {
        throw Failure.badInput(
            "you operate no site but %s. Give an operator's --credentials", name);
      }
      output.say(told, told.toString());
    }
  }
}
