package custody.lineage;

import custody.api.CustodyRecord;
import custody.api.RecordType;

/**
 * How a lineage says that its job is paused. A Reassign states the change in its labels, so
 * verifiers and zones that know nothing of pauses still accept it. Every other record inherits.
 */
public final class Pauses {
  private static final String PAUSED = "paused=true";
  private static final String RESUMED = "paused=false";

  private Pauses() {}

  /** The labels of a Reassign that pauses or resumes its job. */
  public static String change(boolean paused) {
    return paused ? PAUSED : RESUMED;
  }

  public static boolean isPausedAfter(CustodyRecord record, boolean wasPaused) {
    if (record.getType() != RecordType.REASSIGN) {
      return wasPaused;
    }
    return record.getLabels().equals(PAUSED) || (wasPaused && !record.getLabels().equals(RESUMED));
  }
}
