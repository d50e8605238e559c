package custody.core.zone;

import static com.google.common.base.Preconditions.checkState;
import static com.google.common.base.Verify.verify;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import custody.api.Footprint;
import custody.core.Key;
import custody.core.Lru;
import custody.core.Store;
import custody.core.rows.JobRow;
import custody.core.rows.JobRow.Standing;
import custody.core.rows.StoredState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Every job that the zone has heard of. The active ones are in memory.
 *
 * <p>A job's row is stored when the job comes to rest: when it is simply running here, or is no
 * longer active. The rows in between last a fraction of a second, so they are stored only if a
 * batch catches them.
 */
public final class ZoneJobs {
  /** A job, its hashes, its hops and its place in a map. */
  private static final int BYTES_BESIDE_TEXT = 400;

  private static final int SHARED_TEXTS = 1024;

  /** About half of what the jobs themselves take. */
  private static final int UNWRITTEN_BYTES_PER_JOB = 190;

  private static final int MOST_UNWRITTEN_BYTES = 32 << 20;

  private final Store store;
  final RowsByJob<JobRow> pastRows;
  private final States states;
  private final ActiveJobs active;

  /** Exactly the active jobs' own unconfirmed records. */
  private final Awaited awaiting = new Awaited();

  private final Lru<String, String> texts = new Lru<>(SHARED_TEXTS);
  private final List<ZoneJob> heldBack = new ArrayList<>();

  // Each of these is a sum over the active jobs, as of their last save.
  private final int[] counts = new int[Standing.values().length];
  private final Multiset<String> heldByStandby = HashMultiset.create();
  private final Map<String, Map<String, long[]>> footprints = new HashMap<>();
  private int unconfirmed;
  private long activeBytes;
  private long heldStateBytes;

  ZoneJobs(Store store, States states, long hashSeed) {
    active = new ActiveJobs(hashSeed);
    this.store = store;
    this.pastRows = new RowsByJob<>(store, Keys.PAST_JOBS, JobRow.parser());
    this.states = states;
    var loaded = new ArrayList<ZoneJob>();
    store.forEach(
        Key.of(Keys.ACTIVE_JOBS), JobRow.parser(), (key, row) -> loaded.add(load(key, row)));
    loaded.sort(Comparator.comparingLong(job -> job.arrival));
    loaded.forEach(this::recount);
    store.holdBack(this::writeHeldBack);
  }

  private ZoneJob load(ByteString key, JobRow row) {
    ZoneJob job = JobRows.decode(Key.name(key), row);
    job.isStoredAsActive = true;
    job.worker = shared(job.worker);
    job.standby = shared(job.standby);
    job.zone = shared(job.zone);
    job.peer = shared(job.peer);
    job.kind = shared(job.kind);
    job.labels = shared(job.labels);
    return job;
  }

  /** The job's row in a store that has been given all that was held back. */
  public static JobRow storedRow(Store store, String id) {
    JobRow row = store.get(Key.of(Keys.ACTIVE_JOBS, id), JobRow.parser());
    return Objects.requireNonNullElse(
        row != null ? row : store.get(Key.of(Keys.PAST_JOBS, id), JobRow.parser()),
        JobRow.getDefaultInstance());
  }

  /** The job, which is a stranger if the zone has never heard of it. */
  public ZoneJob find(String id) {
    ZoneJob job = active.get(id);
    return job != null ? job : past(id, pastRows.get(id));
  }

  private static ZoneJob past(String id, @Nullable JobRow row) {
    return row == null ? new ZoneJob(id) : JobRows.decode(id, row);
  }

  /** Reads no disk. */
  public @Nullable ZoneJob findActive(String id) {
    return active.get(id);
  }

  /** The job whose record at this leaf the sink has yet to confirm, if there is one. */
  public @Nullable ZoneJob atLeaf(long leaf) {
    return awaiting.get(leaf);
  }

  /** Those with a record of this zone that the sink has yet to confirm. Some may come twice. */
  Stream<ZoneJob> awaitingSink() {
    return awaiting.jobs();
  }

  public JobRow get(String id) {
    return find(id).row();
  }

  /** As {@link #get}, but a job that is not active counts as a stranger, so no disk is read. */
  public JobRow getActive(String id) {
    ZoneJob job = active.get(id);
    return job == null ? JobRow.getDefaultInstance() : job.row();
  }

  /** Roughly in order of arrival, which is that of their states on the disk. Replicas differ. */
  public Collection<ZoneJob> activeJobs() {
    return active;
  }

