package custody.core;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import custody.api.Certificate;
import custody.api.Federation;
import custody.api.GetSitesReply;
import custody.api.GetSitesRequest;
import custody.api.Head;
import custody.api.Limits;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Shards;
import custody.api.Site;
import custody.core.rows.TrustRow;
import custody.lineage.Descriptions;
import custody.lineage.LineageException;
import custody.lineage.OpenBundle;
import custody.lineage.RevokedKeys;
import custody.lineage.Roster;
import custody.lineage.StandbyNote;
import custody.lineage.Succession;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sites that a replicated state knows, and the roster by which it judges each one's records.
 */
public final class KnownSites {
  /** Every site's description goes into one reply, which no site may make too big to read. */
  private static final int MAX_SITE_BYTES = 64 << 10;

  private static final int NEWS_BYTES = 256 << 10;

  private final Map<String, Site> sites = new ConcurrentSkipListMap<>();
  private final Map<String, Roster> rosters = new ConcurrentHashMap<>();
  private final Map<String, StandbyNote> standbyNotes = new ConcurrentHashMap<>();
  private final Map<String, Integer> writeOffNumbers = new HashMap<>();

  /** What each written-off zone's root key last signed. Only those who verify exports use it. */
  private final Map<String, Site> lastSigned = new ConcurrentSkipListMap<>();

  private final Consumer<TrustRow> save;
  private int revision;

  public KnownSites(List<TrustRow> rows, Consumer<TrustRow> save) {
    this.save = save;
    for (TrustRow row : rows) {
      Site site = row.getSite();
      put(site, row.getWriteOffNumber());
      if (row.hasLastSigned()) {
        lastSigned.put(site.getName(), row.getLastSigned());
      }
      if (!row.getStandbyNote().isEmpty()) {
        standbyNotes.put(site.getName(), openStandbyNote(site.getName(), row.getStandbyNote()));
      }
      if (!row.getRoster().isEmpty()) {
        rosters.put(
            site.getName(), Roster.open(row.getRoster(), site.getName(), site.getRootKey()));
      }
    }
  }

  public Collection<Site> sites() {
    return sites.values();
  }

  /** Changes whenever this object learns something. */
  public int revision() {
    return revision;
  }

  public @Nullable Site site(String name) {
    return sites.get(name);
  }

  public boolean isZone(String name) {
    return sites.containsKey(name) && !Shards.isSink(name);
  }

  public @Nullable Roster roster(String zone) {
    return rosters.get(zone);
  }

  /** Adds the versions that it goes by. Any thread may call this. */
  public void describe(ReplicaInfo.Builder info) {
    sites.forEach((name, site) -> info.putSiteVersions(name, site.getVersion()));
    rosters.forEach((zone, roster) -> info.putRosterVersions(zone, roster.version()));
  }

  /** The descriptions that are newer than these versions, as many as fit in a small message. */
  public List<Site> newerThan(Map<String, Long> versions) {
    if (versions.isEmpty()) {
      return List.of();
    }
    var newer = new ArrayList<Site>();
    int bytes = 0;
    for (Site site : sites.values()) {
      if (bytes < NEWS_BYTES
          && !site.getWrittenOff()
          && site.getVersion() > versions.getOrDefault(site.getName(), Long.MAX_VALUE)) {
        newer.add(site);
        bytes += site.getSerializedSize();
      }
    }
    return newer;
  }

  public Reply.Builder answer(GetSitesRequest request) {
    Inputs.atMost("the request", request.getVersionsCount(), Limits.PAGE_ITEMS, "sites");
    var reply = GetSitesReply.newBuilder().addAllSites(newerThan(request.getVersionsMap()));
    // The version of a write-off does not show what its holder lacks.
    lastSigned.values().stream()
        .filter(it -> request.containsVersions(it.getName()))
        .filter(it -> it.getRevokedKeysCount() + it.getRetiredRostersCount() > 0)
        .forEach(reply::addSites);
    return Reply.newBuilder().setGetSites(reply);
  }

  /** Whether a description that some peer passed on may be logged. */
  public boolean isSupersededBy(Site site) {
    Site known = sites.get(site.getName());
    return known != null
        && site.getSerializedSize() <= MAX_SITE_BYTES
        && Descriptions.supersedes(site, known);
  }

  /** The file's sites that are news. A file writes nobody off, and takes nothing back. */
  public List<Site> newsIn(Federation federation) {
    return Shards.sitesIn(federation).stream()
        .filter(site -> {
          Site known = sites.get(site.getName());
          return !site.getWrittenOff()
              && (known == null
                  || (known.getVersion() < site.getVersion()
                      && !Descriptions.revives(known, site)));
        })
        .toList();
  }

