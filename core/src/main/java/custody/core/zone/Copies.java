package custody.core.zone;

import com.google.protobuf.ByteString;
import com.google.protobuf.UInt64Value;
import custody.api.CustodyRecord;
import custody.api.JobCopy;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.EraseCopies;
import custody.core.log.StoreCopies;
import custody.core.rows.CopyRow;
import custody.core.rows.JobRow;
import custody.core.rows.Stay;
import custody.core.rows.StoredState;
import java.util.Collections;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The states that the zone stores so that jobs can outlive their holders: at most one for each job.
 * Only their counts are in memory.
 */
public final class Copies {
  /** In place of a held job's standby: the rules keep it out of them all. */
  public static final String FORBIDDEN = "*";

  private static final ByteString LAST_SERIAL = Key.of(Keys.JOB_COPY_COUNTS, "");

  private final ZoneState zone;
  private final Store store;
  final RowsByJob<CopyRow> rows;
  private final Map<String, Long> countByHolder = new TreeMap<>();
  private long lastSerial;

  Copies(ZoneState zone) {
    this.zone = zone;
    this.store = zone.store();
    this.rows = new RowsByJob<>(store, Keys.JOB_COPIES, CopyRow.parser());
    store.forEach(
        Key.of(Keys.JOB_COPY_COUNTS),
        UInt64Value.parser(),
        (key, count) -> countByHolder.put(Key.name(key), count.getValue()));
    lastSerial = Objects.requireNonNullElse(countByHolder.remove(""), 0L);
  }

  public boolean isEmpty() {
    return countByHolder.isEmpty();
  }

  long count() {
    return countByHolder.values().stream().mapToLong(Long::longValue).sum();
  }

  public Map<String, Long> countByHolder() {
    return Collections.unmodifiableMap(countByHolder);
  }

  /** Reads the disk, unless the zone has no copy at all. */
  public @Nullable CopyRow find(String job) {
    return isEmpty() ? null : rows.get(job);
  }

  /**
   * T12: the job's copy, if it is the very state that was sealed, and is free to be used. A Seal
   * that a Takeover has made void must not use up the copy that the new holder counts on.
   */
  public @Nullable CopyRow sealedBy(CustodyRecord seal) {
    CopyRow copy = find(seal.getJob());
    return copy != null
            && copy.getStateHash().equals(seal.getStateHash())
            && mayReplace(copy, seal.getEpoch(), copy.getSalt())
        ? copy
        : null;
  }

  public ByteString state(CopyRow copy) {
    return zone.states().get(copy.getState());
  }

  /** Visits a page of copies in order of job. Returns the job to go on after, or "" at the end. */
  public String page(String after, int limit, Consumer<CopyRow> visitor) {
    ByteString end =
        store.page(
            Key.of(Keys.JOB_COPIES),
            key(after),
            limit,
            CopyRow.parser(),
            (_, copy) -> visitor.accept(copy));
    return end == null ? "" : Key.name(end);
  }

  /** Returns the places, in the command, of the jobs whose copy may be acknowledged. */
  long[] store(StoreCopies command) {
    zone.checkDecidedBy(command.getPolicyVersion(), true);
    var stored = LongStream.builder();
    for (int i = 0; i < command.getCopiesCount(); i++) {
      if (store(command, i)) {
        stored.add(i);
      }
    }
    store.put(Key.of(Keys.COPY_POSITIONS, command.getLeader()), UInt64Value.of(lastSerial));
    return stored.build().toArray();
  }

  /** The last serial that this leader's copies got, or 0. */
  public long serialReachedBy(long leader) {
    UInt64Value serial = store.get(Key.of(Keys.COPY_POSITIONS, leader), UInt64Value.parser());
    return serial == null ? 0 : serial.getValue();
  }

  private boolean store(StoreCopies command, int place) {
    JobCopy copy = command.getCopies(place);
    CopyRow old = find(copy.getJob());
    if (old != null && !mayReplace(old, copy.getEpoch(), copy.getSalt())) {
      return false;
    }
    if (old != null
        && old.getHolder().equals(command.getHolder())
        && old.getEpoch() == copy.getEpoch()
        && old.getStep() >= copy.getStep()
        && !isOfAnotherJob(old, copy.getSalt())) {
      // The new serial voids any erasure that was decided before this acknowledgement.
      put(old.toBuilder());
      return true;
    }
    replace(
        old,
        CopyRow.newBuilder()
            .setJob(copy.getJob())
            .setHolder(command.getHolder())
            .setKind(command.getKinds(place))
            .setLabels(command.getLabels(place))
            .setState(zone.states().put(copy.getState()))
            .setEpoch(copy.getEpoch())
            .setStep(copy.getStep())
            .setStateHash(copy.getStateHash())
            .setSalt(copy.getSalt())
            .setDueMs(copy.getDueMs())
            .setFootprintBytes(copy.getFootprintBytes()));
    return true;
  }

