package custody.core.drains;

import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainName;
import custody.api.DrainPlan;
import custody.api.Reply;
import custody.api.UndoDrainRequest;
import custody.api.UpdateDrainRequest;
import custody.core.Access;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.queries.Queries;
import custody.core.term.Term;
import org.jspecify.annotations.Nullable;

/**
 * Sends back the jobs that another zone's drain or takeover brought here. It does so by an ordinary
 * drain of this zone's, so both zones' policies apply, and this zone's operators can pause it.
 */
public record Undoing(Term term, Queries queries, DrainHandler drains) {
  public void onRequest(Caller caller, UndoDrainRequest request, Answer answer) {
    Access.checkUndoDrain(term.state().name(), caller, request.getDrain().getZone());
    if (!request.getDrain().getTakeover()) {
      Inputs.name("the id of the drain to undo", request.getDrain().getId());
    } else if (!request.getDrain().getId().isEmpty()) {
      throw Refused.invalid("a takeover has no id; leave it out");
    }
    term.barriers().after(answer, () -> decide(caller, request, answer));
  }

  private void decide(Caller caller, UndoDrainRequest request, Answer answer) {
    if (!term.state().format().has(Feature.DRAIN_UNDO)) {
      throw Refused.notNow(
          "%1$s cannot undo a drain until it is finalized; run `custody finalize %1$s`"
              .formatted(term.state().name()));
    }
    DrainPlan plan = plan(request);
    var _ = term.state().routing().destinations(plan);
    DrainInfo underWay = findUnderWay(request.getDrain());
    if (request.getDryRun()) {
      var drain = DrainInfo.newBuilder().setPlan(plan);
      if (underWay != null) {
        drain.setState(underWay.getState());
      }
      queries.count(
          caller, plan, answer, (totals, to) -> to.send(reply(drain.mergeFrom(totals).build())));
    } else if (underWay != null) {
      drains.update(update(underWay, request), relabelled(answer));
    } else if (request.getCancel()) {
      answer.send(reply(DrainInfo.getDefaultInstance()));
    } else {
      drains.countAndStart(caller, plan, relabelled(answer));
    }
  }

  /** One at a time for each zone, so that its operators cannot use up this zone's drains. */
  private @Nullable DrainInfo findUnderWay(DrainName undone) {
    DrainInfo found =
        term.state()
            .drains()
            .unfinished()
            .filter(drain -> drain.getPlan().getUndoes().getZone().equals(undone.getZone()))
            .findFirst()
            .orElse(null);
    if (found != null && !found.getPlan().getUndoes().equals(undone)) {
      throw Overlap.refusal(found.getPlan().getId(), "jobs back to " + undone.getZone());
    }
    return found;
  }

  private static DrainPlan plan(UndoDrainRequest request) {
    return DrainPlan.newBuilder()
        .setId(request.getId())
        .setUndoes(request.getDrain())
        .addTo(request.getDrain().getZone())
        .setPerMinute(request.getPerMinute())
        .setReason(
            "undo " + (request.getDrain().getTakeover() ? "takeover" : request.getDrain().getId()))
        .build();
  }

  private static UpdateDrainRequest update(DrainInfo underWay, UndoDrainRequest request) {
    var update = UpdateDrainRequest.newBuilder().setId(underWay.getPlan().getId());
    if (request.hasPerMinute()) {
      update.setPerMinute(request.getPerMinute());
    }
    if (request.getCancel()) {
      update.setState(DrainInfo.State.CANCELLED);
    }
    return update.build();
  }

  /** Passes the reply to a start or an update on as the reply to an undo. */
  private static Answer relabelled(Answer answer) {
    return answer.through(reply ->
        answer.send(
            reply.hasRefusal()
                ? reply.toBuilder()
                : reply(reply.hasStartDrain() ? reply.getStartDrain() : reply.getUpdateDrain())));
  }

  private static Reply.Builder reply(DrainInfo drain) {
    return Reply.newBuilder().setUndoDrain(drain);
  }
}
