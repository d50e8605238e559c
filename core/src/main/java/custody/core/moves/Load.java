package custody.core.moves;

import java.util.Arrays;

/** The bytes of some moves, by kind of traffic. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box a number for each job.
final class Load {
  private final long[] bytes = new long[Traffic.values().length];

  void add(Move move) {
    bytes[move.run().traffic.ordinal()] += move.bytes;
  }

  void remove(Move move) {
    bytes[move.run().traffic.ordinal()] -= move.bytes;
  }

<<<<<<< HEAD
  /** Whether that kind has less than its share of a limit. */
  boolean isBelow(long limit, Traffic traffic) {
    return of(traffic) < limit * traffic.share();
  }

  long of(Traffic traffic) {
    return bytes[traffic.ordinal()];
  }

  boolean has(Traffic traffic) {
    return bytes[traffic.ordinal()] > 0;
=======
  long of(Traffic traffic) {
    return bytes[traffic.ordinal()];
>>>>>>> d0b71365 (Keep the unreleased work on takeovers, recovery and speed)
  }

  long total() {
    return Arrays.stream(bytes).sum();
  }
}
