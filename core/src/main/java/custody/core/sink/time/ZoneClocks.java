package custody.core.sink.time;

import static custody.core.sink.time.Clocks.TOLERANCE_MS;
import static java.util.Objects.requireNonNull;

import custody.api.AdvanceRequest;
import custody.api.Shards;
import custody.api.Site;
import custody.core.Feature;
import custody.core.Host;
import custody.core.log.ZoneClock;
import custody.core.sink.ShardMetadata;
import custody.core.sink.SinkState;
import custody.core.sink.ledger.Payments;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * R12: the shard's count of the time as its zones have kept it, for when its own machines lose it.
 * A zone's leader counts on from what the shard last told it. A new leader has only its wall clock,
 * so the note gives that clock an origin too.
 *
 * <p>Before format 6 a new leader does not know what its zones were told. So a leader notes the
 * time whenever its count may have fallen behind, and only a count from the newest note confirms a
 * time.
 *
 * <p>A zone that is ahead of the shard is a sign that the count fell behind, as when a hypervisor
 * stops the shard's machines. That much is taken off every zone's time, until the zone shows that
 * it has the present count. So one zone's word counts only against zones that are out of touch.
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

  /** The time by the shard's own clocks, and the date by its wall clocks. */
  record Claim(long timeMs, long wallMs) {}

  private record Heard(
      String zone, long wallMs, long countMs, long roundTripMs, long notedMs, long atMs) {}

  /** A zone's count, or else its wall clock. */
  private record Clock(String zone, boolean isCount) {}

  private final SinkState state;
  private final ShardMetadata metadata;
  private final Host host;
  private final Map<String, Heard> heard = new HashMap<>();
  private final Map<String, Long> higherSinceMs = new HashMap<>();

  /** By the leader's monotonic clock, from when a zone's probes are newer than any loss of time. */
  private final Map<String, Long> freshFromMs = new HashMap<>();

  /** When each clock was first seen ahead of the shard, if no other zone's has been since. */
  private final Map<Clock, Long> aloneAheadSinceMs = new HashMap<>();

  private final long ledSinceMs;

  /** Whether time may have been lost since it was last noted, as before this leader began. */
  private boolean owesNote = true;

  ZoneClocks(SinkState state, ShardMetadata metadata, Host host) {
    this.state = state;
    this.metadata = metadata;
    this.host = host;
    this.ledSinceMs = host.monotonicMs();
  }

  /** Takes a probe that a zone sent itself. {@code nowMs} is 0 unless the shard knows the time. */
  void onProbe(AdvanceRequest probe, long nowMs) {
    long wallMs = Math.clamp(probe.getWallMs(), 0, LATEST_MS);
    long countMs = Math.clamp(probe.getCountMs(), 0, LATEST_MS);
    long roundTripMs = Math.clamp(probe.getRoundTripMs(), 0, TOLERANCE_MS);
    var zone =
        new Heard(
            probe.getZone(), wallMs, countMs, roundTripMs, probe.getNotedMs(), host.monotonicMs());
    if (wasOvertaken(zone)) {
      return;
    }
    heard.put(zone.zone(), zone);
    if (nowMs > 0 && hasTime(zone)) {
      noteIfAhead(zone, nowMs);
    }
    boolean isTold = countMs <= nowMs + PRECISION_MS;
    if (nowMs > 0 && wallMs > 0 && (isTold || noted(zone) != null)) {
      noteOrigin(zone, nowMs - wallMs);
      boolean isFresh = zone.atMs() >= freshFromMs.getOrDefault(zone.zone(), ledSinceMs);
      if (untoldMs(zone) > 0 && isFresh && isTold) {
        metadata.edit();
        requireNonNull(noted(zone)).clearUntoldMs();
      }
    }
  }

  /** Whether both of its clocks read less than in a probe that has only just come. */
  private boolean wasOvertaken(Heard probe) {
    Heard last = heard.get(probe.zone());
    if (last == null || ageMs(last) > KEEP_MS || probe.wallMs() >= last.wallMs()) {
      return false;
    }
    // A wall clock that is alone, and further behind, has been set. It can only withhold consent.
    return last.countMs() == 0
        ? probe.countMs() == 0 && last.wallMs() - probe.wallMs() <= SKEW_MS
        : probe.countMs() < last.countMs();
  }

  /** A clock that alone has been ahead may lie, so it holds nothing more against zones in touch. */
  private void noteIfAhead(Heard witness, long nowMs) {
    long aheadMs = timeMs(witness) - nowMs;
    if (aheadMs + untoldMs(witness) <= PRECISION_MS) {
      return;
    }
    aloneAheadSinceMs.keySet().removeIf(it -> !it.zone().equals(witness.zone()));
    if (aheadMs <= PRECISION_MS) {
      return; // It is noted already.
    }
    var clock = new Clock(witness.zone(), witness.countMs() > 0);
    long sinceMs = aloneAheadSinceMs.computeIfAbsent(clock, _ -> witness.atMs());
    for (ZoneClock.Builder noted : metadata.note.getZoneClocksBuilderList()) {
      Heard zone = heard.get(noted.getZone());
      boolean isInTouch =
          zone != null && zone.atMs() >= sinceMs + TOLERANCE_MS && ageMs(zone) <= KEEP_MS;
      // The witness's own wall clock gets a new origin instead.
      if (witness.equals(zone) ? clock.isCount() : !isInTouch) {
        addUntold(noted, aheadMs);
      }
    }
    if (sinceMs == witness.atMs()) {
      owesNote = true;
      onCounted(nowMs);
    }
  }

  /** The shard may have gone on without this much time. Zones count it until they are told. */
  void onMayHaveLost(long ms) {
    owesNote |= ms > 0;
    metadata.note.getZoneClocksBuilderList().forEach(zone -> addUntold(zone, ms));
  }

  /** The shard goes on from this time after an outage, and may have left that much of it out. */
  void onRecount(long nowMs, long leftOutMs) {
    owesNote = true;
    onMayHaveLost(leftOutMs);
    for (Heard zone : answering()) {
      addUntold(noted(zone), timeMs(zone) - nowMs);
    }
  }

  /** Most of the shard's machines have counted to this time. */
  void onCounted(long nowMs) {
    if (owesNote && !state.format().has(Feature.CLOCK_NOTES)) {
      metadata.edit().setElapsedMs(Math.max(nowMs, metadata.note.getElapsedMs() + 1));
    }
    owesNote = false;
  }

  private void addUntold(ZoneClock.@Nullable Builder zone, long ms) {
    if (zone != null && ms > 0) {
      freshFromMs.put(zone.getZone(), host.monotonicMs() + TOLERANCE_MS);
      metadata.edit();
      zone.setUntoldMs(Math.min(zone.getUntoldMs() + ms, LATEST_MS));
    }
  }

  private long untoldMs(Heard zone) {
    ZoneClock.Builder noted = noted(zone);
    return noted == null ? 0 : noted.getUntoldMs();
  }

  /** Too high an origin could confirm a wrong time. A probe that was only slow gives such a one. */
  private void noteOrigin(Heard zone, long originMs) {
    ZoneClock.Builder noted = noted(zone);
    if (noted == null) {
      metadata.edit().addZoneClocksBuilder().setZone(zone.zone()).setOriginMs(originMs);
      return;
    }
    long higherMs = originMs - noted.getOriginMs();
    if (higherMs <= PRECISION_MS) {
      higherSinceMs.remove(zone.zone());
    } else if (zone.atMs() - higherSinceMs.merge(zone.zone(), zone.atMs(), Math::min) < RAISE_MS) {
      return;
    }
    if (Math.abs(higherMs) > PRECISION_MS) {
      metadata.edit();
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

  /** Whether every zone answers, and none can tell the time. */
  boolean canNoneTell() {
    return answering().stream().filter(it -> !canTell(it)).count() == zones().size();
  }

  boolean canAnyTell() {
    return answering().stream().anyMatch(this::canTell);
  }

  private boolean canTell(Heard zone) {
    boolean citesNote =
        !state.format().has(Feature.CLOCK_NOTES) && zone.notedMs() == metadata.note.getElapsedMs();
    return hasTime(zone) && (noted(zone) != null || citesNote);
  }

  private boolean hasTime(Heard zone) {
    return zone.countMs() > 0 || isMeasured(zone);
  }

  /** The shard's date may have been behind an unmeasured wall clock by any amount. */
  private boolean isMeasured(Heard zone) {
    return zone.wallMs() > 0 && noted(zone) != null;
  }

  /**
   * The time that more than half of the zones that tell it have reached, or 0. If exactly half bear
   * out much more of the claim, either half may be the wrong one, so it is 0 too. A count from an
   * earlier note may be ahead, so it can only lower the result.
   */
  long reachedMs(Claim claim) {
    return Math.min(reachedMs(claim, this::canTell), reachedMs(claim, this::hasTime));
  }

  private long reachedMs(Claim claim, Predicate<Heard> votes) {
    long[] votesMs =
        answering().stream().filter(votes).mapToLong(it -> voteMs(it, claim)).sorted().toArray();
    if (votesMs.length == 0) {
      boolean isShort = Math.abs(claim.timeMs() - stoppedMs()) <= Timekeeper.BELIEVED_MS;
      return isShort && !answering().isEmpty() ? stoppedMs() : 0;
    }
    long byMostMs = votesMs[(votesMs.length - 1) / 2];
    long byHalfMs = Math.min(votesMs[votesMs.length / 2], claim.timeMs());
    return byHalfMs - byMostMs > SKEW_MS ? 0 : byMostMs;
  }

  /** A time that the shard had reached as it stopped. A payment may be dated ahead of the count. */
  private long stoppedMs() {
    Payments payments = state.ledger().payments();
    long notedMs = metadata.note.getElapsedMs();
    if (payments.last() == payments.freed()) {
      return notedMs;
    }
    long paidMs =
        payments.timeOf(payments.last()) - metadata.note.getHighestOffsetMs() - 2 * TOLERANCE_MS;
    return paidMs > notedMs + Timekeeper.NOTE_EVERY_MS ? notedMs : Math.max(notedMs, paidMs);
  }

  /** No single clock sets the time, so a count stands alone only if another clock bears it out. */
  private long voteMs(Heard zone, Claim claim) {
    if (zone.countMs() == 0) {
      return voteByWallClockMs(zone, claim);
    }
    long countMs = timeMs(zone);
    boolean isBorneOut =
        agree(countMs, byWallClockMs(zone))
            || agree(countMs, claim.timeMs())
            || doesAnotherSay(countMs, zone);
    // The count stood still on its way to the zone and back.
    long arrivedMs = countMs + zone.roundTripMs();
    return isBorneOut ? arrivedMs : Math.min(arrivedMs, voteByWallClockMs(zone, claim));
  }

  /** A wall clock may be the wrong one, so it can withhold its consent, and not set the time. */
  private long voteByWallClockMs(Heard zone, Claim claim) {
    long timeMs = byWallClockMs(zone);
    long earlierMs = Math.min(claim.timeMs(), claim.wallMs() - metadata.note.getOffsetMs());
    long behindMs = claim.wallMs() - zone.wallMs() - ageMs(zone);
    if (!isMeasured(zone) || timeMs < earlierMs - SKEW_MS) {
      return 0;
    } else if (timeMs < claim.timeMs() - SKEW_MS) {
      return Math.min(timeMs, earlierMs);
    } else if (Math.abs(behindMs) <= SKEW_MS) {
      // If it has gained, it was slow before, and confirms no later date than it now shows.
      boolean hasGained = timeMs > claim.timeMs() + TOLERANCE_MS;
      return Math.min(timeMs, claim.timeMs() - (hasGained ? Math.max(0, behindMs) : 0));
    }
    boolean isBorneOut = timeMs <= claim.timeMs() + SKEW_MS || doesAnotherSay(timeMs, zone);
    return isBorneOut ? timeMs : 0;
  }

  private boolean doesAnotherSay(long timeMs, Heard zone) {
    return answering().stream().anyMatch(it -> !it.equals(zone) && agree(timeMs(it), timeMs));
  }

  private static boolean agree(long oneMs, long otherMs) {
    return Math.abs(oneMs - otherMs) <= TOLERANCE_MS;
  }

  private long timeMs(Heard zone) {
    return zone.countMs() > 0 ? zone.countMs() + ageMs(zone) - untoldMs(zone) : byWallClockMs(zone);
  }

  private long byWallClockMs(Heard zone) {
    ZoneClock.Builder noted = noted(zone);
    long originMs = noted == null ? -metadata.note.getHighestOffsetMs() : noted.getOriginMs();
    return zone.wallMs() + ageMs(zone) + originMs - untoldMs(zone);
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
    if (zone.wallMs() == 0) {
      return zone.zone() + " runs an earlier release, which cannot tell the time";
    }
    long untoldMs = untoldMs(zone);
    String doubted =
        ", of which %d s are not counted, since it missed a change of the shard's clocks"
            .formatted(untoldMs / 1000);
    return "by the %s of %s, %d s have passed%s"
        .formatted(
            zone.countMs() > 0 ? "count" : "wall clock",
            zone.zone(),
            (timeMs(zone) + untoldMs - metadata.note.getElapsedMs()) / 1000,
            untoldMs < 1000 ? "" : doubted);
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
    return metadata.note.getZoneClocksBuilderList().stream()
        .filter(it -> it.getZone().equals(zone.zone()))
        .findFirst()
        .orElse(null);
  }
}
