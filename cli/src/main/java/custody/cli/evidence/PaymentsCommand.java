package custody.cli.evidence;

import static custody.client.CustodyClient.await;

import custody.api.Effect;
import custody.api.Payment;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.cli.Connection;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.cli.Text;
import custody.cli.output.Listing;
import custody.client.CustodyClient;
import custody.client.SinkClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Needs the certificate of the sink's own operator or auditor. */
@Command(name = "payments", description = "List the payments that the sink accepted.")
public final class PaymentsCommand implements Runnable {
  @Parameters(paramLabel = "JOB", arity = "0..1", description = "Default: every job.")
  @Nullable String job;

  @Mixin Connection connection = new Connection();
  @Mixin Listing listing = new Listing();

  @Override
  public void run() {
    try (CustodyClient client = connection.open()) {
      listing.print(
          "job step epoch zone time payer payee amount currency reference",
          "No payments.",
          rows -> read(client, step -> add(step, rows)));
    }
  }

  private void read(CustodyClient client, Consumer<Payment> each) {
    Shards shards = client.directory().shards();
    List<String> asked = job == null ? shards.sites() : List.of(shards.siteOf(job));
    var lastMade = new HashMap<String, Long>();
    var lastListed = new HashMap<String, Long>();
    boolean isKnown;
    try {
      // What ends the wait may be the return of the true data, so it comes before the listing.
      asked.forEach(shard -> lastMade.put(shard, WholeLedger.require(client, shard)));
    } finally {
      isKnown =
          list(
              client,
              lastMade,
              each.andThen(
                  step -> lastListed.put(shards.siteOf(step.getJob()), step.getSequence())));
    }
    asked.forEach(shard -> WholeLedger.requireNow(client, shard));
    lastMade.forEach((shard, last) ->
        WholeLedger.requireListed(shard, last, lastListed.getOrDefault(shard, 0L)));
    if (job != null && !isKnown) {
      throw Failure.badInput("the sink has no job \"%s\". Check the id", job);
    }
  }

  /** Returns false if the sink lacks the job. Narrows {@code lastMade} to the job's payments. */
  private boolean list(CustodyClient client, Map<String, Long> lastMade, Consumer<Payment> each) {
    if (job == null) {
      Sites.merge(
          client.directory().shards().sites(),
          shard -> client.sink().shard(shard).paymentsAfter(0),
          SinkClient.BY_TIME,
          each);
      return true;
    }
    SinkJob row =
        job.isEmpty()
            ? SinkJob.getDefaultInstance()
            : await(client.sink().heads(List.of(job))).getFirst();
    lastMade.replaceAll((_, _) -> row.getLastSequence());
    if (row.hasHead()) {
      client.sink().payments(job).forEach(each);
    }
    return row.hasHead();
  }

  private static void add(Payment step, Listing.Rows rows) {
    for (Effect effect : step.getEffectsList()) {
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
          effect.getReference());
    }
  }
}