  /** Every active job's {@link ZoneJob#slot} is below this. */
  public int slots() {
    return active.slots();
  }

  /** Null if the slot is free. Walking by slots may go on in a later turn, unlike an iterator. */
  public @Nullable ZoneJob atSlot(int slot) {
    return active.at(slot);
  }

  public Stream<String> activeIds() {
    return active.stream().map(ZoneJob::id);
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

  /** Of its stay. */
  public ByteString state(ZoneJob job) {
    return states.get(job);
  }

  /** The same, for another thread to read. */
  public LaterState stateLater(ZoneJob job) {
    return states.getLater(job);
  }

  /** The row to {@linkplain Store#readAhead read ahead} for that. */
  public static ByteString stateKey(ZoneJob job) {
    return States.keyOf(job);
  }

  public ByteString state(Transfer transfer) {
    return states.get(transfer.sealed);
  }

  public ByteString state(StoredState stored) {
    return states.get(stored);
  }

  public int countHeld() {
    return counts[Standing.HELD_VALUE];
  }

  /** How many held jobs have this {@link ZoneJob#standby}, which must not be "". */
  public int countHeldWithStandby(String standby) {
    return heldByStandby.count(standby);
  }

  /**
   * By kind, the room on workers that held jobs need, if their {@link ZoneJob#standby} is wanted.
   */
  public SortedMap<String, Long> footprints(Predicate<String> wantedStandbys) {
    var sums = new TreeMap<String, Long>();
    footprints.forEach((standby, byKind) -> {
      if (wantedStandbys.test(standby)) {
        byKind.forEach((kind, sum) -> sums.merge(kind, sum[0], Long::sum));
      }
    });
    return sums;
  }

  /** The size of the stored states of the held jobs. */
  long heldStateBytes() {
    return heldStateBytes;
  }

  public int countDisputed() {
    return counts[Standing.DISPUTED_VALUE];
  }

  public int countLost() {
    return counts[Standing.LOST_VALUE];
  }

  public int countStranded() {
    return counts[Standing.STRANDED_VALUE];
  }

  public int countUnconfirmed() {
    return unconfirmed;
  }

  /** Past every leaf, if there is none. */
  public long firstUnconfirmedLeaf() {
    return awaiting.first();
  }

  /** Roughly the heap that the active jobs take at rest. */
  public long activeBytes() {
    return activeBytes;
  }

  /** With no job, it guesses. */
  long meanActiveBytes() {
    return (activeBytes + 2 * BYTES_BESIDE_TEXT) / (activeJobs().size() + 1);
  }

  /** An equal string, which is likely to be one that other jobs have. */
  String shared(String text) {
    return texts.get(text, Function.identity());
  }

  /** Call it after changing a job, before any job is next looked up. */
  void save(ZoneJob job) {
    recount(job);
    if (job.countedStanding == null || (job.mayRun() && job.transfers.isEmpty())) {
      write(job);
    } else {
      holdBack(job);
    }
  }

  /** As {@link #save}, and may be called outside an entry, for a job that is active. */
  void adopt(ZoneJob job) {
    recount(job);
    holdBack(job);
  }

  private void holdBack(ZoneJob job) {
    if (!job.isHeldBack) {
      job.isHeldBack = true;
      heldBack.add(job);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A list that has not been replaced has not changed.
  private void recount(ZoneJob job) {
    recountFootprint(job);
    boolean isActive = job.isActive();
    if (job.countedStanding != null) {
      counts[job.countedStanding.getNumber()]--;
      if (!isActive) {
        active.delete(job);
      }
    } else if (isActive) {
      checkState(!job.isPast, "a job is changing while its row is being stored");
      active.insert(job);
    }
    job.countedStanding = isActive ? job.standing : null;
    counts[job.standing.getNumber()] += isActive ? 1 : 0;
    int chars = job.id.length() + job.labels.length();
    int bytes = isActive ? BYTES_BESIDE_TEXT + Character.BYTES * chars : 0;
    activeBytes += bytes - job.countedBytes;
    job.countedBytes = bytes;
    int heldBytes = job.standing == JobRow.Standing.HELD ? job.stateBytes : 0;
    heldStateBytes += heldBytes - job.countedStateBytes;
    job.countedStateBytes = heldBytes;
    recountStandby(job);
    if (job.unconfirmed != job.countedUnconfirmed) {
      index(job.countedUnconfirmed, null);
      index(job.unconfirmed, job);
      job.countedUnconfirmed = job.unconfirmed;
    }
  }

  /** Call it before the job's other counts change. A job's kind never does. */
  private void recountFootprint(ZoneJob job) {
    long before = job.countedStanding == Standing.HELD ? Footprint.of(job.countedStateBytes) : 0;
    long now = job.standing == Standing.HELD ? Footprint.of(job.stateBytes) : 0;
    if (before != now || !job.countedStandby.equals(job.standby)) {
      addFootprint(job.kind, job.countedStandby, -before);
      addFootprint(job.kind, job.standby, now);
    }
  }

  private void addFootprint(String kind, String standby, long bytes) {
    if (bytes == 0) {
      return;
    }
    Map<String, long[]> byKind = footprints.computeIfAbsent(standby, _ -> new HashMap<>());
    long[] sum = byKind.computeIfAbsent(kind, _ -> new long[1]);
    sum[0] += bytes;
    if (sum[0] == 0) {
      byKind.remove(kind);
    }
  }

  private void recountStandby(ZoneJob job) {
    if (!job.countedStandby.isEmpty()) {
      heldByStandby.remove(job.countedStandby);
    }
    job.countedStandby = job.standing == Standing.HELD ? job.standby : "";
    if (!job.countedStandby.isEmpty()) {
      heldByStandby.add(job.countedStandby);
    }
  }

  /** With no job, it undoes that. */
  private void index(List<Unconfirmed> records, @Nullable ZoneJob job) {
    unconfirmed += records.isEmpty() ? 0 : job == null ? -1 : 1;
    for (int i = 0; i < records.size(); i++) {
      Unconfirmed record = records.get(i);
      if (record.isOwn() && job == null) {
        awaiting.remove(record.index());
      } else if (record.isOwn() && job != null) {
        awaiting.put(record.index(), job);
      }
    }
  }

  /**
   * Call it after each entry. Each batch of rows must store the moves that are half way, so a drain
   * is cheaper with fewer. A zone that has had room for more jobs has room for bigger batches.
   */
  void limitUnwritten() {
    int bytes = Math.clamp((long) UNWRITTEN_BYTES_PER_JOB * slots(), 0, MOST_UNWRITTEN_BYTES);
    store.allowUnwritten(bytes);
    states.limitHeldBack(bytes / 2);
  }

  private void writeHeldBack() {
    for (ZoneJob job : heldBack) {
      if (job.isHeldBack) {
        write(job);
      }
    }
    heldBack.clear();
  }

  private void write(ZoneJob job) {
    boolean isActive = job.countedStanding != null;
    if (isActive) {
      store.put(Key.of(Keys.ACTIVE_JOBS, job.id), JobRows.encode(job));
    } else {
      if (job.isStoredAsActive) {
        store.delete(Key.of(Keys.ACTIVE_JOBS, job.id));
      }
      job.isPast = true;
      store.putLater(Key.of(Keys.PAST_JOBS, job.id), () -> JobRows.encode(job));
    }
    job.isStoredAsActive = isActive;
    job.isHeldBack = false;
  }

  /** Counts everything afresh. A difference means that a job was changed and not saved. */
  public void checkInvariants() {
    var standings = new int[counts.length];
    long stateBytes = 0;
    long room = 0;
    int withStandby = 0;
    int withUnconfirmed = 0;
    int ownRecords = 0;
    for (ZoneJob job : active) {
      verify(job.isActive(), "only active jobs are in memory");
      job.checkInvariants();
      standings[job.standing.getNumber()]++;
      if (job.standing == Standing.HELD) {
        stateBytes += job.stateBytes;
        room += Footprint.of(job.stateBytes);
        withStandby += job.standby.isEmpty() ? 0 : 1;
      }
      withUnconfirmed += job.unconfirmed.isEmpty() ? 0 : 1;
      for (Unconfirmed record : job.unconfirmed) {
        ownRecords += record.isOwn() ? 1 : 0;
        verify(
            !record.isOwn() || job.equals(awaiting.get(record.index())),
            "an unconfirmed leaf leads to its job");
      }
    }
    for (Map<String, long[]> byKind : footprints.values()) {
      for (long[] sum : byKind.values()) {
        room -= sum[0];
      }
    }
    verify(Arrays.equals(standings, counts), "each standing's count equals its jobs");
    verify(stateBytes == heldStateBytes, "the held bytes equal the held jobs' states");
    verify(room == 0, "the room that is needed equals the held jobs' footprints");
    verify(withStandby == heldByStandby.size(), "the standbys' counts equal their held jobs");
    verify(withUnconfirmed == unconfirmed, "the unconfirmed count equals its jobs");
    verify(ownRecords == awaiting.size(), "only unconfirmed leaves are awaited");
  }
}
