package custody.core.sink;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.Head;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.api.Write;
import custody.core.log.LastPayment;
import custody.lineage.Hashes;
import custody.lineage.Succession;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A job's row in memory. It is changed in place and shares its names with other jobs, so millions
 * of them leave the collector nothing to do. {@link Ledger#save} must follow a change of its
 * reservation or head.
 */
public final class Job {
  private static final Interner<String> NAMES = Interners.newWeakInterner();
  private static final int OBJECT_BYTES = 136;

  private static final int ID = Hashes.BYTES;

  /** The head's hash, and then the id. */
  private final byte[] bytes;

  private byte hashBytes;
  private boolean known;

  private String reservedBy = "";
  private long reserveSerial;
  private boolean released;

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
  private long dueMs;
  private boolean finished;

  // These three are the table's.
  @Nullable Job next;
  int chargedBytes;
  boolean heldBack;

  /** One that the sink has never heard of. */
  Job(byte[] id) {
    bytes = new byte[ID + id.length];
    System.arraycopy(id, 0, bytes, ID, id.length);
  }

  void load(SinkJob row) {
    reserve(row.getReservedBy(), 0, row.getReleased());
    type = null;
    if (row.hasHead()) {
      setHead(row.getHead(), row.getHeadNumber());
    }
    reserveSerial = row.getReserveSerial();
    lastStep = row.getLastStep();
    lastSequence = row.getLastSequence();
    dueMs = row.getDueMs();
    finished = row.getFinished();
  }

  public SinkJob row() {
    String id = id();
    var row =
        SinkJob.newBuilder()
            .setJob(id)
            .setReservedBy(reservedBy)
            .setReserveSerial(reserveSerial)
            .setReleased(released)
            .setLastStep(lastStep)
            .setLastSequence(lastSequence)
            .setFinished(finished)
            .setDueMs(dueMs);
    Head head = head(id);
    return (head == null ? row : row.setHead(head).setHeadNumber(headNumber)).build();
  }

  String id() {
    return new String(bytes, ID, bytes.length - ID, UTF_8);
  }

  boolean hasId(byte[] id) {
    return Arrays.equals(bytes, ID, bytes.length, id, 0, id.length);
  }

  /** At most what it takes of the heap. */
  int footprint() {
    return OBJECT_BYTES + bytes.length + kind.length() + labels.length();
  }

  /** Whether it has a row. */
  boolean isKnown() {
    return known;
  }

  void reserve(String by, long serial, boolean givenBack) {
    known = true;
    reservedBy = shared(by, reservedBy);
    reserveSerial = serial;
    released = givenBack;
  }

  String reservedBy() {
    return reservedBy;
  }

  long reserveSerial() {
    return reserveSerial;
  }

  boolean isReleased() {
    return released;
  }

  void setHead(Head head, long number) {
    String writer = zone;
    type = head.getType();
    position = head.getPosition();
    epoch = head.getEpoch();
    zone = shared(head.getZone(), writer.equals(head.getZone()) ? writer : peer);
    peer = shared(head.getPeer(), writer);
    kind = shared(head.getKind(), kind);
    labels = shared(head.getLabels(), labels);
    checkArgument(head.getHash().size() <= ID, "the head's hash is too long");
    head.getHash().copyTo(bytes, 0);
    hashBytes = (byte) head.getHash().size();
    headNumber = number;
    reserveSerial = 0;
  }

  /** Takes the job's own id, which callers have at hand. */
  @Nullable Head head(String id) {
    return type == null
        ? null
        : Head.newBuilder()
            .setJob(id)
            .setType(type)
            .setPosition(position)
            .setEpoch(epoch)
            .setZone(zone)
            .setPeer(peer)
            .setHash(ByteString.copyFrom(bytes, 0, hashBytes))
            .setKind(kind)
            .setLabels(labels)
            .build();
  }

  boolean hasHead() {
    return type != null;
  }

  long headNumber() {
    return headNumber;
  }

  long epoch() {
    return type == null ? 0 : epoch;
  }

  boolean isRetired() {
    return type == RecordType.RETIRE;
  }

  /** Whether its next record is on its way, and so its row about to change again. */
  boolean awaitsRecord() {
    return type == null || type == RecordType.SEAL || type == RecordType.ABORT;
  }

  /** Whether its head is the record that the write names, and lets that zone write. */
  boolean isOpenTo(String writer, Write write) {
    ByteString opening = UnsafeByteOperations.unsafeWrap(bytes, 0, hashBytes);
    return type != null
        && Succession.opensEpoch(type)
        && epoch == write.getEpoch()
        && write.getOpening().equals(opening)
        && zone.equals(writer);
  }

  void setLastPayment(LastPayment payment) {
    lastStep = payment.getStep();
    lastSequence = payment.getSequence();
    dueMs = payment.getNextDueMs();
    finished = payment.getFinishes();
  }

  long lastStep() {
    return lastStep;
  }

  long lastSequence() {
    return lastSequence;
  }

  /** When the next step falls due, or 0 if the last did not say. */
  long dueMs() {
    return dueMs;
  }

  boolean isFinished() {
    return finished;
  }

  private static String shared(String name, String likely) {
    return name.equals(likely) ? likely : NAMES.intern(name);
  }
}
