package custody.core.queries;

import custody.api.Head;
import custody.api.JobInfo;
import custody.api.JobInfo.Status;
import custody.api.ListJobsReply;
import custody.api.ListJobsRequest;
import custody.api.Reply;
import custody.core.Answer;
import custody.core.Inputs;
import custody.core.rows.JobRow;
import custody.core.zone.Routing;
import custody.core.zone.ZoneJobs;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One page of the zone's jobs, in order of id. */
final class JobPage implements Work {
  private static final int JOBS_PER_STEP = 64;

  private final ZoneJobs jobs;
  private final LabelIndex index;
  private final ListJobsRequest request;
  private final Function<String, JobInfo> describe;
  private final Answer answer;
  private final Predicate<Head> labelled;
  private final int limit;
  private final ListJobsReply.Builder page = ListJobsReply.newBuilder();
  private LabelIndex.@Nullable Search search;
  private String after;
  private int bytes;

  JobPage(
      ZoneJobs jobs,
      LabelIndex index,
      ListJobsRequest request,
      Function<String, JobInfo> describe,
      Answer answer) {
    this.jobs = jobs;
    this.index = index;
    this.request = request;
    this.describe = describe;
    this.answer = answer;
    this.labelled = Routing.labelled(request.getLabelsMap());
    this.limit = Inputs.pageSize(request.getLimit());
    this.after = request.getAfter();
  }

  @Override
  public boolean step() {
    boolean more = request.getLabelsCount() == 0 ? readOn() : searchOn();
    if (more && page.getJobsCount() < limit && bytes < PAGE_BYTES) {
      return true;
    }
    answer.send(Reply.newBuilder().setListJobs(page.setNext(more ? after : "")));
    return false;
  }

  private boolean readOn() {
    after = jobs.page(after, Math.min(JOBS_PER_STEP, limit - page.getJobsCount()), this::add);
    return !after.isEmpty();
  }

  private boolean searchOn() {
    if (search == null) {
      search = index.search(request.getLabelsMap(), after);
    }
    String job = search.step();
    if (job != null) {
      after = job;
      JobRow row = jobs.getActive(job);
      if (row.hasHead() && labelled.test(row.getHead())) {
        add(job);
      }
    }
    return !search.isOver();
  }

  private void add(String job) {
    JobInfo info = describe.apply(job);
    if (info.getStatus() != Status.DEPARTED && info.getStatus() != Status.RETIRED) {
      page.addJobs(info);
      bytes += info.getSerializedSize();
    }
  }
}
