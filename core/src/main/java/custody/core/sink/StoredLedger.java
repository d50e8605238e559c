package custody.core.sink;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.api.HeadsReply;
import custody.api.ListPaymentsReply;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.TrustRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ledger in the sink's own replicated rows. */
public final class StoredLedger implements Ledger {
  private static final char TRUST = 'f';
  private static final char JOBS = 'j';
  private static final char HASHES = 'h';
  private static final char PAYMENTS = 'p';
  private static final ByteString TOTALS = Key.of('z');
  private static final int PAGE_BYTES = 4 << 20;

  private final Store store;

  public StoredLedger(Store store) {
    this.store = store;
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
    return store.get(Key.of(JOBS, id), SinkJob.parser());
  }

  @Override
  public void putJob(SinkJob job) {
    store.put(Key.of(JOBS, job.getJob()), job);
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
    return requireNonNull(store.get(Key.of(PAYMENTS, job, step), Payment.parser()));
  }

  /** A step paid twice would overwrite its row, and show as a gap in the sequence numbers. */
  @Override
  public void addPayment(Payment payment) {
    store.put(Key.of(PAYMENTS, payment.getJob(), payment.getStep()), payment);
  }

  @Override
  public HeadsReply listJobs(String after, int limit) {
    var reply = HeadsReply.newBuilder();
    ByteString last =
        store.page(
            Key.of(JOBS),
            Key.of(JOBS, after),
            limit,
            SinkJob.parser(),
            (_, job) -> reply.addJobs(job));
    return reply.setNext(last == null ? "" : Key.name(last)).build();
  }

  @Override
  public ListPaymentsReply listPayments(String job, ByteString after, int limit) {
    var payments = new ArrayList<Payment>();
    ByteString prefix = job.isEmpty() ? Key.of(PAYMENTS) : Key.of(PAYMENTS, job);
    ByteString last =
        store.page(prefix, after, limit, Payment.parser(), (_, payment) -> payments.add(payment));
    var reply = ListPaymentsReply.newBuilder();
    int bytes = 0;
    for (Payment payment : payments) {
      reply.addPayments(payment);
      bytes += payment.getSerializedSize();
      if (bytes > PAGE_BYTES) {
        return reply.setNext(Key.of(PAYMENTS, payment.getJob(), payment.getStep())).build();
      }
    }
    return reply.setNext(last == null ? ByteString.EMPTY : last).build();
  }
}
