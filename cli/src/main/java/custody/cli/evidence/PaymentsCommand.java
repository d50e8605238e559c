package custody.cli.evidence;

import static custody.client.CustodyClient.await;

import custody.api.Effect;
import custody.api.Payment;
import custody.api.SinkJob;
import custody.cli.ConnectionOptions;
import custody.cli.Exit;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import custody.client.SinkClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Needs the certificate of the sink's own operator or auditor. */
@Command(name = "payments", description = "List the payments that the sink accepted.")
public final class PaymentsCommand implements Runnable {
  @Parameters(paramLabel = "JOB", arity = "0..1", description = "Default: every job.")
  @Nullable String job;

  @Option(
      names = "--allow-incomplete",
      description =
          "List what is there even if the sink has halted or is waiting, and may lack payments.")
  boolean allowIncomplete;

  @Mixin ConnectionOptions connection = new ConnectionOptions();
  @Mixin Listing listing = new Listing();

  private long stepsInDoubt;

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      keepMarks(client);
      listing.print(
          "job step epoch zone time payer payee amount currency reference id",
          "No payments.",
          rows -> read(client, step -> add(step, rows)));
    }
    if (stepsInDoubt > 0) {
      System.err.printf(
          "custody: this list leaves out %s in doubt. See `custody ledger in-doubt`.%n",
          Text.count(stepsInDoubt, "step"));
    }
  }

  private void keepMarks(CustodyClient client) {
    // A copy of the file may describe a rehearsal, whose shards have the same keys.
    Path file = connection.home().federationFile();
    Path folder = file.resolveSibling(".marks").resolve(file.getFileName());
    if ((folder.toFile().mkdirs() || Files.isDirectory(folder)) && Files.isWritable(folder)) {
      client.keepMarksIn(folder);
    } else {
      System.err.printf(
          "custody: cannot write %s, so this cannot tell a restored sink from the one that it listed before.%n",
          folder);
    }
  }

  private void read(CustodyClient client, Consumer<Payment> each) {
    SinkClient sink = allowIncomplete ? client.sink().allowingIncomplete() : client.sink();
    if (job == null) {
      Sites.merge(
          client.directory().shards().sites(),
          shard -> sink.shard(shard).paymentsAfter(0),
          SinkClient.BY_TIME,
          each);
      return;
    }
    SinkJob found =
        job.isEmpty() ? SinkJob.getDefaultInstance() : await(sink.heads(List.of(job))).getFirst();
    if (found.hasHead()) {
      sink.payments(job).forEach(each);
    } else if (found.getMayBeInCount() > 0) {
      throw new Failure(Exit.NO_ANSWER, SinkClient.doubtAbout(found));
    } else {
      throw Failure.badInput("the sink has no job \"%s\". Check the id", job);
    }
  }

  private void add(Payment step, Listing.Rows rows) {
    if (step.getInDoubt()) {
      stepsInDoubt++;
    }
    List<String> ids = step.getIdsList();
    for (int i = 0; i < ids.size(); i++) {
      Effect effect = step.getEffects(i);
      rows.add(
          step.getJob(),
          step.getStep(),
          step.getEpoch(),
          step.getZone(),
          Text.time(step.getTimeMs()),
          effect.getPayer(),
          effect.getPayee(),
          effect.getAmount(),
          effect.getCurrency(),
          effect.getReference(),
          ids.get(i));
    }
  }
}
