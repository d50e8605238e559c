package custody.core.term;

import com.google.protobuf.ByteString;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneJobs;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.function.LongSupplier;

/** Times the records that the sink has yet to confirm. */
final class ConfirmationWatch {
  private static final int LEAST_SWEPT = 1024;

  private record Wait(ZoneJob job, ByteString hash, long sinceMs) {
    boolean isOver() {
      return job.unconfirmed().isEmpty() || !job.unconfirmed().getFirst().hash().equals(hash);
    }
  }

  private final LongSupplier clock;

  /** Oldest first. Those that are over stay behind one that is not, until the next sweep. */
  private final Queue<Wait> waits = new ArrayDeque<>();

  private int sweepAt = LEAST_SWEPT;

  ConfirmationWatch(ZoneJobs jobs, LongSupplier clock) {
    this.clock = clock;
    jobs.activeJobs().forEach(this::onChanged);
  }

  void onChanged(ZoneJob job) {
    dropThoseOver();
    if (!job.unconfirmed().isEmpty()) {
      waits.add(new Wait(job, job.unconfirmed().getFirst().hash(), clock.getAsLong()));
    }
    if (waits.size() >= sweepAt) {
      var seen = new HashSet<ZoneJob>();
      for (int left = waits.size(); left > 0; left--) {
        Wait wait = waits.remove();
        if (!wait.isOver() && seen.add(wait.job())) {
          waits.add(wait);
        }
      }
      sweepAt = Math.max(LEAST_SWEPT, 4 * waits.size());
    }
  }

  long waitedMs() {
    dropThoseOver();
    return waits.isEmpty() ? 0 : clock.getAsLong() - waits.element().sinceMs();
  }

  private void dropThoseOver() {
    while (!waits.isEmpty() && waits.element().isOver()) {
      waits.remove();
    }
  }
}
