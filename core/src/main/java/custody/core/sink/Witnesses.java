package custody.core.sink;

import com.google.protobuf.ByteString;
import custody.api.AdvanceRequest;
import custody.api.Federation;
import custody.api.Request;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Host;
import custody.core.Refused;
import custody.core.Trust;
import custody.core.log.Awaited;
import custody.core.sink.Calendar.Reading;
import custody.lineage.Hashes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * R14: holds payments back after a cold start, which a restore looks like from inside, until those
 * who could expose one have shown their marks. A start is cold unless a majority of the replicas'
 * processes have run on this history. {@code lab/models/witnesses.cc} has the rules.
 */
final class Witnesses {
  /** For so long a silent zone holds up every payment, and after that only its own workers'. */
  static final long GRACE_MS = 10_000;

  /** How long the clocks of a minority are awaited, which might show that the start is not cold. */
  private static final long STRAGGLER_MS = 300;

  private static final int MOST_NAMED = 8;

  private final Notebook notebook;
  private final Ledger ledger;
  private final Trust trust;
  private final Federation federation;
  private final Host host;
  private final long inquiry;
  private boolean named;
  private boolean feeds;
  private boolean comparedDatabase;
  private boolean forgetsDatabase;
  private @Nullable Long sinceMs;

  Witnesses(
      Notebook notebook, SinkState state, Federation federation, Host host, ByteString secret) {
    this.notebook = notebook;
    this.ledger = state.ledger();
    this.trust = state.trust();
    this.federation = federation;
    this.host = host;
    this.inquiry = Hashes.sha256(secret).asReadOnlyByteBuffer().getLong() | 1;
  }

  /** Whether this leader knows whom it awaits, if anyone. */
  boolean areNamed() {
    return named;
  }

  /** Call it once a majority's clocks have been read, until they {@link #areNamed}. */
  void name(Collection<Reading> readings, int replicas) {
    if (sinceMs == null) {
      sinceMs = host.monotonicMs();
    }
    long known = readings.stream().filter(it -> notebook.process(it.process()) != null).count();
    boolean upgrading =
        !notebook.isOpen()
            && readings.stream().anyMatch(it -> it.isOfOldBuild() || it.besideOldBuild());
    boolean founding = !notebook.isOpen() && ledger.totals().getJobs() == 0;
    if (known > replicas / 2 || upgrading || founding) {
      named = true;
    } else if (readings.size() == replicas || host.monotonicMs() - sinceMs >= STRAGGLER_MS) {
      named = true;
      List<String> zones =
          Stream.concat(trust.sites().stream(), federation.getZonesList().stream())
              .map(Site::getName)
              .filter(name -> !Shards.isSink(name))
              .distinct()
              .sorted()
              .toList();
      // The backup may be older than the database.
      boolean hasDatabase =
          needsDatabase() || feeds || readings.stream().anyMatch(Reading::hasDatabase);
      notebook
          .edit()
          .setAwaited(
              Awaited.newBuilder()
                  .addAllZones(zones)
                  .addAllSenders(zones)
                  .setDatabase(hasDatabase));
    }
  }

  void onFeeding() {
    feeds = true;
  }

  /** The database has shown its mark, and the shard has it. */
  void onDatabaseCompared() {
    comparedDatabase = true;
  }

  void forgetDatabase() {
    forgetsDatabase = true;
  }

  /** Whether the shard has a database that this leader does not feed. */
  boolean lacksDatabase() {
    return needsDatabase() && !feeds && !forgetsDatabase;
  }

  private boolean needsDatabase() {
    return notebook.note.getHasDatabase() || awaited().getDatabase();
  }

  /**
   * Takes a probe from the zone itself, whose marks have passed. Returns the inquiry that the zone
   * has yet to answer, or 0. A zone of 0.3.0 knows of none, and has no more than its mark to show.
   */
  long onProbe(AdvanceRequest probe) {
    if (!named || !awaited().getZonesList().contains(probe.getZone())) {
      return 0;
    }
    if (probe.hasTestimony() && probe.getTestimony() != inquiry) {
      return inquiry;
    }
    excuse(probe.getZone());
    return 0;
  }

