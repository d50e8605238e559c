package custody.core.zone;

import custody.core.Key;
import custody.core.Store;
import custody.core.log.CheckedAbsence;
import custody.core.log.TakeoverBatch;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The zone's Takeovers that the sink has yet to judge. Until it has, the zone does nothing else
 * with those jobs, and erases none of their states (T9).
 */
public final class PendingTakeovers {
  private final Store store;
  private final Map<Long, TakeoverBatch> batches = new ConcurrentSkipListMap<>();
  private final Set<String> jobs = new HashSet<>();

  PendingTakeovers(Store store) {
    this.store = store;
    store.forEach(Key.of(Keys.TAKEOVERS), TakeoverBatch.parser(), (_, batch) -> index(batch));
  }

  public boolean isPending(String job) {
    return !jobs.isEmpty() && jobs.contains(job);
  }

  int count() {
    return jobs.size();
  }

  public Collection<TakeoverBatch> batches() {
    return Collections.unmodifiableCollection(batches.values());
  }

  /** On any thread. It is empty if no such batch is pending. */
  List<String> jobsOf(long batch) {
    return batches.getOrDefault(batch, TakeoverBatch.getDefaultInstance()).getJobsList().stream()
        .map(it -> it.getHead().getJob())
        .toList();
  }

  /** The last absence of its own after which the zone has compared its jobs with this shard. */
  public long checkedAbsence(int shard) {
    CheckedAbsence row = store.get(Key.of(Keys.CHECKED_ABSENCES, shard), CheckedAbsence.parser());
    return row == null ? 0 : row.getAbsence();
  }

  void put(CheckedAbsence checked) {
    store.put(Key.of(Keys.CHECKED_ABSENCES, checked.getShard()), checked);
  }

  void put(TakeoverBatch batch) {
    if (batch.getJobsCount() > 0) {
      store.put(Key.of(Keys.TAKEOVERS, batch.getNumber()), batch);
      index(batch);
    }
  }

  /** Returns the batch, which is empty if there was none. */
  TakeoverBatch remove(long number) {
    TakeoverBatch batch =
        Objects.requireNonNullElse(batches.remove(number), TakeoverBatch.getDefaultInstance());
    batch.getJobsList().forEach(it -> jobs.remove(it.getHead().getJob()));
    store.delete(Key.of(Keys.TAKEOVERS, number));
    return batch;
  }

  private void index(TakeoverBatch batch) {
    batches.put(batch.getNumber(), batch);
    batch.getJobsList().forEach(it -> jobs.add(it.getHead().getJob()));
  }
}
