package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.Advanced;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Place;
import custody.core.rows.Unconfirmed;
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

  /** R5: whether the job's opening record is known to be the sink's head. */
  public static boolean mayRun(JobRow row) {
    return row.getStanding() == Standing.HELD && row.getUnconfirmedCount() == 0;
  }

  /** Adds a record for the sink, in place of any that were at or after its position. */
  static void expect(JobRow.Builder row, long position, ByteString hash, Place place) {
    for (int last = row.getUnconfirmedCount() - 1;
        last >= 0 && row.getUnconfirmed(last).getPosition() >= position;
        last--) {
      row.removeUnconfirmed(last);
    }
    row.addUnconfirmed(
        Unconfirmed.newBuilder().setPosition(position).setHash(hash).setPlace(place));
  }

  static void expect(JobRow.Builder row, HashedRecord record, Place place) {
    expect(row, record.record().getPosition(), record.hash(), place);
  }

  /** The row once the sink's answer is taken in. Answers may be late, repeated or out of order. */
  public static JobRow after(JobRow row, Advanced answer) {
    return takeIn(row, answer).build();
  }

  static JobRow.Builder takeIn(JobRow row, Advanced answer) {
    var next =
        row.toBuilder()
            .setEndedEpoch(Math.max(row.getEndedEpoch(), answer.getEndedEpoch()))
            .setLastStep(Math.max(row.getLastStep(), answer.getLastStep()));
    List<Unconfirmed> records = row.getUnconfirmedList();
    int about = 0;
    while (about < records.size() && !records.get(about).getHash().equals(answer.getHash())) {
      about++;
    }
    if (about == records.size()) {
      return next;
    }
    long headPosition = row.hasHead() ? row.getHead().getPosition() : -1;
    switch (answer.getResult()) {
      case TAKEN -> {
        next.clearUnconfirmed();
        if (about + 1 < records.size()) {
          next.addAllUnconfirmed(records.subList(about + 1, records.size()));
        }
        // Only its holder extends a chain, so this zone has lost records that it once wrote.
        if (row.getStanding() == Standing.HELD && answer.getHeadPosition() > headPosition) {
          next.setStanding(Standing.DISPUTED).clearUnconfirmed();
        }
      }
      case FORKED -> {
        next.clearUnconfirmed().addAllUnconfirmed(records.subList(0, about));
        if (headPosition >= answer.getPosition()) {
          next.setStanding(Standing.DISPUTED);
        }
      }
      case BEHIND, STRANDED, RESULT_UNSPECIFIED, UNRECOGNIZED -> {}
    }
    return next;
  }
}
