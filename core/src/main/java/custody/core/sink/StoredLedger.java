package custody.core.sink;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.LedgerMark;
import custody.core.rows.TrustRow;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ledger in the sink's own replicated rows. */
public final class StoredLedger implements Ledger {
  /** The row that a sink has if its ledger is in a database instead. */
  public static final ByteString MARK = Key.of('m');

  private static final char TRUST = 'f';
  private static final char JOBS = 'j';
  private static final char HASHES = 'h';
  private static final char PAYMENTS = 'p';
  private static final ByteString TOTALS = Key.of('z');

  private final Store store;

  public StoredLedger(Store store) {
    if (store.get(MARK, LedgerMark.parser()) != null) {
      throw isElsewhere();
    }
    this.store = store;
  }

  /** Whether these rows hold a ledger. */
  public static boolean isIn(Store store) {
    return store.get(TOTALS, SinkInfo.parser()) != null;
  }

  static IllegalStateException isElsewhere() {
    return new IllegalStateException(
        "this sink's ledger is in a database; give every replica the same setting ledger");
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
  public List<SinkJob> jobsAfter(String id, int limit) {
    return rowsAfter(Key.of(JOBS), Key.of(JOBS, id), limit, SinkJob.parser());
  }

  @Override
  public List<Payment> paymentsAfter(String job, long step, boolean sameJob, int limit) {
    ByteString prefix = sameJob ? Key.of(PAYMENTS, job) : Key.of(PAYMENTS);
    return rowsAfter(prefix, Key.of(PAYMENTS, job, step), limit, Payment.parser());
  }

  private <V extends MessageLite> List<V> rowsAfter(
      ByteString prefix, ByteString after, int limit, Parser<V> parser) {
    var rows = new ArrayList<V>();
    store.page(prefix, after, limit, parser, (_, row) -> rows.add(row));
    return rows;
  }
}
