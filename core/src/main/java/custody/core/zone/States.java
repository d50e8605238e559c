package custody.core.zone;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import com.google.protobuf.UInt64Value;
import custody.api.Limits;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.Checkpoint;
import custody.core.rows.StatePage;
import custody.core.rows.StoredState;
import custody.lineage.Hashes;
import custody.lineage.StateCipher;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Every state that the zone stores, by number. There are three places for one:
 *
 * <ul>
 *   <li>A row costs about the same whatever its size, so small states share one: a page.
 *   <li>From format 7, a large state is a {@linkplain Store#putLarge large value}.
 *   <li>Any other has a row of its own.
 * </ul>
 *
 * <p>A state that was {@linkplain AheadStates sent ahead} stays encrypted, and its owner has the
 * key.
 *
 * <p>Changes to pages and rows are held back, so a leaving job's state is usually erased unwritten.
 */
final class States {
  /** These three are part of the stored format. */
  private static final int STATES_IN_PAGE = 16;

  /** Changing one state rewrites its page, which should cost no more than a few rows do. */
  private static final int MAX_PAGED_BYTES = 512;

  private static final int MAX_PAGED_BYTES_BEFORE_FORMAT_7 = 2 << 10;

  /** Room for the biggest state, which its Start is about to read. */
  private static final int LEAST_HELD_BACK_BYTES = Limits.STATE_BYTES + (1 << 20);

  private static final int BYTES_BESIDE_STATES = 512;

  private static final int MOST_DECRYPTED_BYTES = 16 << 20;

  /** Above every leaf, and so above every stay's number. */
  private static final long FIRST_WITHOUT_STAY = 1L << 48;

  /** The states of one page's stays. */
  private static final class Page {
    final @Nullable ByteString[] states = new ByteString[STATES_IN_PAGE];

    /** A bit for each that has been put or erased. */
    int changed;

    /** A bit for each of those that belongs in the page's row, and not in one of its own. */
    int paged;

    /** Whether any of them is in the page's row, or was. */
    boolean changesRow;

    int bytes = BYTES_BESIDE_STATES;
  }

  private final Store store;
  private final Supplier<Format> format;
  private final SequencedMap<Long, Page> heldBack = new LinkedHashMap<>();
  private int heldBackBytes;

  /** Drains and starts read states in order of arrival. */
  private long lastReadNumber = -1;

  private Page lastRead = new Page();

  private long storedWithoutStay;

  private final SequencedMap<Long, ByteString> decrypted = new LinkedHashMap<>();
  private int decryptedBytes;
  private boolean keepsDecrypted;

  States(Store store, Supplier<Format> format) {
    this.store = store;
    this.format = format;
    store.purgeDeletedFrom(Store.LARGE_VALUES);
    UInt64Value count = store.get(Keys.STATE_COUNT, UInt64Value.parser());
    storedWithoutStay = count == null ? 0 : count.getValue();
    store.holdBack(() -> writeDownTo(0));
  }

  /** The state of the job's stay. Keep this, in place of erasing it, to keep it after the stay. */
  static StoredState of(ZoneJob job) {
    return StoredState.newBuilder()
        .setNumber(number(job))
        .setBytes(job.stateBytes)
        .setPaged(job.isPaged)
        .setLarge(job.isLarge)
        .setKey(job.stateKey)
        .build();
  }

  /** Makes a stored state that of the job's stay, which must have none. It writes nothing. */
  static void give(ZoneJob job, StoredState stored) {
    job.stateNumber = stored.getNumber();
    job.stateBytes = stored.getBytes();
    job.isPaged = stored.getPaged();
    job.isLarge = stored.getLarge();
    job.stateKey = stored.getKey();
  }

  /** Stores a state that belongs to no stay, such as a copy of another zone's. Needs format 7. */
  StoredState put(ByteString state) {
    var owner = new ZoneJob("");
    owner.arrival = FIRST_WITHOUT_STAY + storedWithoutStay++;
    store.put(Keys.STATE_COUNT, UInt64Value.of(storedWithoutStay));
    put(owner, state);
    return of(owner);
  }

  ByteString get(StoredState stored) {
    return get(ownerOf(stored));
  }

  void erase(StoredState stored) {
    erase(ownerOf(stored));
  }

  private static ZoneJob ownerOf(StoredState stored) {
    var owner = new ZoneJob("");
    give(owner, stored);
    return owner;
  }

  private static long number(ZoneJob job) {
    return job.stateNumber == 0 ? job.arrival : job.stateNumber;
  }

  ByteString get(ZoneJob job) {
    if (job.isLarge) {
      return job.stateKey.isEmpty() ? requireNonNull(store.getLarge(largeKey(job))) : decrypt(job);
    }
    long number = number(job) / STATES_IN_PAGE;
    int offset = (int) (number(job) % STATES_IN_PAGE);
    Page page = heldBack.get(number);
    if (page != null && (page.changed & (1 << offset)) != 0) {
      return requireNonNull(page.states[offset]);
    }
    return job.isPaged
        ? requireNonNull(read(number).states[offset])
        : requireNonNull(store.get(ownKey(number(job)), BytesValue.parser())).getValue();
  }

  LaterState getLater(ZoneJob job) {
    StoredState stored = of(job);
    long epoch = job.epoch();
    long step = job.step;
    BooleanSupplier isUnchanged =
        () -> job.holds(epoch) && job.step == step && of(job).equals(stored);
    if (!job.isLarge) {
      ByteString state = get(job);
      return new LaterState(() -> state, isUnchanged);
    }
    Supplier<@Nullable ByteString> row = store.getLargeLater(largeKey(job));
    return new LaterState(
        () -> {
          ByteString text = row.get();
          return text == null || stored.getKey().isEmpty()
              ? text
              : StateCipher.decrypt(stored.getKey(), text);
        },
        isUnchanged);
  }

  /** The row that {@link #get} probably reads. */
  static ByteString keyOf(ZoneJob job) {
    if (job.isLarge) {
      return largeKey(job);
    }
    return job.isPaged
        ? Key.of(Keys.STATE_PAGES, number(job) / STATES_IN_PAGE)
        : ownKey(number(job));
  }

  private ByteString decrypt(ZoneJob job) {
    ByteString ready = takeDecrypted(number(job));
    return ready != null
        ? ready
        : StateCipher.decrypt(job.stateKey, requireNonNull(store.getLarge(largeKey(job))));
  }

  void keepDecrypted(boolean keeps) {
    keepsDecrypted = keeps;
    decrypted.clear();
    decryptedBytes = 0;
  }

  /** Offers what a ciphertext holds, for its next reader. */
  void onDecrypted(StoredState ciphertext, ByteString state) {
    if (keepsDecrypted) {
      decrypted.put(ciphertext.getNumber(), state);
      decryptedBytes += state.size();
    }
    while (decryptedBytes > MOST_DECRYPTED_BYTES) {
      var _ = takeDecrypted(decrypted.firstEntry().getKey());
    }
  }

  private @Nullable ByteString takeDecrypted(long number) {
    ByteString state = decrypted.isEmpty() ? null : decrypted.remove(number);
    decryptedBytes -= size(state);
    return state;
  }

  /** Keeps the first state of the job's stay, which must already have its hash and step. */
  void put(ZoneJob job, ByteString state) {
    job.stateNumber = 0;
    hold(job, state);
    // No more can arrive in this page, and the collector would only copy it.
    if (job.arrival % STATES_IN_PAGE == STATES_IN_PAGE - 1
        && heldBack.containsKey(job.arrival / STATES_IN_PAGE)) {
      write(job.arrival / STATES_IN_PAGE);
    }
  }

  private void hold(ZoneJob job, ByteString state) {
    job.stateBytes = state.size();
    job.stateKey = ByteString.EMPTY;
    job.isPaged = isPaged(state);
    job.isLarge = isLarge(state);
    if (job.isLarge) {
      store.putLarge(largeKey(job), state);
    } else {
      change(job, state);
    }
  }

  /** Gives the job's stay a later state. */
  void replace(ZoneJob job, Checkpoint next) {
    if (job.isPaged != isPaged(next.getState()) || job.isLarge != isLarge(next.getState())) {
      erase(job);
    }
    ByteString hash = next.getStateHash();
    (hash.isEmpty() ? Hashes.state(job.salt(), next.getState()) : hash)
        .copyTo(job.hashes, ZoneJob.STATE_HASH);
    job.step = next.getStep();
    job.dueMs = next.getDueMs();
    hold(job, next.getState());
  }

  /** Residency rules apply to a job's state, so it goes when the job does. */
  void erase(ZoneJob job) {
    if (job.isLarge) {
      store.delete(largeKey(job));
      var _ = takeDecrypted(number(job));
      return;
    }
    if (!job.isPaged) {
      store.delete(ownKey(number(job)));
    }
    change(job, null);
  }

  private void change(ZoneJob job, @Nullable ByteString state) {
    Page page = heldBack.get(number(job) / STATES_IN_PAGE);
    if (page == null) {
      page = new Page();
      heldBack.put(number(job) / STATES_IN_PAGE, page);
      heldBackBytes += page.bytes;
    }
    int offset = (int) (number(job) % STATES_IN_PAGE);
    int grown = size(state) - size(page.states[offset]);
    page.states[offset] = state;
    page.changed |= 1 << offset;
    page.paged =
        job.isPaged && state != null ? page.paged | (1 << offset) : page.paged & ~(1 << offset);
    page.changesRow |= job.isPaged;
    page.bytes += grown;
    heldBackBytes += grown;
  }

  void limitHeldBack(int bytes) {
    writeDownTo(Math.max(bytes, LEAST_HELD_BACK_BYTES));
  }

  private void writeDownTo(int bytes) {
    while (heldBackBytes > bytes) {
      write(heldBack.firstEntry().getKey());
    }
  }

  private void write(long number) {
    Page page = requireNonNull(heldBack.remove(number));
    heldBackBytes -= page.bytes;
    for (int offset = 0; offset < STATES_IN_PAGE; offset++) {
      ByteString state = page.states[offset];
      if (state != null && (page.paged & (1 << offset)) == 0) {
        store.put(ownKey(number * STATES_IN_PAGE + offset), BytesValue.of(state));
      }
    }
    if (page.changesRow) {
      writeRow(number, page);
    }
  }

  private void writeRow(long number, Page page) {
    Page stored = Integer.bitCount(page.changed) == STATES_IN_PAGE ? null : read(number);
    var row = StatePage.newBuilder();
    boolean erases = false;
    for (int offset = 0; offset < STATES_IN_PAGE; offset++) {
      ByteString state = (page.paged & (1 << offset)) != 0 ? page.states[offset] : null;
      if (stored != null && (page.changed & (1 << offset)) == 0) {
        state = stored.states[offset];
      }
      if (state != null) {
        row.setOffsets(row.getOffsets() | (1 << offset)).addStates(state);
      } else {
        erases |= stored == null || stored.states[offset] != null;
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

  private boolean isPaged(ByteString state) {
    return state.size()
        <= (format.get().has(Feature.LARGE_STATES)
            ? MAX_PAGED_BYTES
            : MAX_PAGED_BYTES_BEFORE_FORMAT_7);
  }

  private boolean isLarge(ByteString state) {
    return state.size() >= Store.LEAST_LARGE_BYTES && format.get().has(Feature.LARGE_STATES);
  }

  private static ByteString largeKey(ZoneJob job) {
    return Key.of(Store.LARGE_VALUES, number(job));
  }

  private static int size(@Nullable ByteString state) {
    return state == null ? 0 : state.size();
  }

  private static ByteString ownKey(long arrival) {
    return Key.of(Keys.STATES, arrival);
  }
}
