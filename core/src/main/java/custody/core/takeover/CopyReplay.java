package custody.core.takeover;

import custody.api.CopyToReplay;
import custody.api.PaymentIds;
import custody.api.Query;
import custody.api.ReplayCopyReply;
import custody.api.ReplayCopyRequest;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.Refused;
import custody.core.live.QueryHandler;
import custody.core.rows.CopyRow;
import custody.core.zone.ZoneState;

/**
 * Has a worker replay a standby copy, for the rehearsal of a takeover. The worker only computes, as
 * for a query, and the caller gets only a salted hash.
 */
public record CopyReplay(ZoneState zone, QueryHandler queries) {
  public void onRequest(ReplayCopyRequest request, Answer answer) {
    CopyRow copy = zone.copies().find(Inputs.name("the job's id", request.getJob()));
    if (copy == null) {
      throw Refused.notFound(zone.name() + " has no copy of " + request.getJob());
    }
    var replay =
        CopyToReplay.newBuilder()
            .setKind(copy.getKind())
            .setState(zone.copies().state(copy))
            .setStep(copy.getStep())
            .setSalt(copy.getSalt())
            .setVersions(request.getVersions());
    if (!request.getTag().isEmpty() && request.getTag().size() != PaymentIds.TAG_BYTES) {
      throw Refused.invalid("the tag is malformed; copy it from the sink's answer to GetHeads");
    }
    String tag = PaymentIds.tag(request.getJob(), request.getTag());
    // The holder may have sent a later copy since the caller read the ledger.
    request.getInputsList().stream()
        .filter(it -> it.getStep() > copy.getStep())
        .forEach(it -> replay.addInputs(it.toBuilder().setJobTag(tag)));
    queries.askAnyWorker(
        Query.newBuilder()
            .setJob(request.getJob())
            .setStep(request.getLastStep())
            .setReplay(replay),
        answer,
        heard ->
            heard.hasAnswer()
                ? Reply.newBuilder()
                    .setReplayCopy(
                        ReplayCopyReply.newBuilder()
                            .setFromStep(copy.getStep())
                            .setStep(heard.getStep())
                            .setStateHash(heard.getAnswer()))
                : Refused.notNow(
                        "no worker of %s with the kind %s has replayed it"
                            .formatted(zone.name(), copy.getKind()))
                    .reply());
  }
}
