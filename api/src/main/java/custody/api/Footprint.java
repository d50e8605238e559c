package custody.api;

/** How much of a worker's room a job takes. Workers and zones count it alike. */
public final class Footprint {
  /** What a job takes beside its state. */
  public static final int JOB_BYTES = 1 << 10;

  private static final int MIB = 1 << 20;

  private Footprint() {}

  /** Whether a job has outgrown what its zone has heard, or shrunk, by enough to report. */
  public static boolean differs(long heardBytes, long bytes) {
    // Less than the tenth of their room that workers keep from other zones.
    return Math.abs(bytes - heardBytes) > heardBytes / 16;
  }

  /** A collector keeps big arrays in whole regions, so those are rounded up. */
  public static long of(int stateBytes) {
    int unit = stateBytes <= MIB / 4 ? 1 : stateBytes <= MIB / 2 ? MIB / 2 : MIB;
    return JOB_BYTES + (long) Math.ceilDiv(stateBytes, unit) * unit;
  }
}
