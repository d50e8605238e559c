package custody.core.zone;

import com.google.protobuf.ByteString;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.Transfer;
import custody.lineage.HashedRecord;
import custody.lineage.Succession;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Unsettled transfers. They are kept apart from their jobs, which may be back already (R3). One is
 * stored only if a batch of rows catches it.
 */
public final class Transfers {
  private final Store store;
  private final Map<String, List<Transfer>> byJob = new HashMap<>();
  private final Map<String, Integer> countByDestination = new HashMap<>();
  private long newestLeaf = -1;

  /** Transfers are made in order of leaf. The store has those up to this one. */
  private long newestStoredLeaf;

  Transfers(Store store) {
    this.store = store;
    store.forEach(Key.of(Keys.TRANSFERS), Transfer.parser(), (_, transfer) -> remember(transfer));
    newestStoredLeaf = newestLeaf;
    store.holdBack(this::writeHeldBack);
  }

  public List<Transfer> of(String job) {
    return byJob.getOrDefault(job, List.of());
  }

  public @Nullable Transfer get(String job, long epoch) {
    for (Transfer transfer : of(job)) {
      if (transfer.getSeal().getEpoch() == epoch) {
        return transfer;
      }
    }
    return null;
  }

  /** The unsettled transfer that this record is a valid verdict on, if there is one. */
  public @Nullable Transfer decidedBy(HashedRecord verdict) {
    for (Transfer transfer : of(verdict.record().getJob())) {
      if (Succession.objection(transfer.getSeal(), verdict) == null) {
        return transfer;
      }
    }
    return null;
  }

  public Stream<Transfer> all() {
    return byJob.values().stream().flatMap(List::stream);
  }

  public int countTo(String zone) {
    return countByDestination.getOrDefault(zone, 0);
  }

  /** Visits a page of transfers in order of job. Returns the job to go on after, or "". */
  public String page(String after, int limit, Consumer<Transfer> visitor) {
    store.writeHeldBack();
    var jobs = new LinkedHashSet<String>();
    ByteString last =
        store.page(
            Key.of(Keys.TRANSFERS),
            Key.of(Keys.TRANSFERS, after, -1),
            limit,
            Transfer.parser(),
            (key, _) -> jobs.add(Key.name(key)));
    jobs.forEach(job -> of(job).forEach(visitor));
    return last == null ? "" : Key.name(last);
  }

  void add(Transfer transfer) {
    if (transfer.getLeaf() <= newestStoredLeaf) {
      store.put(key(transfer), transfer);
    }
    remember(transfer);
  }

  void remove(Transfer transfer) {
    if (transfer.getLeaf() <= newestStoredLeaf) {
      store.delete(key(transfer));
    }
    String job = transfer.getSeal().getJob();
    List<Transfer> ofJob = Objects.requireNonNull(byJob.remove(job));
    if (ofJob.size() > 1) {
      byJob.put(
          job, ofJob.stream().filter(other -> other.getLeaf() != transfer.getLeaf()).toList());
    }
    countByDestination.merge(transfer.getSeal().getPeer(), -1, Integer::sum);
  }

  private void writeHeldBack() {
    if (newestLeaf > newestStoredLeaf) {
      all()
          .filter(transfer -> transfer.getLeaf() > newestStoredLeaf)
          .forEach(transfer -> store.put(key(transfer), transfer));
      newestStoredLeaf = newestLeaf;
    }
  }

  private void remember(Transfer transfer) {
    newestLeaf = Math.max(newestLeaf, transfer.getLeaf());
    byJob.merge(
        transfer.getSeal().getJob(),
        List.of(transfer),
        (older, next) -> Stream.concat(older.stream(), next.stream()).toList());
    countByDestination.merge(transfer.getSeal().getPeer(), 1, Integer::sum);
  }

  private static ByteString key(Transfer transfer) {
    return Key.of(Keys.TRANSFERS, transfer.getSeal().getJob(), transfer.getSeal().getEpoch());
  }
}
