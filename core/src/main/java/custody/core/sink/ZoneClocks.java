package custody.core.sink;

import static custody.core.sink.Clocks.TOLERANCE_MS;

import custody.api.AdvanceRequest;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Host;
import custody.core.log.ZoneClock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * R12: the shard's count of the time as its zones have kept it, for when its own machines lose it.
 * A zone's leader counts on from what the shard last told it. A new leader has only its wall clock,
 * so the note gives that clock an origin too.
 *
 * <p>Every time here is a count, which is a date less the {@link Offset}.
 */
final class ZoneClocks {
  /** A zone probes twice a second. */
  private static final long KEEP_MS = 2000;

  /** An origin that is out by less is not worth a log entry. */
  private static final long PRECISION_MS = TOLERANCE_MS / 4;

  /** How long an origin must have seemed too low before it is raised. */
  private static final long RAISE_MS = 10_000;

  /** No clock says more, and sums of such times cannot overflow. */
  private static final long LATEST_MS = 1L << 50;

  private record Heard(String zone, long wallMs, long countMs, long atMs) {}

  private final SinkState state;
  private final Notebook notebook;
  private final Host host;
  private final Map<String, Heard> heard = new HashMap<>();
  private final Map<String, Long> higherSinceMs = new HashMap<>();

  ZoneClocks(SinkState state, Notebook notebook, Host host) {
    this.state = state;
    this.notebook = notebook;
    this.host = host;
  }

  /** Takes a probe that a zone sent itself. {@code nowMs} is 0 unless the shard knows the time. */
  void onProbe(AdvanceRequest probe, long nowMs) {
    long wallMs = Math.clamp(probe.getWallMs(), 0, LATEST_MS);
    long countMs = Math.clamp(probe.getCountMs(), 0, LATEST_MS);
    var zone = new Heard(probe.getZone(), wallMs, countMs, host.monotonicMs());
    heard.put(zone.zone(), zone);
    if (nowMs > 0 && wallMs > 0 && state.format().has(6)) {
      noteOrigin(zone, nowMs - wallMs);
    }
  }

  /** Too high an origin could confirm a wrong time. A probe that was only slow gives such a one. */
  private void noteOrigin(Heard zone, long originMs) {
    ZoneClock.Builder noted = noted(zone);
    if (noted == null) {
      notebook.edit().addZoneClocksBuilder().setZone(zone.zone()).setOriginMs(originMs);
      return;
    }
    long higherMs = originMs - noted.getOriginMs();
    if (higherMs <= PRECISION_MS) {
      higherSinceMs.remove(zone.zone());
    } else if (zone.atMs() - higherSinceMs.merge(zone.zone(), zone.atMs(), Math::min) < RAISE_MS) {
      return;
    }
    if (Math.abs(higherMs) > PRECISION_MS) {
      notebook.edit();
      noted.setOriginMs(originMs);
    }
  }

  /** The zones whose word counts. */
  List<String> zones() {
    return state.trust().sites().stream()
        .filter(site -> !site.getWrittenOff())
        .map(Site::getName)
        .filter(name -> !Shards.isSink(name) && !state.ledger().lostZones().contains(name))
        .sorted()
        .toList();
  }

  /**
   * The time by each answering zone that can tell, the earliest first.
   *
   * @param survivingMs the count of a machine of the shard that has run on, or 0
   */
  long[] timesMs(long survivingMs) {
    return answering().stream()
        .mapToLong(it -> timeMs(it, survivingMs))
        .filter(it -> it > 0)
        .sorted()
        .toArray();
  }

  private long timeMs(Heard zone, long survivingMs) {
    if (zone.countMs() > 0) {
      return zone.countMs() + ageMs(zone);
    }
    ZoneClock.Builder noted = noted(zone);
    if (noted != null && zone.wallMs() > 0) {
      return zone.wallMs() + ageMs(zone) + noted.getOriginMs();
    }
    if (survivingMs > 0 || zone.wallMs() == 0) {
      return survivingMs; // It has measured nothing that could overrule a count.
    }
    // The shard's date may have been behind this clock by any amount, so it proves no long outage.
    long timeMs = zone.wallMs() + ageMs(zone) - notebook.note.getHighestOffsetMs();
    return timeMs - notebook.note.getElapsedMs() > Timekeeper.BELIEVED_MS ? 0 : timeMs;
  }

  private List<Heard> answering() {
    return zones().stream()
        .map(heard::get)
        .filter(it -> it != null && ageMs(it) <= KEEP_MS)
        .toList();
  }

  private long ageMs(Heard zone) {
    return host.monotonicMs() - zone.atMs();
  }

  private ZoneClock.@Nullable Builder noted(Heard zone) {
    return notebook.note.getZoneClocksBuilderList().stream()
        .filter(it -> it.getZone().equals(zone.zone()))
        .findFirst()
        .orElse(null);
  }
}
