package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import custody.api.Advanced;
import custody.api.RecordType;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Place;
import custody.lineage.HashedRecord;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Which of a job's records the sink has yet to confirm, and what its answers mean for the job.
 *
 * <p>They need not be one branch, since a job may arrive again before the sink has judged its last
 * stay. Each branch is judged by itself, oldest first, so that no answer is taken for another's.
 */
public final class Confirmations {
  /** R10: with this many unconfirmed records a job gets no new Seal or Reassign. */
  static final int MAX_UNCONFIRMED = 16;

  private static final Set<RecordType> MOVES = Set.of(RecordType.SEAL, RecordType.RETURN);

  private Confirmations() {}

  public static boolean hasRoom(JobRow row) {
    return row.getUnconfirmedCount() < MAX_UNCONFIRMED;
  }

  /** Adds a record for the sink, in place of any that were at or after its position. */
  static void expect(ZoneJob job, Unconfirmed record) {
    expect(job, record, _ -> false);
  }

  /** The same, but it takes the place of no record that stays, nor of any before that. */
  static void expect(ZoneJob job, Unconfirmed record, Predicate<Unconfirmed> stays) {
    int kept = job.unconfirmed.size();
    while (kept > 0
        && job.unconfirmed.get(kept - 1).position() >= record.position()
        && !stays.test(job.unconfirmed.get(kept - 1))) {
      kept--;
    }
    job.unconfirmed = Few.with(Few.without(job.unconfirmed, kept, job.unconfirmed.size()), record);
  }

  static void expect(ZoneJob job, long position, ByteString hash, Place place) {
    expect(job, new Unconfirmed(position, hash, place));
  }

  static void expect(ZoneJob job, HashedRecord record, Place place) {
    expect(job, record.record().getPosition(), record.hash(), place);
  }

  /** Whether a move's outcome depends on what the sink makes of the record. */
  static boolean decidesAMove(Unconfirmed record, ZoneArchive archive) {
    return record.isOwn() && MOVES.contains(archive.record(record.index()).getType());
  }

  /**
   * The records that the sink should judge next. They have one of the zone's own if any is, since
   * the sink says nothing of copies that it cannot check.
   */
  public static List<Unconfirmed> firstBranch(List<Unconfirmed> records, ZoneArchive archive) {
    for (int i = 0; i < records.size(); i++) {
      if (records.get(i).isOwn()) {
        return records.subList(0, endOfBranch(records, i, archive));
      }
    }
    return records;
  }

  /** The index of the first record after this one that does not descend from it. */
  private static int endOfBranch(List<Unconfirmed> records, int from, ZoneArchive archive) {
    int end = from + 1;
    while (end < records.size()
        && archive
            .record(records.get(end).place())
            .getPrevious()
            .equals(records.get(end - 1).hash())) {
      end++;
    }
    return end;
  }

  /** The sink has the job's unconfirmed record at this leaf, and so all before it. */
  static void takeIn(ZoneJob job, long leaf, long endedEpoch, long lastStep) {
    learn(job, endedEpoch, lastStep);
    int about = job.unconfirmed.size() - 1;
    while (!job.unconfirmed.get(about).isOwn() || job.unconfirmed.get(about).index() != leaf) {
      about--;
    }
    job.unconfirmed = Few.without(job.unconfirmed, 0, about + 1);
  }

  /** As of format 4, in which a record leaves only once the sink has judged it or an ancestor. */
  static void takeIn(ZoneJob job, Advanced answer, ZoneArchive archive) {
    if (answer.getResult() == Advanced.Result.FORKED) {
      refuse(job, answer, archive);
    } else {
      boolean isOfHead = answer.getHash().equals(job.hash());
      takeIn(job, isOfHead ? answer : answer.toBuilder().clearHeadPosition().build());
    }
  }

