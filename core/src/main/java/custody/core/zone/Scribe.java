package custody.core.zone;

import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.RecordType;
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.rows.Stay;
import custody.core.rows.Transfer;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the zone's records while one entry is applied. */
record Scribe(ZoneState zone, long timeMs, Changes changes) {
  /** A record in the tree, and the head that it makes. */
  record Inscribed(Head head, Place place) {}

  /** Starts a record that follows the head, or a Create if there is none. */
  CustodyRecord.Builder draft(RecordType type, String job, @Nullable Head head) {
    var record =
        CustodyRecord.newBuilder()
            .setFormat(1)
            .setType(type)
            .setJob(job)
            .setZone(zone.name())
            .setTimeMs(timeMs);
    if (head != null) {
      record
          .setPosition(head.getPosition() + 1)
          .setPrevious(head.getHash())
          .setEpoch(head.getEpoch());
    }
    return Succession.opensEpoch(type) ? record.setEpoch(record.getEpoch() + 1) : record;
  }

  /** Appends the record to the tree, and to the row's records for the sink. */
  Inscribed write(JobRow.Builder row, @Nullable Head head, CustodyRecord.Builder draft) {
    HashedRecord record = HashedRecord.of(draft.build());
    String objection = Succession.objection(head, record);
    if (objection != null) {
      throw new IllegalStateException("refusing to write a broken chain: " + objection);
    }
    zone.onDated(draft.getTimeMs());
    Place place = zone.archive().append(record);
    Confirmations.expect(row, record, place);
    return new Inscribed(Succession.headAfter(head, record), place);
  }

  /** Makes the zone the job's holder, from a record that opens an epoch. */
  void open(JobRow.Builder row, Head opening, Stay stay, String worker) {
    if (row.getStanding() == JobRow.Standing.DISPUTED) {
      eraseUnlessNeeded(opening.getJob(), row.getStay(), stay);
    }
    row.setStanding(JobRow.Standing.HELD)
        .setHead(opening)
        .setStay(stay)
        .setWorker(zone.workers().isLive(worker) ? worker : "");
    save(opening.getJob(), row);
  }

  /** The state of a branch that the sink refused goes when another branch takes its place. */
  private void eraseUnlessNeeded(String job, Stay refused, Stay next) {
    Stream<Stay> needed =
        Stream.concat(Stream.of(next), zone.transfers().of(job).stream().map(Transfer::getStay));
    if (needed.noneMatch(stay -> stay.getArrival() == refused.getArrival())) {
      zone.states().erase(refused);
    }
  }

  void save(String job, JobRow.Builder row) {
    zone.jobs().put(job, row.build());
    changes.onJobChanged(job);
  }
}
