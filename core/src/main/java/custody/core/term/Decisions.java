package custody.core.term;

import static custody.core.zone.Parcels.isReclaim;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.AbortCause;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Envelopes;
import custody.api.Footprint;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.SetPolicyRequest;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.Store;
import custody.core.log.AdoptPolicy;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.ReceiveJobs;
import custody.core.log.SettleJobs;
import custody.core.workers.Footprints;
import custody.core.workers.FreeCapacity;
import custody.core.workers.WorkerPool;
import custody.core.zone.Governance;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneRoom;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the commands that hold a decision: a rule's verdict, a worker or a reason (R15). Replicas
 * only copy these from the log, so a release may change anything here.
 */
public record Decisions(ZoneState zone, WorkerPool workers) {
  private static final int DEFAULT_EVICTIONS_PER_MINUTE = 6000;

  public Command.Builder create(CreateJob job, long allowedByVersion) {

    return Command.newBuilder()
        .setCreate(
            job.toBuilder()
                .setPolicyVersion(allowedByVersion)
                .setWorker(
                    workers.chooseForNew(
                        job.getJob(), job.getKind(), Footprint.of(job.getState().size()))));
  }

  /**
   * Null if the envelopes are malformed. Each replica checks that they are certified.
   *
   * @param causes gets the cause of each Abort that this leader decides on, by job
   * @throws Refused if it is not yet known whether there is room for them, or a state is needed
   */
  public Command.@Nullable Builder receive(
      Envelopes envelopes, Rulings rulings, Map<String, AbortCause> causes) {
    if (envelopes.getParcelsCount() != envelopes.getSeals().getRecordsCount()) {
      return null;
    }
    var run =
        ReceiveJobs.newBuilder()
            .setEnvelopes(envelopes.toBuilder().clearPaying())
            .setPolicyVersion(zone.policy().getVersion())
            .setIfOtherBranch("this zone has another branch of the job's chain")
            .setIfWrongState("the state does not match its seal");
    try {
      requireCopies(envelopes);
      judge(envelopes, rulings, causes, run);
    } catch (LineageException | InvalidProtocolBufferException _) {
      return null;
    }
    return Command.newBuilder().setReceive(run);
  }

  /** T12: a Seal that has its verdict needs no copy, since an Admit has used that up. */
  private void requireCopies(Envelopes envelopes) throws InvalidProtocolBufferException {
    for (int offset = 0; offset < envelopes.getParcelsCount(); offset++) {
      Parcel parcel = envelopes.getParcels(offset);
      if (parcel.hasAhead()) {
        CustodyRecord seal = CustodyRecord.parseFrom(envelopes.getSeals().getRecords(offset));
        if (!zone.format().has(Feature.STATES_AHEAD)
            || zone.aheadStates().lacks(seal, parcel.getAhead())) {
          throw Refused.notNow(zone.name() + " lacks a state that was sent ahead; send the states");
        }
      }
      if (parcel.getFromCopy()) {
        CustodyRecord seal = CustodyRecord.parseFrom(envelopes.getSeals().getRecords(offset));
        if (!zone.format().has(Feature.STANDBYS)
            || (zone.copies().sealedBy(seal) == null
                && zone.jobs().find(seal.getJob()).judgedEpoch() < seal.getEpoch())) {
          throw Refused.notNow(zone.name() + " lacks a standby copy; send the states");
        }
      }
    }
  }

  /** Rules see only a job's kind, labels and sender, which neighbours in a run mostly share. */
  private void judge(
      Envelopes envelopes, Rulings rulings, Map<String, AbortCause> causes, ReceiveJobs.Builder run)
      throws InvalidProtocolBufferException {
    Head like = null;
    String byRule = null;
    int admitted = 0;
    long admittedBytes = 0;
    FreeCapacity freeCapacity = workers.freeCapacity();
    BitSet paying = BitSet.valueOf(envelopes.getPaying().asReadOnlyByteBuffer());
    for (int offset = 0; offset < envelopes.getParcelsCount(); offset++) {
      ByteString bytes = envelopes.getSeals().getRecords(offset);
      Parcel parcel = envelopes.getParcels(offset);
      CustodyRecord seal = CustodyRecord.parseFrom(bytes);
      if (like == null
          || isReclaim(parcel) != isReclaim(envelopes.getParcels(offset - 1))
          || !areAlike(like, seal)) {
        like = Succession.headAfter(null, HashedRecord.parse(bytes));
        byRule = rulings.objectionTo(like);
        if (byRule == null) {
          byRule = zone.routing().lastingObjectionToArrival(like.getZone(), isReclaim(parcel));
        }
      }
      if (parcel.getState().size() >= Store.LEAST_LARGE_BYTES && hasVerdict(bytes)) {
        // The Seal keeps that verdict, so its state need not enter the log again.
        run.addRefusals("this is a repeat").addWorkers("");
        run.getEnvelopesBuilder().setParcels(offset, Parcel.getDefaultInstance());
        continue;
      }
      int stateBytes =
          parcel.hasAhead()
              ? zone.aheadStates().bytesOf(seal, parcel.getAhead())
              : parcel.getState().size();
      long footprint = Footprints.toStart(stateBytes, parcel.getFootprintBytes());
      String kind = like.getKind();
      boolean isPaying = paying.get(offset);
      String refusal =
          byRule != null
              ? byRule
              : lackOfRoom(seal, parcel, admitted + 1, admittedBytes + parcel.getState().size());
      String worker = "";
      if (refusal == null) {
        worker =
            isPaying
                ? freeCapacity.chooseForPaying(seal.getJob(), kind, footprint)
                : freeCapacity.choose(seal.getJob(), kind, footprint);
      }
      if (refusal == null && worker.isEmpty() && (isPaying || workers.has(kind))) {
        String unknown = zone.name() + " has yet to hear how much room its workers have";
        if (freeCapacity.areWorthWaitingFor()) {
          freeCapacity.cancel();
          throw Refused.unavailable(unknown);
        } else if (isPaying && freeCapacity.includeUnsound(kind, footprint)) {
          refusal = WorkerPool.unsoundMessage(zone.name(), kind);
        } else {
          refusal = freeCapacity.areUnknown() ? unknown : WorkerPool.fullMessage(zone.name());
        }
      }
      run.addRefusals(Objects.requireNonNullElse(refusal, "")).addWorkers(worker);
      if (refusal != null) {
        causes.put(seal.getJob(), causeOfAbort(parcel, /* isByRule= */ byRule != null));
        run.getEnvelopesBuilder().setParcels(offset, Parcel.getDefaultInstance());
      } else {
        admitted++;
        admittedBytes += parcel.getState().size();
      }
    }
  }