  /**
   * Throws {@link Refused} unless a caller may give this description. Callers are held to more than
   * the log is, which also has what federation files said, and what releases before signatures did.
   */
  public void checkOffered(Site site) {
    Site known = sites.get(site.getName());
    if (site.equals(known) || (site.getWrittenOff() && isWrittenOff(site.getName()))) {
      return;
    }
    Inputs.atMost("the site", site.getSerializedSize(), MAX_SITE_BYTES, "bytes");
    if (site.getWrittenOff()) {
      throw Refused.denied(
          "a description cannot write off %1$s; the sink's operator runs `custody federation write-off %1$s`"
              .formatted(Inputs.name("a site's name", site.getName())));
    }
    if (known != null && Descriptions.isSignedByLost(site, known)) {
      return;
    }
    check(site);
    requireSigned(site);
    if (known != null && Descriptions.revives(known, site)) {
      throw Refused.notNow(
          "this description of %s frees a key or a replica's number that is never used again; start from the newest site.json"
              .formatted(site.getName()));
    }
    if (known != null && known.getRootKey().isEmpty()) {
      throw Refused.notNow(
          "the first root key of %s is taken only from the replicas' federation file"
              .formatted(site.getName()));
    }
  }

  /** Throws {@link Refused} unless the description is the known one or may replace it. */
  private void check(Site site) {
    Inputs.name("a site's name", site.getName());
    Site known = sites.get(site.getName());
    if (known == null && Shards.isSink(site.getName())) {
      checkShard(site.getName());
    }
    if (known == null || known.equals(site)) {
      return;
    }
    if (!Descriptions.keepsRoot(known, site)) {
      throw Refused.notNow(
          site.getName() + " is known by another root key; give a new zone a new name");
    }
    if (known.getWrittenOff()) {
      throw Refused.notNow(site.getName() + " is written off; give a new zone a new name");
    }
    if (known.getVersion() >= site.getVersion()) {
      throw Refused.notNow(
          "version %d of %s is already known; send a higher one"
              .formatted(known.getVersion(), site.getName()));
    }
    if (Descriptions.isSigned(known)) {
      requireSigned(site);
    }
  }

  private static void requireSigned(Site site) {
    if (!Descriptions.isSigned(site)) {
      throw Refused.denied(
          "this description of %1$s is not signed by its root key; run `custody keys sign %1$s` where that is kept"
              .formatted(site.getName()));
    }
  }

  /** With another number of shards, jobs would have new homes that know nothing of them. */
  private void checkShard(String name) {
    Shards shards;
    try {
      shards =
          Shards.including(sites.keySet().stream().filter(Shards::isSink).findAny().orElse(name));
    } catch (IllegalArgumentException e) {
      throw Refused.invalid(String.valueOf(e.getMessage()));
    }
    if (!shards.sites().contains(name)) {
      throw Refused.notNow(
          "this federation was founded with %s, so there can be no %s".formatted(shards, name));
    }
  }

  /**
   * Takes a description, or a write-off. Once a site's has been signed, every later one must be.
   */
  public void learn(Site site) {
    Site known = sites.get(site.getName());
    if (site.getWrittenOff() && known != null && Descriptions.isSigned(known)) {
      take(Descriptions.writtenOff(known));
    } else {
      check(site);
      take(site);
    }
  }

  /** The same, but a written-off zone can still revoke its keys, if the format has that. */
  public void learn(Site site, Format format) {
    Site known = sites.get(site.getName());
    if (known == null || !format.has(Feature.LOST_ZONES_KEYS)) {
      learn(site);
    } else if (Descriptions.isSignedByLost(site, known)) {
      Site before = lastSigned.getOrDefault(site.getName(), known);
      if (Descriptions.revives(before, site)) {
        throw Refused.notNow(
            "this description of %s frees a key that is revoked; start from the newest site.json"
                .formatted(site.getName()));
      }
      lastSigned.put(site.getName(), site);
      save(known);
    } else {
      if (site.getWrittenOff() && Descriptions.isSigned(known)) {
        lastSigned.put(site.getName(), known);
      }
      learn(site);
    }
  }

  private void take(Site site) {
    put(site, writeOffNumbers.size() + 1);
    save(site);
  }

  public boolean hasWrittenOff() {
    return !writeOffNumbers.isEmpty();
  }

  public boolean isWrittenOff(String zone) {
    return writeOffNumbers.containsKey(zone);
  }

  /** Whether a written-off zone has a part in the job, which may since have been made anew. */
  public boolean isStranded(Head head) {
    return hasWrittenOff() && Succession.involves(head, writeOffNumbers.keySet());
  }

