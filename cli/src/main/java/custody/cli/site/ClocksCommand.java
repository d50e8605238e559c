package custody.cli.site;

import static custody.client.CustodyClient.await;

import custody.api.AcceptClocksReply;
import custody.api.AcceptClocksRequest;
import custody.api.AcceptClocksRequest.OverdueSteps;
import custody.api.Caller;
import custody.cli.ConnectionOptions;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody clocks}. Needs the certificate of the sink's operator. */
@Command(
    name = "clocks",
    description = "Confirm the time after the sink's clocks have jumped.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = ClocksCommand.Accept.class)
public final class ClocksCommand {
  enum Overdue {
    PAY,
    POSTPONE
  }

  @Command(
      name = "accept",
      description = "Say that the sink's clocks are right, though it doubts them.",
      footer =
          "%nCheck the time that `custody status` shows first. If it is wrong, set the clocks"
              + " instead. A shard that already trusts its clocks is left as it is.")
  static final class Accept implements Runnable {
    @Parameters(arity = "0..1", paramLabel = "SHARD", description = "By default, every shard.")
    @Nullable String shard;

    @Option(
        names = "--overdue",
        paramLabel = "pay|postpone",
        description =
            "After every machine has rebooted: pay the steps that fell due while the shard was"
                + " down, or go on with each schedule from where it stopped. By default, as"
                + " much time has passed as the shard's clocks and its zones both say.")
    @Nullable Overdue overdue;

    @Mixin ConnectionOptions connection = new ConnectionOptions();
    @Mixin Output output = new Output();

    @Override
    public void run() {
      var request = AcceptClocksRequest.newBuilder();
      if (overdue != null) {
        request.setOverdue(overdue == Overdue.PAY ? OverdueSteps.PAY : OverdueSteps.POSTPONE);
      }
      try (CustodyClient client = connection.open()) {
        List<String> shards = client.directory().shards().sites();
        String name = Objects.requireNonNullElse(shard, Caller.SINK);
        if (!name.equals(Caller.SINK) && !shards.contains(name)) {
          throw new IllegalArgumentException(
              "there is no shard \"%s\": the sink has %s"
                  .formatted(shard, String.join(", ", shards)));
        }
        Sites.each(
            name.equals(Caller.SINK) ? shards : List.of(name),
            it -> report(it, await(client.sink().shard(it).acceptClocks(request.build()))));
      }
    }

    private void report(String name, AcceptClocksReply reply) {
      long aheadMs = reply.getAheadMs();
      output.say(
          reply,
          aheadMs == 0
              ? name + " already trusts its clocks. Nothing was changed."
              : "%s now goes by its clocks, which were %s %s its own count."
                  .formatted(
                      name, Text.duration(Math.abs(aheadMs)), aheadMs > 0 ? "ahead of" : "behind"));
    }
  }
}
