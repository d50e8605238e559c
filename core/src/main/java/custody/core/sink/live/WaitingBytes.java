package custody.core.sink.live;

import custody.core.Key;
import custody.core.Store;
import custody.core.log.WaitingInbox;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Tables;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The size of the instructions that steps have yet to store again. No entry is applied by it. */
public final class WaitingBytes {
  private static final char TABLE = Tables.WAITING_INBOXES;

  /** One that is not stored is known only to replicas that have run since it changed. */
  private record Inbox(String zone, long bytes, boolean isStored) {}

  private final Store store;
  private final Map<String, Inbox> byJob = new HashMap<>();
  private final Map<String, Long> byZone = new HashMap<>();
  private long total;

  WaitingBytes(Store store) {
    this.store = store;
    store.forEach(
        Key.of(TABLE),
        WaitingInbox.parser(),
        (key, row) -> set(Key.name(key), new Inbox(row.getZone(), row.getBytes(), true)));
  }

  public long total() {
    return total;
  }

  public long of(String zone) {
    return byZone.getOrDefault(zone, 0L);
  }

  /** The most that one zone has. */
  public long most() {
    return byZone.values().stream().reduce(0L, Math::max);
  }

  void onChanged(LedgerJob job, boolean mayStore) {
    long bytes = job.isRetired() ? 0 : job.live().getInboxBytes();
    Inbox before = byJob.get(job.id());
    Inbox now = bytes == 0 ? null : new Inbox(job.zone(), bytes, mayStore);
    if (Objects.equals(before, now)) {
      return;
    }
    set(job.id(), now);
    if (now != null && mayStore) {
      var row = WaitingInbox.newBuilder().setZone(now.zone()).setBytes(bytes);
      store.put(Key.of(TABLE, job.id()), row.build());
    } else if (before != null && before.isStored()) {
      store.delete(Key.of(TABLE, job.id()));
    }
  }

  private void set(String job, @Nullable Inbox inbox) {
    count(inbox == null ? byJob.remove(job) : byJob.put(job, inbox), -1);
    count(inbox, 1);
  }

  private void count(@Nullable Inbox inbox, int sign) {
    if (inbox != null) {
      total += sign * inbox.bytes();
      byZone.merge(inbox.zone(), sign * inbox.bytes(), Long::sum);
    }
  }
}
