package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.RecordType;
import custody.core.log.Checkpoint;
import custody.core.rows.Stay;
import custody.core.rows.TransferRow;
import custody.lineage.ChainEnd;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.util.List;

/**
 * A Seal of this zone's, with the stay that it ended. That is nearly always still its job's stay,
 * so it has no copy unless the job comes back first (R3). Read the stay only while it is unsettled.
 */
public final class Transfer implements ChainEnd {
  final ByteString hash;
  final long leaf;
  final long sealedMs;
  private final String job;
  private final long position;
  private final long epoch;
  private final String zone;
  private final String kind;
  private final String labels;
  private final String peer;

  /** The job as it was sealed. */
  ZoneJob sealed;

  String drain;
  boolean isReclaimed;
  int unstoredBytes;
  List<Unconfirmed> refusedBefore = List.of();

  Transfer(ZoneJob sealed, ByteString hash, long leaf, long sealedMs, String drain) {
    this.sealed = sealed;
    this.hash = hash;
    this.leaf = leaf;
    this.sealedMs = sealedMs;
    this.drain = drain;
    this.job = sealed.id;
    this.position = sealed.position;
    this.epoch = sealed.epoch;
    this.zone = sealed.zone;
    this.kind = sealed.kind;
    this.labels = sealed.labels;
    this.peer = sealed.peer;
  }

  /** A row with no Seal means the job's head and stay. */
  static Transfer of(TransferRow row, ZoneJob job) {
    ZoneJob sealed = row.hasSeal() ? ZoneJob.of(row.getSeal(), row.getStay()) : job;
    var transfer =
        new Transfer(sealed, sealed.hash(), row.getLeaf(), row.getSealedMs(), row.getDrain());
    transfer.isReclaimed = row.getReclaim();
    transfer.unstoredBytes = row.getUnstoredBytes();
    transfer.refusedBefore = row.getRefusedBeforeList().stream().map(Unconfirmed::of).toList();
    return transfer;
  }

  public String job() {
    return job;
  }

  /** Of the Seal. */
  public ByteString hash() {
    return hash;
  }

  public long leaf() {
    return leaf;
  }

  @Override
  public long epoch() {
    return epoch;
  }

  /** The destination. */
  @Override
  public String peer() {
    return peer;
  }

  public long sealedMs() {
    return sealedMs;
  }

  /** Empty unless a drain made it, and the sink has not refused it. */
  public String drain() {
    return drain;
  }

  /** If the sink has refused its branch: the records of that which come before the Seal. */
  public List<Unconfirmed> refusedBefore() {
    return refusedBefore;
  }

  public boolean isReclaimed() {
    return isReclaimed;
  }

  public Head seal() {
    return sealed.head(hash);
  }

  @Override
  public RecordType type() {
    return RecordType.SEAL;
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public String zone() {
    return zone;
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
  public boolean hasHash(ByteString other) {
    return hash.equals(other);
  }

  public Stay stay() {
    return sealed.stay();
  }

  public long step() {
    return sealed.step;
  }

  /** R18: whether the Seal names a later state than its stay had. */
  public boolean isUnstored() {
    return unstoredBytes > 0;
  }

  /** Of the state that the Seal names. */
  public int stateBytes() {
    return isUnstored() ? unstoredBytes : sealed.stateBytes;
  }

  /** What travels beside the Seal, given the state of its stay. */
  public Parcel parcel(ByteString state) {
    return parcel(state, sealed.dueMs);
  }

  /** The same, given the checkpoint that the Seal names. */
  public Parcel parcel(Checkpoint named) {
    return parcel(named.getState(), named.getDueMs());
  }

  private Parcel parcel(ByteString state, long dueMs) {
    return Parcel.newBuilder()
        .setState(state)
        .setSalt(sealed.salt())
        .setDueMs(dueMs)
        .setStoppedEpoch(sealed.stoppedEpoch)
        .build();
  }

  /** Whether the destination has acknowledged a copy of the sealed state. */
  public boolean isCopiedThere() {
    return !isUnstored() && sealed.isCopiedIn(peer);
  }

  /** Any thread may ask. */
  public boolean isDecidedBy(HashedRecord verdict) {
    return verdict.record().getJob().equals(job)
        && Succession.objectionAfter(this, verdict) == null;
  }
}
