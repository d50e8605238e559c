package custody.lineage;

import custody.api.CustodyRecord;
import custody.api.RecordType;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The zones that may keep copies of a zone's jobs and take them over, as its root key signed them.
 */
public final class StandbyNote {
  public static final int MAX_STANDBYS = 64;

  /** No shorter silence causes a takeover. A cut of 60 s settles well within it. */
  public static final int LEAST_SILENCE_MS = 180_000;

  private static final Pattern TEXT =
      Pattern.compile(
          "custody-standbys/v1\nzone ([!-~]+)\nversion ([1-9][0-9]{0,17})\n"
              + "takeover-after-ms (0|[1-9][0-9]{0,17})\n((?:standby [!-~]+\n){0,"
              + MAX_STANDBYS
              + "})");

  private final String note;
  private final String zone;
  private final long version;
  private final long takeoverAfterMs;
  private final List<String> standbys;

  private StandbyNote(String note) {
    Matcher fields = TEXT.matcher(SignedNote.parse(note).text());
    if (!fields.matches()) {
      throw new LineageException(
          "a standby note must be custody-standbys/v1, a zone, a version from 1, a time and at most %d standbys"
              .formatted(MAX_STANDBYS));
    }
    this.note = note;
    zone = fields.group(1);
    version = Long.parseLong(fields.group(2));
    takeoverAfterMs = Long.parseLong(fields.group(3));
    standbys = fields.group(4).lines().map(line -> line.substring("standby ".length())).toList();
    if (standbys.contains(zone)) {
      throw new LineageException(zone + " cannot be its own standby");
    }
    if (Set.copyOf(standbys).size() < standbys.size()) {
      throw new LineageException("the standby note names one zone twice");
    }
  }

  /**
   * Reads a note of this zone.
   *
   * @throws LineageException if it is malformed, another zone's, or not signed by the root key
   */
  public static StandbyNote open(String note, String zone, String rootKey) {
    var opened = new StandbyNote(note);
    if (!opened.zone.equals(zone)) {
      throw new LineageException(
          "the standby note is of the zone " + opened.zone + ", not " + zone);
    }
    SignedNote.parse(note).requireOnlyRoot(rootKey, opened);
    return opened;
  }

  /** Reads what a note claims, and checks no signature. */
  public static StandbyNote unchecked(String note) {
    return new StandbyNote(note);
  }

  /**
   * The standbys that the zone's note names, if one of these is its note. It checks no signature.
   */
  public static List<String> standbysAmong(List<String> notes, String zone) {
    return notes.stream()
        .map(StandbyNote::new)
        .filter(it -> it.zone.equals(zone))
        .findFirst()
        .map(StandbyNote::standbys)
        .orElse(List.of());
  }

  /**
   * Writes and signs a note.
   *
   * @throws LineageException if {@link #open} would refuse it
   */
  public static StandbyNote issue(
      String zone, long version, List<String> standbys, long takeoverAfterMs, NoteSigner root) {
    var text = new StringBuilder("custody-standbys/v1\n");
    text.append("zone ").append(zone).append("\nversion ").append(version);
    text.append("\ntakeover-after-ms ").append(takeoverAfterMs).append('\n');
    standbys.forEach(standby -> text.append("standby ").append(standby).append('\n'));
    return open(root.signNote(text.toString()).toString(), zone, root.verifierKey());
  }

  /** The signed text. */
  public String note() {
    return note;
  }

  public String zone() {
    return zone;
  }

  public long version() {
    return version;
  }

  /** The silence after which the zone consents to a takeover, or 0 if that needs an order. */
  public long takeoverAfterMs() {
    return takeoverAfterMs;
  }

  /** Empty if the zone has withdrawn them all. */
  public List<String> standbys() {
    return standbys;
  }

  public boolean names(String standby) {
    return standbys.contains(standby);
  }

  /** Whether the record is a standby's Takeover. A sender takes its own job back with no note. */
  public static boolean isNeededBy(CustodyRecord record) {
    return record.getType() == RecordType.TAKEOVER && !record.getZone().equals(record.getPeer());
  }

  /** Whether the Takeover took a job from this note's zone, to one of its standbys. */
  public boolean permits(CustodyRecord takeover) {
    return zone.equals(takeover.getPeer()) && names(takeover.getZone());
  }

  @Override
  public String toString() {
    return "standby note " + version + " of " + zone;
  }
}
