package custody.core.zone;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import custody.api.DrainInfo;
import custody.core.rows.JobRow.Standing;
import custody.lineage.HashedRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Unsettled transfers. Each is in its job's row, with its own Seal and stay (R3). */
public final class Transfers {
  private final ZoneJobs jobs;

  /** Exactly the active jobs that have transfers, each at its {@link ZoneJob#unsettledAt}. */
  private final List<ZoneJob> unsettled = new ArrayList<>();

  /** How many of their transfers go to each zone. */
  private final Map<String, int[]> countByDestination = new HashMap<>();

  Transfers(ZoneJobs jobs) {
    this.jobs = jobs;
    for (ZoneJob job : jobs.activeJobs()) {
      List<Transfer> stored = job.transfers;
      job.transfers = List.of();
      stored.forEach(transfer -> add(job, transfer));
    }
  }

  public List<Transfer> of(String id) {
    ZoneJob job = jobs.findActive(id);
    return job == null ? List.of() : job.transfers;
  }

  public @Nullable Transfer get(String id, long epoch) {
    ZoneJob job = jobs.findActive(id);
    return job == null ? null : job.transfer(epoch);
  }

  /** The unsettled transfer that this record is a valid verdict on, if there is one. */
  public @Nullable Transfer decidedBy(HashedRecord verdict) {
    return decidedBy(of(verdict.record().getJob()), verdict);
  }

  static @Nullable Transfer decidedBy(List<Transfer> transfers, HashedRecord verdict) {
    for (int i = 0; i < transfers.size(); i++) {
      if (transfers.get(i).isDecidedBy(verdict)) {
        return transfers.get(i);
      }
    }
    return null;
  }

  public Stream<Transfer> all() {
    return unsettled.stream().flatMap(job -> job.transfers.stream());
  }

  public int countTo(String zone) {
    int[] count = countByDestination.get(zone);
    return count == null ? 0 : count[0];
  }

  /** The jobs with a move from this zone that awaits its verdict, or the sink's word (R6). */
  public Stream<ZoneJob> jobsOnTheMove() {
    Stream<ZoneJob> admitted =
        jobs.awaitingSink()
            .filter(job -> job.transfers.isEmpty())
            .filter(job -> job.standing == Standing.DEPARTED || !job.uncounted.isEmpty());
    return Stream.concat(unsettled.stream(), admitted.distinct());
  }

  /** Visits a page of those in order. Returns the job to go on after, or "". */
  public String page(String after, int limit, Consumer<ZoneJob> visitor) {
    List<ZoneJob> next =
        jobsOnTheMove()
            .filter(job -> job.id.compareTo(after) > 0)
            .collect(Comparators.least(limit + 1, Comparator.comparing(ZoneJob::id)));
    next.stream().limit(limit).forEach(visitor);
    return next.size() > limit ? next.get(limit - 1).id : "";
  }

  /** The drains as callers see them, each with its count of unsettled moves. */
  public List<DrainInfo> describe(List<DrainInfo> drains) {
    Multiset<String> owed = HashMultiset.create();
    if (!drains.stream().allMatch(Transfers::isRunning)) {
      jobsOnTheMove()
          .forEach(job -> {
            job.transfers.forEach(transfer -> owed.add(transfer.drain()));
            job.uncounted.forEach(move -> owed.add(move.getDrain()));
          });
    }
    return drains.stream()
        .map(it ->
            isRunning(it)
                ? it
                : it.toBuilder().setUnsettled(owed.count(it.getPlan().getId())).build())
        .toList();
  }

  public DrainInfo describe(DrainInfo drain) {
    return describe(List.of(drain)).getFirst();
  }

  private static boolean isRunning(DrainInfo drain) {
    return drain.getState() == DrainInfo.State.RUNNING;
  }

  void add(ZoneJob job, Transfer transfer) {
    if (job.transfers.isEmpty()) {
      job.unsettledAt = unsettled.size();
      unsettled.add(job);
    }
    job.transfers = Few.with(job.transfers, transfer);
    count(transfer, 1);
  }

  void remove(ZoneJob job, Transfer transfer) {
    int index = job.transfers.indexOf(transfer);
    job.transfers = Few.without(job.transfers, index, index + 1);
    if (job.transfers.isEmpty()) {
      ZoneJob last = unsettled.getLast();
      last.unsettledAt = job.unsettledAt;
      unsettled.set(job.unsettledAt, last);
      unsettled.removeLast();
    }
    count(transfer, -1);
  }

  private void count(Transfer transfer, int change) {
    countByDestination.computeIfAbsent(transfer.peer(), _ -> new int[1])[0] += change;
  }

  public void checkInvariants() {
    int withTransfers = 0;
    int uncounted = 0;
    for (ZoneJob job : jobs.activeJobs()) {
      if (!job.transfers.isEmpty()) {
        withTransfers++;
        uncounted += job.transfers.size();
        verify(
            job.unsettledAt < unsettled.size() && job.equals(unsettled.get(job.unsettledAt)),
            "a job with transfers is at its place in the list");
      }
    }
    for (int[] count : countByDestination.values()) {
      uncounted -= count[0];
    }
    verify(withTransfers == unsettled.size(), "only jobs with transfers are listed");
    verify(uncounted == 0, "the destinations' counts equal the transfers");
  }
}
