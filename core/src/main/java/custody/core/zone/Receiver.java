package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.RecordType;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.log.ReceiveJobs;
import custody.core.rows.CopyRow;
import custody.core.rows.StoredState;
import custody.core.zone.RecordWriter.Inscribed;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The receiving end of a move: one verdict for each seal, kept for ever (R2, R3). */
final class Receiver {
  /** Abort and Return come on top of the sender's limit on unconfirmed records. */
  private static final int MAX_CARRIED = Confirmations.MAX_UNCONFIRMED + 2;

  /** A peer's record in the envelopes. */
  private record Foreign(HashedRecord record, ZoneArchive.Copy copy, int offset) {}

  private final ZoneState zone;
  private final RecordWriter recordWriter;
  private final Map<ByteString, Foreign> carriedByHash = new HashMap<>();
  private int admitted;

  /** The carried records need no signature check here: the seals' hashes vouch for them (R10). */
  Receiver(ZoneState zone, RecordWriter recordWriter, List<OpenBundle> carried) {
    this.zone = zone;
    this.recordWriter = recordWriter;
    for (OpenBundle bundle : carried) {
      foreign(bundle).forEach(record -> carriedByHash.put(record.record().hash(), record));
    }
  }

  /** Returns the leaves of the verdicts. */
  long[] receive(OpenBundle seals, PreparedSeals preparedSeals) {
    ReceiveJobs run = preparedSeals.run;
    if (run.getEnvelopes().getParcelsCount() != seals.records().size()) {
      throw Refused.invalid("each seal needs one parcel");
    }
    zone.checkDecidedBy(
        run.getPolicyVersion(),
        (!zone.isClosed() || !run.getRefusalsList().contains("")) && !lacksAny(preparedSeals));
    ZoneArchive.Copy copy = zone.archive().new Copy(seals);
    var verdicts = new long[preparedSeals.arrivals.size()];
    int judged = 0;
    for (Arrival arrival : preparedSeals.arrivals) {
      verdicts[judged] = verdict(arrival, copy, preparedSeals);
      judged += verdicts[judged] < 0 ? 0 : 1;
    }
    return Arrays.copyOf(verdicts, judged);
  }

  /** A5: a state that was sent ahead may have been erased since the leader looked. */
  private boolean lacksAny(PreparedSeals seals) {
    for (Arrival arrival : seals.arrivals) {
      Parcel parcel = seals.parcel(arrival);
      if (parcel.hasAhead()
          && zone.aheadStates().lacks(arrival.seal().record(), parcel.getAhead())) {
        return true;
      }
    }
    return false;
  }

  /** Its leaf, or -1 if the Seal is meant for another zone. */
  private long verdict(Arrival arrival, ZoneArchive.Copy copy, PreparedSeals seals) {
    ZoneJob sealed = arrival.sealed();
    if (!sealed.peer.equals(zone.name())) {
      return -1;
    }
    ZoneJob job = zone.jobs().find(sealed.id);
    long leaf = zone.history().verdictOn(job, arrival.seal(), zone.archive());
    return leaf >= 0 ? leaf : judge(job, arrival, copy, seals);
  }

  private long judge(ZoneJob job, Arrival arrival, ZoneArchive.Copy copy, PreparedSeals seals) {
    ReceiveJobs run = seals.run;
    var seal = new Foreign(arrival.seal(), copy, arrival.offset());
    ZoneJob sealed = arrival.sealed();
    job.judgedEpoch = Math.max(job.judgedEpoch, sealed.epoch);
    if (!follows(job, sealed) || zone.takeovers().isPending(job.id)) {
      // The sink is not told, since that would displace the branch that this zone has.
      long leaf = abort(seal, run, run.getIfOtherBranch()).place().getIndex();
      zone.jobs().save(job);
      return leaf;
    }
    if (!carriedByHash.isEmpty()) {
      expectCarried(job, arrival.seal().record());
    }
    expect(
        job, new Unconfirmed(sealed.position, arrival.seal().hash(), copy.number(), seal.offset()));
    Arrival.Admit admit = arrival.admit();
    Consumer<ZoneJob> giveState = admit == null ? null : claimState(admit, arrival, seals);
    if (admit != null && giveState != null) {
      return admit(job, seal, sealed, admit, giveState, run.getWorkers(seal.offset()));
    }
    String refusal = run.getRefusals(seal.offset());
    Inscribed abort = abort(seal, run, refusal.isEmpty() ? run.getIfWrongState() : refusal);
    Confirmations.expect(job, abort.head().getPosition(), abort.head().getHash(), abort.place());
    recordWriter.save(job);
    return abort.place().getIndex();
  }

  /** Returns what gives the sealed state to the job's new stay, or null if the zone lacks it. */
  private @Nullable Consumer<ZoneJob> claimState(
      Arrival.Admit admit, Arrival arrival, PreparedSeals seals) {
    ByteString state = admit.state();
    if (state != null) {
      return job -> zone.states().put(job, state);
    } else if (seals.parcel(arrival).hasAhead()) {
      StoredState ahead = zone.aheadStates().claim(seals, arrival);
      return ahead == null ? null : job -> States.give(job, ahead);
    }
    CopyRow copy = zone.copies().sealedBy(arrival.seal().record());
    return copy == null
        ? null
        : job -> {
          job.setSalt(copy.getSalt());
          zone.copies().giveTo(job, copy);
        };
  }