  /** An id is created again if a recovered sink and its restored zone have both lost its Create. */
  private boolean isOfAnotherJob(CopyRow old, ByteString salt) {
    return !salt.isEmpty() && !salt.equals(old.getSalt());
  }

  /** T2: a late copy never replaces one that a holder sent in a later epoch. */
  private boolean mayReplace(CopyRow old, long epoch, ByteString salt) {
    return !isPinned(old.getJob())
        && (old.getEpoch() <= epoch
            || old.getHolder().equals(zone.name())
            || isOfAnotherJob(old, salt));
  }

  /** Whether the zone relies on the job's present copy. */
  private boolean isPinned(String job) {
    ZoneJob active = zone.jobs().findActive(job);
    return zone.takeovers().isPending(job)
        || (active != null && active.standing == JobRow.Standing.HELD && !active.mayRun());
  }

  /** Turns the state of a stay that is ending into a copy. It rewrites no state. */
  void keep(ZoneJob job) {
    if (job.hasStay) {
      keep(job, States.of(job), CopyRow.newBuilder());
    }
  }

  /** The same for a state that a transfer still needs, which is therefore stored twice. */
  void keepBesideTransfer(ZoneJob job) {
    keep(job, zone.states().put(zone.states().get(job)), CopyRow.newBuilder());
  }

  /** As {@link #keep}, but only for the moments that the job's receiver needs to copy it (T13). */
  void lend(ZoneJob job, String receiver, long timeMs) {
    if (job.hasStay) {
      keep(job, States.of(job), CopyRow.newBuilder().setLentTo(receiver).setLentMs(timeMs));
    }
  }

  private void keep(ZoneJob job, StoredState state, CopyRow.Builder row) {
    CopyRow old = find(job.id);
    if (old != null && !mayReplace(old, job.epoch, job.stay().getSalt())) {
      zone.states().erase(state);
      return;
    }
    Stay stay = job.stay();
    replace(
        old,
        row.setJob(job.id)
            .setHolder(zone.name())
            .setKind(job.kind)
            .setLabels(job.labels)
            .setState(state)
            .setEpoch(job.epoch)
            .setStep(stay.getStep())
            .setStateHash(stay.getStateHash())
            .setSalt(stay.getSalt())
            .setDueMs(stay.getDueMs()));
  }

  /** Gives the job a stay that starts from the copy, and forgets the copy. */
  void beginStay(ZoneJob job, CopyRow copy, long arrival) {
    job.setStay(
        Stay.newBuilder()
            .setArrival(arrival)
            .setStep(copy.getStep())
            .setStateHash(copy.getStateHash())
            .setSalt(copy.getSalt())
            .setDueMs(copy.getDueMs())
            .build());
    giveTo(job, copy);
  }

  /** Makes the copy's state that of the job's new stay, and forgets the copy. */
  void giveTo(ZoneJob job, CopyRow copy) {
    States.give(job, copy.getState());
    forget(copy);
  }

  /** T4: each erasure is judged now, since the copy may have been acknowledged again meanwhile. */
  void erase(EraseCopies command) {
    for (int i = 0; i < command.getJobsCount(); i++) {
      CopyRow copy = find(command.getJobs(i));
      if (copy != null && copy.getSerial() == command.getSerials(i) && !isPinned(copy.getJob())) {
        erase(copy);
      }
    }
  }

  private void erase(CopyRow copy) {
    zone.states().erase(copy.getState());
    forget(copy);
  }

  private void forget(CopyRow copy) {
    store.delete(key(copy.getJob()));
    count(copy.getHolder(), -1);
  }

  private void replace(@Nullable CopyRow old, CopyRow.Builder next) {
    if (old != null) {
      erase(old);
    }
    put(next);
    count(next.getHolder(), 1);
  }

  private void put(CopyRow.Builder copy) {
    store.put(key(copy.getJob()), copy.setSerial(++lastSerial).build());
    store.put(LAST_SERIAL, UInt64Value.of(lastSerial));
  }

  private void count(String holder, int change) {
    long count = countByHolder.merge(holder, (long) change, Long::sum);
    if (count == 0) {
      countByHolder.remove(holder);
      store.delete(Key.of(Keys.JOB_COPY_COUNTS, holder));
    } else {
      store.put(Key.of(Keys.JOB_COPY_COUNTS, holder), UInt64Value.of(count));
    }
  }

  /** The row that {@link #find} reads. */
  public static ByteString key(String job) {
    return Key.of(Keys.JOB_COPIES, job);
  }
}
