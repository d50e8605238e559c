package custody.core.restore;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import custody.api.GetHeadsRequest;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.zone.JobCursor;
import custody.core.zone.ZoneJob;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads some jobs' heads at one shard, a few batches at a time, and has each batch repaired. */
final class RepairRound {
  private static final int BATCH_JOBS = 512;
  private static final int BATCHES_AT_ONCE = 8;
  private static final int SLOTS_PER_TICK = 16_384;
  private static final int RETRY_MS = 500;

  final Findings findings = new Findings();

  private final AtShard shard;
  private final Iterator<List<String>> named;
  private final Predicate<ZoneJob> selects;
  private final JobCursor activeJobs;
  private final boolean isFull;

  /** Null once there is no more to list. */
  private @Nullable String listAfter;

  private long listAtMs = Long.MIN_VALUE;
  private int underWay;

  private RepairRound(
      AtShard shard, Set<String> named, Predicate<ZoneJob> selects, boolean isFull) {
    this.shard = shard;
    this.named = Iterators.partition(named.iterator(), BATCH_JOBS);
    this.selects = selects.and(job -> shard.owns(job.id()) && !named.contains(job.id()));
    this.isFull = isFull;
    this.listAfter = isFull ? "" : null;
    this.activeJobs = new JobCursor(shard.term().state().jobs());
    activeJobs.restart();
  }

  /**
   * Of every active job, and then of every job in which the shard says that the zone has a part.
   */
  static RepairRound full(AtShard shard) {
    return new RepairRound(shard, Set.of(), _ -> true, /* isFull= */ true);
  }

  /** Of these jobs, and of the active ones that are selected. */
  static RepairRound of(AtShard shard, Set<String> jobs, Predicate<ZoneJob> selects) {
    return new RepairRound(shard, jobs, selects, /* isFull= */ false);
  }

  boolean isFull() {
    return isFull;
  }

  /** Does a little, and returns whether the round is over. */
  boolean tick() {
    if (underWay >= BATCHES_AT_ONCE) {
      return false;
    } else if (named.hasNext()) {
      lookUp(named.next());
    } else if (!activeJobs.isDone()) {
      lookUp(nextActiveJobs());
    } else if (listAfter == null) {
      return underWay == 0;
    } else if (underWay == 0 && shard.term().nowMs() >= listAtMs) {
      listPage(listAfter);
    }
    return false;
  }

  private List<String> nextActiveJobs() {
    var jobs = new ArrayList<String>();
    for (int i = 0; i < SLOTS_PER_TICK && jobs.size() < BATCH_JOBS && !activeJobs.isDone(); i++) {
      ZoneJob job = activeJobs.next();
      if (job != null && selects.test(job)) {
        jobs.add(job.id());
      }
    }
    return jobs;
  }

  /**
   * Z4: the sink may have the only copy of a head, so the zone builds on none that is unshipped.
   */
  private void lookUp(List<String> jobs) {
    if (jobs.isEmpty()) {
      return;
    }
    var get = GetHeadsRequest.newBuilder().addAllJobs(jobs).setOnceShipped(true);
    underWay++;
    shard.ask(
        Request.newBuilder().setGetHeads(get),
        reply -> {
          underWay--;
          if (reply.hasGetHeads()) {
            shard.lostBranches().onHeads(reply.getGetHeads());
            repair(reply.getGetHeads().getJobsList());
          } else {
            findings.unsettled.addAll(jobs);
            findings.hasStaleJob = true;
            findings.awaitedZones.add(shard.site());
          }
        });
  }

  private void listPage(String after) {
    var list =
        ListHeadsRequest.newBuilder()
            .setWaitingFor(shard.term().state().name())
            .setAfter(after)
            .setLimit(Limits.PAGE_HEADS);
    underWay++;
    shard.ask(
        Request.newBuilder().setListHeads(list),
        reply -> {
          underWay--;
          if (reply.hasListHeads()) {
            String next = reply.getListHeads().getNext();
            listAfter = next.isEmpty() ? null : next;
            List<String> jobs =
                Lists.transform(reply.getListHeads().getJobsList(), SinkJob::getJob);
            Lists.partition(jobs, BATCH_JOBS).forEach(this::lookUp);
          } else {
            findings.awaitedZones.add(shard.site());
            listAtMs = shard.term().nowMs() + RETRY_MS;
          }
        });
  }

  private void repair(List<SinkJob> jobs) {
    underWay++;
    new Repairs(shard, findings).run(jobs, () -> underWay--);
  }
}
