package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.RecordType;
import custody.core.Feature;
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.rows.Stay;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import org.jspecify.annotations.Nullable;

/** Writes the zone's records while one entry is applied. */
record RecordWriter(ZoneState zone, long timeMs, Changes changes) {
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
    check(head, record);
    zone.onDated(draft.getTimeMs());
    long leaf = zone.archive().append(record.bytes(), record.hash());
    Place place = Place.newBuilder().setIndex(leaf).build();
    return new Inscribed(Succession.headAfter(head, record), place);
  }

  /**
   * Call it with a run's first record of {@link HopRecords}, before that is appended. The others
   * differ only in what each job's head gave them, so they are not checked.
   */
  void beginHops(ZoneJob job, ByteString first, long recordMs) {
    check(job.head(), HashedRecord.parse(first));
    zone.onDated(recordMs);
  }

  /** Appends such a record, and gives the job its hash and position. */
  Unconfirmed writeHop(ZoneJob job, ByteString record, ByteString hash) {
    hash.copyTo(job.hashes, ZoneJob.HASH);
    var written = new Unconfirmed(++job.position, hash, 0, zone.archive().append(record, hash));
    Confirmations.expect(job, written);
    return written;
  }

  private static void check(@Nullable Head head, HashedRecord record) {
    String objection = Succession.objection(head, record);
    if (objection != null) {
      throw new IllegalStateException("refusing to write a broken chain: " + objection);
    }
  }

  /** The same, and to the job's records for the sink. */
  Inscribed write(ZoneJob job, @Nullable Head head, CustodyRecord.Builder draft) {
    Inscribed written = write(head, draft);
    Confirmations.expect(
        job, written.head().getPosition(), written.head().getHash(), written.place());
    return written;
  }

  /** Makes the zone the job's holder, from a record that opens an epoch. */
  void open(ZoneJob job, Head opening, Stay stay, String worker) {
    leaveDispute(job, stay.getArrival());
    job.setHead(opening);
    job.setStay(stay);
    hold(job, worker);
  }

  void hold(ZoneJob job, String worker) {
    job.standing = JobRow.Standing.HELD;
    job.forkedBy = "";
    job.worker = zone.workers().ifLive(worker);
    save(job);
  }

  /** The state of a branch that the sink refused goes when another branch takes its place. */
  void leaveDispute(ZoneJob job, long nextArrival) {
    if (job.standing == JobRow.Standing.DISPUTED
        && (job.hasState() || !zone.format().has(Feature.STANDBYS))
        && job.arrival != nextArrival
        && job.transfers.stream().noneMatch(it -> it.sealed.arrival == job.arrival)) {
      zone.states().erase(job);
    }
  }

  /**
   * Ends a stay. A zone that names standbys keeps the state as a copy, if it is told that it may,
   * since the job may have no other until its next holder has made one (T13).
   */
  void letGo(ZoneJob job, boolean mayKeep) {
    boolean keeps = mayKeep && !zone.trust().standbysOf(zone.name()).isEmpty();
    if (keeps) {
      zone.copies().keep(job);
    } else {
      zone.states().erase(job);
    }
    changes.onLetGo(job, keeps);
  }

  void save(ZoneJob job) {
    zone.jobs().save(job);
    changes.onJobChanged(job);
  }
}
