package custody.core.sink.reads;

import custody.api.HeadsReply;
import custody.api.KindCounts;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.Reply;
import custody.api.SinkJob;
import custody.core.Store;
import custody.core.queries.Work;
import custody.core.sink.ledger.Gaps;
import custody.core.sink.ledger.JobTable;
import custody.core.sink.ledger.Overdue;
import custody.core.sink.time.Offset;
import custody.lineage.Succession;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** One page of a shard's heads. It can be long, since an audit waits a round trip for each. */
public record HeadPage(
    ListHeadsRequest request, Gaps gaps, List<String> writtenOff, Offset offset, long nowMs) {
  /** Ends a page of stranded jobs, which may be few among millions. */
  private static final int MOST_VISITED = 50_000;

  private static final int OVERDUE_MS = 2000;

  /** On any thread. */
  public Reply.Builder read(Store rows) {
    var visitor = new Visitor(Listings.idOrEmpty("after", request.getAfter()));
    do {
      visitor.hasSkipped = false;
      JobTable.visitAfter(rows, visitor.last, visitor);
    } while (visitor.hasSkipped);
    return Reply.newBuilder().setListHeads(visitor.page.putAllKinds(visitor.kinds.toMap()));
  }

  private final class Visitor implements Predicate<SinkJob> {
    final HeadsReply.Builder page = HeadsReply.newBuilder().setGuarded(true);
    final KindCounts kinds = new KindCounts();
    final Set<String> zone = Set.of(request.getWaitingFor());
    final int limit =
        request.getLimit() <= 0
            ? Limits.PAGE_ITEMS
            : Math.min(request.getLimit(), Limits.PAGE_HEADS);
    int bytes;
    int visited;
    String last;
    boolean hasSkipped;
    String gapAfter;
    int gapRows;

    Visitor(String after) {
      last = gaps.skip(after);
      gapAfter = last;
    }

    @Override
    public boolean test(SinkJob job) {
      if (page.getJobsCount() == limit || bytes >= Work.PAGE_BYTES || visited >= MOST_VISITED) {
        page.setNext(last);
        return false;
      }
      visited++;
      last = gaps.skip(job.getJob());
      hasSkipped = !last.equals(job.getJob());
      if (request.getWaitingFor().isEmpty() || Succession.involves(job.getHead(), zone)) {
        add(job);
        beginGap();
      } else if (hasSkipped || ++gapRows == Gaps.ROWS) {
        gaps.add(gapAfter, job.getJob());
        beginGap();
      }
      // The rest of the slice was read for nothing.
      visited += hasSkipped ? Gaps.ROWS : 0;
      return !hasSkipped;
    }

    private void beginGap() {
      gapAfter = last;
      gapRows = 0;
    }

    /** A stranded job that has paid its final step owes nothing, and must not be created again. */
    private void add(SinkJob job) {
      SinkJob shown = Listings.shown(job, writtenOff, offset);
      String lost = request.getStrandedBy();
      if (!lost.isEmpty() && (!shown.getStrandedBy().equals(lost) || shown.getFinished())) {
        return;
      }
      if (request.getCountOnly()) {
        page.setCount(page.getCount() + 1);
        Overdue.count(shown, OVERDUE_MS, nowMs, page);
        if (request.getByKind()) {
          kinds.add(shown, nowMs);
        }
      } else {
        page.addJobs(shown);
        bytes += job.getSerializedSize();
      }
    }
  }
}
