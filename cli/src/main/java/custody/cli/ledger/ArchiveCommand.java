package custody.cli.ledger;

import static custody.client.CustodyClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.ArchivePaymentsReply;
import custody.api.ArchivePaymentsReply.Next;
import custody.api.Caller;
import custody.cli.ConnectionOptions;
import custody.cli.Errors;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.Times;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import custody.client.ShardClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Needs the certificate of the sink's operator. */
@Command(
    name = "archive",
    description = "Move old payments to the sink's archive, check them, and free their disk.",
    footer =
        "%nThe archive is the directory in the sink's setting `archive`, or else in `offsite`."
            + " All its replicas share it. The sink still reads payments there. It is safe to stop this at any time.")
final class ArchiveCommand implements Runnable {
  /** Longer than the sink waits for a file to be written, and then for it to be checked. */
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @Option(
      names = "--older-than",
      paramLabel = "TIME",
      required = true,
      converter = Times.AsDuration.class,
      description = "Like 90d.")
  Duration age = Duration.ZERO;

  @Option(
      names = "--every",
      paramLabel = "TIME",
      converter = Times.AsDuration.class,
      description = "Keep running, and do it again this long after each time, even a failed one.")
  @Nullable Duration every;

  @Option(
      names = "--accept-lost-files",
      paramLabel = "SHARD",
      arity = "0..1",
      fallbackValue = Caller.SINK,
      description =
          "Give up the files that this shard cannot read, and go on. First make sure that its storage is mounted."
              + " A sink of one shard needs no name.")
  @Nullable String lostAt;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Output output = new Output();

  @Override
  public void run() {
    if (every == null) {
      archive();
      return;
    }
    if (lostAt != null) {
      throw Failure.badInput(
          "--accept-lost-files is for one run, since the storage may be away at the next. Leave out --every");
    }
    while (true) {
      try {
        archive();
      } catch (RuntimeException e) {
        Failure failure = Errors.explain(e);
        if (failure.exitCode() == Exit.BUG) {
          throw e;
        }
        System.err.println("custody: " + Text.printable(String.valueOf(failure.getMessage())));
      }
      Uninterruptibles.sleepUninterruptibly(every);
    }
  }

  /** Connects each time, so that it takes up new certificates and addresses. */
  private void archive() {
    Instant before = Instant.now().minus(age);
    List<String> behind = new ArrayList<>();
    List<String> failures = new ArrayList<>();
    try (CustodyClient client = connection.open(TIMEOUT)) {
      List<String> shards = client.directory().shards().sites();
      if (lostAt != null && !shards.contains(lostAt)) {
        throw Failure.badInput(
            "name the one shard whose files are lost, with --accept-lost-files=SHARD. The federation has %s",
            String.join(", ", shards));
      }
      Sites.each(
          shards,
          shard -> {
            if (archive(client.sink().shard(shard), before) == Next.UNDELIVERED) {
              behind.add(shard);
            }
            String problem = await(client.sink().shard(shard).info()).getArchiveProblem();
            if (!problem.isEmpty()) {
              failures.add("%s cannot read all of them: %s".formatted(shard, problem));
            }
          });
    }
    if (!behind.isEmpty()) {
      failures.add(
          "the rest stays at %s until its database and its off-site log have it. See `custody status`"
              .formatted(String.join(", ", behind)));
    }
    if (!failures.isEmpty()) {
      throw Failure.failed("%s", String.join("; ", failures));
    }
  }

  private Next archive(ShardClient shard, Instant before) {
    ArchivePaymentsReply reply =
        await(shard.archivePayments(before, age, shard.name().equals(lostAt)));
    while (reply.getNext() == Next.MORE) {
      reply = await(shard.archivePayments(before, age));
    }
    output.say(
        reply,
        "%s has %s in its archive%s.%s"
            .formatted(
                shard.name(),
                Text.count(reply.getArchived(), "payment"),
                lost(reply),
                lostRecords(reply) + nextDate(reply)));
    return reply.getNext();
  }

  private static String lost(ArchivePaymentsReply reply) {
    long lost = reply.getLost();
    return lost == 0 ? "" : ", counting %s in lost files".formatted(Text.count(lost, "payment"));
  }

  private static String lostRecords(ArchivePaymentsReply reply) {
    return reply.getLostBundles() == 0
        ? ""
        : " Its lost files had %s of lineage records, so those lineages now need their zones."
            .formatted(Text.count(reply.getLostBundles(), "bundle"));
  }

  private static String nextDate(ArchivePaymentsReply reply) {
    long timeMs = reply.getNextTimeMs();
    return timeMs == 0 ? "" : " The next is dated %s.".formatted(Text.time(timeMs));
  }
}
