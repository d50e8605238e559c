package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.ShardNote;
import custody.core.rows.TrustRow;
import custody.core.sink.absence.Absences;
import custody.core.sink.absence.LostZones;
import custody.core.sink.ledger.Bundles;
import custody.core.sink.ledger.Gaps;
import custody.core.sink.ledger.HeldRow;
import custody.core.sink.ledger.JobTable;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Payments;
import custody.core.sink.ledger.RecordHashes;
import custody.core.sink.ledger.Tables;
import custody.core.sink.live.Inboxes;
import custody.core.sink.restore.MarkChain;
import custody.core.sink.restore.Processes;
import custody.core.sink.restore.ZoneCheckpoints;
import custody.core.sink.shipping.SiteChanges;
import custody.core.sink.shipping.UnshippedEntries;
import custody.core.sink.time.Offset;
import custody.core.sink.time.SetBack;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sink's data, in its replicated rows. All that one entry writes is atomic, and durable once
 * answered. {@link Tables} lists its tables.
 */
public class Ledger {
  /** So small that any test makes it forget. */
  public static final long TINY_CACHE_BYTES = 1 << 10;

  private static final char TRUST = Tables.TRUST;
  private static final ByteString NOTE = Key.of(Tables.NOTE);
  private static final ByteString TOTALS = Key.of(Tables.TOTALS);

  private final Store store;
  private final JobTable jobs;
  private final RecordHashes hashes;
  private final Bundles bundles;
  private final Absences absences;
  private final ZoneCheckpoints checkpoints;
  private final Payments payments;
  private final MarkChain history;
  private final LostZones lostZones;
  private final UnshippedEntries outbox;
  private final SiteChanges siteChanges;
  private final SetBack setBack;
  private final Inboxes inboxes;
  private final HeldRow<SinkInfo> storedTotals;
  private @Nullable ShardNote note;
  private long changes;
  private SinkInfo totals = SinkInfo.getDefaultInstance();

  public Ledger(Store store) {
    this(store, TINY_CACHE_BYTES);
  }

  @SuppressWarnings("this-escape") // The store runs the writer only between entries.
  public Ledger(Store store, long cacheBytes) {
    this.store = store;
    storedTotals = new HeldRow<>(store, TOTALS, () -> totals);
    totals = storedTotals.read(totals);
    history = new MarkChain(store);
    jobs = new JobTable(store, cacheBytes, history.lastDecided());
    siteChanges = new SiteChanges(store);
    hashes = new RecordHashes(store);
    bundles = new Bundles(store);
    absences = new Absences(store);
    checkpoints = new ZoneCheckpoints(store);
    payments = new Payments(store, totals.getPayments());
    lostZones = new LostZones(store);
    inboxes = new Inboxes(store);
    outbox = new UnshippedEntries(store, history, payments, this::countKeptRecords);
    setBack = new SetBack(store);
    note = store.get(NOTE, ShardNote.parser());
  }

  public Store store() {
    return store;
  }

  public MarkChain history() {
    return history;
  }

  public LostZones lostZones() {
    return lostZones;
  }

  public Inboxes inboxes() {
    return inboxes;
  }

  public UnshippedEntries outbox() {
    return outbox;
  }

  public SiteChanges siteChanges() {
    return siteChanges;
  }

  /** Notes that the entry which is being applied has made this change. */
  void onChanged(SiteChanges.Kind kind, String site) {
    siteChanges.add(kind, site, history.position() + 1, has(Feature.SITE_CHANGES));
  }

  public List<TrustRow> trust() {
    var rows = new ArrayList<TrustRow>();
    store.forEach(Key.of(TRUST), TrustRow.parser(), (_, row) -> rows.add(row));
    return rows;
  }

  public void putTrust(TrustRow row) {
    store.put(Key.of(TRUST, row.getSite().getName()), row);
  }

  /** Null until the shard has first resumed, and in data from before 0.3.1. */
  public @Nullable ShardNote note() {
    return note;
  }

  /** Whether the log has yet to name this process: see {@link Processes}. */
  public boolean lacksProcess(long id) {
    return note == null || note.getProcessesList().stream().noneMatch(it -> it.getId() == id);
  }

  public void putNote(ShardNote newNote) {
    note = newNote;
    store.put(NOTE, newNote);
  }

