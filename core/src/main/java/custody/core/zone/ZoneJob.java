package custody.core.zone;

import static com.google.common.base.Verify.verify;
import static com.google.common.base.Verify.verifyNotNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.api.Head;
import custody.api.RecordType;
import custody.core.Store;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Stay;
import custody.core.rows.UncountedMove;
import custody.lineage.Hashes;
import custody.lineage.Succession;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A job's {@link JobRow}, which applying an entry changes in place. An active job has one of these,
 * so whoever keeps it need not look the job up again. Once it is not active, this changes no more.
 *
 * <p>Its head and stay are plain fields. As objects, they doubled what the collector had to copy.
 */
public final class ZoneJob {
  // Places in hashes.
  static final int HASH = 0;
  static final int STATE_HASH = Hashes.BYTES;
  static final int SALT = 2 * Hashes.BYTES;

  private static final byte[] NO_HOPS = {};

  // A leader's Notes, which no replica reads. In an array, each visit would cost a cache miss more.
  @Nullable Object notedBy;
  @Nullable Object note0;
  @Nullable Object note1;
  @Nullable Object note2;
  @Nullable Object note3;

  final String id;
  Standing standing = Standing.STRANGER;
  String worker = "";
  String forkedBy = "";

  /** In order of position, but a move of one branch may come before the records of another. */
  List<Unconfirmed> unconfirmed = List.of();

  /**
   * A sealed job has one for the epoch of its head. No transfer's Seal is the head of a held job.
   */
  List<Transfer> transfers = List.of();

  List<UncountedMove> uncounted = List.of();
  List<Long> refusedSeals = List.of();
  long endedEpoch;
  long lastStep;
  long judgedEpoch;
  byte[] hops = NO_HOPS;
  final byte[] hashes = new byte[SALT + Hashes.SALT_BYTES];

  // Its head. If the job is held, it opens an epoch. If the job is sealed, it is a Seal.
  RecordType type = RecordType.RECORD_TYPE_UNSPECIFIED;
  long position;
  long epoch;
  String zone = "";
  String peer = "";
  String kind = "";
  String labels = "";

  // Its stay, which every held or sealed job has, but for one whose Seal a recovery brought back.
  boolean hasStay;
  boolean isPaged;
  boolean isLarge;
  long arrival;

  /** As in a {@link Stay}. */
  long stateNumber;

  ByteString stateKey = ByteString.EMPTY;

  long step;
  long dueMs;
  long stoppedEpoch;
  String standby = "";
  long copiedStep;
  int stateBytes;
  int saltBytes;

  // How Jobs has counted and stored it. The standing is null unless it is counted as active.
  @Nullable Standing countedStanding;
  List<Unconfirmed> countedUnconfirmed = List.of();
  int countedBytes;
  int countedStateBytes;
  String countedStandby = "";
  int slot = -1;
  boolean isStoredAsActive;
  boolean isHeldBack;

  /** Whether another thread may be encoding it, once the present entry has been applied. */
  boolean isPast;

  /** Its place among the jobs that have transfers. */
  int unsettledAt;

  ZoneJob(String id) {
    this.id = id;
  }

  static ZoneJob of(Head head, Stay stay) {
    var job = new ZoneJob(head.getJob());
    job.setHead(head);
    job.setStay(stay);
    return job;
  }

  public JobRow row() {
    return Store.parse(UnsafeByteOperations.unsafeWrap(JobRows.encode(this)), JobRow.parser());
  }

  public String id() {
    return id;
  }

  /**
   * Its place among the active jobs of this replica, or -1 if it was never active. Once it is not
   * active, another job may get the slot. Replicas differ, so a slot is never logged or sent.
   */
  public int slot() {
    return slot;
  }

  public Standing standing() {
    return standing;
  }

  /** Whether this zone has ever held it. */
  public boolean hasHead() {
    return epoch != 0;
  }

  public Head head() {
    return head(hash());
  }

