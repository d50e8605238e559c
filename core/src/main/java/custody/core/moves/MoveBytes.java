package custody.core.moves;

/** The bytes of some moves, by kind of traffic. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box a number for each job.
final class MoveBytes {
  private final long[] bytes = new long[Traffic.values().length];

  void add(Move move) {
    bytes[move.run().traffic.ordinal()] += move.bytes;
  }

  void remove(Move move) {
    bytes[move.run().traffic.ordinal()] -= move.bytes;
  }

  long of(Traffic traffic) {
    return bytes[traffic.ordinal()];
  }

  long total() {
    long total = 0;
    for (long each : bytes) {
      total += each;
    }
    return total;
  }
}
