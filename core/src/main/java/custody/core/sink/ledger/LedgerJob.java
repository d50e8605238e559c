package custody.core.sink.ledger;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.JobVersions;
import custody.api.LiveState;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.api.Versions;
import custody.core.Fields;
import custody.core.KnownSites;
import custody.core.Store;
import custody.core.log.LastPayment;
import custody.core.sink.Ledger;
import custody.core.sink.time.Offset;
import custody.lineage.ChainEnd;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import custody.lineage.Succession;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A job's row in memory. It is changed in place and shares its names with other jobs, so millions
 * of them leave the collector nothing to do. {@link Ledger#save} must follow a change of its
 * reservation or head.
 */
public final class LedgerJob implements ChainEnd {
  private static final Interner<String> NAMES = Interners.newWeakInterner();
  private static final int OBJECT_BYTES = 184;
  private static final int LIVE_BYTES = 88;

  private static final int VERSION_BYTES = 56;
  private static final int TAG = Hashes.BYTES;
  private static final int ID = TAG + PaymentIds.TAG_BYTES;

  /** The head's hash, the tag and the id. */
  private final byte[] bytes;

  private byte hashBytes;
  private boolean hasTag;
  private boolean known;

  private String reservedBy = "";
  private long reserveSerial;
  private boolean released;
  private long reservedMs;
  private long retiredMs;
  private long saltTag;

  private @Nullable RecordType type;
  private long position;
  private long epoch;
  private long headNumber;
  private String zone = "";
  private String peer = "";
  private String kind = "";
  private String labels = "";

  private long lastStep;
  private long lastSequence;
  private long storedDueMs;
  private long storedOffsetMs;
  private boolean finished;
  private boolean paused;
  private @Nullable LiveState live;
  private JobVersions versions = JobVersions.getDefaultInstance();

  /** See {@link Fingerprints}. It is not stored, so it is 0 until the job next pays. */
  public long lastFingerprint;

  // These four are the table's.
  long changedAt;
  @Nullable LedgerJob next;
  int chargedBytes;
  boolean heldBack;

  /** One that the sink has never heard of. */
  LedgerJob(byte[] id) {
    bytes = new byte[ID + id.length];
    System.arraycopy(id, 0, bytes, ID, id.length);
  }

  public void load(SinkJob row) {
    reserve(row.getReservedBy(), 0, row.getReleased());
    type = null;
    if (row.hasHead()) {
      Head head = row.getHead();
      describe(head.getKind(), head.getLabels());
      position = head.getPosition();
      epoch = head.getEpoch();
      setHead(head.getType(), head.getZone(), head.getPeer(), head.getHash(), row.getHeadNumber());
    }
    setTag(row.getTag());
    reserveSerial = row.getReserveSerial();
    reservedMs = row.getReservedMs();
    retiredMs = row.getRetiredMs();
    saltTag = row.getSaltTag();
    lastStep = row.getLastStep();
    lastSequence = row.getLastSequence();
    lastFingerprint = 0;
    storedDueMs = row.getDueMs();
    storedOffsetMs = row.getLeaptMs();
    finished = row.getFinished();
    paused = row.getPaused();
    live = row.hasLive() ? row.getLive() : null;
    versions = row.getVersions();
  }

  public SinkJob row() {
    return Store.parse(encode(new Fields(), new Fields()).toByteString(), SinkJob.parser());
  }

  /** Puts its row in the first, and uses the second for its head. */
  Fields encode(Fields row, Fields head) {
    head.clear();
    if (type != null) {
      head.bytes(Head.JOB_FIELD_NUMBER, bytes, ID, bytes.length - ID)
          .number(Head.TYPE_FIELD_NUMBER, type.getNumber())
          .number(Head.POSITION_FIELD_NUMBER, position)
          .number(Head.EPOCH_FIELD_NUMBER, epoch)
          .text(Head.ZONE_FIELD_NUMBER, zone)
          .text(Head.PEER_FIELD_NUMBER, peer)
          .bytes(Head.HASH_FIELD_NUMBER, bytes, 0, hashBytes)
          .text(Head.KIND_FIELD_NUMBER, kind)
          .text(Head.LABELS_FIELD_NUMBER, labels);
    }
    row.clear()
        .bytes(SinkJob.JOB_FIELD_NUMBER, bytes, ID, bytes.length - ID)
        .text(SinkJob.RESERVED_BY_FIELD_NUMBER, reservedBy)
        .message(SinkJob.HEAD_FIELD_NUMBER, head)
        .number(SinkJob.LAST_STEP_FIELD_NUMBER, lastStep)
        .number(SinkJob.LAST_SEQUENCE_FIELD_NUMBER, lastSequence)
        .number(SinkJob.RESERVE_SERIAL_FIELD_NUMBER, reserveSerial)
        .number(SinkJob.RELEASED_FIELD_NUMBER, released ? 1 : 0)
        .number(SinkJob.FINISHED_FIELD_NUMBER, finished ? 1 : 0)
        .number(SinkJob.DUE_MS_FIELD_NUMBER, storedDueMs)
        .number(SinkJob.HEAD_NUMBER_FIELD_NUMBER, type == null ? 0 : headNumber)
        .number(SinkJob.LEAPT_MS_FIELD_NUMBER, storedOffsetMs)
        .number(SinkJob.RESERVED_MS_FIELD_NUMBER, reservedMs)
        .number(SinkJob.RETIRED_MS_FIELD_NUMBER, retiredMs);
    if (hasTag) {
      row.bytes(SinkJob.TAG_FIELD_NUMBER, bytes, TAG, ID - TAG);
    }
    row.number(SinkJob.SALT_TAG_FIELD_NUMBER, saltTag)
        .number(SinkJob.PAUSED_FIELD_NUMBER, paused ? 1 : 0);
    if (versions.getVersion() > 0) {
      row.message(SinkJob.VERSIONS_FIELD_NUMBER, versions);
    }
    return live == null ? row : row.message(SinkJob.LIVE_FIELD_NUMBER, live);
  }

  /** Reads from each end of its two objects. The result means nothing. */
  long touch() {
    return position + chargedBytes + labels.length() + bytes[0] + bytes[bytes.length - 1];
  }

  public String id() {
    return new String(bytes, ID, bytes.length - ID, UTF_8);
  }

  /** See {@link PaymentIds}. It is empty if the Create came before format 7, or has yet to come. */
  public ByteString tag() {
    return ByteString.copyFrom(bytes, TAG, hasTag ? ID - TAG : 0);
  }

  void setTag(ByteString tag) {
    hasTag = !tag.isEmpty();
    tag.copyTo(bytes, TAG);
  }

  boolean hasId(byte[] id) {
    return Arrays.equals(bytes, ID, bytes.length, id, 0, id.length);
  }

  /** At most what it takes of the heap. */
  int footprint() {
    return OBJECT_BYTES
        + bytes.length
        + kind.length()
        + labels.length()
        + (live == null ? 0 : LIVE_BYTES)
        + (versions.getVersion() == 0 ? 0 : VERSION_BYTES * (2 + versions.getStartsCount()));
  }

  /** No later entry of the shard's log has changed it. It is not stored, so it may err late. */
  public long changedAt() {
    return changedAt;
  }

  /** Whether it has a row. */
  public boolean isKnown() {
    return known;
  }

  public void reserve(String by, long serial, boolean givenBack) {
    known = true;
    reservedBy = shared(by, reservedBy);
    reserveSerial = serial;
    released = givenBack;
  }

  void dateReservation(long timeMs) {
    reservedMs = timeMs;
  }

  void dateRetirement(long timeMs) {
    retiredMs = timeMs;
  }

  void setSaltTag(long tag) {
    saltTag = tag;
  }

  public String reservedBy() {
    return reservedBy;
  }

  long reserveSerial() {
    return reserveSerial;
  }

  boolean isReleased() {
    return released;
  }

  /** Takes a record that may follow its head, and the number of its hash. */
  void extend(HashedRecord next, long number) {
    CustodyRecord record = next.record();
    if (type == null) {
      describe(record.getKind(), record.getLabels());
    }
    position = record.getPosition();
    epoch = record.getEpoch();
    setHead(record.getType(), record.getZone(), record.getPeer(), next.hash(), number);
  }

  private void describe(String newKind, String newLabels) {
    kind = shared(newKind, kind);
    labels = shared(newLabels, labels);
  }

  private void setHead(
      RecordType newType, String newZone, String newPeer, ByteString hash, long number) {
    String writer = zone;
    type = newType;
    zone = shared(newZone, writer.equals(newZone) ? writer : peer);
    peer = shared(newPeer, writer);
    checkArgument(hash.size() <= TAG, "the head's hash is too long");
    hash.copyTo(bytes, 0);
    hashBytes = (byte) hash.size();
    headNumber = number;
    reserveSerial = 0;
  }

  @Override
  public RecordType type() {
    return requireNonNull(type);
  }

  @Override
  public long position() {
    return type == null ? 0 : position;
  }

  @Override
  public String zone() {
    return zone;
  }

  @Override
  public String peer() {
    return peer;
  }

  @Override
  public String kind() {
    return kind;
  }

  @Override
  public String labels() {
    return labels;
  }

  @Override
  public boolean hasHash(ByteString hash) {
    return hash.equals(UnsafeByteOperations.unsafeWrap(bytes, 0, hashBytes));
  }

  public boolean isStranded(KnownSites trust) {
    return trust.hasWrittenOff() && type != null && trust.isStranded(row().getHead());
  }

  public boolean hasHead() {
    return type != null;
  }

  long headNumber() {
    return headNumber;
  }

  @Override
  public long epoch() {
    return type == null ? 0 : epoch;
  }

  public boolean isRetired() {
    return type == RecordType.RETIRE;
  }

  /** Whether its next record is on its way, and so its row about to change again. */
  boolean awaitsRecord() {
    return type == null || type == RecordType.SEAL || type == RecordType.ABORT;
  }

  /** Whether its head is this record, and lets that zone write. */
  public boolean isOpenTo(String writer, ByteString opening) {
    return type != null && Succession.opensEpoch(type) && hasHash(opening) && zone.equals(writer);
  }

  public boolean isPaused() {
    return paused;
  }

  void setPaused(boolean isPaused) {
    paused = isPaused;
  }

  public JobVersions versions() {
    return versions;
  }

  void setVersions(JobVersions next) {
    versions = next;
  }

  /** Fixes its version's first step, by the entry at this position, after so many recoveries. */
  public void startVersion(long firstStep, long logPosition, int recoveries) {
    JobVersions.Builder next =
        versions.toBuilder().clearStarts().setPosition(logPosition).setRecoveries(recoveries);
    versions.getStartsList().stream()
        .filter(start -> start.getFirstStep() < firstStep)
        .forEach(next::addStarts);
    next.addStartsBuilder().setVersion(next.getVersion()).setFirstStep(firstStep);
    versions = next.build();
  }

  /** Whether it was upgraded, and no step has been fixed as the new version's first. */
  public boolean awaitsVersion() {
    return Versions.at(versions, Long.MAX_VALUE) < versions.getVersion();
  }

  /** Whether its steps have read the time and its instructions. */
  public boolean isLive() {
    return live != null;
  }

  public LiveState live() {
    return live == null ? LiveState.getDefaultInstance() : live;
  }

  public void setLive(LiveState next) {
    live = next;
  }

  /** Whether an instruction has made its next step due. */
  public boolean isWoken() {
    return live().getWakes() && live().getOldestMs() > 0 && !paused && !isRetired();
  }

  /** Takes a payment that was made under this offset, and returns the row that records it. */
  LastPayment onPayment(Payment payment, Offset offset) {
    lastStep = payment.getStep();
    lastSequence = payment.getSequence();
    finished = payment.getFinishes();
    storeDue(payment.getNextDueMs(), offset);
    return LastPayment.newBuilder()
        .setStep(lastStep)
        .setSequence(lastSequence)
        .setNextDueMs(storedDueMs)
        .setOffsetMs(storedOffsetMs)
        .setFinishes(finished)
        .build();
  }

  public long lastStep() {
    return lastStep;
  }

  /**
   * S9: a step that the job has certainly reached, which its zone may report to a recovery. It is
   * never a step that waits for the off-site log: a live job's last, or any job's final one.
   */
  public long lastStepToTell() {
    return isLive() || (finished && !isRetired()) ? lastStep - 1 : lastStep;
  }

  public long lastSequence() {
    return lastSequence;
  }

  public void beginSchedule(long dateMs, Offset offset) {
    storedOffsetMs = offset.ms();
    storeDue(dateMs, offset);
  }

  private void storeDue(long dateMs, Offset offset) {
    storedOffsetMs = offset.isFormat4() ? storedOffsetMs : 0;
    storedDueMs = dateMs == 0 ? 0 : dateMs - offset.shiftMs(storedOffsetMs);
  }

  /** Moves its whole schedule later. */
  public void delay(long byMs) {
    storedDueMs += byMs;
  }

  public boolean hasSchedule() {
    return storedDueMs != 0;
  }

  /** When the next step falls due, or 0 if that is not known. */
  public long dueMs(Offset offset) {
    return offset.dateOf(storedDueMs, storedOffsetMs);
  }

  public boolean isFinished() {
    return finished;
  }

  private static String shared(String name, String likely) {
    return name.equals(likely) ? likely : NAMES.intern(name);
  }
}
