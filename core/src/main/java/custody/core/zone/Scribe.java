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

  /** Appends the record to the tree. */
  Inscribed write(@Nullable Head head, CustodyRecord.Builder draft) {
    HashedRecord record = HashedRecord.of(draft.build());
    String objection = Succession.objection(head, record);
    if (objection != null) {
      throw new IllegalStateException("refusing to write a broken chain: " + objection);
    }
    zone.onDated(draft.getTimeMs());
    return new Inscribed(Succession.headAfter(head, record), zone.archive().append(record));
  }

  /** The same, and to the job's records for the sink. */
  Inscribed write(Job job, @Nullable Head head, CustodyRecord.Builder draft) {
    Inscribed written = write(head, draft);
    Confirmations.expect(
        job, written.head().getPosition(), written.head().getHash(), written.place());
    return written;
  }

  /** Makes the zone the job's holder, from a record that opens an epoch. */
  void open(Job job, Head opening, Stay stay, String worker) {
    if (job.standing == JobRow.Standing.DISPUTED) {
      eraseUnlessNeeded(job, stay);
    }
    job.standing = JobRow.Standing.HELD;
    job.head = opening;
    job.stay = stay;
    job.worker = zone.workers().ifLive(worker);
    save(job);
  }

  /** The state of a branch that the sink refused goes when another branch takes its place. */
  private void eraseUnlessNeeded(Job job, Stay next) {
    Stream<Stay> needed =
        Stream.concat(Stream.of(next), job.transfers.stream().map(Transfer::getStay));
    if (needed.noneMatch(stay -> stay.getArrival() == job.stay.getArrival())) {
      zone.states().erase(job.stay);
    }
  }

  void save(Job job) {
    zone.jobs().save(job);
    changes.onJobChanged(job);
  }
}
