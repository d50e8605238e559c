package custody.core.zone;

import com.google.common.primitives.Bytes;
import custody.api.Head;
import custody.core.rows.JobRow;
import custody.core.rows.Stay;
import custody.lineage.Hashes;
import java.util.List;

/** A {@link Job} as its row, and back. */
final class JobRows {
  /** Of a head, a stay, or a row beside those and its hops. */
  private static final int MAX_BYTES_BESIDE_TEXT = 128;

  private JobRows() {}

  static Job decode(String id, JobRow row) {
    var job = new Job(id);
    job.standing = row.getStanding();
    job.setHead(row.getHead());
    if (row.hasStay()) {
      job.setStay(row.getStay());
    }
    job.worker = row.getWorker();
    job.unconfirmed = List.copyOf(row.getUnconfirmedList());
    job.transfers = List.copyOf(row.getTransfersList());
    job.uncounted = List.copyOf(row.getUncountedList());
    job.endedEpoch = row.getEndedEpoch();
    job.lastStep = row.getLastStep();
    job.judgedEpoch = row.getJudgedEpoch();
    job.hops = row.getHops().toByteArray();
    return job;
  }

  static byte[] encode(Job job) {
    Fields head = job.hasHead() ? head(job) : new Fields(0, 0);
    Fields stay = job.hasStay ? stay(job) : new Fields(0, 0);
    int bytes = MAX_BYTES_BESIDE_TEXT + head.size() + stay.size() + job.hops.length;
    byte[] row =
        new Fields(job.worker.length(), bytes)
            .number(JobRow.STANDING_FIELD_NUMBER, job.standing.getNumber())
            .message(JobRow.HEAD_FIELD_NUMBER, head)
            .message(JobRow.STAY_FIELD_NUMBER, stay)
            .text(JobRow.WORKER_FIELD_NUMBER, job.worker)
            .number(JobRow.ENDED_EPOCH_FIELD_NUMBER, job.endedEpoch)
            .number(JobRow.LAST_STEP_FIELD_NUMBER, job.lastStep)
            .number(JobRow.JUDGED_EPOCH_FIELD_NUMBER, job.judgedEpoch)
            .bytes(JobRow.HOPS_FIELD_NUMBER, job.hops, 0, job.hops.length)
            .toByteArray();
    boolean isAtRest =
        job.unconfirmed.isEmpty() && job.transfers.isEmpty() && job.uncounted.isEmpty();
    return isAtRest ? row : Bytes.concat(row, whileMoving(job).toByteArray());
  }

  private static JobRow whileMoving(Job job) {
    return JobRow.newBuilder()
        .addAllUnconfirmed(job.unconfirmed)
        .addAllTransfers(job.transfers)
        .addAllUncounted(job.uncounted)
        .build();
  }

  private static Fields head(Job job) {
    return new Fields(job.headChars(), MAX_BYTES_BESIDE_TEXT)
        .text(Head.JOB_FIELD_NUMBER, job.id)
        .number(Head.TYPE_FIELD_NUMBER, job.type.getNumber())
        .number(Head.POSITION_FIELD_NUMBER, job.position)
        .number(Head.EPOCH_FIELD_NUMBER, job.epoch)
        .text(Head.ZONE_FIELD_NUMBER, job.zone)
        .text(Head.PEER_FIELD_NUMBER, job.peer)
        .bytes(Head.HASH_FIELD_NUMBER, job.hashes, Job.HASH, Hashes.BYTES)
        .text(Head.KIND_FIELD_NUMBER, job.kind)
        .text(Head.LABELS_FIELD_NUMBER, job.labels);
  }

  private static Fields stay(Job job) {
    return new Fields(0, MAX_BYTES_BESIDE_TEXT)
        .number(Stay.ARRIVAL_FIELD_NUMBER, job.arrival)
        .number(Stay.STEP_FIELD_NUMBER, job.step)
        .bytes(Stay.STATE_HASH_FIELD_NUMBER, job.hashes, Job.STATE_HASH, Hashes.BYTES)
        .number(Stay.STATE_BYTES_FIELD_NUMBER, job.stateBytes)
        .bytes(Stay.SALT_FIELD_NUMBER, job.hashes, Job.SALT, job.saltBytes)
        .number(Stay.DUE_MS_FIELD_NUMBER, job.dueMs)
        .number(Stay.STOPPED_EPOCH_FIELD_NUMBER, job.stoppedEpoch)
        .number(Stay.PAGED_FIELD_NUMBER, job.isPaged ? 1 : 0);
  }
}
