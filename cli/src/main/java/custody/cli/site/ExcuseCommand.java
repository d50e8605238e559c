package custody.cli.site;

import custody.api.ExcuseZonesReply;
import custody.cli.Connection;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import java.util.List;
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
  @Parameters(paramLabel = "ZONE", arity = "1..*", description = "As `custody status` names them.")
  List<String> zones = List.of();

  @Option(names = "--accept-risk", description = "Go ahead.")
  boolean accepted;

  @Mixin Connection connection;
  @Mixin Output output;

  record Excused(String shard, List<String> excused, String awaiting) {}

  @Override
  public void run() {
    if (!accepted) {
      throw Failure.badInput(
          "if the sink was restored from a backup, it will pay again any step that only %s knows of."
              + " If it only restarted on its own disks, nothing is at risk. To go ahead, add --accept-risk",
          String.join(" or ", zones));
    }
    try (CustodyClient client = connection.open()) {
      Sites.each(
          client.directory().shards().sites(),
          shard -> report(shard, CustodyClient.await(client.sink().shard(shard).excuse(zones))));
    }
  }

  private void report(String shard, ExcuseZonesReply reply) {
    String done =
        reply.getExcusedCount() == 0
            ? "%s was not waiting for %s.".formatted(shard, String.join(" or ", zones))
            : "%s has excused %s.".formatted(shard, String.join(", ", reply.getExcusedList()));
    output.say(
        new Excused(shard, reply.getExcusedList(), reply.getAwaiting()),
        reply.getAwaiting().isEmpty() ? done : done + " It " + reply.getAwaiting() + ".");
  }
}
