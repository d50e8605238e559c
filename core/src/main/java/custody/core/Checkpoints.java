package custody.core;

import custody.api.Certificate;

/** Says which of a zone's checkpoints another site keeps, to show it back to the zone. */
public final class Checkpoints {
  private Checkpoints() {}

  /** Whether a site of this format keeps it. A restored zone's would condemn its true disks. */
  public static boolean isProof(Certificate checkpoint, Format keepers) {
    return keepers.has(Feature.ORIGINAL_DISKS)
        ? !checkpoint.getByRestoredZone()
        : keepers.has(Feature.RESTORE_CHECK);
  }

  /** A newer roster comes first, so that a thief of old keys cannot leave a huge one for ever. */
  public static boolean isLarger(Certificate one, Certificate other) {
    return one.getRosterVersion() == other.getRosterVersion()
        ? one.getSize() > other.getSize()
        : one.getRosterVersion() > other.getRosterVersion();
  }
}