  /** The counts are of this job, and of those that the same command admits before it. */
  private @Nullable String lackOfRoom(CustodyRecord seal, Parcel parcel, int jobs, long bytes) {
    ZoneRoom room = zone.room();
    return parcel.hasAhead() || room.mayStore(seal.getJob(), jobs, bytes)
        ? room.lackForStored(jobs)
        : ZoneRoom.lackOfDisk(zone.name());
  }

  private static AbortCause causeOfAbort(Parcel parcel, boolean isByRule) {
    if (isReclaim(parcel)) {
      return AbortCause.ABORT_CAUSE_RECLAIMED;
    }
    return isByRule ? AbortCause.ABORT_CAUSE_REFUSED : AbortCause.ABORT_CAUSE_NO_WORKER;
  }

  private boolean hasVerdict(ByteString sealBytes) {
    HashedRecord seal = HashedRecord.parse(sealBytes);
    ZoneJob job = zone.jobs().findActive(seal.record().getJob());
    return job != null && zone.history().verdictOn(job, seal, zone.archive()) >= 0;
  }

  /** Notes how big the jobs that were admitted will be, once they have been replayed. */
  public void onReceived(Envelopes envelopes) {
    for (int offset = 0; offset < envelopes.getParcelsCount(); offset++) {
      long footprint = envelopes.getParcels(offset).getFootprintBytes();
      if (footprint != 0) {
        CustodyRecord seal =
            Store.parse(envelopes.getSeals().getRecords(offset), CustodyRecord.parser());
        ZoneJob job = zone.jobs().find(seal.getJob());
        if (job.holds(seal.getEpoch() + 1)) {
          workers.footprints().onArrived(job, footprint);
        }
      }
    }
  }

  private static boolean areAlike(Head one, CustodyRecord other) {
    return one.getKind().equals(other.getKind())
        && one.getLabels().equals(other.getLabels())
        && one.getZone().equals(other.getZone());
  }

  /** Only the verdicts at these offsets may be Aborts. */
  public Command.Builder settle(OpenBundle verdicts, int[] offsets) {
    var run = SettleJobs.newBuilder().setVerdicts(verdicts.bundle());
    for (int offset : offsets) {
      CustodyRecord verdict = verdicts.records().get(offset).record();
      if (verdict.getType() == RecordType.ABORT) {
        Transfer transfer = zone.transfers().get(verdict.getJob(), verdict.getEpoch());
        ZoneJob job = zone.jobs().find(verdict.getJob());
        run.putWorkers(
            offset,
            transfer == null
                ? ""
                : workers.choose(job.id(), transfer.kind(), workers.footprints().toStart(job)));
      }
    }
    return Command.newBuilder().setSettle(run);
  }

  public Command.Builder policy(SetPolicyRequest request, long outOfPlace) {
    Policy old = zone.policy();
    Policy policy = request.getPolicy().toBuilder().setVersion(old.getVersion() + 1).build();
    var adopt = AdoptPolicy.newBuilder().setPolicy(policy);
    if (!policy.getStay().isEmpty() && !policy.getStay().equals(old.getStay())) {
      int pace = request.getEvictPerMinute();
      DrainPlan.Builder plan =
          Governance.eviction(policy).setPerMinute(pace == 0 ? DEFAULT_EVICTIONS_PER_MINUTE : pace);
      adopt.setEviction(
          DrainInfo.newBuilder()
              .setPlan(plan)
              .setRequestedBy(policy.getRequestedBy())
              .setTotal(outOfPlace));
    }
    return Command.newBuilder().setAdoptPolicy(adopt);
  }
}
