package custody.core.sink.live;

import custody.api.Caller;
import custody.api.JobHistoryRequest;
import custody.api.Limits;
import custody.api.ListPaymentsRequest;
import custody.api.ReadJobReply;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.queries.Turns;
import custody.core.sink.Ledger;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.reads.PaymentReads;

/** Shows a job's steps and instructions to the zone that holds it, or that held it last. */
public record JobReads(Ledger ledger, Turns turns, PaymentReads payments) {
  /** The reply shares a link with the zone's moves. */
  private static final int STEPS = 100;

  public void onRequest(Caller zone, Request request, Answer answer) {
    JobHistoryRequest history = request.getReadJob().getHistory();
    if (history.getAfter() < 0 || history.getAfter() == Long.MAX_VALUE) {
      throw Refused.invalid("after is past every number; use 0, or the next of an earlier page");
    }
    ledger.lostZones().checkSender(zone.site(), request);
    // The job may move while the read waits for its turn, or for the archive.
    Answer checked =
        answer.through(
            reply -> answer.send(mayRead(zone, history) ? reply.toBuilder() : notFound()));
    if (!mayRead(zone, history)) {
      answer.send(notFound());
    } else if (history.getPart() == JobHistoryRequest.Part.STEPS) {
      readSteps(zone, history, ledger.find(history.getJob()).lastStep(), checked);
    } else {
      turns.read(
          zone, request, checked, () -> Reply.newBuilder().setReadJob(instructions(history)));
    }
  }

  private boolean mayRead(Caller zone, JobHistoryRequest history) {
    LedgerJob job = ledger.find(history.getJob());
    // An Abort is the record of a zone that refused the job.
    return job.hasHead() && job.type() != RecordType.ABORT && job.zone().equals(zone.site());
  }

  private static Reply.Builder notFound() {
    return Reply.newBuilder().setReadJob(ReadJobReply.getDefaultInstance());
  }

  private void readSteps(Caller zone, JobHistoryRequest history, long lastStep, Answer answer) {
    var list =
        ListPaymentsRequest.newBuilder()
            .setJob(history.getJob())
            .setAfter(history.getAfter())
            .setLimit(STEPS);
    payments.listUnshippedToo(
        zone,
        Request.newBuilder().setListPayments(list).build(),
        answer.through(page -> {
          var read = ReadJobReply.newBuilder().setFound(true).setLast(lastStep);
          read.addAllSteps(page.getListPayments().getPaymentsList());
          answer.send(page.hasRefusal() ? page.toBuilder() : Reply.newBuilder().setReadJob(read));
        }));
  }

  private ReadJobReply.Builder instructions(JobHistoryRequest history) {
    LedgerJob job = ledger.find(history.getJob());
    var reply = ReadJobReply.newBuilder().setFound(true).setLast(job.live().getAccepted());
    var bytes = new int[1];
    ledger
        .inboxes()
        .visit(
            job,
            history.getPart() == JobHistoryRequest.Part.SKIPPED,
            history.getAfter(),
            each -> {
              bytes[0] += each.getSerializedSize();
              return reply.addInstructions(each).getInstructionsCount() < Limits.BATCH_INSTRUCTIONS
                  && bytes[0] < Limits.BATCH_INSTRUCTION_BYTES;
            });
    return reply;
  }
}
