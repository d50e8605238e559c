package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.RecordType;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.ReceiveJobs;
import custody.core.rows.Episode;
import custody.core.zone.Scribe.Inscribed;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The receiving end of a move: one verdict for each seal, kept for ever (R2, R3). */
final class Receiver {
  /** Abort and Return come on top of the sender's limit on unconfirmed records. */
  private static final int MAX_CARRIED = Confirmations.MAX_UNCONFIRMED + 2;

  /** A peer's record in the envelopes. */
  private record Foreign(HashedRecord record, Archive.Copy copy, int offset) {}

  private final ZoneState zone;
  private final Scribe scribe;
  private final Map<ByteString, Foreign> carriedByHash = new HashMap<>();
  private int admitted;

  /** The carried records need no signature check here: the seals' hashes vouch for them (R10). */
  Receiver(ZoneState zone, Scribe scribe, List<OpenBundle> carried) {
    this.zone = zone;
    this.scribe = scribe;
    for (OpenBundle bundle : carried) {
      foreign(bundle).forEach(record -> carriedByHash.put(record.record().hash(), record));
    }
  }

  /** Returns the leaves of the verdicts. The set has the offsets of the parcels that match. */
  long[] receive(OpenBundle seals, ReceiveJobs run, BitSet matching) {
    int count = seals.records().size();
    if (run.getEnvelopes().getParcelsCount() != count) {
      throw Refused.invalid("each seal needs one parcel");
    }
    zone.checkDecidedBy(
        run.getPolicyVersion(), !zone.isClosed() || !run.getRefusalsList().contains(""));
    Archive.Copy copy = zone.archive().new Copy(seals);
    var verdicts = new long[count];
    int judged = 0;
    for (int offset = 0; offset < count; offset++) {
      var seal = new Foreign(seals.records().get(offset), copy, offset);
      CustodyRecord record = seal.record().record();
      if (record.getType() == RecordType.SEAL
          && record.getPeer().equals(zone.name())
          && Inputs.isName(record.getJob())
          && isCountable(record.getPosition())
          && isCountable(record.getEpoch())) {
        Job job = zone.jobs().find(record.getJob());
        // A higher epoch is the usual case, which needs no read from the disk.
        long leaf = record.getEpoch() > job.judgedEpoch ? -1 : verdictOn(job, seal.record());
        verdicts[judged++] = leaf >= 0 ? leaf : judge(job, seal, run, matching.get(offset));
      }
    }
    return Arrays.copyOf(verdicts, judged);
  }

  /** The leaf of the stored verdict, or -1 if there is none. */
  private long verdictOn(Job job, HashedRecord seal) {
    Hop hop = zone.history().hop(job, Hop.rank(seal.record().getEpoch(), false));
    if (hop != null && zone.archive().record(hop.leaf()).getPrevious().equals(seal.hash())) {
      return hop.leaf();
    }
    Episode stored = zone.store().get(Keys.verdict(seal), Episode.parser());
    return stored == null ? -1 : stored.getRecords(0).getIndex();
  }

  private long judge(Job job, Foreign seal, ReceiveJobs run, boolean matches) {
    CustodyRecord sealed = seal.record().record();
    job.judgedEpoch = Math.max(job.judgedEpoch, sealed.getEpoch());
    if (!follows(job, sealed)) {
      // The sink is not told, since that would displace the branch that this zone has.
      long leaf = abort(seal, run, run.getIfOtherBranch()).place().getIndex();
      zone.jobs().save(job);
      return leaf;
    }
    if (!carriedByHash.isEmpty()) {
      expectCarried(job, sealed);
    }
    Confirmations.expect(job, seal.record(), seal.copy().place(seal.offset()));
    String refusal = run.getRefusals(seal.offset());
    if (refusal.isEmpty() && matches) {
      return admit(job, seal, run);
    }
    Inscribed abort = abort(seal, run, refusal.isEmpty() ? run.getIfWrongState() : refusal);
    Confirmations.expect(job, abort.head().getPosition(), abort.head().getHash(), abort.place());
    scribe.save(job);
    return abort.place().getIndex();
  }

