package custody.core.migration;

import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Envelopes;
import custody.api.Head;
import custody.api.Parcel;
import custody.api.Policy;
import custody.api.SetPolicyRequest;
import custody.core.Committed;
import custody.core.Lru;
import custody.core.log.AdoptPolicy;
import custody.core.log.AssignJob;
import custody.core.log.Checkpoint;
import custody.core.log.Command;
import custody.core.log.CreateJob;
import custody.core.log.ReceiveJobs;
import custody.core.log.SealJob;
import custody.core.log.SealJobs;
import custody.core.log.SettleJobs;
import custody.core.policy.Condition;
import custody.core.rows.JobRow;
import custody.core.zone.Parcels;
import custody.core.zone.Routing;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.HashedRecord;
import custody.lineage.OpenBundle;
import custody.lineage.Succession;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides a zone's format 1 command as each replica of 0.1.0 and 0.2.0 did while applying it. Its
 * records may be signed already, so no word or choice here may ever change, or be shared with the
 * leader's. A pattern that is too big fails, as it did then, but is never compiled.
 */
public final class Format1 {
  private record Question(String rule, String kind, String labels, String from, String to) {}

  private final ZoneState zone;
  private final Lru<String, Condition> conditions = new Lru<>(256);
  private final Lru<Question, Boolean> answers = new Lru<>(1024);

  public Format1(ZoneState zone) {
    this.zone = zone;
  }

  /** Call just before it is applied. Null if it changed nothing. */
  public @Nullable Command decide(Command command, Committed entry) {
    Command.Builder decided =
        switch (command.getCommandCase()) {
          case CREATE -> create(command.getCreate());
          case UNDECIDED_SEAL -> seal(command.getUndecidedSeal());
          case UNDECIDED_RECEIVE -> receive(command.getUndecidedReceive(), entry);
          case UNDECIDED_SETTLE -> settle(command.getUndecidedSettle(), entry);
          case ASSIGN -> assign(command.getAssign());
          case UNDECIDED_POLICY -> policy(command.getUndecidedPolicy());
          case START_DRAIN -> Command.newBuilder().setStartDrain(counted(command.getStartDrain()));
          default -> command.toBuilder();
        };
    return decided == null ? null : decided.build();
  }

  private Command.@Nullable Builder create(CreateJob create) {
    Head job =
        Head.newBuilder()
            .setJob(create.getJob())
            .setKind(create.getKind())
            .setLabels(create.getLabels())
            .build();
    if (!allows(zone.policy().getStay(), job, zone.name(), zone.name())) {
      return null;
    }
    return Command.newBuilder()
        .setCreate(
            create.toBuilder().setPolicyVersion(zone.policy().getVersion()).setWorker(worker(job)));
  }

  private Command.@Nullable Builder seal(SealJob seal) {
    Head job = zone.jobs().get(seal.getJob()).getHead();
    Policy theirs = zone.peers().get(seal.getTo()).getAdvert().getPolicy();
    if (!allows(zone.policy().getLeave(), job, zone.name(), seal.getTo())
        || !refusal(theirs, job, zone.name(), seal.getTo()).isEmpty()) {
      return null;
    }
    var checkpoint = Checkpoint.newBuilder();
    if (seal.hasState()) {
      checkpoint.setState(seal.getState()).setStep(seal.getStep());
    }
    return Command.newBuilder()
        .setSeal(
            SealJobs.newBuilder()
                .addJobs(seal.getJob())
                .addEpochs(seal.getEpoch())
                .addCheckpoints(checkpoint)
                .setPolicyVersion(zone.policy().getVersion())
                .setPeerPolicyVersion(theirs.getVersion())
                .setTo(seal.getTo())
                .setDrain(seal.getDrain())
                .setRequestId(seal.getRequestId())
                .setRequestedBy(seal.getRequestedBy())
                .setReason(seal.getReason())
                .setStoppedMs(seal.getStoppedMs()));
  }

