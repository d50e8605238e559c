package custody.core.sink;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UInt64Value;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.CachedRows;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.TrustRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ledger in the sink's own replicated rows. Payments are keyed by sequence, so they are only
 * ever appended and cost the same however many there are. Each links to its job's one before.
 */
public class StoredLedger implements Ledger {
  // History has the tables 'c' and 'e', and 0.2.0 had 'm' and 's'.
  private static final char TRUST = 'f';
  private static final char JOBS = 'j';
  private static final char HASHES = 'h';
  private static final char PAYMENTS = 'p';
  private static final char MILESTONES = 'i';
  private static final ByteString TOTALS = Key.of('z');

  /** Every so many steps of a job are indexed, which bounds a walk along the links. */
  private static final int MILESTONE_STEPS = 64;

  private final Store store;
  private final CachedRows jobs;
  private final History history;

  public StoredLedger(Store store) {
    this(store, CachedRows.TINY_BYTES);
  }

  public StoredLedger(Store store, long cacheBytes) {
    this.store = store;
    jobs = new CachedRows(store, cacheBytes);
    history = new History(store);
  }

  @Override
  public History history() {
    return history;
  }

  @Override
  public List<TrustRow> trust() {
    var rows = new ArrayList<TrustRow>();
    store.forEach(Key.of(TRUST), TrustRow.parser(), (_, row) -> rows.add(row));
    return rows;
  }

  @Override
  public void putTrust(TrustRow row) {
    store.put(Key.of(TRUST, row.getSite().getName()), row);
  }

  @Override
  public SinkInfo totals() {
    return Objects.requireNonNullElse(
        store.get(TOTALS, SinkInfo.parser()), SinkInfo.getDefaultInstance());
  }

  @Override
  public void putTotals(SinkInfo totals) {
    store.put(TOTALS, totals);
  }

  @Override
  public @Nullable SinkJob job(String id) {
    return jobs.get(Key.of(JOBS, id), SinkJob.parser());
  }

  @Override
  public void putJob(SinkJob job) {
    jobs.put(Key.of(JOBS, job.getJob()), job);
  }

  @Override
  public ByteString recordHash(String job, long position) {
    return requireNonNull(store.get(Key.of(HASHES, job, position), BytesValue.parser())).getValue();
  }

  @Override
  public void addRecordHash(String job, long position, ByteString hash) {
    store.put(Key.of(HASHES, job, position), BytesValue.of(hash));
  }

  @Override
  public Payment payment(String job, long step) {
    return upToMilestone(requireNonNull(job(job)), step).getFirst();
  }

  @Override
  public void addPayment(Payment payment) {
    store.put(Key.of(PAYMENTS, payment.getSequence()), payment);
    if (payment.getStep() % MILESTONE_STEPS == 0) {
      store.put(
          Key.of(MILESTONES, payment.getJob(), payment.getStep()),
          UInt64Value.of(payment.getSequence()));
    }
  }

  @Override
  public List<SinkJob> jobsAfter(String id, int limit) {
    var found = new ArrayList<SinkJob>();
    store.page(Key.of(JOBS), Key.of(JOBS, id), limit, SinkJob.parser(), (_, job) -> found.add(job));
    return found;
  }

  @Override
  public void visitPayments(long afterSequence, Predicate<Payment> visitor) {
    store.scan(
        Key.of(PAYMENTS),
        Key.of(PAYMENTS, afterSequence + 1),
        Payment.parser(),
        (_, payment) -> visitor.test(payment));
  }

  @Override
  public void visitPayments(String id, long afterStep, Predicate<Payment> visitor) {
    SinkJob job = job(id);
    for (long visited = afterStep; job != null && visited < job.getLastStep(); ) {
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
    long end = Math.min(Math.ceilDiv(step, MILESTONE_STEPS) * MILESTONE_STEPS, job.getLastStep());
    long sequence =
        end == job.getLastStep()
            ? job.getLastSequence()
            : requireNonNull(store.get(Key.of(MILESTONES, job.getJob(), end), UInt64Value.parser()))
                .getValue();
    var payments = new ArrayList<Payment>();
    for (long at = end; at >= step; at--) {
      payments.add(requireNonNull(store.get(Key.of(PAYMENTS, sequence), Payment.parser())));
      sequence = payments.getLast().getPreviousSequence();
    }
    return payments.reversed();
  }
}
