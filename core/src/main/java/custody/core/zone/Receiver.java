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
import custody.core.rows.JobRow;
import custody.core.rows.Place;
import custody.core.rows.Stay;
import custody.core.zone.Scribe.Inscribed;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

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

  /** Returns the leaves of the verdicts. */
  List<Long> receive(OpenBundle seals, ReceiveJobs run) {
    int count = seals.records().size();
    if (run.getEnvelopes().getParcelsCount() != count) {
      throw Refused.invalid("each seal needs one parcel");
    }
    zone.checkDecidedBy(
        run.getPolicyVersion(), !zone.isClosed() || !run.getRefusalsList().contains(""));
    var verdicts = new ArrayList<Long>(count);
    for (Foreign seal : foreign(seals)) {
      CustodyRecord record = seal.record().record();
      if (record.getType() == RecordType.SEAL
          && record.getPeer().equals(zone.name())
          && Inputs.isName(record.getJob())
          && isCountable(record.getPosition())
          && isCountable(record.getEpoch())) {
        verdicts.add(verdictOn(seal, run).getIndex());
      }
    }
    return verdicts;
  }

  private Place verdictOn(Foreign seal, ReceiveJobs run) {
    CustodyRecord sealed = seal.record().record();
    JobRow row = zone.jobs().get(sealed.getJob());
    // The usual case, which needs no read from the disk.
    if (sealed.getEpoch() > row.getJudgedEpoch()) {
      return judge(seal, run, row.toBuilder().setJudgedEpoch(sealed.getEpoch()).build());
    }
    Episode stored = zone.store().get(Keys.verdict(seal.record()), Episode.parser());
    return stored != null ? stored.getRecords(0) : judge(seal, run, row);
  }

  private Place judge(Foreign seal, ReceiveJobs run, JobRow row) {
    Parcel parcel = run.getEnvelopes().getParcels(seal.offset());
    CustodyRecord sealed = seal.record().record();
    Head head = Succession.headAfter(null, seal.record());
    boolean follows = follows(row, sealed);
    String objection = follows ? objection(seal, parcel, run) : run.getIfOtherBranch();
    Place sealPlace = seal.copy().place(seal.offset());
    // The sink is told of a refusal too, unless that would displace the branch that this zone has.
    var next = follows ? row.toBuilder() : JobRow.newBuilder();
    if (follows) {
      expectCarried(next, sealed);
      Confirmations.expect(next, seal.record(), sealPlace);
    }
    Inscribed verdict =
        scribe.write(
            next,
            head,
            scribe
                .draft(
                    objection == null ? RecordType.ADMIT : RecordType.ABORT, sealed.getJob(), head)
                .setPeer(sealed.getZone())
                .setReason(Objects.requireNonNullElse(objection, ""))
                .setPolicyVersion(run.getPolicyVersion()));
    zone.store()
        .put(
            Keys.verdict(seal.record()),
            Episode.newBuilder().addRecords(verdict.place()).addRecords(sealPlace).build());
    if (objection == null) {
      var arrived =
          Stay.newBuilder()
              .setArrival(verdict.place().getIndex())
              .setStep(sealed.getStep())
              .setStateHash(sealed.getStateHash())
              .setSalt(parcel.getSalt())
              .setDueMs(parcel.getDueMs())
              .setStoppedEpoch(parcel.getStoppedEpoch());
      Stay stay = zone.states().put(arrived, parcel.getState());
      scribe.open(next, verdict.head(), stay, run.getWorkers(seal.offset()));
    } else if (follows) {
      scribe.save(sealed.getJob(), next);
    } else {
      zone.jobs().put(sealed.getJob(), row);
    }
    return verdict.place();
  }

  /** Whether the seal can come after all that this zone knows of the job. */
  private static boolean follows(JobRow row, CustodyRecord seal) {
    return seal.getEpoch() >= row.getEndedEpoch()
        && switch (row.getStanding()) {
          case STRANGER, DISPUTED -> true;
          case SEALED, DEPARTED ->
              seal.getEpoch() > row.getHead().getEpoch()
                  && seal.getPosition() > row.getHead().getPosition();
          case HELD, RETIRED, STRANDED, UNRECOGNIZED -> false;
        };
  }

  private static @Nullable String objection(Foreign seal, Parcel parcel, ReceiveJobs run) {
    String refusal = run.getRefusals(seal.offset());
    if (!refusal.isEmpty()) {
      return refusal;
    }
    return Parcels.matches(parcel, seal.record().record()) ? null : run.getIfWrongState();
  }

  /**
   * Stops at a record that the row already has. It may be this zone's own, which it can sign again
   * once its keys have changed, as it cannot a peer's copy.
   */
  private void expectCarried(JobRow.Builder row, CustodyRecord seal) {
    var earlier = new ArrayDeque<Foreign>(0);
    for (Foreign record = carriedByHash.get(seal.getPrevious());
        record != null && earlier.size() < MAX_CARRIED && !expects(row, record.record());
        record = carriedByHash.get(record.record().record().getPrevious())) {
      earlier.push(record);
    }
    for (Foreign record : earlier) {
      Confirmations.expect(row, record.record(), record.copy().place(record.offset()));
    }
  }

  private static boolean expects(JobRow.Builder row, HashedRecord record) {
    return row.getUnconfirmedList().stream().anyMatch(had -> had.getHash().equals(record.hash()));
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
