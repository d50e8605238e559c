package custody.core.sink.reads;

import custody.api.HeadsReply;
import custody.api.KindCounts;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.Reply;
import custody.api.SinkJob;
import custody.core.Store;
import custody.core.queries.Work;
import custody.core.sink.ledger.JobTable;
import custody.core.sink.ledger.Overdue;
import custody.core.sink.time.Offset;
import custody.lineage.Succession;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** One page of a shard's heads. It can be long, since an audit waits a round trip for each. */
public record HeadPage(
    ListHeadsRequest request, List<String> writtenOff, Offset offset, long nowMs) {
  /** Ends a page of stranded jobs, which may be few among millions. */
  private static final int MOST_VISITED = 50_000;

  private static final int OVERDUE_MS = 2000;

  /** On any thread. */
  public Reply.Builder read(Store rows) {
    int limit =
        request.getLimit() <= 0
            ? Limits.PAGE_ITEMS
            : Math.min(request.getLimit(), Limits.PAGE_HEADS);
    var page = HeadsReply.newBuilder().setGuarded(true);
    var kinds = new KindCounts();
    var visitor =
        new Predicate<SinkJob>() {
          int bytes;
          int visited;
          String last = "";

          @Override
          public boolean test(SinkJob job) {
            if (page.getJobsCount() == limit
                || bytes >= Work.PAGE_BYTES
                || visited == MOST_VISITED) {
              page.setNext(last);
              return false;
            }
            SinkJob shown = Listings.shown(job, writtenOff, offset);
            boolean isWanted = isWanted(shown);
            if (isWanted && request.getCountOnly()) {
              page.setCount(page.getCount() + 1);
              Overdue.count(shown, OVERDUE_MS, nowMs, page);
              if (request.getByKind()) {
                kinds.add(shown, nowMs);
              }
            } else if (isWanted) {
              page.addJobs(shown);
              bytes += job.getSerializedSize();
            }
            visited++;
            last = job.getJob();
            return true;
          }
        };
    JobTable.visitAfter(rows, Listings.idOrEmpty("after", request.getAfter()), visitor);
    return Reply.newBuilder().setListHeads(page.putAllKinds(kinds.toMap()));
  }

  /** A stranded job that has paid its final step owes nothing, and must not be created again. */
  private boolean isWanted(SinkJob job) {
    if (!request.getWaitingFor().isEmpty()
        && !Succession.involves(job.getHead(), Set.of(request.getWaitingFor()))) {
      return false;
    }
    String zone = request.getStrandedBy();
    return zone.isEmpty() || (job.getStrandedBy().equals(zone) && !job.getFinished());
  }
}
