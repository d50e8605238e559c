package custody.cli.ledger;

import com.google.common.primitives.Longs;
import custody.api.Limits;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import custody.client.ShardClient;
import custody.drill.Await;
import custody.server.postgres.Connector;
import custody.server.postgres.DatabaseFailure;
import custody.server.postgres.Sql;
import custody.server.postgres.TableCheck;
import custody.server.postgres.TableCheck.Difference;
import custody.transport.KeyFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code custody ledger check-database}. Needs a certificate of the sink's operator or auditor. */
@Command(
    name = "check-database",
    description = "Compare the rows in PostgreSQL with the ledger, and list each that differs.",
    footer =
        "%nIt exits with 1 if a row is changed, missing or extra, and with 3 if the database ends early. It needs only SELECT.")
final class CheckDatabaseCommand implements Callable<Integer> {
  private static final int PAGE_PAYMENTS = 20_000;
  private static final int MOST_DIFFERENCES = 1000;
  private static final Duration FEED_PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(100);

  @Parameters(paramLabel = "URL", description = "As in the replicas' setting ledger.")
  String url = "";

  @Option(names = "--shard", paramLabel = "SHARD", description = "Whose database it is.")
  @Nullable String shardName;

  @Option(names = "--from", paramLabel = "SEQUENCE", description = "Default: the first.")
  @Nullable Long from;

  @Option(names = "--through", paramLabel = "SEQUENCE", description = "Default: the last.")
  long through = Long.MAX_VALUE;

  @Option(
      names = "--resume",
      paramLabel = "FILE",
      description =
          "Go on from where the last run with this file stopped. The file never passes a difference.")
  @Nullable Path placeFile;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  private long differences;
  private long checked;

  @Override
  public Integer call() throws IOException {
    if (from != null && (placeFile != null || from < 1 || from > through)) {
      throw Failure.badInput("--from must be from 1 to --through, and cannot go with --resume");
    }
    var connector = new Connector(url);
    try (CustodyClient client = connection.open();
        Sql sql = connector.connect()) {
      ShardClient shard = client.sink().shard(shardIn(client));
      long first = from != null ? from : savedPlace(shard.name()) + 1;
      var tables = new TableCheck(sql);
      // It is read before the ledger, which then has all that the sink had put there.
      long highest = tables.lastSequence(through);
      SinkInfo sink = CustodyClient.await(shard.info());
      long owed = Math.min(through, lastShipped(sink));
      long end = Math.min(through, sink.getPayments());
      long last = Await.poll(FEED_PATIENCE, POLL, () -> tables.lastSequence(end), it -> it >= owed);
      listing.print(
          "sequence line table problem",
          "No row differs.",
          rows -> {
            compare(shard, tables, first, last, rows);
            if (highest > end && highest >= first && differences < MOST_DIFFERENCES) {
              listPastTheEnd(shard, tables, Math.max(first, end + 1), highest, rows);
            }
          });
      System.err.printf(
          "Compared %s of %s from sequence %d, and found %s.%s%n",
          Text.count(checked, "step"),
          shard.name(),
          first,
          Text.count(differences, "difference"),
          differences < MOST_DIFFERENCES ? "" : " It stopped there.");
      if (last < owed) {
        System.err.printf(
            "custody: the database ends at sequence %d, and should have reached %d. See `custody status %s`.%n",
            last, owed, shard.name());
        return differences == 0 ? Exit.NO_ANSWER : Exit.FAILED;
      }
    } catch (DatabaseFailure e) {
      System.err.println("custody: the database cannot be read: " + e.getMessage());
      return Exit.NO_ANSWER;
    }
    return differences == 0 ? Exit.OK : Exit.FAILED;
  }

  private static long lastShipped(SinkInfo sink) {
    return sink.getOffsite().getBegun() ? sink.getOffsite().getSequence() : sink.getPayments();
  }

  private String shardIn(CustodyClient client) {
    List<String> shards = client.directory().shards().sites();
    if (shardName == null && shards.size() > 1) {
      throw Failure.badInput("each shard has its own database, so name one with --shard");
    }
    return shardName == null ? shards.getFirst() : shardName;
  }

  private void compare(
      ShardClient shard, TableCheck tables, long first, long last, Listing.Rows rows) {
    Iterator<Payment> ledger =
        shard.paymentsAfter(first - 1).takeWhile(it -> it.getSequence() <= last).iterator();
    // A forged row may have a sequence below the ledger's first.
    long pageFrom = first == 1 ? Long.MIN_VALUE : first;
    do {
      List<Payment> page = nextPage(ledger);
      long pageThrough = ledger.hasNext() ? page.getLast().getSequence() : last;
      tables.compare(pageFrom, pageThrough, page).forEach(it -> list(it, rows));
      checked += page.size();
      if (differences == 0 && placeFile != null && !page.isEmpty()) {
        KeyFiles.write(placeFile, shard.name() + " " + page.getLast().getSequence() + "\n");
      }
      pageFrom = pageThrough + 1;
    } while (ledger.hasNext() && differences < MOST_DIFFERENCES);
  }

  /** The sink adds rows meanwhile, so a row is extra only if the ledger lacks it afterwards. */
  private void listPastTheEnd(
      ShardClient shard, TableCheck tables, long first, long highest, Listing.Rows rows) {
    List<Difference> between = tables.compare(first, highest - 1, List.of());
    long end = CustodyClient.await(shard.info()).getPayments();
    between.stream().filter(it -> it.sequence() > end).forEach(it -> list(it, rows));
    tables.compare(highest, highest, List.of()).forEach(it -> list(it, rows));
  }

  private void list(Difference difference, Listing.Rows rows) {
    rows.add(difference.sequence(), difference.line(), difference.table(), difference.problem());
    differences++;
  }

  private static List<Payment> nextPage(Iterator<Payment> ledger) {
    var page = new ArrayList<Payment>();
    for (int payments = 0;
        page.size() < Limits.PAGE_ITEMS && payments < PAGE_PAYMENTS && ledger.hasNext(); ) {
      page.add(ledger.next());
      payments += page.getLast().getEffectsCount();
    }
    return page;
  }

  private long savedPlace(String shard) throws IOException {
    if (placeFile == null || !Files.exists(placeFile)) {
      return 0;
    }
    String text = Files.readString(placeFile).strip();
    Long place =
        text.startsWith(shard + " ") ? Longs.tryParse(text.substring(shard.length() + 1)) : null;
    if (place == null || place < 0) {
      throw Failure.badInput("%s is not from a check of %s. Name another file", placeFile, shard);
    }
    return place;
  }
}
