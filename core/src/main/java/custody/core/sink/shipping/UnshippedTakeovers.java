package custody.core.sink.shipping;

import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.Caller;
import custody.api.HeadsReply;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Answer;
import custody.core.sink.Ledger;
import custody.core.sink.absence.AbsenceHandler;
import custody.lineage.Succession;

/**
 * T9: no zone hears of a Takeover until it is in the off-site log. A zone that hears of one lets go
 * of the job. If a recovery then lost the Takeover, no zone would run the job.
 */
public record UnshippedTakeovers(Ledger ledger, Shipper shipper, AbsenceHandler absences) {
  /** The way to answer the request without telling of one. */
  public Answer hideFrom(Caller caller, Request request, Answer answer) {
    if (caller.role() != Caller.Role.PEER) {
      return answer;
    } else if (request.hasAdvance()) {
      return answer.through(reply -> answer.caller().accept(withoutTheirResults(reply)));
    }
    return answer.through(reply -> sendOnceShipped(caller, reply, answer));
  }

  private void sendOnceShipped(Caller caller, Reply reply, Answer answer) {
    HeadsReply heads = reply.hasGetHeads() ? reply.getGetHeads() : reply.getListHeads();
    if (heads.getJobsList().stream().anyMatch(this::endsInOne)) {
      answer.attempt(() ->
          absences.onceShipped(caller, reply.getSerializedSize(), answer).caller().accept(reply));
    } else {
      answer.caller().accept(reply);
    }
  }

  /** Other jobs' moves must not wait for the log, so the zone is told to ask again for these. */
  private Reply withoutTheirResults(Reply reply) {
    if (reply.getAdvance().getJobsList().stream().noneMatch(this::tellsOfOne)) {
      return reply;
    }
    AdvanceReply.Builder advance = reply.getAdvance().toBuilder();
    for (Advanced.Builder job : advance.getJobsBuilderList()) {
      if (tellsOfOne(job.build())) {
        job.setResult(Advanced.Result.BEHIND).clearEndedEpoch();
      }
    }
    return reply.toBuilder().setAdvance(advance).build();
  }

  private boolean tellsOfOne(Advanced answer) {
    long openEpoch = answer.getEndedEpoch() + 1;
    return openEpoch == Succession.lastTakeoverEpoch(openEpoch)
        && endsInOne(ledger.find(answer.getJob()).row());
  }

  /** No record follows a Takeover until its writer has heard that it was taken. */
  private boolean endsInOne(SinkJob job) {
    return job.getHead().getType() == RecordType.TAKEOVER
        && job.getHeadNumber() > shipper.lastRecord();
  }
}
