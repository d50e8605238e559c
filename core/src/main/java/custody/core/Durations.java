package custody.core;

import custody.api.Histogram;
import java.util.Arrays;

/** Counts durations into buckets, for metrics. */
public final class Durations {
  private final long[] boundsMs;
  private final long[] counts;
  private long sumMs;

  /** Takes the buckets' upper bounds, in rising order. */
  public Durations(long... boundsMs) {
    this.boundsMs = boundsMs.clone();
    this.counts = new long[boundsMs.length + 1];
  }

  public void add(long ms) {
    int found = Arrays.binarySearch(boundsMs, ms);
    counts[found < 0 ? -found - 1 : found]++;
    sumMs += ms;
  }

  public Histogram.Builder describe() {
    var histogram = Histogram.newBuilder().setSumMs(sumMs);
    Arrays.stream(boundsMs).forEach(histogram::addBoundsMs);
    Arrays.stream(counts).forEach(histogram::addCounts);
    return histogram;
  }
}
