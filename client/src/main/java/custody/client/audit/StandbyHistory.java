package custody.client.audit;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import custody.api.DatedStandbyNote;
import custody.api.GetZoneRequest;
import custody.api.Limits;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.ZoneInfo;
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
  /** Copies outlast their use by no longer, unless some site is silent. */
  private static final Duration ERASED_WITHIN = Duration.ofMinutes(10);

  /** A time during which a zone was a standby. */
  private record Period(String standby, Instant from, @Nullable Instant until) {
    /** When it may have had a copy of a job that its zone held at these dates. */
    Dates ofCopyDuring(Dates held, boolean couldErase) {
      return new Dates(
          Comparators.max(held.earliest(), from),
          Stream.of(held.latest(), until)
              .filter(Objects::nonNull)
              .min(Comparator.naturalOrder())
              .filter(_ -> couldErase)
              .map(end -> end.plus(ERASED_WITHIN))
              .orElse(null));
    }
  }

  private final Inquiry inquiry;
  private final Map<String, List<Period>> periodsByHolder = new HashMap<>();
  private final Set<String> incomplete = new TreeSet<>();

  StandbyHistory(Inquiry inquiry) {
    this.inquiry = inquiry;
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
        boolean couldErase = !isDown(period.standby());
        Dates signed = period.ofCopyDuring(new Dates(held.from(), held.until()), couldErase);
        visits.add(
            new Visit(
                held.job(),
                period.standby(),
                signed.earliest(),
                signed.latest(),
                Visit.Outcome.STANDBY,
                held.zone(),
                "",
                period.ofCopyDuring(held.dates(), couldErase)));
      }
    }
    return visits;
  }

  /** Nothing says since when, so it may still have any copy that it ever had. */
  private boolean isDown(String standby) {
    return !inquiry.isWrittenOff(standby)
        && inquiry.infoOfZone(standby).equals(ZoneInfo.getDefaultInstance());
  }

  /**
   * The zones, of those asked about so far, that have had notes which could not be read. Each is
   * silent. A zone that may have forgotten some is no witness to the visit itself, as {@link
   * Lineage#visits} says.
   */
  public Set<String> incompleteZones() {
    return Collections.unmodifiableSet(incomplete);
  }

  private List<Period> periodsIn(List<DatedStandbyNote> notes) {
    var periods = new ArrayList<Period>();
    var since = new TreeMap<String, Instant>();
    for (DatedStandbyNote dated : notes) {
      StandbyNote note = inquiry.rosters().openStandbyNote(dated.getNote());
      // Where the zone's clock and the sink's disagree, either may be the right one.
      long ownMs = dated.getTimeMs();
      long sinkMs = dated.getSinkTimeMs();
      long otherMs =
          sinkMs != 0 && Math.abs(sinkMs - ownMs) > Limits.DATES_AGREE_MS ? sinkMs : ownMs;
      Instant earliest = Instant.ofEpochMilli(Math.min(ownMs, otherMs));
      Instant latest = Instant.ofEpochMilli(Math.max(ownMs, otherMs));
      Maps.filterKeys(since, standby -> !note.names(standby))
          .forEach((standby, from) -> periods.add(new Period(standby, from, latest)));
      since.keySet().retainAll(note.standbys());
      note.standbys().forEach(standby -> since.putIfAbsent(standby, earliest));
    }
    since.forEach((standby, from) -> periods.add(new Period(standby, from, null)));
    return periods;
  }

  private List<DatedStandbyNote> notesOf(String zone) {
    // The sink may know that the zone is lost, which spares a wait.
    String shard = inquiry.shards().sites().getFirst();
    SinkInfo sink = inquiry.infoOf(shard);
    var ask = GetZoneRequest.newBuilder().setWithStandbyNotes(true);
    Reply reply = inquiry.ask(zone, Request.newBuilder().setGetZone(ask));
    if (reply == null) {
      inquiry.requireReachable(shard);
      return newestAt(sink, zone);
    }
    return reply.getGetZone().getStandbyNotesList();
  }

  /** It counts as having always been in force. */
  private List<DatedStandbyNote> newestAt(SinkInfo sink, String zone) {
    for (String text : sink.getStandbyNotesList()) {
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
