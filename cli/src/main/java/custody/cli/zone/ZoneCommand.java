package custody.cli.zone;

import static custody.client.CustodyClient.await;

import custody.api.CloseReply;
import custody.api.ReopenReply;
import custody.cli.ConnectionOptions;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code custody zone}. */
@Command(
    name = "zone",
    description = "Close a zone to arrivals, open it, or recover it after a restore.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = RecoverZoneCommand.class)
public final class ZoneCommand {
  @Command(name = "close", description = "Take no more jobs, moved or new. Those that it has stay.")
  void close(
      @Parameters(paramLabel = "ZONE", description = "The zone.") String zone,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      CloseReply reply = await(client.zone(Sites.zone(client.directory(), zone)).closeToArrivals());
      output.say(
          reply, "%s is closed to arrivals, until `custody zone open %s`.".formatted(zone, zone));
    }
  }

  @Command(name = "open", description = "Take jobs again, after `zone close` or a drain.")
  void open(
      @Parameters(paramLabel = "ZONE", description = "The zone.") String zone,
      @Mixin ConnectionOptions connection,
      @Mixin Output output) {
    try (CustodyClient client = connection.open()) {
      ReopenReply reply = await(client.zone(Sites.zone(client.directory(), zone)).reopen());
      output.say(reply, zone + " is open.");
    }
  }
}
