package custody.core.sink;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.IntMath;
import custody.api.SinkJob;
import custody.core.Key;
import custody.core.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One row for each job, and as many of them in memory as fit. A row that is about to change again
 * is stored only if a batch catches it.
 *
 * <p>The buckets are made once: a {@code HashMap} of millions would stop the loop as it grew.
 */
final class JobTable {
  private static final char TABLE = 'j';
  private static final int BYTES_PER_BUCKET = 320;

  /** Only ids that were chosen to collide make a longer chain. */
  private static final int LONGEST_CHAIN = 16;

  /** More jobs than a drain has on its way, and few enough to write in one turn. */
  private static final long MOST_HELD_BACK_BYTES = 8 << 20;

  private final Store store;
  private final long capacityBytes;
  private final @Nullable Job[] buckets;

  /** It may still list some that have since been written. */
  private final List<Job> heldBack = new ArrayList<>();

  private long bytes;
  private long heldBackBytes;
  private int nextToForget;

  JobTable(Store store, long capacityBytes) {
    this.store = store;
    this.capacityBytes = capacityBytes;
    buckets =
        new Job
            [IntMath.ceilingPowerOfTwo(
                Math.toIntExact(Math.ceilDiv(capacityBytes, BYTES_PER_BUCKET)))];
    store.holdBack(() -> {
      heldBack.stream().filter(job -> job.heldBack).forEach(this::write);
      heldBack.clear();
    });
  }

  /** The result is good until the next call, which may forget it. */
  Job find(String id) {
    byte[] name = id.getBytes(UTF_8);
    int bucket = (int) ((id.hashCode() * 0x9e3779b97f4a7c15L) >>> 32) & (buckets.length - 1);
    int length = 0;
    for (Job job = buckets[bucket]; job != null; job = job.next, length++) {
      if (job.hasId(name)) {
        return job;
      }
    }
    if (length >= LONGEST_CHAIN) {
      forget(bucket);
    }
    return load(id, name, bucket);
  }

  private Job load(String id, byte[] name, int bucket) {
    for (int left = buckets.length; bytes > capacityBytes && left > 0; left--) {
      forget(nextToForget++ & (buckets.length - 1));
    }
    var job = new Job(name);
    SinkJob row = store.get(Key.of(TABLE, id), SinkJob.parser());
    if (row != null) {
      job.load(row);
    }
    job.next = buckets[bucket];
    buckets[bucket] = job;
    charge(job);
    return job;
  }

  void save(Job job) {
    charge(job);
    if (!job.awaitsRecord() || heldBackBytes > Math.min(capacityBytes / 2, MOST_HELD_BACK_BYTES)) {
      write(job);
    } else if (!job.heldBack) {
      job.heldBack = true;
      heldBack.add(job);
      heldBackBytes += job.chargedBytes;
    }
  }

  /** Visits the rows in the order of their ids' UTF-8 bytes, until the visitor returns false. */
  static void visitAfter(Store store, String id, Predicate<SinkJob> visitor) {
    store.writeHeldBack();
    store.scan(
        Key.of(TABLE),
        Key.of(TABLE, id),
        SinkJob.parser(),
        (_, job) -> job.getJob().equals(id) || visitor.test(job));
  }

  private void write(Job job) {
    SinkJob row = job.row();
    store.put(Key.of(TABLE, row.getJob()), row);
    heldBackBytes -= job.heldBack ? job.chargedBytes : 0;
    job.heldBack = false;
  }

  private void charge(Job job) {
    int more = job.footprint() - job.chargedBytes;
    job.chargedBytes += more;
    bytes += more;
    heldBackBytes += job.heldBack ? more : 0;
  }

  /** Keeps only the jobs whose rows are held back. */
  private void forget(int bucket) {
    Job kept = null;
    for (Job job = buckets[bucket], next; job != null; job = next) {
      next = job.next;
      job.next = job.heldBack ? kept : null;
      if (job.heldBack) {
        kept = job;
      } else {
        bytes -= job.chargedBytes;
      }
    }
    buckets[bucket] = kept;
  }
}