  private Inscribed abort(Foreign seal, ReceiveJobs run, String reason) {
    Head head = Succession.headAfter(null, seal.record());
    Inscribed abort =
        scribe.write(
            head,
            scribe
                .draft(RecordType.ABORT, head.getJob(), head)
                .setPeer(head.getZone())
                .setReason(reason)
                .setPolicyVersion(run.getPolicyVersion()));
    file(seal, hop(seal, abort.place().getIndex()));
    return abort;
  }

  private long admit(Job job, Foreign seal, ReceiveJobs run) {
    long leaf = zone.archive().tree().size();
    scribe.leaveDispute(job, leaf);
    Parcel parcel = run.getEnvelopes().getParcels(seal.offset());
    takeOver(job, seal.record(), parcel, leaf);
    ByteString admit = zone.hopRecords().admit(job, scribe.timeMs(), run.getPolicyVersion());
    var _ = scribe.writeHop(job, admit, scribe.timeMs(), admitted++ == 0);
    job.type = RecordType.ADMIT;
    job.epoch++;
    job.peer = job.zone;
    job.zone = zone.name();
    Hop hop = hop(seal, leaf);
    if (!zone.history().add(job, hop)) {
      file(seal, hop);
    }
    zone.states().put(job, parcel.getState());
    scribe.hold(job, run.getWorkers(seal.offset()));
    return leaf;
  }

  /** Gives the job the head and the stay that a Seal makes, with text that other jobs share. */
  private void takeOver(Job job, HashedRecord hashed, Parcel parcel, long arrival) {
    CustodyRecord seal = hashed.record();
    job.leaveTransfers();
    job.type = RecordType.SEAL;
    job.position = seal.getPosition();
    job.epoch = seal.getEpoch();
    job.zone = zone.jobs().shared(seal.getZone());
    job.peer = zone.name();
    job.kind = zone.jobs().shared(seal.getKind());
    job.labels = zone.jobs().shared(seal.getLabels());
    hashed.hash().copyTo(job.hashes, Job.HASH);
    job.hasStay = true;
    job.arrival = arrival;
    job.step = seal.getStep();
    seal.getStateHash().copyTo(job.hashes, Job.STATE_HASH);
    job.setSalt(parcel.getSalt());
    job.dueMs = parcel.getDueMs();
    job.stoppedEpoch = parcel.getStoppedEpoch();
  }

  private static Hop hop(Foreign seal, long verdict) {
    long rank = Hop.rank(seal.record().record().getEpoch(), false);
    return new Hop(rank, verdict, seal.copy().number(), seal.offset());
  }

  private void file(Foreign seal, Hop hop) {
    zone.store().put(Keys.verdict(seal.record()), hop.episode());
  }

  /** Whether the seal can come after all that this zone knows of the job. */
  private static boolean follows(Job job, CustodyRecord seal) {
    return seal.getEpoch() >= job.endedEpoch
        && switch (job.standing) {
          case STRANGER, DISPUTED -> true;
          case SEALED, DEPARTED -> seal.getEpoch() > job.epoch && seal.getPosition() > job.position;
          case HELD, RETIRED, STRANDED, UNRECOGNIZED -> false;
        };
  }

  /**
   * Stops at a record that the job already has. It may be this zone's own, which it can sign again
   * once its keys have changed, as it cannot a peer's copy.
   */
  private void expectCarried(Job job, CustodyRecord seal) {
    var earlier = new ArrayDeque<Foreign>(0);
    for (Foreign record = carriedByHash.get(seal.getPrevious());
        record != null && earlier.size() < MAX_CARRIED && !expects(job, record.record());
        record = carriedByHash.get(record.record().record().getPrevious())) {
      earlier.push(record);
    }
    for (Foreign record : earlier) {
      Confirmations.expect(job, record.record(), record.copy().place(record.offset()));
    }
  }

  private static boolean expects(Job job, HashedRecord record) {
    return job.unconfirmed.stream().anyMatch(had -> had.hash().equals(record.hash()));
  }

  private List<Foreign> foreign(OpenBundle bundle) {
    Archive.Copy copy = zone.archive().new Copy(bundle);
    var records = new ArrayList<Foreign>(bundle.records().size());
    for (HashedRecord record : bundle.records()) {
      records.add(new Foreign(record, copy, records.size()));
    }
    return records;
  }

  /** A lying peer must not be able to make this zone's own next record overflow. */
  private static boolean isCountable(long number) {
    return number > 0 && number < Long.MAX_VALUE / 4;
  }
}
