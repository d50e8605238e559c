package custody.core.restore;

import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.WantedRecord;
import custody.core.log.Command;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Z4: a recovery signs again the zone's forgotten records that it builds on. The sink may have the
 * only copy, and a job could never pay again if the sink were recovered from a log that lacks one.
 */
final class ForgottenRecords {
  /** A job that the backup lacks may have a long history, and a log loses only its end. */
  private static final int MOST_OF_ONE_JOB = 256;

  private final Term term;
  private final Set<WantedRecord> wanted = new HashSet<>();

  ForgottenRecords(Term term) {
    this.term = term;
  }

  /** What to ask the sink for, of a job whose chain it has up to this position. */
  List<WantedRecord> through(long position, ZoneJob job) {
    long known = job.standing() == Standing.DISPUTED ? 0 : job.head().getPosition();
    List<WantedRecord> records =
        LongStream.rangeClosed(Math.max(known, position - MOST_OF_ONE_JOB), position)
            .mapToObj(each -> wanting(job.id(), each))
            .toList();
    wanted.addAll(records);
    return records;
  }

  private static WantedRecord wanting(String job, long position) {
    return WantedRecord.newBuilder()
        .setJob(job)
        .setPosition(position)
        .setUnlessArchived(true)
        .build();
  }

  /** Takes a certified part of the sink's answer. */
  void signAgain(OpenBundle taken) {
    int[] offsets =
        IntStream.range(0, taken.records().size())
            .filter(offset -> isForgotten(taken.bundle(), offset, taken.records().get(offset)))
            .toArray();
    if (offsets.length > 0) {
      term.proposals()
          .submitBulk(Command.newBuilder().setAdoptRecords(taken.select(offsets)), _ -> {});
    }
  }

  private boolean isForgotten(Bundle bundle, int offset, HashedRecord hashed) {
    CustodyRecord record = hashed.record();
    long leaf = bundle.getIndexes(offset);
    var archive = term.state().archive();
    return record.getZone().equals(term.state().name())
        && wanted.contains(wanting(record.getJob(), record.getPosition()))
        && !(leaf < archive.tree().size() && hashed.bytes().equals(archive.leaf(leaf)));
  }
}