  private Inscribed abort(Foreign seal, ReceiveJobs run, String reason) {
    Head head = Succession.headAfter(null, seal.record());
    Inscribed abort =
        recordWriter.write(
            head,
            recordWriter
                .draft(RecordType.ABORT, head.getJob(), head)
                .setPeer(head.getZone())
                .setReason(reason)
                .setPolicyVersion(run.getPolicyVersion()));
    file(seal, hop(seal, head.getEpoch(), abort.place().getIndex()));
    return abort;
  }

  private long admit(
      ZoneJob job,
      Foreign seal,
      ZoneJob sealed,
      Arrival.Admit admit,
      Consumer<ZoneJob> giveState,
      String worker) {
    long leaf = zone.archive().tree().size();
    recordWriter.leaveDispute(job, leaf);
    takeOver(job, sealed, leaf);
    if (admitted++ == 0) {
      recordWriter.beginHops(job, admit.record(), recordWriter.timeMs());
    }
    var _ = recordWriter.writeHop(job, admit.record(), admit.hash());
    job.type = RecordType.ADMIT;
    job.epoch++;
    job.peer = job.zone;
    job.zone = zone.name();
    Hop hop = hop(seal, sealed.epoch, leaf);
    if (!zone.history().add(job, hop)) {
      file(seal, hop);
    }
    giveState.accept(job);
    recordWriter.hold(job, worker);
    return leaf;
  }

  /** Gives the job the head and the stay that a Seal makes, with text that other jobs share. */
  private void takeOver(ZoneJob job, ZoneJob sealed, long arrival) {
    job.leaveTransfers();
    job.type = RecordType.SEAL;
    job.position = sealed.position;
    job.epoch = sealed.epoch;
    job.zone = zone.jobs().shared(sealed.zone);
    job.peer = zone.name();
    job.kind = zone.jobs().shared(sealed.kind);
    job.labels = zone.jobs().shared(sealed.labels);
    System.arraycopy(sealed.hashes, 0, job.hashes, 0, job.hashes.length);
    job.hasStay = true;
    job.arrival = arrival;
    job.step = sealed.step;
    job.saltBytes = sealed.saltBytes;
    job.dueMs = sealed.dueMs;
    job.stoppedEpoch = sealed.stoppedEpoch;
    job.standby = "";
    job.copiedStep = 0;
  }

  private static Hop hop(Foreign seal, long epoch, long verdict) {
    return new Hop(Hop.rank(epoch, false), verdict, seal.copy().number(), seal.offset());
  }

  private void file(Foreign seal, Hop hop) {
    zone.store().put(Keys.verdict(seal.record()), hop.episode());
  }

  /** Whether the seal can come after all that this zone knows of the job. */
  private static boolean follows(ZoneJob job, ZoneJob sealed) {
    return sealed.epoch >= job.endedEpoch
        && switch (job.standing) {
          case STRANGER, DISPUTED, TAKEN_OVER -> true;
          case SEALED, DEPARTED, LOST -> sealed.epoch > job.epoch && sealed.position > job.position;
          case HELD, RETIRED, STRANDED, UNRECOGNIZED -> false;
        };
  }

  /**
   * Stops at a record that the job already has. It may be this zone's own, which it can sign again
   * once its keys have changed, as it cannot a peer's copy.
   */
  private void expectCarried(ZoneJob job, CustodyRecord seal) {
    var earlier = new ArrayDeque<Foreign>(0);
    for (Foreign record = carriedByHash.get(seal.getPrevious());
        record != null && earlier.size() < MAX_CARRIED && !expects(job, record.record());
        record = carriedByHash.get(record.record().record().getPrevious())) {
      earlier.push(record);
    }
    for (Foreign record : earlier) {
      long position = record.record().record().getPosition();
      expect(
          job,
          new Unconfirmed(position, record.record().hash(), record.copy().place(record.offset())));
    }
    if (!earlier.isEmpty() && zone.format().has(Feature.SINK_RECOVERY)) {
      long verdict = zone.archive().tree().size();
      zone.archive()
          .noteCarried(verdict, earlier.stream().map(it -> it.copy().place(it.offset())).toList());
    }
  }

  /** Only the sink knows which of two branches is true, so it must still judge this zone's move. */
  private void expect(ZoneJob job, Unconfirmed foreign) {
    Confirmations.expect(
        job, foreign, own -> zone.usesFormat4() && Confirmations.decidesAMove(own, zone.archive()));
  }

  private static boolean expects(ZoneJob job, HashedRecord record) {
    return Confirmations.indexOf(job.unconfirmed, record.hash()) >= 0;
  }

  private List<Foreign> foreign(OpenBundle bundle) {
    ZoneArchive.Copy copy = zone.archive().new Copy(bundle);
    var records = new ArrayList<Foreign>(bundle.records().size());
    for (HashedRecord record : bundle.records()) {
      records.add(new Foreign(record, copy, records.size()));
    }
    return records;
  }
}
