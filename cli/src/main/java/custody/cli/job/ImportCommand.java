package custody.cli.job;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.cli.ConnectionOptions;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.input.LabelOptions;
import custody.cli.input.Respellings;
import custody.cli.input.Row;
import custody.cli.input.RowFile;
import custody.cli.output.Output;
import custody.client.CustodyClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Create the jobs listed in a CSV or JSON Lines file. Safe to run again.",
    footer = {
      "%nColumns: job, and any of zone, kind, labels (a=1,b=2), label:KEY, state (text) and"
          + " state_base64. The options fill in what a row leaves out. --count is required."
    })
final class ImportCommand implements Callable<Integer> {
  private static final List<String> COLUMNS =
      List.of("job", "zone", "kind", "labels", RowFile.LABEL, "state", "state_base64");
  private static final int BYTES_PER_WEIGHT = 16 << 10;

  @Parameters(paramLabel = "FILE", description = "The file, or - for standard input.")
  Path file;

  @Option(names = "--dry-run", description = "Only check the file.")
  boolean dryRun;

  @Mixin JobDefaults defaults;
  @Mixin RowFile rows;
  @Mixin NamesInUse inUse;
  @Mixin ConnectionOptions connection;
  @Mixin Output output;

  private final AtomicLong unprotected = new AtomicLong();
  private volatile String firstUnprotected = "";

  /** The request is kept as bytes: millions of parsed ones would keep the collector busy. */
  private record NewJob(long line, String job, String zone, ByteString request)
      implements Bulk.Item {
    @Override
    public int weight() {
      return 1 + request.size() / BYTES_PER_WEIGHT;
    }
  }

  @Override
  public Integer call() throws IOException {
    try (CustodyClient client = connection.open()) {
      Map<String, String> labels = defaults.labels.get();
      List<NewJob> jobs = rows.read(file, COLUMNS, row -> parse(row, labels, client));
      inUse.checkIds(
          client, file, jobs.stream().map(it -> new Respellings.Name(it.line(), it.job())));
      if (dryRun) {
        inUse.requireAllCompared();
        return Bulk.checked(jobs, "job", output);
      }
      int exitCode =
          Bulk.run("Importing", client.directory().shards(), jobs, job -> create(client, job))
              .report(output);
      if (unprotected.get() > 0) {
        System.err.printf(
            "No standby took a copy of %s. For example, %s%n",
            Text.count(unprotected.get(), "job"), firstUnprotected);
      }
      return exitCode;
    }
  }

  private NewJob parse(Row row, Map<String, String> commonLabels, CustodyClient client) {
    String zone = row.text("zone", defaults.zone);
    if (zone.isEmpty()) {
      throw new IllegalArgumentException("the zone is missing. Fill it in, or pass --zone");
    }
    var labels = new TreeMap<>(commonLabels);
    labels.putAll(labels(row));
    zone = Sites.zone(client.directory(), zone);
    String kind = defaults.kindIn(client, zone, row.text("kind", defaults.kind));
    CreateJobRequest request =
        defaults.request(row.text("job", ""), kind, labels, row.bytes("state"));
    return new NewJob(row.line(), request.getJob(), zone, request.toByteString());
  }

  private static Map<String, String> labels(Row row) {
    Map<String, String> labels = LabelOptions.parse(row.text("labels", ""));
    for (String column : row.cells().keySet()) {
      if (column.startsWith(RowFile.LABEL)) {
        LabelOptions.put(labels, column.substring(RowFile.LABEL.length()), row.text(column, ""));
      }
    }
    return labels;
  }

  private static CreateJobRequest requestOf(NewJob job) {
    try {
      return CreateJobRequest.parseFrom(job.request());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError("this command wrote it", e);
    }
  }

  private CompletableFuture<Bulk.Outcome> create(CustodyClient client, NewJob job) {
    return inUse
        .heldUp(job.line())
        .map(CompletableFuture::completedFuture)
        .orElseGet(() ->
            client.create(job.zone(), requestOf(job)).thenApply(reply -> outcome(job, reply)));
  }

  private Bulk.Outcome outcome(NewJob job, CreateJobReply reply) {
    if (reply.getUncompared()) {
      return Bulk.Outcome.bad("not compared", CreateCommand.uncompared(reply));
    } else if (!reply.getSame()) {
      return Bulk.Outcome.bad("id taken", "by " + CreateCommand.rival(reply, job.zone()));
    }
    if (!reply.getUnprotected().isEmpty() && unprotected.getAndIncrement() == 0) {
      firstUnprotected = CreateCommand.unprotected(job.job(), reply);
    }
    return Bulk.Outcome.good(
        reply.getCreated() ? "imported" : reply.getEnded() ? "already ended" : "already there");
  }
}
