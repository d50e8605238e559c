package custody.core.sink.reads;

import static java.util.Objects.requireNonNullElse;

import custody.api.GetHeadsRequest;
import custody.api.HeadsReply;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.SinkJob;
import custody.core.Inputs;
import custody.core.KnownSites;
import custody.core.Refused;
import custody.core.sink.Ledger;
import custody.core.sink.absence.LostZones;
import custody.core.sink.archive.InArchive;
import custody.core.sink.ledger.Payments;
import custody.core.sink.time.Offset;
import custody.lineage.Succession;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Answers the calls that read a ledger, a page at a time. */
public final class Listings {
  /**
   * A page ends once it has passed this, well within the 4 MiB that gRPC clients take by default.
   */
  private static final int PAGE_BYTES = 3 << 20;

  private static final int PAGE_HEAP_BYTES = 16 << 20;

  private Listings() {}

  public static HeadsReply.Builder heads(Ledger ledger, KnownSites trust, GetHeadsRequest request) {
    var reply = HeadsReply.newBuilder().setGuarded(true);
    List<String> writtenOff = trust.writtenOff();
    for (String id : request.getJobsList()) {
      SinkJob job = ledger.job(id);
      reply.addJobs(
          job == null
              ? SinkJob.newBuilder().setJob(id).build()
              : withLoss(shown(job, writtenOff, ledger.offset()), ledger.lostZones()));
    }
    return reply;
  }

  private static SinkJob withLoss(SinkJob job, LostZones lostZones) {
    String lost = job.getStrandedBy().isEmpty() ? strandedBy(job, lostZones.all()) : "";
    return lost.isEmpty() ? job : job.toBuilder().setDeclaredLost(lost).build();
  }

  static SinkJob shown(SinkJob row, List<String> writtenOff, Offset offset) {
    long dueMs = offset.dateOf(row.getDueMs(), row.getLeaptMs());
    SinkJob job = dueMs == row.getDueMs() ? row : row.toBuilder().setDueMs(dueMs).build();
    String lost = strandedBy(job, writtenOff);
    return lost.isEmpty() ? job : job.toBuilder().setStrandedBy(lost).build();
  }

  /** Empty if none did. If both ends of its transfer are written off, the first of those did. */
  public static String strandedBy(SinkJob job, List<String> writtenOff) {
    for (String lost : writtenOff) {
      if (Succession.involves(job.getHead(), Set.of(lost))) {
        return lost;
      }
    }
    return "";
  }

  public static ListPaymentsReply.Builder payments(Ledger ledger, ListPaymentsRequest request) {
    try {
      return page(ledger, request, UnaryOperator.identity());
    } catch (InArchive _) {
      throw inArchive();
    }
  }

  static Refused inArchive() {
    return Refused.unavailable("these payments are in the archive; try again shortly");
  }

  /** Ends early at {@link InArchive} or {@link SliceOver}, and throws that only if it is empty. */
  static ListPaymentsReply.Builder page(
      Ledger ledger, ListPaymentsRequest request, UnaryOperator<Payment> shown) {
    int limit = Inputs.pageSize(request.getLimit());
    var reply = ListPaymentsReply.newBuilder();
    var page =
        new Predicate<Payment>() {
          int bytes;
          int heapBytes;
          long last;

          @Override
          public boolean test(Payment stored) {
            if (reply.getPaymentsCount() == limit
                || bytes > PAGE_BYTES
                || heapBytes > PAGE_HEAP_BYTES) {
              reply.setNext(last);
              return false;
            }
            Payment payment = shown.apply(stored);
            reply.addPayments(payment);
            bytes += payment.getSerializedSize();
            heapBytes += Payments.heapBytes(payment);
            last = cursorOf(payment, request);
            return true;
          }
        };
    try {
      visit(ledger, request, page);
    } catch (InArchive | SliceOver end) {
      if (reply.getPaymentsCount() == 0) {
        throw end;
      }
      reply.setNext(page.last);
    }
    return reply;
  }

  /** A reader that is ahead of the ledger must not hear that nothing is new. */
  static void requireReached(Ledger ledger, ListPaymentsRequest request) {
    String id = idOrEmpty("a job's id", request.getJob());
    long last =
        id.isEmpty()
            ? ledger.totals().getPayments()
            : requireNonNullElse(ledger.job(id), SinkJob.getDefaultInstance()).getLastStep();
    if (request.getAfter() > last) {
      throw Refused.outOfRange(
          ("after is %d, but %s ends at %d. If you did read that far, this is another shard, or"
                  + " the sink has lost payments: see \"The sink has halted\" in the manual")
              .formatted(request.getAfter(), id.isEmpty() ? "the ledger" : "the job " + id, last));
    }
  }

  /** The {@code after} of a request for the payments that follow this one. */
  static long cursorOf(Payment payment, ListPaymentsRequest request) {
    return request.getJob().isEmpty() ? payment.getSequence() : payment.getStep();
  }

  private static void visit(
      Ledger ledger, ListPaymentsRequest request, Predicate<Payment> visitor) {
    if (request.getAfter() < 0 || request.getAfter() == Long.MAX_VALUE) {
      throw Refused.invalid("after is past every payment; use 0, or the next of an earlier page");
    }
    if (idOrEmpty("a job's id", request.getJob()).isEmpty()) {
      ledger.payments().visit(request.getAfter(), visitor);
      return;
    }
    SinkJob job = ledger.job(request.getJob());
    if (job != null) {
      ledger.payments().visit(job, request.getAfter(), visitor);
    }
  }

  static String idOrEmpty(String field, String text) {
    return text.isEmpty() ? text : Inputs.name(field, text);
  }
}
