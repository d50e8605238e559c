package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Stay;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each job's row. Active jobs, which are held, sealed or disputed or have unconfirmed records, are
 * all in memory, and so are the last to have left.
 *
 * <p>A job is at rest when it is simply running here, or is no longer active. Its row is then
 * encoded, once, for both memory and the store. The rows in between last a fraction of a second, so
 * they are stored only if a batch catches them.
 */
public final class Jobs {
  /** A slot, its id, its array's header and its place in a map. */
  private static final int BYTES_BESIDE_ROW = 160;

  private static final class Slot {
    final String job;

    /** Only at rest: a parsed row is twenty objects for the collector to copy. */
    byte @Nullable [] encoded;

    @Nullable JobRow parsed;
    int bytes;
    boolean isActive;
    boolean isStoredAsActive;
    boolean isHeldBack;

    Slot(String job) {
      this.job = job;
    }

    JobRow row() {
      return parsed != null
          ? parsed
          : Store.parse(UnsafeByteOperations.unsafeWrap(requireNonNull(encoded)), JobRow.parser());
    }
  }

  private final Store store;
  private final States states;
  private final long maxPastBytes;
  private final Map<String, Slot> active = new LinkedHashMap<>();
  private final SequencedMap<String, Slot> past = new LinkedHashMap<>();
  private final List<Slot> heldBack = new ArrayList<>();
  private final int[] counts = new int[Standing.values().length];
  private int unconfirmed;
  private long activeBytes;
  private long pastBytes;

  /** One step of a move reads a row several times over, and then writes it. */
  private Slot last = new Slot("");

  private JobRow lastRow = JobRow.getDefaultInstance();

  Jobs(Store store, States states, long maxPastBytes) {
    this.store = store;
    this.states = states;
    this.maxPastBytes = maxPastBytes;
    record Loaded(long arrival, Slot slot) {}
    var loaded = new ArrayList<Loaded>();
    store.forEach(
        Key.of(Keys.ACTIVE_JOBS),
        JobRow.parser(),
        (key, row) -> {
          var slot = new Slot(Key.name(key));
          slot.isActive = true;
          slot.isStoredAsActive = true;
          fill(slot, row);
          loaded.add(new Loaded(row.getStay().getArrival(), slot));
        });
    loaded.sort(Comparator.comparingLong(Loaded::arrival));
    loaded.forEach(one -> active.put(one.slot().job, one.slot()));
    store.holdBack(this::writeHeldBack);
  }

  /** The job's row, which is an empty one, of a stranger, if the zone has never heard of it. */
  public JobRow get(String job) {
    if (!job.equals(last.job)) {
      Slot slot = active.get(job);
      if (slot == null) {
        slot = past.get(job);
      }
      if (slot == null) {
        slot = read(job);
      }
      last = slot;
      lastRow = slot.bytes == 0 ? JobRow.getDefaultInstance() : slot.row();
    }
    return lastRow;
  }

  /** As {@link #get}, but a job that is not active counts as a stranger, so no disk is read. */
  public JobRow getActive(String job) {
    if (!job.equals(last.job)) {
      Slot slot = active.get(job);
      if (slot == null) {
        return JobRow.getDefaultInstance();
      }
      last = slot;
      lastRow = slot.row();
    }
    return last.isActive ? lastRow : JobRow.getDefaultInstance();
  }

  /** Keeps an active job's row parsed until it is next written. Only speed depends on this. */
  public void keepAtHand(String job) {
    JobRow row = get(job);
    if (last.isActive) {
      last.parsed = row;
      last.encoded = null;
    }
  }

  /** Roughly in order of arrival, which is that of their states on the disk. Replicas differ. */
  public Stream<String> activeIds() {
    return active.keySet().stream();
  }

  public Stream<JobRow> active() {
    return active.values().stream().map(Slot::row);
  }

  /** The jobs that have records which the sink has not confirmed. Looks at every active job. */
  public Map<String, JobRow> unconfirmed() {
    var found = new LinkedHashMap<String, JobRow>();
    for (Slot slot : active.values()) {
      if (slot.parsed != null && slot.parsed.getUnconfirmedCount() > 0) {
        found.put(slot.job, slot.parsed);
      }
    }
    return found;
  }

