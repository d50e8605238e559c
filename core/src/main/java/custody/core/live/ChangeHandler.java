package custody.core.live;

import custody.api.Caller;
import custody.api.PauseJobReply;
import custody.api.PauseJobRequest;
import custody.api.Reply;
import custody.api.UpgradeJobReply;
import custody.api.UpgradeJobRequest;
import custody.api.Versions;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.log.ChangeJob;
import custody.core.log.Command;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.lineage.Pauses;
import custody.lineage.Succession;
import custody.lineage.Upgrades;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * J3 and J4: pauses, resumes and upgrades jobs. The zone only writes the Reassign, and the sink
 * does the rest.
 */
public record ChangeHandler(Term term, SinkLinks sink) {
  public void pause(Caller caller, PauseJobRequest request, Answer answer) {
    submit(
        change(caller, request.getJob(), request.getEpoch(), request.getReason())
            .setChange(Pauses.change(request.getPaused())),
        Feature.LIVE_JOBS,
        "pausing",
        answer,
        done -> Reply.newBuilder().setPauseJob(PauseJobReply.newBuilder().setDone(done)));
  }

  public void upgrade(Caller caller, UpgradeJobRequest request, Answer answer) {
    if (request.getVersion() <= Versions.FIRST) {
      throw Refused.invalid("a job can be upgraded only to version 2 or later");
    }
    submit(
        change(caller, request.getJob(), request.getEpoch(), request.getReason())
            .setChange(Upgrades.to(request.getVersion()))
            .setVersion(request.getVersion()),
        Feature.CODE_VERSIONS,
        "upgrading a job",
        answer,
        done -> Reply.newBuilder().setUpgradeJob(UpgradeJobReply.newBuilder().setDone(done)));
  }

  private static ChangeJob.Builder change(Caller caller, String job, long epoch, String reason) {
    return ChangeJob.newBuilder()
        .setJob(Inputs.name("the job's id", job))
        .setEpoch(epoch)
        .setRequestedBy(caller.toString())
        .setReason(Inputs.reason(reason));
  }

  private void submit(
      ChangeJob.Builder change,
      Feature feature,
      String what,
      Answer answer,
      Function<Boolean, Reply.Builder> reply) {
    String id = change.getJob();
    sink.of(id).checkMaySign();
    sink.of(id).requireFinalized(feature, what);
    if (!change.getChange().equals(Pauses.change(/* paused= */ false))) {
      term.state().routing().checkEveryZoneHas(feature, what);
    }
    if (term.jobs().isRetiring(id)) {
      throw Refused.notNow(id + " is being retired");
    } else if (term.proposals().isBacklogged()) {
      throw Refused.overloaded("commands are waiting");
    }
    Consumer<Boolean> onDone = done -> answer.send(reply.apply(done));
    int recovery = sink.of(id).recoveries();
    term.proposals()
        .submit(
            Command.newBuilder().setChange(change),
            applied -> {
              if (applied.refusal() != null) {
                answer.send(applied.refusal().reply());
              } else if (applied.leaves().length == 0) {
                onDone.accept(false);
              } else {
                term.jobs()
                    .watch(id, () -> answerIfJudged(id, applied.leaves()[0], recovery, onDone));
              }
            });
  }

  private boolean answerIfJudged(String id, long leaf, int recovery, Consumer<Boolean> onDone) {
    if (term.jobs().awaits(term.state().jobs().find(id), leaf)) {
      return false;
    }
    // A job that has left again may have been disputed on its way, so its caller must ask the sink.
    long epoch = term.state().archive().record(leaf).getEpoch();
    boolean isTaken = isHeldSince(id, epoch);
    sink.of(id)
        .afterShipped(
            recovery,
            () -> onDone.accept(isTaken && isHeldSince(id, epoch)),
            () -> onDone.accept(false));
    return true;
  }

  /** A job that was taken over may have come back, without the record that opened that epoch. */
  private boolean isHeldSince(String id, long epoch) {
    ZoneJob job = term.state().jobs().find(id);
    return job.standing() == Standing.HELD && Succession.lastTakeoverEpoch(job.epoch()) <= epoch;
  }
}
