package custody.core.term;

import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Envelopes;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.SetPolicyRequest;
import custody.core.log.AdoptPolicy;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.ReceiveJobs;
import custody.core.log.SettleJobs;
import custody.core.rows.Transfer;
import custody.core.workers.WorkerPool;
import custody.core.zone.Governance;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes the commands that hold a decision: a rule's verdict, a worker or a reason (R15). Replicas
 * only copy these from the log, so a release may change anything here.
 */
public record Decisions(ZoneState zone, WorkerPool workers) {
  private static final int DEFAULT_EVICTIONS_PER_MINUTE = 6000;

  public Command.Builder create(CreateJob job, long allowedByVersion) {
    Head head = Head.newBuilder().setJob(job.getJob()).setKind(job.getKind()).build();
    return Command.newBuilder()
        .setCreate(
            job.toBuilder()
                .setPolicyVersion(allowedByVersion)
                .setWorker(workers.choose(head, job.getState().size())));
  }

  /** Null if the envelopes are malformed. Each replica checks that they are certified. */
  public Command.@Nullable Builder receive(Envelopes envelopes) {
    if (envelopes.getParcelsCount() != envelopes.getSeals().getRecordsCount()) {
      return null;
    }
    var run =
        ReceiveJobs.newBuilder()
            .setEnvelopes(envelopes)
            .setPolicyVersion(zone.policy().getVersion())
            .setIfOtherBranch("this zone has another branch of the job's chain")
            .setIfWrongState("the state does not match its seal");
    try {
      envelopes.getSeals().getRecordsList().forEach(seal -> judge(seal, run));
    } catch (LineageException _) {
      return null;
    }
    return Command.newBuilder().setReceive(run);
  }

  private void judge(ByteString seal, ReceiveJobs.Builder run) {
    int offset = run.getRefusalsCount();
    Head job = Succession.headAfter(null, HashedRecord.parse(seal));
    Parcel parcel = run.getEnvelopesOrBuilder().getParcels(offset);
    String refusal = zone.routing().objectionToArrival(job, job.getZone(), !parcel.hasState());
    if (refusal == null && workers.isFull(job, parcel.getState().size())) {
      refusal = WorkerPool.fullMessage(zone.name());
    }
    run.addRefusals(Objects.requireNonNullElse(refusal, ""))
        .addWorkers(refusal == null ? workers.choose(job, parcel.getState().size()) : "");
    if (refusal != null) {
      run.getEnvelopesBuilder().setParcels(offset, Parcel.getDefaultInstance());
    }
  }

  public Command.Builder settle(OpenBundle verdicts) {
    var run = SettleJobs.newBuilder().setVerdicts(verdicts.bundle());
    for (int offset = 0; offset < verdicts.records().size(); offset++) {
      CustodyRecord verdict = verdicts.records().get(offset).record();
      if (verdict.getType() == RecordType.ABORT) {
        Transfer transfer = zone.transfers().get(verdict.getJob(), verdict.getEpoch());
        run.putWorkers(
            offset,
            transfer == null
                ? ""
                : workers.choose(transfer.getSeal(), transfer.getStay().getStateBytes()));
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