  private Command.Builder receive(Envelopes envelopes, Committed entry) {
    var run =
        ReceiveJobs.newBuilder()
            .setEnvelopes(envelopes)
            .setPolicyVersion(zone.policy().getVersion())
            .setIfOtherBranch("this zone has another branch of the job's chain")
            .setIfWrongState("the state does not match its seal");
    List<HashedRecord> seals = records(envelopes.getSeals(), entry);
    for (int i = 0; i < Math.min(seals.size(), envelopes.getParcelsCount()); i++) {
      Head job = Succession.headAfter(null, seals.get(i));
      CustodyRecord seal = seals.get(i).record();
      Parcel parcel = envelopes.getParcels(i);
      if (!parcel.hasState()) {
        run.addRefusals("reclaimed by " + seal.getZone());
      } else if (!Parcels.matches(parcel, seal, Parcels::hashOf)) {
        run.addRefusals(run.getIfWrongState());
      } else if (zone.isClosed()) {
        run.addRefusals(zone.name() + " is closed to arrivals");
      } else {
        run.addRefusals(refusal(zone.policy(), job, seal.getZone(), zone.name()));
      }
      run.addWorkers(worker(job));
    }
    return Command.newBuilder().setReceive(run);
  }

  private Command.Builder settle(Bundle bundle, Committed entry) {
    var run = SettleJobs.newBuilder().setVerdicts(bundle);
    List<HashedRecord> verdicts = records(bundle, entry);
    for (int i = 0; i < verdicts.size(); i++) {
      Transfer transfer = zone.transfers().decidedBy(verdicts.get(i));
      if (transfer != null) {
        run.putWorkers(i, worker(transfer.seal()));
      }
    }
    return Command.newBuilder().setSettle(run);
  }

  private Command.Builder assign(AssignJob assign) {
    JobRow row = zone.jobs().get(assign.getJob());
    String cause = assign.getFenced() ? " was fenced" : " went silent";
    return Command.newBuilder()
        .setAssign(
            assign.toBuilder()
                .setWorker(worker(row.getHead()))
                .setReason("worker " + row.getWorker() + cause));
  }

  private Command.@Nullable Builder policy(SetPolicyRequest request) {
    Policy old = zone.policy();
    var policy = request.getPolicy().toBuilder().setVersion(old.getVersion());
    if (policy.clone().setRequestedBy(old.getRequestedBy()).build().equals(old)
        || (request.hasIfVersion() && request.getIfVersion() != old.getVersion())) {
      return null;
    }
    var adopt = AdoptPolicy.newBuilder().setPolicy(policy.setVersion(old.getVersion() + 1));
    if (!policy.getStay().isEmpty() && !policy.getStay().equals(old.getStay())) {
      String reason = "policy " + policy.getVersion() + ", stay: " + policy.getStay();
      int length = Math.min(reason.codePointCount(0, reason.length()), 512);
      var plan =
          DrainPlan.newBuilder()
              .setId("policy-" + policy.getVersion())
              .setUnless(policy.getStay())
              .setReason(reason.substring(0, reason.offsetByCodePoints(0, length)))
              .setPerMinute(request.getEvictPerMinute() == 0 ? 6000 : request.getEvictPerMinute());
      adopt.setEviction(
          counted(
              DrainInfo.newBuilder()
                  .setPlan(plan)
                  .setRequestedBy(policy.getRequestedBy())
                  .build()));
    }
    return Command.newBuilder().setAdoptPolicy(adopt);
  }

  private DrainInfo.Builder counted(DrainInfo drain) {
    String unless = drain.getPlan().getUnless();
    Predicate<Head> taken =
        Routing.labelled(drain.getPlan().getLabelsMap())
            .and(job -> unless.isEmpty() || !allows(unless, job, zone.name(), zone.name()));
    Stream<ZoneJob> held =
        zone.jobs().activeJobs().stream().filter(job -> job.standing() == JobRow.Standing.HELD);
    return drain.toBuilder().setTotal(held.map(ZoneJob::head).filter(taken).count());
  }

  private String refusal(Policy policy, Head job, String from, String to) {
    String forbidden = "forbidden by the %s rule of %s's policy %s";
    if (!allows(policy.getEnter(), job, from, to)) {
      return forbidden.formatted("enter", to, policy.getVersion());
    }
    return allows(policy.getStay(), job, to, to)
        ? ""
        : forbidden.formatted("stay", to, policy.getVersion());
  }

  private boolean allows(String rule, Head job, String from, String to) {
    return rule.isEmpty()
        || answers.get(
            new Question(rule, job.getKind(), job.getLabels(), from, to),
            asked ->
                conditions
                    .get(rule, Condition::unchecked)
                    .evaluate(asked.kind(), asked.labels(), from, to)
                    .allows());
  }

  private String worker(Head job) {
    List<String> able = zone.workers().having(job.getKind());
    return able.isEmpty() ? "" : able.get(Math.floorMod(job.getJob().hashCode(), able.size()));
  }

  private static List<HashedRecord> records(Bundle bundle, Committed entry) {
    OpenBundle open = entry.opened(bundle);
    return open == null ? List.of() : open.records();
  }
}