  /** Earliest first. */
  public List<String> writtenOff() {
    return writeOffNumbers.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().thenComparing(Map.Entry::getKey))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Takes a roster that the zone's root key signed, if it is newer, and says whether it was. */
  public boolean learn(String zone, String note) {
    Site site = known(zone);
    Roster known = rosters.get(zone);
    if (known != null && known.note().equals(note)) {
      return false;
    }
    Roster roster;
    try {
      roster = Roster.open(note, zone, site.getRootKey());
    } catch (LineageException e) {
      throw Refused.invalid("the roster of " + zone + " is not valid: " + e.getMessage());
    }
    if (known != null && known.version() >= roster.version()) {
      return false;
    }
    rosters.put(zone, roster);
    save(site);
    return true;
  }

  /** Whether the zone's root key signed this roster, and it is newer than the known one. */
  public boolean isNewer(String zone, String note) {
    Site site = sites.get(zone);
    Roster known = rosters.get(zone);
    if (site == null || known == null || note.isEmpty() || note.equals(known.note())) {
      return false;
    }
    try {
      return Roster.open(note, zone, site.getRootKey()).version() > known.version();
    } catch (LineageException _) {
      return false;
    }
  }

  /** The zone's newest standby note, if it has one. */
  public @Nullable StandbyNote standbyNote(String zone) {
    return standbyNotes.get(zone);
  }

  /** The signed text of each such note, in order of zone. */
  public List<String> standbyNotes() {
    return new TreeMap<>(standbyNotes).values().stream().map(StandbyNote::note).toList();
  }

  /** The version of the zone's newest note, or 0. */
  public long standbyNoteVersion(String zone) {
    StandbyNote note = standbyNotes.get(zone);
    return note == null ? 0 : note.version();
  }

  /** The zones that that note names. */
  public List<String> standbysOf(String zone) {
    StandbyNote note = standbyNotes.get(zone);
    return note == null ? List.of() : note.standbys();
  }

  public boolean isStandby(String holder, String zone) {
    return standbysOf(holder).contains(zone);
  }

  /** Throws {@link Refused} unless the zone's root key signed the note. */
  public StandbyNote openStandbyNote(String zone, String note) {
    try {
      return StandbyNote.open(note, zone, known(zone).getRootKey());
    } catch (LineageException e) {
      throw Refused.invalid("the standby note of " + zone + " is not valid: " + e.getMessage());
    }
  }

  /** Takes a note from {@link #openStandbyNote} if it is newer, and says whether it was. */
  @CanIgnoreReturnValue
  public boolean learn(StandbyNote note) {
    if (note.version() <= standbyNoteVersion(note.zone())) {
      return false;
    }
    standbyNotes.put(note.zone(), note);
    save(known(note.zone()));
    return true;
  }

  private Site known(String zone) {
    Site site = sites.get(zone);
    if (site == null) {
      throw Refused.notFound("zone " + zone + " is unknown here; add it to the federation");
    }
    return site;
  }

  /** Whether a quorum of the zone's newest roster signed it, so a retired key certifies nothing. */
  public boolean certifies(Certificate certificate) {
    Roster roster = rosters.get(certificate.getZone());
    if (roster == null) {
      return false;
    }
    try {
      roster.check(certificate);
      return true;
    } catch (LineageException _) {
      return false;
    }
  }

  /**
   * Whether a quorum of this roster signed it, the zone's root key signed the roster, and no
   * signer's key is revoked.
   */
  public boolean certifiesUnder(String roster, Certificate certificate) {
    Site site = sites.get(certificate.getZone());
    if (site == null) {
      return false;
    }
    try {
      Roster signers = Roster.open(roster, site.getName(), site.getRootKey());
      signers.check(certificate);
      return certificate.getSignaturesList().stream()
          .noneMatch(it -> RevokedKeys.include(site, signers.keys().get(it.getKeyIndex())));
    } catch (LineageException _) {
      return false;
    }
  }

  /**
   * Does the slow part of {@link #certifies} beforehand, since a roster remembers what it has
   * checked. Any thread may call this.
   */
  public void checkAhead(OpenBundle bundle) {
    var _ = certifies(bundle.bundle().getCertificate());
  }

  private void put(Site site, int writeOffNumber) {
    sites.put(site.getName(), site);
    if (site.getWrittenOff()) {
      writeOffNumbers.putIfAbsent(site.getName(), writeOffNumber);
    }
  }

  private void save(Site site) {
    revision++;
    Roster roster = rosters.get(site.getName());
    StandbyNote standbys = standbyNotes.get(site.getName());
    var row = TrustRow.newBuilder();
    Optional.ofNullable(lastSigned.get(site.getName())).ifPresent(row::setLastSigned);
    save.accept(
        row.setSite(site)
            .setRoster(roster == null ? "" : roster.note())
            .setStandbyNote(standbys == null ? "" : standbys.note())
            .setWriteOffNumber(writeOffNumbers.getOrDefault(site.getName(), 0))
            .build());
  }
}