  /** Of its head. */
  public ByteString hash() {
    return hash(HASH, hasHead() ? Hashes.BYTES : 0);
  }

  /** Spares a copy, if the head's hash is at hand. */
  Head head(ByteString hash) {
    return hasHead()
        ? Head.newBuilder()
            .setJob(id)
            .setType(type)
            .setPosition(position)
            .setEpoch(epoch)
            .setZone(zone)
            .setPeer(peer)
            .setHash(hash)
            .setKind(kind)
            .setLabels(labels)
            .build()
        : Head.getDefaultInstance();
  }

  /** Call it before a sealed job gets another head or stay. */
  void leaveTransfers() {
    for (int i = 0; i < transfers.size(); i++) {
      if (equals(transfers.get(i).sealed)) {
        transfers.get(i).sealed = of(head(), stay());
      }
    }
  }

  void setHead(Head head) {
    leaveTransfers();
    type = head.getType();
    position = head.getPosition();
    epoch = head.getEpoch();
    zone = head.getZone();
    peer = head.getPeer();
    kind = head.getKind();
    labels = head.getLabels();
    head.getHash().copyTo(hashes, HASH);
  }

  /** Of its head. */
  public long epoch() {
    return epoch;
  }

  public RecordType type() {
    return type;
  }

  public String kind() {
    return kind;
  }

  public String labels() {
    return labels;
  }

  public boolean hasStay() {
    return hasStay;
  }

  /** Whether the zone stores the state of its stay. A disputed job may have left or retired. */
  public boolean hasState() {
    return hasStay
        && (standing == Standing.HELD
            || standing == Standing.SEALED
            || (standing == Standing.DISPUTED
                && (type != RecordType.SEAL || transfer(epoch) != null)));
  }

  public Stay stay() {
    return hasStay
        ? Stay.newBuilder()
            .setArrival(arrival)
            .setStep(step)
            .setStateHash(hash(STATE_HASH, Hashes.BYTES))
            .setStateBytes(stateBytes)
            .setSalt(salt())
            .setDueMs(dueMs)
            .setStandby(standby)
            .setCopiedStep(copiedStep)
            .setStoppedEpoch(stoppedEpoch)
            .setPaged(isPaged)
            .setStateNumber(stateNumber)
            .setLarge(isLarge)
            .setStateKey(stateKey)
            .build()
        : Stay.getDefaultInstance();
  }

  /** An empty stay leaves it with none. */
  void setStay(Stay stay) {
    hasStay = !stay.getStateHash().isEmpty();
    arrival = stay.getArrival();
    step = stay.getStep();
    stay.getStateHash().copyTo(hashes, STATE_HASH);
    stateBytes = stay.getStateBytes();
    setSalt(stay.getSalt());
    dueMs = stay.getDueMs();
    standby = stay.getStandby();
    copiedStep = stay.getCopiedStep();
    stoppedEpoch = stay.getStoppedEpoch();
    isPaged = stay.getPaged();
    stateNumber = stay.getStateNumber();
    isLarge = stay.getLarge();
    stateKey = stay.getStateKey();
  }

  public long arrival() {
    return arrival;
  }

  /** Of its stored state. */
  public long step() {
    return step;
  }

  public int stateBytes() {
    return stateBytes;
  }

  public long stoppedEpoch() {
    return stoppedEpoch;
  }

  /** The standby that has its copy, or "", or {@link Copies#FORBIDDEN}. */
  public String standby() {
    return standby;
  }

  /** Whether it has a later checkpoint than the one that its standby has. */
  public boolean isCopyOutdated() {
    return copiedStep < step;
  }

  /** Whether that zone has acknowledged a copy of its stored state. */
  public boolean isCopiedIn(String standbyZone) {
    return standby.equals(standbyZone) && !isCopyOutdated();
  }

  public boolean hasSalt() {
    return saltBytes > 0;
  }

  public ByteString salt() {
    return hash(SALT, saltBytes);
  }

