package custody.core.leader;

import custody.core.KnownSites;
import custody.core.peers.Neighbours;
import custody.core.term.Term;
import custody.core.zone.ZoneJob;
import custody.lineage.Roster;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * R17: tells each peer once this zone has brought the sink its copies of what that peer's old keys
 * signed. The zone takes no more of those once it has logged the new roster.
 */
final class PeersRotations {
  private final Term term;
  private final Neighbours neighbours;
  private Map<String, Long> versions = Map.of();
  private int revision = -1;
  private @Nullable CatchUp catchUp;

  PeersRotations(Term term, Neighbours neighbours) {
    this.term = term;
    this.neighbours = neighbours;
  }

  /** The shard has seen all of the job's records, and cannot take them. */
  void onBehind(ZoneJob job) {
    if (catchUp != null) {
      catchUp.giveUp(job);
    }
  }

  void tick() {
    KnownSites trust = term.state().trust();
    if (revision != trust.revision()) {
      revision = trust.revision();
      Map<String, Long> logged = rotatedPeers();
      if (!logged.equals(versions)) {
        versions = logged;
        catchUp = new CatchUp(term, List.of(), _ -> true);
      }
    }
    if (catchUp != null && catchUp.isDone()) {
      catchUp = null;
      versions.forEach((zone, version) -> neighbours.get(zone).reportCaughtUpTo(version));
    }
  }

  /** The version of each peer's roster, unless that is its first. */
  private Map<String, Long> rotatedPeers() {
    var logged = new TreeMap<String, Long>();
    for (String zone : term.state().otherZones()) {
      Roster roster = term.state().trust().roster(zone);
      if (roster != null && roster.version() > 1) {
        logged.put(zone, roster.version());
      }
    }
    return logged;
  }
}