  /** For showing due times. */
  public Offset offset() {
    return offset(note == null ? 0 : note.getOffsetMs());
  }

  /** An offset of the date, as the shard's format applies it. */
  public Offset offset(long ms) {
    return setBack.offset(format(), ms);
  }

  public SetBack setBack() {
    return setBack;
  }

  /** The counters of {@link SinkInfo}. */
  public SinkInfo totals() {
    return totals;
  }

  /** Whether they have been stored, as they are after every entry. */
  boolean hasTotals() {
    return store.get(TOTALS, SinkInfo.parser()) != null;
  }

  public void putTotals(SinkInfo newTotals) {
    totals = newTotals;
    storedTotals.onChanged();
  }

  public @Nullable SinkJob job(String id) {
    LedgerJob job = find(id);
    return job.isKnown() ? job.row() : null;
  }

  /** The result is good until another job is read. */
  public LedgerJob find(String id) {
    return jobs.find(id);
  }

  /** Makes finding these jobs quicker, if that follows soon. It changes no decision. */
  public void expect(List<String> ids) {
    jobs.touch(ids);
  }

  public void putJob(SinkJob row) {
    LedgerJob job = find(row.getJob());
    job.load(row);
    save(job);
  }

  public Gaps gapsOf(String zone) {
    return jobs.gapsOf(zone);
  }

  public void save(LedgerJob job) {
    jobs.save(job, history.position() + 1);
    if (job.isLive()) {
      inboxes.onChanged(job, has(Feature.STORED_INBOX_SIZES));
    }
    changes++;
  }

  /** Counts as a change, so that the entry is shipped and gets a mark. */
  public void onDecided() {
    changes++;
  }

  public long countRecords() {
    return hashes.count();
  }

  /** As the off-site log counts them. Earlier formats leave that number out. */
  private long countKeptRecords() {
    return has(Feature.RECORDS_AT_SINK) ? countRecords() : 0;
  }

  /** Whether the shard's logged format has the feature. */
  public boolean has(Feature feature) {
    return format().has(feature);
  }

  public Format format() {
    return Format.orV4(totals.getFormat());
  }

  /** The number of the job's first record, or 0 if that is from before records had numbers. */
  public long createNumber(SinkJob job) {
    return hashes.numberOf(job, 0);
  }

  /** Rises whenever a job changes. */
  long changes() {
    return changes;
  }

  /** The hash of a record at or before the job's head. */
  public ByteString recordHash(SinkJob job, long position) {
    return hashes.get(job, position);
  }

  /** Takes the job's {@code head_number}, and returns its next. */
  public long addRecordHash(String job, long position, ByteString hash, long previous) {
    return addRecordHash(job, position, hash, previous, 0);
  }

  /** The same for a record that is kept in this bundle. */
  public long addRecordHash(
      String job, long position, ByteString hash, long previous, long bundle) {
    return hashes.add(job, position, hash, previous, bundle);
  }

  public RecordHashes hashes() {
    return hashes;
  }

  public Absences absences() {
    return absences;
  }

  public Bundles bundles() {
    return bundles;
  }

  /** Takes a job's {@code head_number}, and returns the one that it had before. */
  public long previousRecordNumber(long number) {
    return hashes.previous(number);
  }

  public ZoneCheckpoints checkpoints() {
    return checkpoints;
  }

  public Payments payments() {
    return payments;
  }

  public void pay(LedgerJob job, Payment payment, Offset offset) {
    if (job.isLive() && !payment.hasInput()) {
      // Only a recovery enters such a step, and its caller saves the job.
      job.setLive(job.live().toBuilder().setInboxInDoubt(true).build());
    }
    jobs.savePayment(job, payment, offset, history.position() + 1);
    changes++;
    long fingerprint = addPayment(payment);
    job.lastFingerprint = payment.getInDoubt() ? 0 : fingerprint;
  }

  /** Reads some more jobs into memory, if there are any. It changes no decision. */
  public void warmUp() {
    jobs.warmUp();
  }

  public boolean isWarm() {
    return jobs.isWarm();
  }

  /** Returns the payment's {@linkplain Fingerprints fingerprint}. */
  public long addPayment(Payment payment) {
    return payments.add(payment);
  }
}
