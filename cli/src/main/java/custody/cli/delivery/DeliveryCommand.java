package custody.cli.delivery;

import static custody.client.CustodyClient.await;

import custody.api.AnswerForJob;
import custody.api.DelayedJob;
import custody.api.DismissAnswersRequest;
import custody.api.SetDeliveryRequest;
import custody.cli.ConnectionOptions;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import custody.client.DeliveryClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody delivery}. Needs a certificate of the sink's operator, or auditor to list. */
@Command(
    name = "delivery",
    description = "Say where payments go, and see what the bank holds up or has rejected.",
    synopsisSubcommandLabel = "COMMAND")
public final class DeliveryCommand {
  @Command(
      name = "set",
      description = "Name the URLs that `custody deliver` may post to, and where it begins.")
  void set(
      @Option(
              names = "--to",
              required = true,
              paramLabel = "URL",
              description =
                  "May be repeated. All must reach one bank, which knows every id so far.")
          List<String> urls,
      @Option(
              names = "--after",
              paramLabel = "SEQUENCE",
              description =
                  "To begin: the last step that you have paid by other means, or 0 to post them all.")
          @Nullable Long after,
      @Option(
              names = "--own-endpoint",
              description =
                  "No other federation posts there. Needed to begin with jobs from before 0.5.0.")
          boolean ownEndpoint,
      @Option(names = "--shard", paramLabel = "SHARD", description = "Default: every shard.")
          @Nullable String only,
      @Mixin ConnectionOptions connection) {
    var request = SetDeliveryRequest.newBuilder().setOwnEndpoint(ownEndpoint);
    urls.forEach(url -> request.addEndpoints(Endpoints.parse(url).toString()));
    Optional.ofNullable(after).ifPresent(request::setAfter);
    try (CustodyClient client = connection.open()) {
      List<String> shards = client.directory().shards().sites();
      if (request.getAfter() < 0) {
        throw Failure.badInput("--after must be 0 or more");
      } else if (only == null && shards.size() > 1 && request.getAfter() > 0) {
        throw Failure.badInput("each shard counts its own sequence, so name one with --shard");
      }
      Sites.each(
          only == null ? shards : List.of(only),
          shard -> {
            long through = await(deliveryOf(client, shard).set(request.build())).getThrough();
            System.out.printf(
                "The payments of %s after sequence %d go to %s.%n",
                shard, through, String.join(" or ", urls));
          });
    }
  }

  @Command(
      name = "end",
      description = "Stop delivering, and stop watching the lag.",
      footer = "%nStop every copy of `custody deliver` first, with SIGTERM.")
  void end(@Mixin ConnectionOptions connection) {
    forEachShard(
        connection,
        (shard, delivery) ->
            System.out.printf(
                "Delivery has ended at %s. The bank has answered every payment through sequence %d,"
                    + " and may have got later ones.%n",
                shard, await(delivery.set(SetDeliveryRequest.getDefaultInstance())).getThrough()));
  }

  @Command(name = "delayed", description = "List the jobs whose payments the bank is holding up.")
  void delayed(@Mixin ConnectionOptions connection, @Mixin Listing listing) {
    listing.print(
        "job step last_step since problem",
        "No job is delayed.",
        rows ->
            forEachShard(
                connection,
                (_, delivery) -> delivery.delayed().forEach(it -> rows.add(cells(it)))));
  }

  private static Object[] cells(DelayedJob job) {
    return new Object[] {
      job.getJob(),
      job.getStep(),
      job.getLastStep(),
      Text.time(job.getSinceMs()),
      job.getProblem().isEmpty() ? "it is catching up" : job.getProblem()
    };
  }

  @Command(name = "answers", description = "List the bank's answers that no job has heard.")
  void answers(
      @Option(names = "--dismissed", description = "List those that are dealt with instead.")
          boolean dismissed,
      @Mixin ConnectionOptions connection,
      @Mixin Listing listing) {
    listing.print(
        "job id outcome detail time payer payee amount currency reference state",
        "No answers.",
        rows ->
            forEachShard(
                connection,
                (_, delivery) -> delivery.answers(dismissed).forEach(it -> rows.add(cells(it)))));
  }

  private static Object[] cells(AnswerForJob it) {
    return new Object[] {
      it.getJob(),
      it.getAnswer().getId(),
      it.getAnswer().getRejected() ? "rejected" : "paid",
      it.getAnswer().getDetail(),
      Text.time(it.getTimeMs()),
      it.getPayer(),
      it.getPayee(),
      it.getAmount(),
      it.getCurrency(),
      it.getReference(),
      stateOf(it)
    };
  }

  private static String stateOf(AnswerForJob it) {
    if (it.hasDismissed()) {
      return Decisions.describe("dismissed", it.getDismissed());
    }
    return it.getKeptBecause().isEmpty() ? Decisions.IN_INBOX : "kept: " + it.getKeptBecause();
  }

  @Command(
      name = "dismiss",
      description = "Say that you have dealt with kept answers.",
      footer = "%nEach can be dismissed only once, and stays on record.")
  int dismiss(
      @Parameters(index = "0", paramLabel = "JOB", arity = "0..1", description = "The job's id.")
          @Nullable String job,
      @Parameters(index = "1", paramLabel = "ID", arity = "0..1", description = "The payment's id.")
          @Nullable String id,
      @Option(
              names = "--file",
              paramLabel = "FILE",
              description = "Many, as `custody delivery answers --json` lists them.")
          @Nullable Path file,
      @Option(names = "--reason", required = true, paramLabel = "TEXT", description = "Why.")
          String reason,
      @Mixin ConnectionOptions connection) {
    List<Decisions.Item> items = Decisions.chosen(job, id, file, "id");
    try (CustodyClient client = connection.open()) {
      return Decisions.make(
          client,
          items,
          "dismissed",
          (delivery, some) ->
              delivery.dismiss(some.stream().map(DeliveryCommand::item).toList(), reason));
    }
  }

  private static DismissAnswersRequest.Item item(Decisions.Item item) {
    return DismissAnswersRequest.Item.newBuilder().setJob(item.job()).setId(item.name()).build();
  }

  private static void forEachShard(
      ConnectionOptions connection, BiConsumer<String, DeliveryClient> action) {
    try (CustodyClient client = connection.open()) {
      Sites.each(
          client.directory().shards().sites(),
          shard -> action.accept(shard, deliveryOf(client, shard)));
    }
  }

  private static DeliveryClient deliveryOf(CustodyClient client, String shard) {
    return client.sink().shard(shard).delivery();
  }
}
