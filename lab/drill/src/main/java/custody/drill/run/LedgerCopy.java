package custody.drill.run;

import static custody.client.CustodyClient.await;

import custody.api.GetSinkRequest;
import custody.api.Limits;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.drill.Await;
import custody.drill.scenario.JobNames;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Follows one shard's ledger, and passes each page on once. */
final class LedgerCopy {
  private static final int PAGES_AHEAD = 8;

  private final Function<Request, CompletableFuture<Reply>> shard;
  private final JobNames jobs;
  private final Consumer<ListPaymentsReply> pages;

  /** Only those after the first, since most of 20 million jobs never move. */
  private final Map<String, Long> lastEpochs = new HashMap<>();

  private long paidEpochs;
  private long copied;

  LedgerCopy(
      Function<Request, CompletableFuture<Reply>> shard,
      JobNames jobs,
      Consumer<ListPaymentsReply> pages) {
    this.shard = shard;
    this.jobs = jobs;
    this.pages = pages;
  }

  /** Copies until {@link #catchUp} reaches that sum, or has all that was paid within the time. */
  long followUntil(long epochs, Duration patience, Duration interval) {
    long paid = Await.poll(patience, interval, this::catchUp, sum -> sum >= epochs);
    // The last pass ended at a count from before the deadline, and a long ledger's takes minutes.
    return paid >= epochs ? paid : catchUp();
  }

  /** Returns the sum of the last epochs with a payment, over the scenario's jobs that pay soon. */
  long catchUp() {
    // Jobs may pay faster than the ledger can be read, so the copy ends at the present count.
    var info = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance());
    long count = await(shard.apply(info.build())).getGetSink().getPayments();
    var ahead = new ArrayDeque<CompletableFuture<Reply>>();
    while (copied < count) {
      for (long after = copied + (long) ahead.size() * Limits.PAGE_ITEMS;
          after < count && ahead.size() < PAGES_AHEAD;
          after += Limits.PAGE_ITEMS) {
        ahead.add(askForPayments(after));
      }
      ListPaymentsReply page = await(ahead.remove()).getListPayments();
      if (page.getPaymentsCount() == 0) {
        // The ledger is shorter than its count, which the checker will find.
        break;
      }
      pages.accept(page);
      page.getPaymentsList().forEach(this::countEpochs);
      long last = page.getPaymentsList().getLast().getSequence();
      if (last != copied + Limits.PAGE_ITEMS) {
        ahead.clear();
      }
      copied = Math.max(last, copied + 1);
    }
    return paidEpochs;
  }

  private CompletableFuture<Reply> askForPayments(long after) {
    var list = ListPaymentsRequest.newBuilder().setAfter(after);
    return shard.apply(Request.newBuilder().setListPayments(list).build());
  }

  private void countEpochs(Payment payment) {
    boolean first = payment.getStep() == 1;
    long epoch = payment.getEpoch();
    if ((first || epoch > 1) && jobs.paysSoon(payment.getJob())) {
      paidEpochs += epoch - lastEpochs.getOrDefault(payment.getJob(), first ? 0L : 1L);
      if (epoch > 1) {
        lastEpochs.put(payment.getJob(), epoch);
      }
    }
  }
}
