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
import custody.core.rows.Place;
import custody.core.rows.Stay;
import custody.core.zone.Scribe.Inscribed;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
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
    boolean follows = follows(job, sealed);
    String refusal = follows ? run.getRefusals(seal.offset()) : run.getIfOtherBranch();
    String reason = refusal.isEmpty() && !matches ? run.getIfWrongState() : refusal;
    boolean admits = follows && matches && refusal.isEmpty();
    Place sealPlace = seal.copy().place(seal.offset());
    Head head = headOf(job, seal.record());
    Inscribed verdict =
        scribe.write(
            head,
            scribe
                .draft(admits ? RecordType.ADMIT : RecordType.ABORT, job.id, head)
                .setPeer(head.getZone())
                .setReason(reason)
                .setPolicyVersion(run.getPolicyVersion()));
    long leaf = verdict.place().getIndex();
    job.judgedEpoch = Math.max(job.judgedEpoch, sealed.getEpoch());
    var hop = new Hop(Hop.rank(sealed.getEpoch(), false), leaf, sealPlace.getCopy(), seal.offset());
    if (!admits || !zone.history().add(job, hop)) {
      zone.store().put(Keys.verdict(seal.record()), hop.episode());
    }
    // The sink is told of a refusal too, unless that would displace the branch that this zone has.
    if (!follows) {
      zone.jobs().save(job);
      return leaf;
    }
    if (!carriedByHash.isEmpty()) {
      expectCarried(job, sealed);
    }
    Confirmations.expect(job, seal.record(), sealPlace);
    Confirmations.expect(
        job, verdict.head().getPosition(), verdict.head().getHash(), verdict.place());
    if (admits) {
      Stay stay = arrive(leaf, sealed, run.getEnvelopes().getParcels(seal.offset()));
      scribe.open(job, verdict.head(), stay, run.getWorkers(seal.offset()));
    } else {
      scribe.save(job);
    }
    return leaf;
  }

  /** The head that a Seal makes, with text that the zone's jobs share. */
  private Head headOf(Job job, HashedRecord seal) {
    return Head.newBuilder()
        .setJob(job.id)
        .setType(RecordType.SEAL)
        .setPosition(seal.record().getPosition())
        .setEpoch(seal.record().getEpoch())
        .setZone(zone.jobs().shared(seal.record().getZone()))
        .setPeer(zone.name())
        .setHash(seal.hash())
        .setKind(zone.jobs().shared(seal.record().getKind()))
        .setLabels(zone.jobs().shared(seal.record().getLabels()))
        .build();
  }

  private Stay arrive(long leaf, CustodyRecord seal, Parcel parcel) {
    var stay =
        Stay.newBuilder()
            .setArrival(leaf)
            .setStep(seal.getStep())
            .setStateHash(seal.getStateHash())
            .setSalt(parcel.getSalt())
            .setDueMs(parcel.getDueMs())
            .setStoppedEpoch(parcel.getStoppedEpoch());
    return zone.states().put(stay, parcel.getState());
  }

  /** Whether the seal can come after all that this zone knows of the job. */
  private static boolean follows(Job job, CustodyRecord seal) {
    return seal.getEpoch() >= job.endedEpoch
        && switch (job.standing) {
          case STRANGER, DISPUTED -> true;
          case SEALED, DEPARTED ->
              seal.getEpoch() > job.head.getEpoch() && seal.getPosition() > job.head.getPosition();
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
    return job.unconfirmed.stream().anyMatch(had -> had.getHash().equals(record.hash()));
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
