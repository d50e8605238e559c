package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.api.Limits;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.Checkpoint;
import custody.core.rows.StatePage;
import custody.lineage.Hashes;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of each stay. A row costs about the same whatever its size, so small states that
 * arrived together share one. Changes are held back: a leaving job's is usually erased unwritten.
 */
final class States {
  /** Both are part of the stored format. */
  private static final int STATES_IN_PAGE = 16;

  private static final int MAX_PAGED_BYTES = 2 << 10;

  /** Room for the biggest state, which its Start is about to read. */
  private static final int MAX_HELD_BACK_BYTES = Limits.STATE_BYTES + (1 << 20);

  private static final int BYTES_BESIDE_STATES = 512;

  /** The states of one page's stays. */
  private static final class Page {
    final @Nullable ByteString[] states = new ByteString[STATES_IN_PAGE];

    /** A bit for each that has been put or erased. */
    int changed;

    int bytes = BYTES_BESIDE_STATES;
  }

  private final Store store;
  private final SequencedMap<Long, Page> heldBack = new LinkedHashMap<>();
  private int heldBackBytes;

  /** Drains and starts read states in order of arrival. */
  private long lastReadNumber = -1;

  private Page lastRead = new Page();

  States(Store store) {
    this.store = store;
    store.holdBack(() -> writeDownTo(0));
  }

  ByteString get(Job job) {
    long number = job.arrival / STATES_IN_PAGE;
    int offset = (int) (job.arrival % STATES_IN_PAGE);
    Page page = heldBack.get(number);
    if (page != null && (page.changed & (1 << offset)) != 0) {
      return requireNonNull(page.states[offset]);
    }
    return job.isPaged
        ? requireNonNull(read(number).states[offset])
        : requireNonNull(store.get(ownKey(job.arrival), BytesValue.parser())).getValue();
  }

  /** Keeps the first state of the job's stay, which must already have its hash and step. */
  void put(Job job, ByteString state) {
    hold(job, state);
    // No more can arrive in this page, and the collector would only copy it.
    if (job.arrival % STATES_IN_PAGE == STATES_IN_PAGE - 1) {
      write(job.arrival / STATES_IN_PAGE);
    }
  }

  private void hold(Job job, ByteString state) {
    change(job.arrival, state);
    job.stateBytes = state.size();
    job.isPaged = isPaged(state);
  }

  /** Gives the job's stay a later state. */
  void replace(Job job, Checkpoint next) {
    if (!job.isPaged && isPaged(next.getState())) {
      store.delete(ownKey(job.arrival));
    }
    ByteString hash = next.getStateHash();
    (hash.isEmpty() ? Hashes.state(job.salt(), next.getState()) : hash)
        .copyTo(job.hashes, Job.STATE_HASH);
    job.step = next.getStep();
    job.dueMs = next.getDueMs();
    hold(job, next.getState());
  }

  /** Residency rules apply to a job's state, so it goes when the job does. */
  void erase(Job job) {
    if (!job.isPaged) {
      store.delete(ownKey(job.arrival));
    }
    change(job.arrival, null);
  }

  private void change(long arrival, @Nullable ByteString state) {
    Page page = heldBack.get(arrival / STATES_IN_PAGE);
    if (page == null) {
      page = new Page();
      heldBack.put(arrival / STATES_IN_PAGE, page);
      heldBackBytes += page.bytes;
    }
    int offset = (int) (arrival % STATES_IN_PAGE);
    int grown = size(state) - size(page.states[offset]);
    page.states[offset] = state;
    page.changed |= 1 << offset;
    page.bytes += grown;
    heldBackBytes += grown;
  }

  /** Call it after each entry. */
  void limitHeldBack() {
    writeDownTo(MAX_HELD_BACK_BYTES);
  }

  private void writeDownTo(int bytes) {
    while (heldBackBytes > bytes) {
      write(heldBack.firstEntry().getKey());
    }
  }

  private void write(long number) {
    Page page = requireNonNull(heldBack.remove(number));
    heldBackBytes -= page.bytes;
    Page stored = Integer.bitCount(page.changed) == STATES_IN_PAGE ? null : read(number);
    var row = StatePage.newBuilder();
    boolean erases = false;
    for (int offset = 0; offset < STATES_IN_PAGE; offset++) {
      boolean isKept = stored != null && (page.changed & (1 << offset)) == 0;
      ByteString state = (stored != null && isKept ? stored : page).states[offset];
      if (state != null && isPaged(state)) {
        row.setOffsets(row.getOffsets() | (1 << offset)).addStates(state);
        continue;
      }
      erases |= stored == null || stored.states[offset] != null;
      if (state != null) {
        store.put(ownKey(number * STATES_IN_PAGE + offset), BytesValue.of(state));
      }
    }
    // Only what is deleted is purged from the files.
    if (erases) {
      store.delete(Key.of(Keys.STATE_PAGES, number));
    }
    if (row.getOffsets() != 0) {
      store.put(Key.of(Keys.STATE_PAGES, number), row.build());
    }
    lastReadNumber = -1;
    lastRead = new Page();
  }

  private Page read(long number) {
    if (number != lastReadNumber) {
      lastReadNumber = number;
      lastRead = new Page();
      StatePage row = store.get(Key.of(Keys.STATE_PAGES, number), StatePage.parser());
      for (int offset = 0, next = 0; row != null && offset < STATES_IN_PAGE; offset++) {
        if ((row.getOffsets() & (1 << offset)) != 0) {
          lastRead.states[offset] = row.getStates(next++);
        }
      }
    }
    return lastRead;
  }

  private static boolean isPaged(ByteString state) {
    return state.size() <= MAX_PAGED_BYTES;
  }

  private static int size(@Nullable ByteString state) {
    return state == null ? 0 : state.size();
  }

  private static ByteString ownKey(long arrival) {
    return Key.of(Keys.STATES, arrival);
  }
}
