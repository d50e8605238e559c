package custody.core.sink.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.IntMath;
import com.google.protobuf.ByteString;
import custody.api.Payment;
import custody.api.RecordType;
import custody.api.SinkJob;
import custody.core.Fields;
import custody.core.Key;
import custody.core.Store;
import custody.core.log.LastPayment;
import custody.core.sink.time.Offset;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The jobs' rows, and as many of them in memory as fit. A row that is about to change again is
 * stored only if a batch catches it. A payment rewrites only a small row in a second table, since
 * compactions rewrite the whole of a table whose rows all change.
 *
 * <p>The buckets are made once: a {@code HashMap} of millions would stop the loop as it grew.
 */
public final class JobTable {
  private static final char TABLE = Tables.JOBS;
  private static final char LAST_PAYMENTS = Tables.LAST_PAYMENTS;
  static final int SLICE_JOBS = 1000;
  private static final int BYTES_PER_BUCKET = 320;

  /** Only ids that were chosen to collide make a longer chain. */
  private static final int LONGEST_CHAIN = 16;

  /** More jobs than a drain has on its way, and few enough to write in one turn. */
  private static final long MOST_HELD_BACK_BYTES = 8 << 20;

  private final Store store;
  private final long capacityBytes;
  private final @Nullable LedgerJob[] buckets;

  /** It may still list some that have since been written. */
  private final List<LedgerJob> heldBack = new ArrayList<>();

  /** By zone. Each is dropped as soon as a job that involves its zone is saved. */
  private final Map<String, Gaps> gaps = new HashMap<>();

  private final Fields rowFields = new Fields();
  private final Fields headFields = new Fields();

  @SuppressWarnings("UnusedVariable") // Without it, the compiler would drop the reads.
  private long touched;

  private long bytes;
  private long heldBackBytes;
  private int nextToForget;

  /** Retired jobs can be without number, so warming up reads only so many rows. */
  private long rowsToWarm;

  private String warmedThrough = "";

  /** No job that is not in memory has changed since this position. */
  private long forgottenAt;

  /** No job in the store has changed since the given position of the shard's log. */
  public JobTable(Store store, long capacityBytes, long position) {
    this.forgottenAt = position;
    this.store = store;
    this.capacityBytes = capacityBytes;
    buckets =
        new LedgerJob
            [IntMath.ceilingPowerOfTwo(
                Math.toIntExact(Math.ceilDiv(capacityBytes, BYTES_PER_BUCKET)))];
    rowsToWarm = 4L * buckets.length;
    store.holdBack(() -> {
      heldBack.stream().filter(job -> job.heldBack).forEach(this::write);
      heldBack.clear();
    });
  }

  /** The result is good until the next call, which may forget it. */
  public LedgerJob find(String id) {
    LedgerJob job = cached(id);
    if (job != null) {
      return job;
    }
    SinkJob row = store.get(Key.of(TABLE, id), SinkJob.parser());
    LastPayment paid =
        row == null || !row.hasHead()
            ? null
            : store.get(Key.of(LAST_PAYMENTS, id), LastPayment.parser());
    return cache(id, row == null ? null : merged(row, paid));
  }

  /**
   * Brings the jobs into the processor's cache. Finding one waits for memory three times in a row,
   * and here the waits of many overlap.
   */
  public void touch(List<String> ids) {
    var places = new int[ids.size()];
    for (int i = 0; i < places.length; i++) {
      places[i] = bucketOf(ids.get(i));
    }
    @Nullable LedgerJob[] chains = new LedgerJob[places.length];
    for (int i = 0; i < places.length; i++) {
      chains[i] = buckets[places[i]];
    }
    for (LedgerJob first : chains) {
      for (LedgerJob job = first; job != null; job = job.next) {
        touched += job.touch();
      }
    }
  }

  private @Nullable LedgerJob cached(String id) {
    byte[] name = id.getBytes(UTF_8);
    int bucket = bucketOf(id);
    int length = 0;
    for (LedgerJob job = buckets[bucket]; job != null; job = job.next, length++) {
      if (job.hasId(name)) {
        return job;
      }
    }
    if (length >= LONGEST_CHAIN) {
      forget(bucket);
    }
    return null;
  }

  private LedgerJob cache(String id, @Nullable SinkJob row) {
    for (int left = buckets.length; bytes > capacityBytes && left > 0; left--) {
      forget(nextToForget++ & (buckets.length - 1));
    }
    var job = new LedgerJob(id.getBytes(UTF_8));
    if (row != null) {
      job.load(row);
      job.changedAt = forgottenAt;
    }
    int bucket = bucketOf(id);
    job.next = buckets[bucket];
    buckets[bucket] = job;
    charge(job);
    return job;
  }

  private int bucketOf(String id) {
    return (int) ((id.hashCode() * 0x9e3779b97f4a7c15L) >>> 32) & (buckets.length - 1);
  }

