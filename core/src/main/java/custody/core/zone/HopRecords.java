package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.RecordType;
import custody.core.Fields;
import custody.core.log.Checkpoint;
import custody.core.log.SealJobs;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import org.jspecify.annotations.Nullable;

/** Encodes the two records of an admitted move, straight from the job. */
final class HopRecords {
  private final Fields fields = new Fields();

  /** Follows the job's head, and names the unstored state, or else its stay's. */
  ByteString seal(ZoneJob job, SealJobs run, String requestId, @Nullable Checkpoint unstored) {
    byte[] hashes = unstored == null ? job.hashes : unstored.getStateHash().toByteArray();
    int hashAt = unstored == null ? ZoneJob.STATE_HASH : 0;
    return after(job, RecordType.SEAL, job.epoch, job.zone)
        .number(CustodyRecord.TIME_MS_FIELD_NUMBER, run.getStoppedMs())
        .text(CustodyRecord.PEER_FIELD_NUMBER, run.getTo())
        .text(CustodyRecord.KIND_FIELD_NUMBER, job.kind)
        .text(CustodyRecord.LABELS_FIELD_NUMBER, job.labels)
        .bytes(CustodyRecord.STATE_HASH_FIELD_NUMBER, hashes, hashAt, Hashes.BYTES)
        .number(CustodyRecord.STEP_FIELD_NUMBER, unstored == null ? job.step : unstored.getStep())
        .text(CustodyRecord.REQUESTED_BY_FIELD_NUMBER, run.getRequestedBy())
        .text(CustodyRecord.REASON_FIELD_NUMBER, run.getReason())
        .text(CustodyRecord.REQUEST_ID_FIELD_NUMBER, requestId)
        .number(CustodyRecord.POLICY_VERSION_FIELD_NUMBER, run.getPolicyVersion())
        .toByteString();
  }

  /** Follows the job's head, which is a peer's Seal. */
  ByteString admit(ZoneJob job, long timeMs, long policyVersion) {
    return after(job, RecordType.ADMIT, job.epoch + 1, job.peer)
        .number(CustodyRecord.TIME_MS_FIELD_NUMBER, timeMs)
        .text(CustodyRecord.PEER_FIELD_NUMBER, job.zone)
        .number(CustodyRecord.POLICY_VERSION_FIELD_NUMBER, policyVersion)
        .toByteString();
  }

  private Fields after(ZoneJob job, RecordType type, long epoch, String writer) {
    return fields
        .clear()
        .number(CustodyRecord.FORMAT_FIELD_NUMBER, HashedRecord.FORMAT)
        .number(CustodyRecord.TYPE_FIELD_NUMBER, type.getNumber())
        .text(CustodyRecord.JOB_FIELD_NUMBER, job.id)
        .number(CustodyRecord.POSITION_FIELD_NUMBER, job.position + 1)
        .number(CustodyRecord.EPOCH_FIELD_NUMBER, epoch)
        .text(CustodyRecord.ZONE_FIELD_NUMBER, writer)
        .bytes(CustodyRecord.PREVIOUS_FIELD_NUMBER, job.hashes, ZoneJob.HASH, Hashes.BYTES);
  }
}
