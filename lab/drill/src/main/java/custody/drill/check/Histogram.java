package custody.drill.check;

import java.util.Arrays;

/**
 * Counts durations of whole milliseconds, exactly. Its size follows the longest of them, and not
 * their number, since a run may have billions of overdue steps. Thread-safe.
 */
final class Histogram {
  private long[] counts = new long[0];
  private long total;

  /** A negative duration counts as 0. */
  synchronized void add(long ms) {
    int index = Math.toIntExact(Math.max(0, ms));
    if (index >= counts.length) {
      counts = Arrays.copyOf(counts, Math.max(index + 1, 2 * counts.length));
    }
    counts[index]++;
    total++;
  }

  synchronized Spread spread() {
    return Spread.ofRanks(total, this::atRank);
  }

  private double atRank(long rank) {
    int ms = 0;
    for (long seen = counts[0]; seen < rank; ) {
      seen += counts[++ms];
    }
    return ms;
  }
}
