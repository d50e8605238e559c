package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Limits;
import custody.api.Parcel;
import custody.api.RecordType;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * One Seal of a {@link PreparedSeals}.
 *
 * @param sealed has the Seal for its head and, if there is an Admit, the stay that came with it
 * @param admit null unless the leader allows it, and its parcel holds the very state that was
 *     sealed
 */
record Arrival(int offset, HashedRecord seal, ZoneJob sealed, @Nullable Admit admit) {
  /** The record that would admit the job, and its state unless the zone should have that. */
  record Admit(ByteString record, ByteString hash, @Nullable ByteString state) {
    static Admit of(ByteString record, Parcel parcel) {
      return new Admit(
          record, Hashes.leaf(record), Parcels.leavesStateOut(parcel) ? null : parcel.getState());
    }
  }

  /** Whether the record is a Seal on which a verdict can be given. */
  static boolean isSeal(CustodyRecord record) {
    return record.getType() == RecordType.SEAL
        && Limits.isName(record.getJob())
        && isCountable(record.getPosition())
        && isCountable(record.getEpoch());
  }

  /** A lying peer must not be able to make this zone's own next record overflow. */
  private static boolean isCountable(long number) {
    return number > 0 && number < Long.MAX_VALUE / 4;
  }

  /** A job with the Seal for its head, and with its neighbour's text wherever that is the same. */
  static ZoneJob sealedBy(HashedRecord hashed, ZoneJob neighbour) {
    CustodyRecord seal = hashed.record();
    var job = new ZoneJob(seal.getJob());
    job.type = RecordType.SEAL;
    job.position = seal.getPosition();
    job.epoch = seal.getEpoch();
    job.zone = same(neighbour.zone, seal.getZone());
    job.peer = same(neighbour.peer, seal.getPeer());
    job.kind = same(neighbour.kind, seal.getKind());
    job.labels = same(neighbour.labels, seal.getLabels());
    hashed.hash().copyTo(job.hashes, ZoneJob.HASH);
    return job;
  }

  /** The parcel must match the Seal. */
  static void unpack(Parcel parcel, CustodyRecord seal, ZoneJob job) {
    job.hasStay = true;
    job.step = seal.getStep();
    seal.getStateHash().copyTo(job.hashes, ZoneJob.STATE_HASH);
    job.setSalt(parcel.getSalt());
    job.dueMs = parcel.getDueMs();
    job.stoppedEpoch = parcel.getStoppedEpoch();
  }

  private static String same(String had, String text) {
    return had.equals(text) ? had : text;
  }
}
