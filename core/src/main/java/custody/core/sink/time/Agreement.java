package custody.core.sink.time;

import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The time by clocks of which a majority agrees. Both values are 0 if there is no such majority.
 *
 * @param reachedMs the latest time that a majority has reached. If all were read, no minority can
 *     move it outside the others' range
 * @param highestMs the highest of the earliest majority that agrees
 */
record Agreement(long reachedMs, long highestMs) {
  /** A time of 0 is unknown, and does not count. */
  static <T> Agreement among(
      List<T> clocks, ToLongFunction<T> timeMs, int majority, long withinMs) {
    long[] times = clocks.stream().mapToLong(timeMs).filter(it -> it > 0).sorted().toArray();
    for (int first = 0, last = majority - 1; last < times.length; first++, last++) {
      if (times[last] - times[first] <= withinMs) {
        return new Agreement(times[times.length - majority], times[last]);
      }
    }
    return new Agreement(0, 0);
  }

  boolean exists() {
    return highestMs > 0;
  }
}
