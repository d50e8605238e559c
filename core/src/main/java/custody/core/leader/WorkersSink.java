package custody.core.leader;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import custody.api.GetHeadsRequest;
import custody.api.Limits;
import custody.api.Mark;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.JobRow;
import custody.core.term.Certifier;
import custody.core.term.JobView;
import custody.core.workers.SinkView;
import custody.core.zone.ZoneJob;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Shows the workers' side of the leader what it needs of the sink. */
final class WorkersSink implements SinkView {
  private final JobView jobs;
  private final Certifier certifier;
  private final SinkLinks sink;
  private final FalseCopies falseCopies;

  /** The jobs whose heads it awaits. A second question would only queue behind the first. */
  private final Set<String> asking = new HashSet<>();

  WorkersSink(JobView jobs, Certifier certifier, SinkLinks sink, FalseCopies falseCopies) {
    this.falseCopies = falseCopies;
    this.certifier = certifier;
    this.jobs = jobs;
    this.sink = sink;
  }

  @Override
  public JobRow row(ZoneJob job) {
    return jobs.row(job);
  }

  @Override
  public boolean hasAllOf(ZoneJob job) {
    return jobs.unconfirmed(job).isEmpty();
  }

  @Override
  public boolean canConfirm(ZoneJob job) {
    return !certifier.isStuck() && sink.of(job.id()).canAdvance();
  }

  @Override
  public boolean maySign(ZoneJob job) {
    return sink.maySign(job.id());
  }

  @Override
  public long shardsItMaySignFor() {
    return sink.all().stream().filter(SinkLink::maySign).mapToLong(it -> 1L << it.shard()).sum();
  }

  @Override
  public boolean keepsEpoch(ZoneJob job) {
    return falseCopies.hasChecked(job);
  }

  @Override
  public boolean onlyAwaitsRetire(ZoneJob job) {
    return jobs.onlyAwaitsRetire(job.id());
  }

  @Override
  public long lastStep(ZoneJob job) {
    return jobs.lastStep(job);
  }

  @Override
  public boolean hasShipped(String job, long position) {
    return sink.of(job).hasShipped(position);
  }

  @Override
  public long waitMs(String job, long dueMs) {
    return sink.waitMs(job, dueMs);
  }

  @Override
  public List<Mark> marks() {
    return sink.all().stream().map(SinkLink::mark).toList();
  }

  @Override
  public void keep(String worker, List<Mark> marks) {
    sink.onMarksOfStates(worker, marks);
  }

  @Override
  public long inquiries() {
    return sink.inquiries();
  }

  @Override
  public void onAnswered(String worker) {
    sink.onAnswered(worker);
  }

  @Override
  public void getHeads(Collection<String> all, Consumer<SinkJob> onAnswer) {
    Multimaps.index(all, sink::of)
        .asMap()
        .forEach((link, asked) -> {
          if (link.isReachable()) {
            List<String> fresh = asked.stream().filter(job -> !asking.contains(job)).toList();
            Iterables.partition(fresh, Limits.PAGE_ITEMS)
                .forEach(page -> ask(link, page, onAnswer));
          }
        });
  }

  @Override
  public void askOverdue(Collection<String> all, int byMs) {
    Multimaps.index(all, sink::of)
        .asMap()
        .forEach((link, asked) -> {
          for (List<String> page : Iterables.partition(asked, Limits.PAGE_ITEMS)) {
            var heads = GetHeadsRequest.newBuilder().addAllJobs(page).setOverdueByMs(byMs);
            link.askAside(Request.newBuilder().setGetHeads(heads));
          }
        });
  }

  private void ask(SinkLink link, List<String> page, Consumer<SinkJob> onAnswer) {
    asking.addAll(page);
    Runnable over = () -> page.forEach(asking::remove);
    link.askHeads(
        page,
        heads -> {
          over.run();
          heads.forEach(onAnswer);
        },
        over);
  }
}
