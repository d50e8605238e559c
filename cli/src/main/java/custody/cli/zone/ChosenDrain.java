package custody.cli.zone;

import static custody.client.CustodyClient.await;

import custody.api.DrainInfo;
import custody.api.UpdateDrainRequest;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.ZoneClient;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The arguments that pick one drain, and what can be done to it. */
final class ChosenDrain {
  @Parameters(index = "0", paramLabel = "ZONE", description = "The zone being drained.")
  String zone;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "ID",
      description = "The drain. Default: the zone's one unfinished drain.")
  @Nullable String id;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  int watch() {
    try (CustodyClient client = connection.open()) {
      ZoneClient source = client.zone(Sites.zone(client.directory(), zone));
      return DrainCommand.follow(client, zone, await(source.drain(id(source))), output);
    }
  }

  void update(UpdateDrainRequest.Builder change) {
    try (CustodyClient client = connection.open()) {
      ZoneClient source = client.zone(Sites.zone(client.directory(), zone));
      DrainInfo drain = await(source.updateDrain(change.setId(id(source)).build()));
      new DrainWatch(zone, source, output).say(drain);
    }
  }

  private String id(ZoneClient source) {
    if (id != null) {
      return id;
    }
    List<String> ids =
        DrainCommand.unfinished(source).stream().map(it -> it.getPlan().getId()).toList();
    if (ids.isEmpty()) {
      throw Failure.failed("%s has no unfinished drain. See `custody drain list %s`", zone, zone);
    } else if (ids.size() > 1) {
      throw Failure.badInput("%s has several drains. Name one: %s", zone, String.join(", ", ids));
    }
    return ids.getFirst();
  }
}
