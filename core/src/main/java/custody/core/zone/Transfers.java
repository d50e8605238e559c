package custody.core.zone;

import com.google.common.collect.Comparators;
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
  private final Jobs jobs;
  private final List<Job> unsettled = new ArrayList<>();
  private final Map<String, int[]> countByDestination = new HashMap<>();

  Transfers(Jobs jobs) {
    this.jobs = jobs;
    for (Job job : jobs.activeJobs()) {
      List<Transfer> stored = job.transfers;
      job.transfers = List.of();
      stored.forEach(transfer -> add(job, transfer));
    }
  }

  public List<Transfer> of(String id) {
    Job job = jobs.findActive(id);
    return job == null ? List.of() : job.transfers;
  }

  public @Nullable Transfer get(String id, long epoch) {
    Job job = jobs.findActive(id);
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

  /** Visits a page of transfers in order of job. Returns the job to go on after, or "". */
  public String page(String after, int limit, Consumer<Transfer> visitor) {
    List<Job> next =
        unsettled.stream()
            .filter(job -> job.id.compareTo(after) > 0)
            .collect(Comparators.least(limit + 1, Comparator.comparing(Job::id)));
    next.stream().limit(limit).forEach(job -> job.transfers.forEach(visitor));
    return next.size() > limit ? next.get(limit - 1).id : "";
  }

  void add(Job job, Transfer transfer) {
    if (job.transfers.isEmpty()) {
      job.unsettledAt = unsettled.size();
      unsettled.add(job);
    }
    job.transfers = Few.with(job.transfers, transfer);
    count(transfer, 1);
  }

  void remove(Job job, Transfer transfer) {
    int index = job.transfers.indexOf(transfer);
    job.transfers = Few.without(job.transfers, index, index + 1);
    if (job.transfers.isEmpty()) {
      Job last = unsettled.getLast();
      last.unsettledAt = job.unsettledAt;
      unsettled.set(job.unsettledAt, last);
      unsettled.removeLast();
    }
    count(transfer, -1);
  }

  private void count(Transfer transfer, int change) {
    countByDestination.computeIfAbsent(transfer.peer(), _ -> new int[1])[0] += change;
  }
}
