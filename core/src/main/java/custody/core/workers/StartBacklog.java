package custody.core.workers;

import com.google.protobuf.ByteString;
import custody.core.BacklogReads;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneJobs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Starts the deferred jobs that no move has stopped, such as a takeover's, in batches and in spare
 * time. Another thread reads each batch's states first.
 */
final class StartBacklog {
  /** So much keeps a worker busy. A Stop, or a moved job's Start, waits behind all of it. */
  private static final long UNOBEYED_BYTES = 16 << 20;

  private static final int BATCH_JOBS = 512;

  /** One is being read, one waits for the reader, and one for spare time. */
  private static final int BATCHES_AT_ONCE = 3;

  private final WorkerPool pool;
  private final BacklogReads reads;
  private final Consumer<List<String>> start;
  private int batches;

  /** {@code start} defers again the jobs that still cannot start. */
  StartBacklog(WorkerPool pool, Consumer<List<String>> start) {
    this.pool = pool;
    this.reads = new BacklogReads(pool.host, pool.state.store());
    this.start = start;
  }

  static boolean hasRoom(WorkerLink worker) {
    return bytesOnTheWay(worker) < UNOBEYED_BYTES;
  }

  private static long bytesOnTheWay(WorkerLink worker) {
    return worker.unobeyedBytes() + worker.deferredOthers.batchedBytes;
  }

  /** Begins one batch, which ends with the state that passes this size. */
  void flush(long mostBytes) {
    WorkerLink worker = next();
    if (worker != null && mostBytes > 0) {
      beginBatch(worker, mostBytes);
    }
    if (worker != null && next() != null) {
      pool.host.askForTurn();
    }
  }

  /** The worker that has the least on its way, so that all are kept busy. */
  private @Nullable WorkerLink next() {
    WorkerLink next = null;
    for (WorkerLink worker : pool.all()) {
      if (worker.deferredOthers.mayStart
          && !worker.deferredOthers.jobs.isEmpty()
          && hasRoom(worker)
          && (next == null || bytesOnTheWay(worker) < bytesOnTheWay(next))) {
        next = worker;
      }
    }
    return batches < BATCHES_AT_ONCE ? next : null;
  }

  private void beginBatch(WorkerLink worker, long mostBytes) {
    DeferredStarts deferred = worker.deferredOthers;
    var jobs = new ArrayList<String>();
    var keys = new ArrayList<ByteString>();
    long bytes = 0;
    while (jobs.size() < BATCH_JOBS && bytes < mostBytes && !deferred.jobs.isEmpty()) {
      jobs.add(deferred.jobs.removeFirst());
      ZoneJob job = pool.state.jobs().findActive(jobs.getLast());
      if (job != null && job.hasStay() && worker.isReady()) {
        keys.add(ZoneJobs.stateKey(job));
        bytes += job.stateBytes();
      }
    }
    long batchBytes = bytes;
    batches++;
    deferred.batchedJobs += jobs.size();
    deferred.batchedBytes += batchBytes;
    reads.before(
        keys,
        () -> {
          batches--;
          deferred.batchedJobs -= jobs.size();
          deferred.batchedBytes -= batchBytes;
          start.accept(jobs);
          // If none could start, the rest wait for the worker's next inventory.
          deferred.mayStart = !deferred.jobs.containsAll(jobs);
        });
  }
}