  /**
   * The same through a relay, which may lie. So the zone's jobs may leave it, but not pay there.
   */
  long onRelayedProbe(AdvanceRequest probe) {
    if (!named || !awaited().getZonesList().contains(probe.getZone())) {
      return 0;
    }
    if (probe.getTestimony() == inquiry) {
      letJobsLeave(probe.getZone());
    }
    return inquiry;
  }

  void letJobsLeave(String zone) {
    List<String> senders = awaited().getSendersList();
    if (senders.contains(zone)) {
      notebook.edit().getAwaitedBuilder().clearSenders().addAllSenders(without(senders, zone));
    }
  }

  /**
   * Whether a reply to the zone or its worker may have a mark, and so may confirm anything. A mark
   * that a restored shard gave could be higher than the one that would expose it, and replace it.
   * The zone may be relaying the request for another, which then gets the mark too.
   */
  boolean mayGiveMark(String zone, Request request) {
    return named
        && !awaited().getZonesList().contains(zone)
        && !awaited().getSendersList().contains(request.getAdvance().getZone());
  }

  /** An id that the shard lacks may be that of a job which a silent zone has made, and paid. */
  boolean takesNewJobs() {
    return named && awaited().getSendersCount() == 0;
  }

  /** Why the zone's workers cannot be paid yet, or null if they can. */
  @Nullable Refused obstacle(String zone) {
    return named && !holdsUpAll() && !awaited().getZonesList().contains(zone) ? null : refusal();
  }

  Refused refusal() {
    return Refused.unavailable("the sink " + describe());
  }

  /** For the operator, worded to follow "the sink", or empty. */
  String describe() {
    List<String> zones = awaited().getZonesList();
    var who = new ArrayList<>(zones.subList(0, Math.min(zones.size(), MOST_NAMED)));
    if (zones.size() > MOST_NAMED) {
      who.add(zones.size() - MOST_NAMED + " more");
    }
    if (awaited().getDatabase()) {
      who.addFirst("its database");
    }
    return who.isEmpty()
        ? ""
        : "has restarted, and %spays %s until it has heard that it lost nothing from %s"
            .formatted(
                takesNewJobs() ? "" : "takes no new job and ",
                holdsUpAll() ? "nothing" : "no job of these zones",
                String.join(", ", who));
  }

  void flush() {
    if (!named) {
      return;
    }
    if ((comparedDatabase || forgetsDatabase)
        && (awaited().getDatabase() || notebook.note.getHasDatabase() != comparedDatabase)) {
      notebook.edit().setHasDatabase(comparedDatabase).getAwaitedBuilder().clearDatabase();
    }
    if (awaited().getZonesCount() > 0) {
      trust.writtenOff().forEach(this::excuse);
      if (!awaited().getGraceOver()
          && sinceMs != null
          && host.monotonicMs() - sinceMs >= GRACE_MS) {
        notebook.edit().getAwaitedBuilder().setGraceOver(true);
      }
    }
  }

  boolean awaitsDatabase() {
    return awaited().getDatabase();
  }

  private boolean holdsUpAll() {
    return awaited().getDatabase() || (awaited().getZonesCount() > 0 && !awaited().getGraceOver());
  }

  private void excuse(String zone) {
    List<String> zones = awaited().getZonesList();
    if (zones.contains(zone)) {
      notebook.edit().getAwaitedBuilder().clearZones().addAllZones(without(zones, zone));
      letJobsLeave(zone);
    }
  }

  private static List<String> without(List<String> zones, String zone) {
    return zones.stream().filter(other -> !other.equals(zone)).toList();
  }

  private Awaited awaited() {
    return notebook.note.getAwaited();
  }
}
