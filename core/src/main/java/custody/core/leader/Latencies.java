package custody.core.leader;

import java.util.Arrays;

/** The last thousand handoff times. */
final class Latencies {
  private final long[] recentMs = new long[1000];
  private long count;

  void add(long ms) {
    recentMs[(int) (count++ % recentMs.length)] = ms;
  }

  double percentile(int percent) {
    long[] sorted = Arrays.stream(recentMs).limit(count).sorted().toArray();
    return sorted.length == 0 ? 0 : (double) sorted[(sorted.length - 1) * percent / 100];
  }
}
