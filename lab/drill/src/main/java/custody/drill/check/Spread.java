package custody.drill.check;

import java.util.stream.LongStream;

/** Percentiles of some durations, in milliseconds, by nearest rank. All are 0 if there are none. */
public record Spread(long count, double p50, double p99, double p999, double max) {
  public static Spread ofMicros(LongStream durationsUs) {
    long[] sorted = durationsUs.sorted().toArray();
    return new Spread(
        sorted.length, ms(sorted, 500), ms(sorted, 990), ms(sorted, 999), ms(sorted, 1000));
  }

  private static double ms(long[] sortedUs, long perMille) {
    return sortedUs.length == 0
        ? 0
        : sortedUs[(int) Math.ceilDiv(sortedUs.length * perMille, 1000) - 1] / 1000.0;
  }
}
