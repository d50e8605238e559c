package custody.core.zone;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import custody.api.Advanced;
import custody.api.RecordType;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Place;
import custody.lineage.HashedRecord;
import java.util.List;

/** Which of a job's records the sink has yet to confirm, and what its answers mean for the job. */
public final class Confirmations {
  /** R10: with this many unconfirmed records a job gets no new Seal or Reassign. */
  static final int MAX_UNCONFIRMED = 16;

  private Confirmations() {}

  public static boolean hasRoom(JobRow row) {
    return row.getUnconfirmedCount() < MAX_UNCONFIRMED;
  }

  /** Adds a record for the sink, in place of any that were at or after its position. */
  static void expect(Job job, Unconfirmed record) {
    int kept = job.unconfirmed.size();
    while (kept > 0 && job.unconfirmed.get(kept - 1).position() >= record.position()) {
      kept--;
    }
    job.unconfirmed = Few.with(Few.without(job.unconfirmed, kept, job.unconfirmed.size()), record);
  }

  static void expect(Job job, long position, ByteString hash, Place place) {
    expect(job, new Unconfirmed(position, hash, place));
  }

  static void expect(Job job, HashedRecord record, Place place) {
    expect(job, record.record().getPosition(), record.hash(), place);
  }

  /** The sink has the job's unconfirmed record at this leaf, and so all before it. */
  static void takeIn(Job job, long leaf, long endedEpoch, long lastStep) {
    learn(job, endedEpoch, lastStep);
    int about = job.unconfirmed.size() - 1;
    while (!job.unconfirmed.get(about).isOwn() || job.unconfirmed.get(about).index() != leaf) {
      about--;
    }
    job.unconfirmed = Few.without(job.unconfirmed, 0, about + 1);
  }

  /** Answers may be late, repeated or out of order. Returns the records that it refuses. */
  @CanIgnoreReturnValue
  static List<Unconfirmed> takeIn(Job job, Advanced answer) {
    learn(job, answer.getEndedEpoch(), answer.getLastStep());
    List<Unconfirmed> records = job.unconfirmed;
    int about = 0;
    while (about < records.size() && !records.get(about).hash().equals(answer.getHash())) {
      about++;
    }
    if (about == records.size()) {
      return List.of();
    }
    long headPosition = job.hasHead() ? job.position : -1;
    switch (answer.getResult()) {
      case TAKEN -> {
        job.unconfirmed = Few.without(records, 0, about + 1);
        // Only its holder extends a chain, so this zone has lost records that it once wrote.
        if (job.standing == Standing.HELD && answer.getHeadPosition() > headPosition) {
          dispute(job, answer);
          job.unconfirmed = List.of();
        }
      }
      case FORKED -> {
        job.unconfirmed = Few.without(records, about, records.size());
        if (headPosition >= answer.getPosition()) {
          dispute(job, answer);
        }
        return records.subList(about, records.size());
      }
      case BEHIND, STRANDED, RESULT_UNSPECIFIED, UNRECOGNIZED -> {}
    }
    return List.of();
  }

  private static void dispute(Job job, Advanced answer) {
    job.standing = Standing.DISPUTED;
    job.forkedBy = answer.getWriter();
  }

  /** A refused Seal is no move, even once the true branch has come here and ended its epoch. */
  static void onRefused(Job job, List<Unconfirmed> branch, Archive archive) {
    for (int i = 0; i < branch.size(); i++) {
      Unconfirmed record = branch.get(i);
      if (record.isOwn() && archive.record(record.index()).getType() == RecordType.SEAL) {
        job.refusedSeals = Few.with(job.refusedSeals, record.index());
        job.uncounted =
            job.uncounted.stream().filter(it -> it.getLeaf() != record.index()).toList();
      }
      for (Transfer transfer : job.transfers) {
        if (transfer.hash.equals(record.hash())) {
          transfer.drain = "";
          transfer.refusedBefore = List.copyOf(branch.subList(0, i));
        }
      }
    }
  }

  private static void learn(Job job, long endedEpoch, long lastStep) {
    job.endedEpoch = Math.max(job.endedEpoch, endedEpoch);
    job.lastStep = Math.max(job.lastStep, lastStep);
  }
}
