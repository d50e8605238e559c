package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.TrustRow;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The ledger in the sink's own replicated rows. With its parts it has the tables a, c, e, f, i, j,
 * k, n, o, q, r and z. 0.2.0 also had h, m, p and s.
 */
public class StoredLedger implements Ledger {
  /** So small that any test makes it forget. */
  public static final long TINY_CACHE_BYTES = 1 << 10;

  private static final char TRUST = 'f';
  private static final ByteString TOTALS = Key.of('z');

  private final Store store;
  private final JobTable jobs;
  private final RecordHashes hashes;
  private final Payments payments;
  private final History history;
  private final HeldRow<SinkInfo> storedTotals;
  private SinkInfo totals = SinkInfo.getDefaultInstance();

  public StoredLedger(Store store) {
    this(store, TINY_CACHE_BYTES);
  }

  @SuppressWarnings("this-escape") // The store runs the writer only between entries.
  public StoredLedger(Store store, long cacheBytes) {
    this.store = store;
    storedTotals = new HeldRow<>(store, TOTALS, () -> totals);
    totals = storedTotals.read(totals);
    jobs = new JobTable(store, cacheBytes);
    hashes = new RecordHashes(store);
    payments = new Payments(store, totals.getPayments());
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
    return totals;
  }

  @Override
  public void putTotals(SinkInfo newTotals) {
    totals = newTotals;
    storedTotals.onChanged();
  }

  @Override
  public @Nullable SinkJob job(String id) {
    return jobs.get(id);
  }

  @Override
  public void putJob(SinkJob job) {
    jobs.put(job);
  }

  @Override
  public ByteString recordHash(SinkJob job, long position) {
    return hashes.get(job, position);
  }

  @Override
  public long addRecordHash(String job, long position, ByteString hash, long previous) {
    return hashes.add(job, position, hash, previous);
  }

  @Override
  public Payments payments() {
    return payments;
  }

  @Override
  public void addPayment(Payment payment) {
    payments.add(payment);
  }

  @Override
  public List<SinkJob> jobsAfter(String id, int limit) {
    return jobs.after(id, limit);
  }
}
