package custody.lineage;

import custody.api.Certificate;
import custody.api.Cosignature;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.api.RetiredRoster;
import custody.api.Site;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** The rosters that a federation file vouches for, and how far. Thread-safe. */
public final class Rosters {
  private final Map<String, Site> zones = new HashMap<>();

  /** Holds only what root keys have signed, so it grows by one with each rotation. */
  private final Map<String, Roster> byNote = new ConcurrentHashMap<>();

  private final BiPredicate<Site, String> isRevoked;

  public Rosters(Federation federation) {
    this(federation, RevokedKeys::include);
  }

  public Rosters(Federation federation, BiPredicate<Site, String> isRevoked) {
    this.isRevoked = isRevoked;
    for (Site zone : federation.getZonesList()) {
      zones.put(zone.getName(), zone);
    }
  }

  /**
   * Reads a roster of any zone in the federation.
   *
   * @throws LineageException if that zone's root key did not sign it
   */
  public Roster open(String note) {
    return byNote.computeIfAbsent(note, _ -> Roster.open(note, this::rootKeyOf));
  }

  /** The same for a standby note. */
  public StandbyNote openStandbyNote(String note) {
    String zone = StandbyNote.unchecked(note).zone();
    String rootKey = rootKeyOf(zone);
    if (rootKey == null) {
      throw new UnknownZoneException(zone);
    }
    return StandbyNote.open(note, zone, rootKey);
  }

  /** Why the federation no longer takes this certificate's word for the record, or null. */
  public @Nullable String objection(Roster roster, Certificate certificate, CustodyRecord record) {
    Site zone = zoneOf(roster);
    for (Cosignature cosignature : certificate.getSignaturesList()) {
      if (isRevoked.test(zone, roster.keys().get(cosignature.getKeyIndex()))) {
        return "revoked key: %s certifies nothing; a new export has the zone's present keys"
            .formatted(roster.signerOf(cosignature).name());
      }
    }
    return objectionBesidesRevocation(roster, record);
  }

  /** The same, for a record that someone else vouches for, so that revoked keys will do. */
  public @Nullable String objectionBesidesRevocation(Roster roster, CustodyRecord record) {
    for (RetiredRoster retired : zoneOf(roster).getRetiredRostersList()) {
      if (roster.version() <= retired.getVersion() && record.getTimeMs() > retired.getTimeMs()) {
        return "retired keys: %s certifies nothing dated after %s"
            .formatted(roster, Instant.ofEpochMilli(retired.getTimeMs()));
      }
    }
    return null;
  }

  private Site zoneOf(Roster roster) {
    return zones.getOrDefault(roster.zone(), Site.getDefaultInstance());
  }

  private @Nullable String rootKeyOf(String name) {
    Site zone = zones.get(name);
    return zone == null ? null : zone.getRootKey();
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
