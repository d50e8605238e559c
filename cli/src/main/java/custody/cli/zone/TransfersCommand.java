package custody.cli.zone;

import custody.cli.ConnectionOptions;
import custody.cli.Sites;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code custody transfers}. */
@Command(
    name = "transfers",
    description = "List the moves that are under way, and what each waits for.")
public final class TransfersCommand implements Runnable {
  @Option(names = "--from", paramLabel = "ZONE", description = "Only those leaving this zone.")
  @Nullable String from;

  @Option(names = "--to", paramLabel = "ZONE", description = "Only those bound for this zone.")
  @Nullable String to;

  @Mixin ConnectionOptions connection;
  @Mixin Listing listing;

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      String only = from == null ? null : Sites.zone(client.directory(), from);
      String receiver = to == null ? "" : Sites.zone(client.directory(), to);
      listing.print(
          "job from to epoch age_ms reason waiting_for sealed",
          "No unsettled transfers.",
          rows ->
              Sites.eachZone(
                  client,
                  only,
                  sender ->
                      client
                          .zone(sender)
                          .transfers(receiver)
                          .forEach(it ->
                              rows.add(
                                  it.getJob(),
                                  sender,
                                  it.getTo(),
                                  it.getEpoch(),
                                  it.getAgeMs(),
                                  it.getReason(),
                                  it.getWaitingFor(),
                                  !it.getUnsealed()))));
    }
  }
}
