package custody.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import custody.api.ListPaymentsReply;
import custody.api.Payment;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pages of one list of payments, in turn, so that each overlaps the one before. A
 * restored shard gives the same sequences to other payments, so a sequence alone would join two
 * histories.
 */
final class OneHistory {
  private final String shard;
  private final LongFunction<CompletableFuture<ListPaymentsReply>> read;
  private volatile @Nullable Payment last;

  OneHistory(String shard, LongFunction<CompletableFuture<ListPaymentsReply>> read) {
    this.shard = shard;
    this.read = read;
  }

  CompletableFuture<ListPaymentsReply> pageAfter(long cursor) {
    Payment known = last;
    CompletableFuture<ListPaymentsReply> coming =
        known == null
            ? read.apply(cursor)
            : read.apply(cursor - 1).thenCompose(page -> without(known, page, cursor));
    return coming.thenApply(page -> {
      last = page.getPaymentsCount() == 0 ? known : page.getPaymentsList().getLast();
      return page;
    });
  }

  private CompletableFuture<ListPaymentsReply> without(
      Payment known, ListPaymentsReply page, long cursor) {
    if (page.getPaymentsCount() == 0 || !isSame(known, page.getPayments(0))) {
      throw CustodyException.refused(
          Status.Code.DATA_LOSS,
          "%s no longer has the payment %d that it gave earlier in this list, as after a restore from a backup"
              .formatted(shard, known.getSequence()));
    }
    // A page may end after one payment, as at the end of a file of the archive.
    return page.getNext() == cursor
        ? read.apply(cursor)
        : completedFuture(page.toBuilder().removePayments(0).build());
  }

  private static boolean isSame(Payment one, Payment other) {
    return one.getSequence() == other.getSequence()
        && one.getJob().equals(other.getJob())
        && one.getStep() == other.getStep()
        && one.getTimeMs() == other.getTimeMs();
  }
}