  /** Answers may be late, repeated or out of order. */
  static void takeIn(ZoneJob job, Advanced answer) {
    learn(job, answer.getEndedEpoch(), answer.getLastStep());
    List<Unconfirmed> records = job.unconfirmed;
    int about = indexOf(records, answer.getHash());
    if (about < 0) {
      return;
    }
    long headPosition = job.hasHead() ? job.position : -1;
    switch (answer.getResult()) {
      case TAKEN -> {
        job.unconfirmed = Few.without(records, 0, about + 1);
        // Only entries of releases up to 0.3.1 have a head's position here.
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
      }
      case BEHIND, STRANDED, RESULT_UNSPECIFIED, UNRECOGNIZED -> {}
    }
  }

  /** Or -1. */
  public static int indexOf(List<Unconfirmed> records, ByteString hash) {
    return Iterables.indexOf(records, record -> record.hash().equals(hash));
  }

  /** Whether the zone's own record at this leaf is among them. */
  public static boolean hasLeaf(List<Unconfirmed> records, long leaf) {
    return Iterables.any(records, record -> record.isOwn() && record.index() == leaf);
  }

  private static void refuse(ZoneJob job, Advanced answer, ZoneArchive archive) {
    learn(job, answer.getEndedEpoch(), answer.getLastStep());
    List<Unconfirmed> records = job.unconfirmed;
    int about = indexOf(records, answer.getHash());
    if (about >= 0) {
      int end = endOfBranch(records, about, archive);
      List<Unconfirmed> branch = records.subList(about, end);
      job.unconfirmed = Few.without(records, about, end);
      if (indexOf(branch, job.hash()) >= 0) {
        dispute(job, answer);
      }
      onRefused(job, branch, archive);
    }
  }

  /** The sink has gone past the copies that lead to a refused record, and may never judge them. */
  static void dropCopiesBefore(ByteString refused, ZoneJob job) {
    int end = indexOf(job.unconfirmed, refused);
    int first = end;
    while (first > 0 && !job.unconfirmed.get(first - 1).isOwn()) {
      first--;
    }
    if (first < end) {
      job.unconfirmed = Few.without(job.unconfirmed, first, end);
    }
  }

  /** T9: the sink takes no more records from before a Takeover, so their moves count as refused. */
  static void dropBefore(long takeoverEpoch, ZoneJob job, ZoneArchive archive) {
    List<Unconfirmed> dropped =
        job.unconfirmed.stream()
            .filter(it -> archive.record(it.place()).getEpoch() < takeoverEpoch)
            .toList();
    job.unconfirmed = job.unconfirmed.stream().filter(it -> !dropped.contains(it)).toList();
    onRefused(job, dropped, archive);
  }

  /** A stranded job's chain ends at the sink's head. */
  static void onStranded(ZoneJob job, Advanced answer, ZoneArchive archive) {
    onRefused(
        job,
        job.unconfirmed.stream().filter(it -> it.position() > answer.getHeadPosition()).toList(),
        archive);
  }

  /** Formats before 4 noted no refused Seal, but a disputed job's head is one if it is a Seal. */
  static void noteEarlierRefusals(ZoneState zone) {
    List<ZoneJob> sealed =
        zone.jobs().activeJobs().stream()
            .filter(job -> job.standing == Standing.DISPUTED && job.type == RecordType.SEAL)
            .toList();
    for (ZoneJob job : sealed) {
      Transfer transfer = job.transfer(job.epoch);
      long leaf =
          transfer != null
              ? transfer.leaf()
              : requireNonNull(zone.history().ending(job, job.epoch)).getRecords(0).getIndex();
      onRefused(job, List.of(new Unconfirmed(job.position, job.hash(), 0, leaf)), zone.archive());
      zone.jobs().save(job);
    }
  }

  private static void dispute(ZoneJob job, Advanced answer) {
    job.standing = Standing.DISPUTED;
    job.forkedBy = answer.getWriter();
  }

  /** A refused Seal is no move, even once the true branch has come here and ended its epoch. */
  private static void onRefused(ZoneJob job, List<Unconfirmed> branch, ZoneArchive archive) {
    for (int i = 0; i < branch.size(); i++) {
      Unconfirmed record = branch.get(i);
      if (decidesAMove(record, archive)) {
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

  private static void learn(ZoneJob job, long endedEpoch, long lastStep) {
    job.endedEpoch = Math.max(job.endedEpoch, endedEpoch);
    job.lastStep = Math.max(job.lastStep, lastStep);
  }
}
