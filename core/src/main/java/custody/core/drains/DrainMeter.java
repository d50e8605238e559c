package custody.core.drains;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import custody.api.DrainInfo;
import custody.api.DrainProgress;
import custody.api.DrainProgress.Limit;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;

/** Measures how fast a drain has gone in the last few seconds, and what has held it back. */
final class DrainMeter {
  private static final int SAMPLE_MS = 1000;
  private static final int SAMPLES = 10;

  /** The drain's counts at one time, and what it waited for from then until the next sample. */
  private record Sample(long timeMs, long jobs, long bytes, Multiset<Limit> limits) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** Call it at each tick, with what each destination's next job waits for. */
  void observe(DrainInfo drain, Iterable<Limit> limits, long nowMs) {
    if (drain.getState() != DrainInfo.State.RUNNING) {
      samples.clear();
      return;
    }
    if (samples.isEmpty() || nowMs - samples.getLast().timeMs() >= SAMPLE_MS) {
      samples.add(
          new Sample(
              nowMs, drain.getMoved(), drain.getMovedBytes(), EnumMultiset.create(Limit.class)));
    }
    if (samples.size() > SAMPLES) {
      samples.removeFirst();
    }
    limits.forEach(samples.getLast().limits()::add);
  }

  DrainInfo describe(DrainInfo drain, long nowMs) {
    if (samples.size() < 2 || drain.getState() != DrainInfo.State.RUNNING) {
      return drain;
    }
    Sample first = samples.getFirst();
    double seconds = (nowMs - first.timeMs()) / 1e3;
    double jobRate = (drain.getMoved() - first.jobs()) / seconds;
    double byteRate = (drain.getMovedBytes() - first.bytes()) / seconds;
    var progress =
        DrainProgress.newBuilder()
            .setJobsPerSecond(jobRate)
            .setBytesPerSecond((long) byteRate)
            .setLimit(commonestLimit());
    if (jobRate > 0) {
      // The biggest states go last, so the jobs that are left can understate the time.
      double byJobs = (drain.getTotal() - drain.getMoved()) / jobRate;
      double byBytes =
          byteRate == 0 ? 0 : (drain.getTotalBytes() - drain.getMovedBytes()) / byteRate;
      progress.setLeftMs(
          (long) (1e3 * (progress.getLimit() == Limit.PACE ? byJobs : Math.max(byJobs, byBytes))));
    }
    return drain.toBuilder().setProgress(progress).build();
  }

  private Limit commonestLimit() {
    Multiset<Limit> all = EnumMultiset.create(Limit.class);
    samples.forEach(sample -> all.addAll(sample.limits()));
    return all.elementSet().stream()
        .max(Comparator.comparingInt(all::count))
        .orElse(Limit.LIMIT_UNSPECIFIED);
  }
}
