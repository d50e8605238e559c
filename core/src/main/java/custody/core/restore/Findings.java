package custody.core.restore;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;

/** What one {@link RepairRound} has found. */
final class Findings {
  /** The jobs to look at again. */
  final Set<String> unsettled = new LinkedHashSet<>();

  /** The zones at the other ends of their moves. */
  final Set<String> awaitedZones = new TreeSet<>();

  boolean hasRepaired;

  /** Whether the shard may have gone past the zone's head of a job, which is not yet repaired. */
  boolean hasStaleJob;
}
