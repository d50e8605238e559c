package custody.core.sink;

import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.Reply;
import custody.api.SinkJob;
import custody.core.Store;
import custody.core.queries.Work;
import java.util.List;
import java.util.function.Predicate;

/** One page of a shard's heads. It can be long, since an audit waits a round trip for each. */
record HeadPage(ListHeadsRequest request, List<String> writtenOff, long leaptMs) {
  /** On any thread. */
  Reply.Builder read(Store rows) {
    int limit =
        request.getLimit() <= 0
            ? Limits.PAGE_ITEMS
            : Math.min(request.getLimit(), Limits.PAGE_HEADS);
    var page = HeadsReply.newBuilder();
    var visitor =
        new Predicate<SinkJob>() {
          int bytes;

          @Override
          public boolean test(SinkJob job) {
            if (page.getJobsCount() == limit || bytes >= Work.PAGE_BYTES) {
              page.setNext(page.getJobs(page.getJobsCount() - 1).getJob());
              return false;
            }
            page.addJobs(Listings.shown(job, writtenOff, leaptMs));
            bytes += job.getSerializedSize();
            return true;
          }
        };
    JobTable.visitAfter(rows, Listings.idOrEmpty("after", request.getAfter()), visitor);
    return Reply.newBuilder().setListHeads(page);
  }
}
