package custody.core.sink;

import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.queries.Work;

/** One page of a shard's heads. It can be long, since an audit waits a round trip for each. */
final class HeadPage implements Work {
  private static final int HEADS_PER_STEP = 250;

  private final SinkState state;
  private final Answer answer;
  private final int limit;
  private final HeadsReply.Builder page = HeadsReply.newBuilder();
  private int bytes;

  HeadPage(SinkState state, ListHeadsRequest request, Answer answer) {
    this.state = state;
    this.answer = answer;
    this.limit =
        request.getLimit() <= 0
            ? Limits.PAGE_ITEMS
            : Math.min(request.getLimit(), Limits.PAGE_HEADS);
    page.setNext(request.getAfter());
  }

  @Override
  public boolean step() {
    var request =
        ListHeadsRequest.newBuilder()
            .setAfter(page.getNext())
            .setLimit(Math.min(HEADS_PER_STEP, limit - page.getJobsCount()));
    HeadsReply part = Listings.heads(state.ledger(), state.trust(), request.build()).build();
    page.addAllJobs(part.getJobsList()).setNext(part.getNext());
    bytes += part.getSerializedSize();
    if (!part.getNext().isEmpty() && page.getJobsCount() < limit && bytes < PAGE_BYTES) {
      return true;
    }
    answer.send(Reply.newBuilder().setListHeads(page));
    return false;
  }
}
