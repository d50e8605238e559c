package custody.core.zone;

import custody.api.Head;
import custody.core.Fields;
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.rows.Stay;
import custody.core.rows.TransferRow;
import custody.core.rows.UnconfirmedRow;
import custody.lineage.Hashes;
import java.util.List;

/** A {@link ZoneJob} as its row, and back. */
final class JobRows {
  private static final ThreadLocal<JobRows> ENCODERS = ThreadLocal.withInitial(JobRows::new);

  private final Fields row = new Fields();
  private final Fields inner = new Fields();
  private final Fields place = new Fields();

  private JobRows() {}

  static ZoneJob decode(String id, JobRow row) {
    var job = new ZoneJob(id);
    job.standing = row.getStanding();
    job.setHead(row.getHead());
    if (row.hasStay()) {
      job.setStay(row.getStay());
    }
    job.worker = row.getWorker();
    job.forkedBy = row.getForkedBy();
    for (UnconfirmedRow stored : row.getUnconfirmedList()) {
      job.unconfirmed = Few.with(job.unconfirmed, Unconfirmed.of(stored));
    }
    for (TransferRow stored : row.getTransfersList()) {
      job.transfers = Few.with(job.transfers, Transfer.of(stored, job));
    }
    job.uncounted = List.copyOf(row.getUncountedList());
    job.refusedSeals = List.copyOf(row.getRefusedSealsList());
    job.endedEpoch = row.getEndedEpoch();
    job.lastStep = row.getLastStep();
    job.judgedEpoch = row.getJudgedEpoch();
    job.hops = row.getHops().toByteArray();
    return job;
  }

  static byte[] encode(ZoneJob job) {
    return ENCODERS.get().row(job);
  }

  private byte[] row(ZoneJob job) {
    row.clear()
        .number(JobRow.STANDING_FIELD_NUMBER, job.standing.getNumber())
        .message(JobRow.HEAD_FIELD_NUMBER, job.hasHead() ? head(job) : inner.clear())
        .message(JobRow.STAY_FIELD_NUMBER, job.hasStay ? stay(job) : inner.clear())
        .text(JobRow.WORKER_FIELD_NUMBER, job.worker)
        .text(JobRow.FORKED_BY_FIELD_NUMBER, job.forkedBy)
        .number(JobRow.ENDED_EPOCH_FIELD_NUMBER, job.endedEpoch)
        .number(JobRow.LAST_STEP_FIELD_NUMBER, job.lastStep)
        .number(JobRow.JUDGED_EPOCH_FIELD_NUMBER, job.judgedEpoch)
        .bytes(JobRow.HOPS_FIELD_NUMBER, job.hops, 0, job.hops.length);
    for (int i = 0; i < job.unconfirmed.size(); i++) {
      row.message(JobRow.UNCONFIRMED_FIELD_NUMBER, unconfirmed(job.unconfirmed.get(i)));
    }
    for (int i = 0; i < job.transfers.size(); i++) {
      row.message(JobRow.TRANSFERS_FIELD_NUMBER, transfer(job, job.transfers.get(i)));
    }
    for (int i = 0; i < job.uncounted.size(); i++) {
      row.message(JobRow.UNCOUNTED_FIELD_NUMBER, job.uncounted.get(i));
    }
    for (int i = 0; i < job.refusedSeals.size(); i++) {
      row.number(JobRow.REFUSED_SEALS_FIELD_NUMBER, job.refusedSeals.get(i));
    }
    return row.toByteArray();
  }

  private Fields unconfirmed(Unconfirmed record) {
    place
        .clear()
        .number(Place.COPY_FIELD_NUMBER, record.copy())
        .number(Place.INDEX_FIELD_NUMBER, record.index());
    return inner
        .clear()
        .number(UnconfirmedRow.POSITION_FIELD_NUMBER, record.position())
        .bytes(UnconfirmedRow.HASH_FIELD_NUMBER, record.hash())
        .message(UnconfirmedRow.PLACE_FIELD_NUMBER, place);
  }

  private Fields transfer(ZoneJob job, Transfer transfer) {
    inner
        .clear()
        .number(TransferRow.LEAF_FIELD_NUMBER, transfer.leaf())
        .number(TransferRow.SEALED_MS_FIELD_NUMBER, transfer.sealedMs())
        .text(TransferRow.DRAIN_FIELD_NUMBER, transfer.drain())
        .number(TransferRow.RECLAIM_FIELD_NUMBER, transfer.isReclaimed ? 1 : 0)
        .number(TransferRow.UNSTORED_BYTES_FIELD_NUMBER, transfer.unstoredBytes);
    for (int i = 0; i < transfer.refusedBefore.size(); i++) {
      inner.message(TransferRow.REFUSED_BEFORE_FIELD_NUMBER, transfer.refusedBefore.get(i).row());
    }
    return job.standing == JobRow.Standing.SEALED && job.isStillAwayBy(transfer)
        ? inner
        : inner
            .message(TransferRow.SEAL_FIELD_NUMBER, transfer.seal())
            .message(TransferRow.STAY_FIELD_NUMBER, transfer.stay());
  }

  private Fields head(ZoneJob job) {
    return inner
        .clear()
        .text(Head.JOB_FIELD_NUMBER, job.id)
        .number(Head.TYPE_FIELD_NUMBER, job.type.getNumber())
        .number(Head.POSITION_FIELD_NUMBER, job.position)
        .number(Head.EPOCH_FIELD_NUMBER, job.epoch)
        .text(Head.ZONE_FIELD_NUMBER, job.zone)
        .text(Head.PEER_FIELD_NUMBER, job.peer)
        .bytes(Head.HASH_FIELD_NUMBER, job.hashes, ZoneJob.HASH, Hashes.BYTES)
        .text(Head.KIND_FIELD_NUMBER, job.kind)
        .text(Head.LABELS_FIELD_NUMBER, job.labels);
  }

  private Fields stay(ZoneJob job) {
    return inner
        .clear()
        .number(Stay.ARRIVAL_FIELD_NUMBER, job.arrival)
        .number(Stay.STEP_FIELD_NUMBER, job.step)
        .bytes(Stay.STATE_HASH_FIELD_NUMBER, job.hashes, ZoneJob.STATE_HASH, Hashes.BYTES)
        .number(Stay.STATE_BYTES_FIELD_NUMBER, job.stateBytes)
        .bytes(Stay.SALT_FIELD_NUMBER, job.hashes, ZoneJob.SALT, job.saltBytes)
        .number(Stay.DUE_MS_FIELD_NUMBER, job.dueMs)
        .text(Stay.STANDBY_FIELD_NUMBER, job.standby)
        .number(Stay.COPIED_STEP_FIELD_NUMBER, job.copiedStep)
        .number(Stay.STOPPED_EPOCH_FIELD_NUMBER, job.stoppedEpoch)
        .number(Stay.PAGED_FIELD_NUMBER, job.isPaged ? 1 : 0)
        .number(Stay.STATE_NUMBER_FIELD_NUMBER, job.stateNumber)
        .number(Stay.LARGE_FIELD_NUMBER, job.isLarge ? 1 : 0)
        .bytes(Stay.STATE_KEY_FIELD_NUMBER, job.stateKey);
  }
}
