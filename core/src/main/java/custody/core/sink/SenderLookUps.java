package custody.core.sink;

import custody.api.Caller;
import custody.api.GetHeadsRequest;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Refused;

/** A sender may ask the sink only where jobs are, so that it can find their zones. */
final class SenderLookUps {
  private SenderLookUps() {}

  /** A mark could halt the shard, and each option tells more than that. */
  static void check(Caller caller, Request request) {
    GetHeadsRequest asked = request.getGetHeads();
    if (caller.role() == Caller.Role.SENDER
        && (request.hasMark()
            || !asked.toBuilder()
                .clearJobs()
                .build()
                .equals(GetHeadsRequest.getDefaultInstance()))) {
      throw Refused.denied(caller + " may ask only where jobs are; set no other field");
    }
  }

  static Reply.Builder shownTo(Caller caller, Reply.Builder reply) {
    if (caller.role() != Caller.Role.SENDER || !reply.hasGetHeads()) {
      return reply;
    }
    var heads = HeadsReply.newBuilder().setGuarded(reply.getGetHeads().getGuarded());
    reply.getGetHeads().getJobsList().forEach(job -> heads.addJobs(whereIs(job)));
    return Reply.newBuilder().setGetHeads(heads);
  }

  private static SinkJob.Builder whereIs(SinkJob job) {
    var where =
        SinkJob.newBuilder()
            .setJob(job.getJob())
            .setReservedBy(job.getReservedBy())
            .setReleased(job.getReleased())
            .addAllMayBeIn(job.getMayBeInList())
            .setStrandedBy(job.getStrandedBy());
    Head head = job.getHead();
    return job.hasHead()
        ? where.setHead(
            Head.newBuilder()
                .setType(head.getType())
                .setZone(head.getZone())
                .setPeer(head.getPeer()))
        : where;
  }
}
