package custody.drill.check;

import java.util.function.LongToDoubleFunction;
import java.util.stream.LongStream;

/** Percentiles of some durations, in milliseconds, by nearest rank. All are 0 if there are none. */
public record Spread(long count, double p50, double p99, double p999, double max) {
  public static Spread ofMicros(LongStream durationsUs) {
    long[] sorted = durationsUs.sorted().toArray();
    return ofRanks(sorted.length, rank -> sorted[(int) rank - 1] / 1000.0);
  }

  /** The shortest duration has rank 1. */
  static Spread ofRanks(long count, LongToDoubleFunction msAtRank) {
    LongToDoubleFunction ms =
        perMille -> count == 0 ? 0 : msAtRank.applyAsDouble(Math.ceilDiv(count * perMille, 1000));
    return new Spread(
        count,
        ms.applyAsDouble(500),
        ms.applyAsDouble(990),
        ms.applyAsDouble(999),
        ms.applyAsDouble(1000));
  }
}
