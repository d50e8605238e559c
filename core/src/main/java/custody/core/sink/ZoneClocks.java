package custody.core.sink;

import static custody.core.sink.Clocks.TOLERANCE_MS;

import custody.api.AdvanceRequest;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Host;
import custody.core.log.ZoneClock;
import java.util.Comparator;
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

  /** How far a zone's machines may differ, and so delay steps, before the shard rather waits. */
  private static final long SKEW_MS = 10_000;

  private static final int MOST_NAMED = 3;

  /**
   * The time by the shard's own clocks.
   *
   * @param isCounted whether one of its machines has run on, and counted to it
   * @param isByWallClocks whether its wall clocks say so
   */
  record Claim(long timeMs, boolean isCounted, boolean isByWallClocks) {}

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

  /** Whether more than half of all the zones are answering. */
  boolean haveMostAnswered() {
    return 2 * answering().size() > zones().size();
  }

  /**
   * The time that more than half of the answering zones have reached, or 0. Half of them will do if
   * they have counted, and only wall clocks say otherwise.
   */
  long reachedMs(Claim claim) {
    List<Heard> voters =
        answering().stream()
            .filter(it -> it.wallMs() > 0 || claim.isCounted())
            .sorted(Comparator.comparingLong(it -> voteMs(it, claim)))
            .toList();
    if (voters.isEmpty()) {
      return 0;
    }
    List<Heard> later = voters.subList(voters.size() / 2, voters.size());
    boolean haveCounted =
        voters.stream().allMatch(it -> later.contains(it) ? hasKeptStep(it) : it.countMs() == 0);
    long byMostMs = voteMs(voters.get((voters.size() - 1) / 2), claim);
    return haveCounted
        ? Math.clamp(claim.timeMs(), byMostMs, Math.max(byMostMs, timeMs(later.getFirst())))
        : byMostMs;
  }

  /** A wall clock may be the wrong one, so it can withhold its consent, and not set the time. */
  private long voteMs(Heard zone, Claim claim) {
    long timeMs = timeMs(zone);
    if (zone.countMs() > 0) {
      return timeMs;
    }
    boolean isMeasured = zone.wallMs() > 0 && noted(zone) != null;
    if (claim.isCounted() && (claim.isByWallClocks() || !isMeasured)) {
      return claim.timeMs();
    }
    // The shard's date may have been behind an unmeasured clock by any amount.
    boolean isTooLong =
        !isMeasured && timeMs - notebook.note.getElapsedMs() > Timekeeper.BELIEVED_MS;
    return isTooLong || timeMs < claim.timeMs() - SKEW_MS ? 0 : timeMs;
  }

  private long timeMs(Heard zone) {
    return zone.countMs() > 0 ? zone.countMs() + ageMs(zone) : byWallClockMs(zone);
  }

  /** Whether it has a count, and its wall clock bears that out. */
  private boolean hasKeptStep(Heard zone) {
    return zone.countMs() > 0 && Math.abs(timeMs(zone) - byWallClockMs(zone)) <= SKEW_MS;
  }

  private long byWallClockMs(Heard zone) {
    ZoneClock.Builder noted = noted(zone);
    long originMs = noted == null ? -notebook.note.getHighestOffsetMs() : noted.getOriginMs();
    return zone.wallMs() + ageMs(zone) + originMs;
  }

  /** For the operator: what the zones that are furthest behind say. */
  String describe() {
    List<String> said =
        answering().stream()
            .sorted(Comparator.comparingLong(this::timeMs))
            .limit(MOST_NAMED)
            .map(this::describe)
            .toList();
    return said.isEmpty() ? "no zone answers" : String.join("; ", said);
  }

  private String describe(Heard zone) {
    return zone.wallMs() == 0
        ? zone.zone() + " runs an earlier release, which cannot tell the time"
        : "by the %s of %s, %d s have passed"
            .formatted(
                zone.countMs() > 0 ? "count" : "wall clock",
                zone.zone(),
                (timeMs(zone) - notebook.note.getElapsedMs()) / 1000);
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