  /** Visits a page of active jobs in order. Returns the job to go on after, or "" at the end. */
  public String page(String after, int limit, Consumer<String> visitor) {
    store.writeHeldBack();
    ByteString end =
        store.page(
            Key.of(Keys.ACTIVE_JOBS),
            Key.of(Keys.ACTIVE_JOBS, after),
            limit,
            JobRow.parser(),
            (key, _) -> visitor.accept(Key.name(key)));
    return end == null ? "" : Key.name(end);
  }

  public ByteString state(Stay stay) {
    return states.get(stay);
  }

  public int countHeld() {
    return counts[Standing.HELD_VALUE];
  }

  public int countDisputed() {
    return counts[Standing.DISPUTED_VALUE];
  }

  public int countStranded() {
    return counts[Standing.STRANDED_VALUE];
  }

  public int countUnconfirmed() {
    return unconfirmed;
  }

  /** Roughly the heap that the active jobs take at rest. */
  public long activeBytes() {
    return activeBytes;
  }

  void put(String job, JobRow row) {
    JobRow old = get(job);
    Slot slot = last;
    lastRow = row;
    boolean isActive = isActive(row);
    if (slot.isActive) {
      count(old, slot, -1);
      if (!isActive) {
        active.remove(job);
      }
    } else {
      pastBytes -= slot.bytes > 0 && past.remove(job) != null ? slot.bytes : 0;
      if (isActive) {
        active.put(job, slot);
      }
    }
    slot.isActive = isActive;
    fill(slot, row);
    if (slot.encoded != null) {
      write(slot, slot.encoded);
    } else if (!slot.isHeldBack) {
      slot.isHeldBack = true;
      heldBack.add(slot);
    }
  }

  private static boolean isActive(JobRow row) {
    return switch (row.getStanding()) {
      case HELD, SEALED, DISPUTED -> true;
      case STRANDED -> row.hasStay() || row.getUnconfirmedCount() > 0;
      case STRANGER, DEPARTED, RETIRED, UNRECOGNIZED -> row.getUnconfirmedCount() > 0;
    };
  }

  /** The slot is left empty if there is no such row. */
  private Slot read(String job) {
    var slot = new Slot(job);
    JobRow row = store.get(Key.of(Keys.PAST_JOBS, job), JobRow.parser());
    if (row != null) {
      fill(slot, row);
    }
    return slot;
  }

  private void fill(Slot slot, JobRow row) {
    boolean isAtRest = !slot.isActive || Confirmations.mayRun(row);
    slot.parsed = isAtRest ? null : row;
    slot.encoded = isAtRest ? row.toByteArray() : null;
    slot.bytes =
        BYTES_BESIDE_ROW
            + (isAtRest ? row.getSerializedSize() : row.getHead().getLabels().length());
    if (slot.isActive) {
      count(row, slot, 1);
    } else {
      past.put(slot.job, slot);
      pastBytes += slot.bytes;
      while (pastBytes > maxPastBytes) {
        pastBytes -= past.pollFirstEntry().getValue().bytes;
      }
    }
  }

  private void count(JobRow row, Slot slot, int change) {
    counts[row.getStandingValue()] += change;
    unconfirmed += row.getUnconfirmedCount() > 0 ? change : 0;
    activeBytes += (long) change * slot.bytes;
  }

  private void writeHeldBack() {
    for (Slot slot : heldBack) {
      if (slot.isHeldBack) {
        write(slot, slot.row().toByteArray());
      }
    }
    heldBack.clear();
  }

  private void write(Slot slot, byte[] encoded) {
    if (slot.isStoredAsActive && !slot.isActive) {
      store.delete(Key.of(Keys.ACTIVE_JOBS, slot.job));
    }
    store.put(Key.of(slot.isActive ? Keys.ACTIVE_JOBS : Keys.PAST_JOBS, slot.job), encoded);
    slot.isStoredAsActive = slot.isActive;
    slot.isHeldBack = false;
  }
}
