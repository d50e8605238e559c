package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.rows.TrustRow;
import java.util.List;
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
  ByteString recordHash(SinkJob job, long position);

  /** Takes the job's `head_number`, and returns its next. */
  long addRecordHash(String job, long position, ByteString hash, long previous);

  Payments payments();

  void addPayment(Payment payment);

  /** In the order of their ids' UTF-8 bytes. */
  List<SinkJob> jobsAfter(String id, int limit);
}
