package custody.core.sink;

import java.util.List;
import java.util.function.ToLongFunction;

/** The range of a majority of clocks that agree. Both ends are 0 if there is no such majority. */
record Agreement(long lowestMs, long highestMs) {
  /** Finds the earliest such majority. A time of 0 is unknown, and does not count. */
  static <T> Agreement among(
      List<T> clocks, ToLongFunction<T> timeMs, int majority, long withinMs) {
    long[] times = clocks.stream().mapToLong(timeMs).filter(it -> it > 0).sorted().toArray();
    for (int first = 0, last = majority - 1; last < times.length; first++, last++) {
      if (times[last] - times[first] <= withinMs) {
        return new Agreement(times[first], times[last]);
      }
    }
    return new Agreement(0, 0);
  }

  boolean exists() {
    return highestMs > 0;
  }
}
