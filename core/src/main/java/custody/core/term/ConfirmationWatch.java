package custody.core.term;

import com.google.protobuf.ByteString;
import custody.core.rows.JobRow;
import custody.core.zone.Jobs;
import java.util.function.LongSupplier;

/**
 * Times one unconfirmed record at a time, which costs a move next to nothing. Whatever keeps the
 * sink from taking a zone's records soon holds up the one that is timed.
 */
final class ConfirmationWatch {
  private final Jobs jobs;
  private final LongSupplier clock;
  private String job = "";
  private ByteString hash = ByteString.EMPTY;
  private long sinceMs;

  ConfirmationWatch(Jobs jobs, LongSupplier clock) {
    this.jobs = jobs;
    this.clock = clock;
    jobs.unconfirmed().keySet().stream().limit(1).forEach(this::onChanged);
  }

  void onChanged(String changed) {
    if (!isWaiting()) {
      JobRow row = jobs.get(changed);
      if (row.getUnconfirmedCount() > 0) {
        job = changed;
        hash = row.getUnconfirmed(0).getHash();
        sinceMs = clock.getAsLong();
      }
    }
  }

  long waitedMs() {
    return isWaiting() ? clock.getAsLong() - sinceMs : 0;
  }

  private boolean isWaiting() {
    if (!job.isEmpty()) {
      JobRow row = jobs.get(job);
      if (row.getUnconfirmedCount() == 0 || !row.getUnconfirmed(0).getHash().equals(hash)) {
        job = "";
      }
    }
    return !job.isEmpty();
  }
}
