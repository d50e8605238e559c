package custody.core.zone;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.core.Key;
import custody.core.Lru;
import custody.core.Store;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.Stay;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Each job's row and stored state. Only jobs that may still need work are held in memory. */
public final class Jobs {
  private static final int PAST_ROWS_CACHED = 20_000;

  private final Store store;
  private final Map<String, JobRow> active = new LinkedHashMap<>();
  private final Lru<String, JobRow> recentlyLeft = new Lru<>(PAST_ROWS_CACHED);
  private final int[] counts = new int[Standing.values().length];
  private int unconfirmed;

  Jobs(Store store) {
    this.store = store;
    store.forEach(
        Key.of(Keys.ACTIVE_JOBS),
        JobRow.parser(),
        (key, row) -> {
          active.put(Key.name(key), row);
          count(row, 1);
        });
  }

  /** The job's row, which is an empty one, of a stranger, if the zone has never heard of it. */
  public JobRow get(String job) {
    JobRow row = active.get(job);
    return row != null ? row : recentlyLeft.get(job, this::readPast);
  }

  private JobRow readPast(String job) {
    return Objects.requireNonNullElse(
        store.get(Key.of(Keys.PAST_JOBS, job), JobRow.parser()), JobRow.getDefaultInstance());
  }

  /**
   * Jobs that are held, sealed or disputed, or have unconfirmed records. Replicas differ in their
   * order.
   */
  public Map<String, JobRow> active() {
    return Collections.unmodifiableMap(active);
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

  public int countUnconfirmed() {
    return unconfirmed;
  }

  void put(String job, JobRow row) {
    boolean isActive =
        switch (row.getStanding()) {
          case HELD, SEALED, DISPUTED -> true;
          case STRANGER, DEPARTED, RETIRED, UNRECOGNIZED -> row.getUnconfirmedCount() > 0;
        };
    JobRow replaced = isActive ? active.put(job, row) : active.remove(job);
    if (replaced != null) {
      count(replaced, -1);
    }
    if (isActive) {
      count(row, 1);
      if (replaced == null) {
        recentlyLeft.remove(job);
      }
      store.put(Key.of(Keys.ACTIVE_JOBS, job), row);
    } else {
      recentlyLeft.put(job, row);
      store.delete(Key.of(Keys.ACTIVE_JOBS, job));
      store.put(Key.of(Keys.PAST_JOBS, job), row);
    }
  }

  public ByteString state(Stay stay) {
    return Objects.requireNonNull(
            store.get(Key.of(Keys.STATES, stay.getArrival()), BytesValue.parser()))
        .getValue();
  }

  Stay putState(long arrival, ByteString state, ByteString hash, long step) {
    store.put(Key.of(Keys.STATES, arrival), BytesValue.of(state));
    return Stay.newBuilder()
        .setArrival(arrival)
        .setStep(step)
        .setStateHash(hash)
        .setStateBytes(state.size())
        .build();
  }

  /** Residency rules apply to a job's state, so it goes when the job does. */
  void eraseState(Stay stay) {
    store.delete(Key.of(Keys.STATES, stay.getArrival()));
  }

  private void count(JobRow row, int change) {
    counts[row.getStandingValue()] += change;
    if (row.getUnconfirmedCount() > 0) {
      unconfirmed += change;
    }
  }
}