  /** After a start, reading jobs in order is twenty times cheaper than finding each as it pays. */
  public void warmUp() {
    if (isWarm()) {
      return;
    }
    List<SinkJob> rows = slice(store, warmedThrough);
    rowsToWarm = rows.size() < SLICE_JOBS ? 0 : rowsToWarm - SLICE_JOBS;
    for (SinkJob row : rows) {
      warmedThrough = row.getJob();
      if (row.getHead().getType() != RecordType.RETIRE && cached(warmedThrough) == null) {
        var _ = cache(warmedThrough, row);
      }
    }
  }

  public boolean isWarm() {
    return rowsToWarm <= 0 || bytes >= capacityBytes;
  }

  public void savePayment(LedgerJob job, Payment payment, Offset offset, long position) {
    job.changedAt = position;
    store.put(Key.of(LAST_PAYMENTS, payment.getJob()), job.onPayment(payment, offset));
  }

  /** What searches for the zone's jobs have learned, if it is still true. */
  public Gaps gapsOf(String zone) {
    return gaps.computeIfAbsent(zone, _ -> new Gaps());
  }

  public void save(LedgerJob job, long position) {
    job.changedAt = position;
    if (!gaps.isEmpty() && job.hasHead()) {
      gaps.remove(job.zone());
      gaps.remove(Succession.nextWriter(job));
    }
    charge(job);
    if (!job.awaitsRecord()
        || heldBackBytes > Math.min(capacityBytes / 2, MOST_HELD_BACK_BYTES)
        || isCrowded(job)) {
      write(job);
    } else if (!job.heldBack) {
      job.heldBack = true;
      heldBack.add(job);
      heldBackBytes += job.chargedBytes;
    }
  }

  /** A job that is held back is never forgotten, so only the last few of a chain may be. */
  private static boolean isCrowded(LedgerJob job) {
    int following = 0;
    for (LedgerJob next = job.next; next != null; next = next.next) {
      following++;
    }
    return following >= LONGEST_CHAIN / 2;
  }

  /**
   * The job's row without its last payment, in a store that has been given all that was held back.
   */
  public static SinkJob storedHead(Store store, String id) {
    return Objects.requireNonNullElse(
        store.get(Key.of(TABLE, id), SinkJob.parser()), SinkJob.getDefaultInstance());
  }

  /** Visits the rows in the order of their ids' UTF-8 bytes, until the visitor returns false. */
  public static void visitAfter(Store store, String id, Predicate<SinkJob> visitor) {
    store.writeHeldBack();
    List<SinkJob> rows = slice(store, id);
    while (rows.stream().allMatch(visitor) && rows.size() == SLICE_JOBS) {
      rows = slice(store, rows.getLast().getJob());
    }
  }

  private static List<SinkJob> slice(Store store, String after) {
    var rows = new LinkedHashMap<String, SinkJob>();
    store.page(
        Key.of(TABLE),
        Key.of(TABLE, after),
        SLICE_JOBS,
        SinkJob.parser(),
        (_, row) -> rows.put(row.getJob(), row));
    if (!rows.isEmpty()) {
      ByteString last = Key.of(LAST_PAYMENTS, rows.lastEntry().getKey());
      store.scan(
          Key.of(LAST_PAYMENTS),
          Key.of(LAST_PAYMENTS, after),
          LastPayment.parser(),
          (key, paid) -> {
            rows.computeIfPresent(Key.name(key), (_, row) -> merged(row, paid));
            return ByteString.unsignedLexicographicalComparator().compare(key, last) < 0;
          });
    }
    return List.copyOf(rows.values());
  }

  private static SinkJob merged(SinkJob row, @Nullable LastPayment paid) {
    return paid == null || paid.getStep() <= row.getLastStep()
        ? row
        : row.toBuilder()
            .setLastStep(paid.getStep())
            .setLastSequence(paid.getSequence())
            .setDueMs(paid.getNextDueMs())
            .setLeaptMs(paid.getOffsetMs())
            .setFinished(paid.getFinishes())
            .build();
  }

  private void write(LedgerJob job) {
    store.put(Key.of(TABLE, job.id()), job.encode(rowFields, headFields).toByteArray());
    heldBackBytes -= job.heldBack ? job.chargedBytes : 0;
    job.heldBack = false;
  }

  private void charge(LedgerJob job) {
    int more = job.footprint() - job.chargedBytes;
    job.chargedBytes += more;
    bytes += more;
    heldBackBytes += job.heldBack ? more : 0;
  }

  /** Keeps only the jobs whose rows are held back. */
  private void forget(int bucket) {
    LedgerJob kept = null;
    for (LedgerJob job = buckets[bucket], next; job != null; job = next) {
      next = job.next;
      job.next = job.heldBack ? kept : null;
      if (job.heldBack) {
        kept = job;
      } else {
        bytes -= job.chargedBytes;
        forgottenAt = Math.max(forgottenAt, job.changedAt);
      }
    }
    buckets[bucket] = kept;
  }
}
