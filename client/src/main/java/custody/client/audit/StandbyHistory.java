package custody.client.audit;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import custody.api.DatedStandbyNote;
import custody.api.GetZoneRequest;
import custody.api.Request;
import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.lineage.Rosters;
import custody.lineage.StandbyNote;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which zones could have had a job's standby copy: those that its holders' notes named at the
 * time. It does not know the rules of that time, which may have kept the copy from any of them.
 */
public final class StandbyHistory {
  /** Copies outlast their use by no longer, unless the next holder or the sink is silent. */
  private static final Duration ERASED_WITHIN = Duration.ofMinutes(10);

  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A time during which a zone was a standby. */
  private record Period(String standby, Instant from, @Nullable Instant until) {}

  private final CustodyClient client;
  private final Rosters rootKeys;
  private final Map<String, List<Period>> periodsByHolder = new HashMap<>();
  private final Map<String, ZoneInfo> lackingNotes = new HashMap<>();
  private final Set<String> incomplete = new TreeSet<>();

  public StandbyHistory(CustodyClient client) {
    this.client = client;
    this.rootKeys = new Rosters(client.directory().federation());
  }

  /**
   * A visit with the outcome {@code STANDBY}, for each standby that the zone had during this one.
   */
  public List<Visit> during(Visit held) {
    if (held.outcome() == Visit.Outcome.OFFERED || held.outcome() == Visit.Outcome.REFUSED) {
      return List.of();
    }
    var visits = new ArrayList<Visit>();
    for (Period period :
        periodsByHolder.computeIfAbsent(held.zone(), zone -> periodsIn(notesOf(zone)))) {
      if (held.overlaps(period.from(), Objects.requireNonNullElse(period.until(), Instant.MAX))) {
        Instant from = Comparators.max(held.from(), period.from());
        Instant until =
            Stream.of(held.until(), period.until())
                .filter(Objects::nonNull)
                .min(Comparator.naturalOrder())
                .map(end -> end.plus(ERASED_WITHIN))
                .orElse(null);
        visits.add(
            new Visit(
                held.job(), period.standby(), from, until, Visit.Outcome.STANDBY, held.zone(), "", new Dates(from, until)));
      }
    }
    ZoneInfo lacking = lackingNotes.get(held.zone());
    if (lacking != null && Restores.mayHaveForgotten(lacking, held.from())) {
      incomplete.add(held.zone());
    }
    return visits;
  }

  /**
   * The zones, of those asked about so far, that have had notes which could not be read. Each is
   * silent, or was restored from a backup.
   */
  public Set<String> incompleteZones() {
    return Collections.unmodifiableSet(incomplete);
  }

  private List<Period> periodsIn(List<DatedStandbyNote> notes) {
    var periods = new ArrayList<Period>();
    var since = new TreeMap<String, Instant>();
    for (DatedStandbyNote dated : notes) {
      StandbyNote note = rootKeys.openStandbyNote(dated.getNote());
      Instant time = Instant.ofEpochMilli(dated.getTimeMs());
      Maps.filterKeys(since, standby -> !note.names(standby))
          .forEach((standby, from) -> periods.add(new Period(standby, from, time)));
      since.keySet().retainAll(note.standbys());
      note.standbys().forEach(standby -> since.putIfAbsent(standby, time));
    }
    since.forEach((standby, from) -> periods.add(new Period(standby, from, null)));
    return periods;
  }

  private List<DatedStandbyNote> notesOf(String zone) {
    var ask =
        Request.newBuilder().setGetZone(GetZoneRequest.newBuilder().setWithStandbyNotes(true));
    try {
      ZoneInfo info = CustodyClient.await(client.call(zone, ask.build(), PATIENCE)).getGetZone();
      if (info.getStandbyNotesCount() < info.getProtection().getHighestVersion()) {
        lackingNotes.put(zone, info);
      }
      return info.getStandbyNotesList();
    } catch (CustodyException _) {
      return newestAtSink(zone);
    }
  }

  /** It counts as having always been in force. */
  private List<DatedStandbyNote> newestAtSink(String zone) {
    String shard = client.directory().shards().sites().getFirst();
    for (String text :
        CustodyClient.await(client.sink().shard(shard).info()).getStandbyNotesList()) {
      StandbyNote note = StandbyNote.unchecked(text);
      if (note.zone().equals(zone)) {
        if (note.version() > 1) {
          incomplete.add(zone);
        }
        return List.of(DatedStandbyNote.newBuilder().setNote(text).build());
      }
    }
    return List.of();
  }
}
