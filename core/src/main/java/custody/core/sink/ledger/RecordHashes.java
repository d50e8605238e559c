package custody.core.sink.ledger;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.CustodyRecord;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.Pages;
import custody.core.Store;
import custody.core.migration.Format1Ledger;
import custody.lineage.Hashes;
import java.nio.ByteBuffer;

/**
 * The hash of every record, in the order that they were taken and numbered from 1. Each is followed
 * by the number of its job's one before, or by 0 if that is not here. From format 7 on, the number
 * of its bundle in {@link Bundles} comes after that. An earlier record's bundle comes later, if at
 * all, and is noted by job and position.
 */
public final class RecordHashes {
  private static final ByteString COUNT = Key.of(Tables.RECORD_COUNT);
  private static final char PAGES = Tables.RECORD_HASHES;
  private static final char MILESTONES = Tables.RECORD_MILESTONES;
  private static final char LATE = Tables.LATE_BUNDLES;
  private static final int IN_PAGE = 128;
  private static final int BUNDLE_AT = Hashes.BYTES + Long.BYTES;

  private final Store store;
  private final Pages pages;
  private final Milestones milestones;
  private final HeldRow<UInt64Value> storedCount;
  private long count;

  public RecordHashes(Store store) {
    this.store = store;
    storedCount = new HeldRow<>(store, COUNT, () -> UInt64Value.of(count));
    count = storedCount.read(UInt64Value.getDefaultInstance()).getValue();
    store.onlyGrows(PAGES);
    pages = new Pages(store, PAGES, IN_PAGE, count);
    milestones = new Milestones(store, MILESTONES);
  }

  public long count() {
    return count;
  }

  /** Returns its number. The bundle is 0 if the record itself is not kept. */
  public long add(String job, long position, ByteString hash, long previous, long bundle) {
    var item = new byte[BUNDLE_AT + (bundle == 0 ? 0 : Long.BYTES)];
    if (bundle != 0) {
      ByteBuffer.wrap(item).putLong(BUNDLE_AT, bundle);
    }
    hash.copyTo(item, 0);
    ByteBuffer.wrap(item).putLong(Hashes.BYTES, previous);
    pages.append(UnsafeByteOperations.unsafeWrap(item));
    milestones.add(job, position + 1, ++count);
    storedCount.onChanged();
    return count;
  }

  /** The number of the job's record before this one, or 0 if either is not here. */
  public long previous(long number) {
    return number == 0
        ? 0
        : pages.get(number - 1).asReadOnlyByteBuffer().slice().getLong(Hashes.BYTES);
  }

  /** Of a record at or before the job's head. */
  public ByteString get(SinkJob job, long position) {
    long number = numberOf(job, position);
    return number == 0
        ? Format1Ledger.recordHash(store, job.getJob(), position)
        : pages.get(number - 1).substring(0, Hashes.BYTES);
  }

  /** The bundle of a record at or before the job's head, or 0 if only its hash is kept. */
  public long bundleOf(SinkJob job, long position) {
    long number = numberOf(job, position);
    ByteString item = number == 0 ? ByteString.EMPTY : pages.get(number - 1);
    if (item.size() > BUNDLE_AT) {
      return item.asReadOnlyByteBuffer().slice().getLong(BUNDLE_AT);
    }
    UInt64Value late = store.get(Key.of(LATE, job.getJob(), position), UInt64Value.parser());
    return late == null ? 0 : late.getValue();
  }

  /** For a record of which only the hash was kept. */
  void addLateBundle(CustodyRecord record, long bundle) {
    store.put(Key.of(LATE, record.getJob(), record.getPosition()), UInt64Value.of(bundle));
  }

  /** Whether any record was taken without its bundle. Those come before all the others. */
  public boolean hasBareHashes() {
    return (count > 0 && pages.get(0).size() == BUNDLE_AT) || Format1Ledger.hasRecords(store);
  }

  public long numberOf(SinkJob job, long position) {
    long head = job.getHead().getPosition();
    long at = Milestones.startFor(position + 1, head + 1) - 1;
    long number = at == head ? job.getHeadNumber() : milestones.link(job.getJob(), at + 1);
    for (; at > position && number != 0; at--) {
      number = previous(number);
    }
    return number;
  }
}