  void setSalt(ByteString salt) {
    Arrays.fill(hashes, SALT, hashes.length, (byte) 0);
    salt.copyTo(hashes, SALT);
    saltBytes = salt.size();
  }

  private ByteString hash(int at, int bytes) {
    return ByteString.copyFrom(hashes, at, bytes);
  }

  public String worker() {
    return worker;
  }

  /** If it is disputed: the zone that began its branch. Formats before 4 did not note it. */
  public String forkedBy() {
    return forkedBy;
  }

  /** Whether the sink has refused the zone's Seal or Return at this leaf. */
  public boolean wasRefusedAt(long leaf) {
    return refusedSeals.contains(leaf);
  }

  /** The leaves of all such records. */
  public List<Long> refusedLeaves() {
    return refusedSeals;
  }

  public List<Unconfirmed> unconfirmed() {
    return unconfirmed;
  }

  /** Those that are unsettled, oldest first. The job may be back already (R3). */
  public List<Transfer> transfers() {
    return transfers;
  }

  public @Nullable Transfer transfer(long epoch) {
    for (int i = 0; i < transfers.size(); i++) {
      if (transfers.get(i).epoch() == epoch) {
        return transfers.get(i);
      }
    }
    return null;
  }

  /** Whether the transfer's Seal is still its head. */
  boolean isStillAwayBy(Transfer transfer) {
    return equals(transfer.sealed) || hash().equals(transfer.hash);
  }

  public long endedEpoch() {
    return endedEpoch;
  }

  public long lastStep() {
    return lastStep;
  }

  public long judgedEpoch() {
    return judgedEpoch;
  }

  public boolean holds(long epoch) {
    return standing == Standing.HELD && this.epoch == epoch;
  }

  public boolean holdsOrSeals(long epoch) {
    return holds(epoch) || (standing == Standing.SEALED && this.epoch == epoch);
  }

  /** Z4: whether all that the zone has of it is a branch that the sink refused. */
  public boolean hasOnlyVoidRecords() {
    return standing == Standing.STRANGER && hasHead();
  }

  public boolean canBeRetired() {
    return standing == Standing.HELD || (standing == Standing.LOST && type != RecordType.SEAL);
  }

  /** R5: whether its opening record is known to be the sink's head. */
  public boolean mayRun() {
    return standing == Standing.HELD && unconfirmed.isEmpty();
  }

  /** Whether the sink has yet to judge a record that this zone wrote. */
  public boolean awaitsSink() {
    return unconfirmed.stream().anyMatch(Unconfirmed::isOwn);
  }

  /** R10: whether it may get another Seal or Reassign. */
  public boolean hasRoom() {
    return unconfirmed.size() < Confirmations.MAX_UNCONFIRMED;
  }

  /** Whether the zone has yet to finish with it. */
  public boolean isActive() {
    return standing == Standing.HELD
        || standing == Standing.SEALED
        || standing == Standing.LOST
        || standing == Standing.DISPUTED
        || (standing == Standing.STRANDED && hasStay())
        || !unconfirmed.isEmpty()
        || !transfers.isEmpty();
  }

  /** Whether the drain has sealed it, and that move is neither counted nor known to have failed. */
  public boolean isOwedTo(String drain) {
    return transfers().stream().anyMatch(transfer -> transfer.drain().equals(drain))
        || uncounted.stream().anyMatch(move -> move.getDrain().equals(drain));
  }

  void checkInvariants() {
    if (standing == Standing.HELD) {
      verify(Succession.opensEpoch(type), "a held job's head opens an epoch");
      verify(hasStay, "a held job has a state");
      verify(transfers.stream().noneMatch(this::isStillAwayBy), "a held job is not on its way out");
    } else if (standing == Standing.SEALED) {
      verify(type == RecordType.SEAL, "a sealed job's head is a Seal");
      Transfer transfer = verifyNotNull(transfer(epoch), "a sealed job has a transfer");
      verify(
          transfer.sealed.hasStay || transfer.isReclaimed(),
          "a Seal with no state is only reclaimed");
    }
  }
}
