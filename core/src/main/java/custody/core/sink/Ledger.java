package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.rows.TrustRow;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where the sink keeps its data. All that one entry writes is atomic, and durable once answered.
 */
public interface Ledger {
  History history();

  List<TrustRow> trust();

  void putTrust(TrustRow row);

  /** The counters of {@link SinkInfo}. */
  SinkInfo totals();

  void putTotals(SinkInfo totals);

  @Nullable SinkJob job(String id);

  void putJob(SinkJob job);

  /** The hash of a record at or before the job's head. */
  ByteString recordHash(String job, long position);

  void addRecordHash(String job, long position, ByteString hash);

  /** The payment of a step at or before the job's last. */
  Payment payment(String job, long step);

  void addPayment(Payment payment);

  /** In the order of their ids' UTF-8 bytes. */
  List<SinkJob> jobsAfter(String id, int limit);

  /** Visits the payments after a sequence number, in order, until the visitor returns false. */
  void visitPayments(long afterSequence, Predicate<Payment> visitor);

  /** The same for one job's payments. */
  void visitPayments(String job, long afterStep, Predicate<Payment> visitor);
}
