package custody.api;

/**
 * The two parts of a mark's position. The high bits count the shard's recoveries, so every mark of
 * a recovered shard is newer than any that its old replicas can give.
 */
public final class Marks {
  /** Enough for 2,000 entries a second for 270 years. */
  private static final int ENTRY_BITS = 44;

  private Marks() {}

  public static long position(int recovery, long entries) {
    return (long) recovery << ENTRY_BITS | entries;
  }

  /** How often the shard had been recovered when it gave the mark. */
  public static int recovery(Mark mark) {
    return (int) (mark.getPosition() >>> ENTRY_BITS);
  }

  /** How many entries lead up to the mark. */
  public static long entries(Mark mark) {
    return mark.getPosition() & ((1L << ENTRY_BITS) - 1);
  }

  /** Whether the reply is from replicas that were replaced by a recovery which this mark shows. */
  public static boolean isSuperseded(Reply reply, Mark held) {
    return reply.hasMark() && recovery(reply.getMark()) < recovery(held);
  }
}
