package custody.core.term;

import com.google.protobuf.ByteString;
import custody.core.zone.Job;
import custody.core.zone.Jobs;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Times one unconfirmed record at a time, which costs a move next to nothing. Whatever keeps the
 * sink from taking a zone's records soon holds up the one that is timed.
 */
final class ConfirmationWatch {
  private final LongSupplier clock;
  private @Nullable Job job;
  private ByteString hash = ByteString.EMPTY;
  private long sinceMs;

  ConfirmationWatch(Jobs jobs, LongSupplier clock) {
    this.clock = clock;
    jobs.activeJobs().forEach(this::onChanged);
  }

  void onChanged(Job changed) {
    if (!isWaiting() && !changed.unconfirmed().isEmpty()) {
      job = changed;
      hash = changed.unconfirmed().getFirst().hash();
      sinceMs = clock.getAsLong();
    }
  }

  long waitedMs() {
    return isWaiting() ? clock.getAsLong() - sinceMs : 0;
  }

  private boolean isWaiting() {
    return job != null
        && !job.unconfirmed().isEmpty()
        && job.unconfirmed().getFirst().hash().equals(hash);
  }
}
