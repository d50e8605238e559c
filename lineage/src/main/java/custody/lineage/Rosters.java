package custody.lineage;

import custody.api.Federation;
import custody.api.Site;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Opens rosters against a federation's root keys, checking each note once. Thread-safe. */
public final class Rosters {
  private final Map<String, String> rootKeys = new HashMap<>();

  /** Holds only what root keys have signed, so it grows by one with each rotation. */
  private final Map<String, Roster> byNote = new ConcurrentHashMap<>();

  public Rosters(Federation federation) {
    for (Site zone : federation.getZonesList()) {
      rootKeys.put(zone.getName(), zone.getRootKey());
    }
  }

  /**
   * Reads a roster of any zone in the federation.
   *
   * @throws LineageException if that zone's root key did not sign it
   */
  public Roster open(String note) {
    return byNote.computeIfAbsent(note, _ -> Roster.open(note, rootKeys::get));
  }

  /**
   * The roster that a certificate names, out of those that came with it.
   *
   * @throws LineageException if it is not among them
   */
  public static Roster find(Collection<Roster> rosters, String zone, long version) {
    for (Roster roster : rosters) {
      if (roster.version() == version && roster.zone().equals(zone)) {
        return roster;
      }
    }
    throw new LineageException("roster " + version + " of " + zone + " is missing");
  }
}
