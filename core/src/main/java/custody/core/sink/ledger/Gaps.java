package custody.core.sink.ledger;

import java.util.HashMap;
import java.util.Map;

/**
 * Runs of ids in which no job involves one zone, so that a search for that zone's jobs can skip
 * them. Each standby of an absent zone repeats that search, and would otherwise read every row.
 * Only the thread that reads rows aside uses it.
 */
public final class Gaps {
  /** Skipping fewer would cost more than reading them. */
  public static final int ROWS = JobTable.SLICE_JOBS;

  private final Map<String, String> ends = new HashMap<>();

  /** Notes that no job after the first id, up to and with the second, involves the zone. */
  public void add(String after, String through) {
    ends.put(after, through);
  }

  /** The id after which a search that has come this far must go on. */
  public String skip(String id) {
    String end = id;
    for (String next = ends.get(end); next != null; next = ends.get(end)) {
      end = next;
    }
    return end;
  }
}
