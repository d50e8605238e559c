package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.Pages;
import custody.core.Store;
import custody.core.log.PaymentsRow;
import custody.core.migration.Format1Ledger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The payments in order of sequence, so that they are only ever appended, and cost the same however
 * many there are. Each links to its job's one before.
 */
public final class Payments {
  private static final ByteString EXTENT = Key.of('o');
  private static final char PAGES = 'q';
  private static final char MILESTONES = 'i';
  private static final int IN_PAGE = 32;

  private final Store store;
  private final Pages pages;
  private final Milestones milestones;
  private final PaymentsRow.Builder extent = PaymentsRow.newBuilder();
  private final HeldRow<PaymentsRow> storedExtent;

  /** If there are no pages yet, the count is of payments that 0.2.0 wrote. */
  Payments(Store store, long count) {
    this.store = store;
    storedExtent = new HeldRow<>(store, EXTENT, extent::build);
    extent.mergeFrom(
        storedExtent.read(PaymentsRow.newBuilder().setLast(count).setUnpaged(count).build()));
    pages = new Pages(store, PAGES, IN_PAGE, extent.getLast() - extent.getUnpaged());
    milestones = new Milestones(store, MILESTONES);
  }

  void add(Payment payment) {
    pages.append(payment.toByteString());
    milestones.add(payment.getJob(), payment.getStep(), payment.getSequence());
    extent.setLast(extent.getLast() + 1);
    storedExtent.onChanged();
  }

  /** Visits those after a sequence, in order, until the visitor returns false. */
  void visit(long afterSequence, Predicate<Payment> visitor) {
    long sequence = afterSequence;
    while (sequence < extent.getLast() && visitor.test(get(sequence + 1))) {
      sequence++;
    }
  }

  /** The same for one job's payments. */
  void visit(SinkJob job, long afterStep, Predicate<Payment> visitor) {
    for (long visited = afterStep; visited < job.getLastStep(); ) {
      for (Payment payment : upToMilestone(job, visited + 1)) {
        if (!visitor.test(payment)) {
          return;
        }
        visited++;
      }
    }
  }

  /** The job's payments from a step to the next that is indexed, or to its last. */
  private List<Payment> upToMilestone(SinkJob job, long step) {
    long end = Milestones.startFor(step, job.getLastStep());
    long sequence =
        end == job.getLastStep() ? job.getLastSequence() : milestones.link(job.getJob(), end);
    var payments = new ArrayList<Payment>();
    for (long at = end; at >= step; at--) {
      payments.add(get(sequence));
      sequence = payments.getLast().getPreviousSequence();
    }
    return payments.reversed();
  }

  private Payment get(long sequence) {
    return sequence <= extent.getUnpaged()
        ? Format1Ledger.payment(store, sequence)
        : Store.parse(pages.get(sequence - extent.getUnpaged() - 1), Payment.parser());
  }
}
