package custody.cli.site;

import custody.api.ExcuseZonesReply;
import custody.api.ExcuseZonesRequest;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody federation excuse}. */
@Command(
    name = "excuse",
    description = {
      "Let a sink that is waiting after a cold start go on without these zones.",
      "If the sink was restored from a backup, steps that only they know of are paid again."
    })
final class ExcuseCommand implements Runnable {
  private static final String EARLIER_LOG = "an earlier off-site log";

  @Parameters(paramLabel = "ZONE", arity = "0..*", description = "As `custody status` names them.")
  List<String> zones = List.of();

  @Option(
      names = "--earlier-log",
      description = "Go on with an empty off-site log, in place of any that the sink had before.")
  boolean earlierLog;

  @Option(names = "--accept-risk", description = "Go ahead.")
  boolean accepted;

  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  record Excused(String shard, List<String> excused, String awaiting) {}

  @Override
  public void run() {
    if (named().isEmpty()) {
      throw Failure.badInput("name the zones to excuse, or give --earlier-log");
    }
    if (!accepted) {
      throw Failure.badInput(
          "if the sink was restored from a backup, it will pay again any step that only %s knows of."
              + " If it only restarted on its own disks, nothing is at risk. To go ahead, add --accept-risk",
          String.join(" or ", named()));
    }
    try (CustodyClient client = connection.open()) {
      Sites.each(client.directory().shards().sites(), shard -> excuseAt(client, shard));
    }
  }

  private List<String> named() {
    return earlierLog ? Stream.concat(zones.stream(), Stream.of(EARLIER_LOG)).toList() : zones;
  }

  private void excuseAt(CustodyClient client, String shard) {
    var request = ExcuseZonesRequest.newBuilder().addAllZones(zones).setEarlierLog(earlierLog);
    ExcuseZonesReply reply =
        CustodyClient.await(client.sink().shard(shard).excuse(request.build()));
    var excused = new ArrayList<>(reply.getExcusedList());
    if (reply.getExcusedEarlierLog()) {
      excused.add(EARLIER_LOG);
    }
    String done =
        excused.isEmpty()
            ? "%s was not waiting for %s.".formatted(shard, String.join(" or ", named()))
            : "%s has excused %s.".formatted(shard, String.join(", ", excused));
    output.say(
        new Excused(shard, excused, reply.getAwaiting()),
        reply.getAwaiting().isEmpty() ? done : done + " It " + reply.getAwaiting() + ".");
  }
}
