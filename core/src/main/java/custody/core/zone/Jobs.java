package custody.core.zone;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UnsafeByteOperations;
import custody.core.CachedRows;
import custody.core.Key;
import custody.core.Store;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Stay;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each job's row and stored state. Active jobs, which are held, sealed or disputed or have
 * unconfirmed records, are all in memory.
 */
public final class Jobs {
  private final Store store;
  private final CachedRows past;

  /** The active jobs that are not simply running here. They are few, and are read many times. */
  private final Map<String, JobRow> busy = new HashMap<>();

  /** The rest, encoded: a parsed row is twenty objects for the collector to copy. */
  private final SequencedMap<String, byte[]> running = new LinkedHashMap<>();

  private final int[] counts = new int[Standing.values().length];
  private int unconfirmed;

  /** One step of a move reads a row several times over. */
  private String lastJob = "";

  private JobRow lastRow = JobRow.getDefaultInstance();

  Jobs(Store store, long cacheBytes) {
    this.store = store;
    this.past = new CachedRows(store, cacheBytes);
    var byArrival = new TreeMap<Long, String>();
    store.forEach(
        Key.of(Keys.ACTIVE_JOBS),
        JobRow.parser(),
        (key, row) -> {
          String job = Key.name(key);
          remember(job, row, row.toByteArray());
          byArrival.put(row.getStay().getArrival(), job);
        });
    byArrival.values().stream()
        .filter(running::containsKey)
        .forEach(job -> running.putLast(job, running.get(job)));
  }

  /** The job's row, which is an empty one, of a stranger, if the zone has never heard of it. */
  public JobRow get(String job) {
    if (!job.equals(lastJob)) {
      JobRow row = findActive(job);
      lastRow =
          row != null
              ? row
              : Objects.requireNonNullElse(
                  past.get(Key.of(Keys.PAST_JOBS, job), JobRow.parser()),
                  JobRow.getDefaultInstance());
      lastJob = job;
    }
    return lastRow;
  }

  /** As {@link #get}, but a job that is not active counts as a stranger, so no disk is read. */
  public JobRow getActive(String job) {
    return Objects.requireNonNullElse(findActive(job), JobRow.getDefaultInstance());
  }

  /** Keeps the job's row parsed until it is next written. Only speed depends on this. */
  public void keepAtHand(String job) {
    JobRow row = get(job);
    if (running.remove(job) != null) {
      busy.put(job, row);
    }
  }

  /** Roughly in order of arrival, which is that of their states on the disk. Replicas differ. */
  public Stream<String> activeIds() {
    return Stream.concat(running.keySet().stream(), busy.keySet().stream());
  }

  public Stream<JobRow> active() {
    return Stream.concat(running.values().stream().map(Jobs::parse), busy.values().stream());
  }

  /** The jobs that have records which the sink has not confirmed. */
  public Map<String, JobRow> unconfirmed() {
    return Maps.filterValues(
        Collections.unmodifiableMap(busy), row -> row.getUnconfirmedCount() > 0);
  }

  /** Visits a page of active jobs in order. Returns the job to go on after, or "" at the end. */
  public String page(String after, int limit, Consumer<String> visitor) {
    ByteString last =
        store.page(
            Key.of(Keys.ACTIVE_JOBS),
            Key.of(Keys.ACTIVE_JOBS, after),
            limit,
            JobRow.parser(),
            (key, _) -> visitor.accept(Key.name(key)));
    return last == null ? "" : Key.name(last);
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

  void put(String job, JobRow row) {
    boolean isActive =
        switch (row.getStanding()) {
          case HELD, SEALED, DISPUTED -> true;
          case STRANDED -> row.hasStay() || row.getUnconfirmedCount() > 0;
          case STRANGER, DEPARTED, RETIRED, UNRECOGNIZED -> row.getUnconfirmedCount() > 0;
        };
    JobRow wasBusy = busy.remove(job);
    if (wasBusy != null) {
      count(wasBusy, -1);
    } else if (running.containsKey(job)) {
      counts[Standing.HELD_VALUE]--;
      // A checkpoint leaves the job its place in the order.
      if (!Confirmations.mayRun(row)) {
        running.remove(job);
      }
    }
    lastJob = job;
    lastRow = row;
    if (isActive) {
      byte[] encoded = row.toByteArray();
      remember(job, row, encoded);
      store.put(Key.of(Keys.ACTIVE_JOBS, job), encoded);
    } else {
      store.delete(Key.of(Keys.ACTIVE_JOBS, job));
      past.put(Key.of(Keys.PAST_JOBS, job), row);
    }
  }

  public ByteString state(Stay stay) {
    return Objects.requireNonNull(
            store.get(Key.of(Keys.STATES, stay.getArrival()), BytesValue.parser()))
        .getValue();
  }

  /** Returns the stay, which must already have the state's hash and step. */
  Stay putState(Stay.Builder stay, ByteString state) {
    store.put(Key.of(Keys.STATES, stay.getArrival()), BytesValue.of(state));
    return stay.setStateBytes(state.size()).build();
  }

  /** Residency rules apply to a job's state, so it goes when the job does. */
  void eraseState(Stay stay) {
    store.delete(Key.of(Keys.STATES, stay.getArrival()));
  }

  private @Nullable JobRow findActive(String job) {
    JobRow row = busy.get(job);
    byte[] encoded = row == null ? running.get(job) : null;
    return encoded == null ? row : parse(encoded);
  }

  private void remember(String job, JobRow row, byte[] encoded) {
    count(row, 1);
    if (Confirmations.mayRun(row)) {
      running.put(job, encoded);
    } else {
      busy.put(job, row);
    }
  }

  private static JobRow parse(byte[] row) {
    return Store.parse(UnsafeByteOperations.unsafeWrap(row), JobRow.parser());
  }

  private void count(JobRow row, int change) {
    counts[row.getStandingValue()] += change;
    if (row.getUnconfirmedCount() > 0) {
      unconfirmed += change;
    }
  }
}
