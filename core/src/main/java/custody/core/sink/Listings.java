package custody.core.sink;

import com.google.protobuf.InvalidProtocolBufferException;
import custody.api.GetHeadsRequest;
import custody.api.HeadsReply;
import custody.api.ListHeadsRequest;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.SinkJob;
import custody.core.Inputs;
import custody.core.Refused;
import java.util.List;

/** Answers the calls that read a ledger, a page at a time. */
final class Listings {
  private static final int PAGE_BYTES = 4 << 20;

  /** Bounds the memory that a page of the largest payments takes before it is cut short. */
  private static final int PAYMENTS_AT_ONCE = 256;

  private Listings() {}

  static HeadsReply.Builder heads(Ledger ledger, GetHeadsRequest request) {
    var reply = HeadsReply.newBuilder();
    for (String id : request.getJobsList()) {
      SinkJob job = ledger.job(id);
      reply.addJobs(job == null ? SinkJob.newBuilder().setJob(id).build() : job);
    }
    return reply;
  }

  static HeadsReply.Builder heads(Ledger ledger, ListHeadsRequest request) {
    int limit = Inputs.pageSize(request.getLimit());
    List<SinkJob> jobs = ledger.jobsAfter(idOrEmpty("after", request.getAfter()), limit + 1);
    return jobs.size() <= limit
        ? HeadsReply.newBuilder().addAllJobs(jobs)
        : HeadsReply.newBuilder()
            .addAllJobs(jobs.subList(0, limit))
            .setNext(jobs.get(limit - 1).getJob());
  }

  static ListPaymentsReply.Builder payments(Ledger ledger, ListPaymentsRequest request) {
    int limit = Inputs.pageSize(request.getLimit());
    boolean oneJob = !idOrEmpty("a job's id", request.getJob()).isEmpty();
    var reply = ListPaymentsReply.newBuilder();
    Payment last = start(request);
    for (int bytes = 0; ; ) {
      int wanted = Math.min(PAYMENTS_AT_ONCE, limit + 1 - reply.getPaymentsCount());
      List<Payment> found = ledger.paymentsAfter(last.getJob(), last.getStep(), oneJob, wanted);
      for (Payment payment : found) {
        if (reply.getPaymentsCount() == limit || bytes > PAGE_BYTES) {
          return reply.setNext(cursor(last.getJob(), last.getStep()).toByteString());
        }
        reply.addPayments(payment);
        bytes += payment.getSerializedSize();
        last = payment;
      }
      if (found.size() < wanted) {
        return reply;
      }
    }
  }

  private static Payment cursor(String job, long step) {
    return Payment.newBuilder().setJob(job).setStep(step).build();
  }

  private static Payment start(ListPaymentsRequest request) {
    if (request.getAfter().isEmpty()) {
      return cursor(request.getJob(), 0);
    }
    try {
      Payment after = Payment.parseFrom(request.getAfter());
      boolean inScope = request.getJob().isEmpty() || request.getJob().equals(after.getJob());
      if (inScope && Inputs.isName(after.getJob()) && after.getStep() > 0) {
        return after;
      }
    } catch (InvalidProtocolBufferException _) {
      // Refused below, like any other value that no page gave.
    }
    throw Refused.invalid("after must be empty, or the next of an earlier page of the same list");
  }

  private static String idOrEmpty(String field, String text) {
    return text.isEmpty() ? text : Inputs.name(field, text);
  }
}
