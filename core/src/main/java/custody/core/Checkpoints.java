package custody.core;

import custody.api.Certificate;

/** Says which of a zone's checkpoints another site keeps, to show it back to the zone. */
public final class Checkpoints {
  private Checkpoints() {}

  /** A newer roster comes first, so that a thief of old keys cannot leave a huge one for ever. */
  public static boolean isLarger(Certificate one, Certificate other) {
    return one.getRosterVersion() == other.getRosterVersion()
        ? one.getSize() > other.getSize()
        : one.getRosterVersion() > other.getRosterVersion();
  }
}
