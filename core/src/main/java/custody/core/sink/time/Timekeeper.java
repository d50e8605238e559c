package custody.core.sink.time;

import static custody.core.sink.time.Clocks.TOLERANCE_MS;

import com.google.common.primitives.Longs;
import custody.api.AcceptClocksRequest.OverdueSteps;
import custody.core.Adjustments;
import custody.core.Feature;
import custody.core.Format;
import custody.core.Refused;
import custody.core.log.ClockAdjustments;
import custody.core.log.ShardNote;
import custody.core.sink.ShardMetadata;
import custody.core.sink.time.ClockRounds.Reading;
import custody.core.sink.time.ZoneClocks.Claim;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * R12: the rule for wrong clocks. The shard counts time on its machines' monotonic clocks, which
 * nobody can set. If most of those lose count, only as much time has passed as its own clocks and
 * its zones both say. Its date follows the wall clocks within an hour of that count. Beyond an hour
 * it waits until they come back, or until an operator accepts them.
 *
 * <p>The note gives each monotonic clock an origin. The clock's reading, its origin and the shard's
 * {@link Offset} add up to the date.
 */
final class Timekeeper {
  /** More than a reboot takes, and less than a reboot with a clock in the wrong time zone. */
  static final long BELIEVED_MS = 3_600_000;

  /** How long it waits for silent replicas and zones, or for NTP, if they could settle a doubt. */
  static final long PATIENCE_MS = 10_000;

  static final long NOTE_EVERY_MS = 60_000;

  private static final long NOTED_SLEW_MS = 100;

  /** The most that a clock gains between two notes. */
  private static final long DRIFT_MS = NOTE_EVERY_MS / Adjustments.DRIFT_PARTS;

  /** The wall clocks' date, and the date by the shard's own count. */
  private record Jump(long wallMs, long countedMs) {
    long aheadMs() {
      return wallMs - countedMs;
    }
  }

  /**
   * Readings that were all taken in the last {@code tookMs}.
   *
   * @param wallMs the date by their wall clocks, or 0 if those disagree
   */
  private record Round(List<Reading> readings, long tookMs, long wallMs, boolean isComplete) {
    /** Even right clocks differ by the time between their readings. */
    long slackMs() {
      return TOLERANCE_MS + tookMs;
    }
  }

  private final ShardMetadata metadata;
  private final ClockRounds rounds;
  private final ZoneClocks zones;
  private final Supplier<Format> format;
  private final UncountedTime uncounted = new UncountedTime();

  /** By process, how far its wall clock was ahead of the count. */
  private final Map<Long, Long> wallGapsMs = new HashMap<>();

  /** A jump that the date has not followed. */
  private @Nullable Jump doubt;

  /** Set while the shard does not know the date, with the round that last showed that. */
  private @Nullable Outage outage;

  private Round outageRound = new Round(List.of(), 0, 0, false);

  /** When this outage was first seen, by the leader's monotonic clock. */
  private long lostSinceMs;

  /** Since when zones have told the time in it. */
  private long toldSinceMs;

  Timekeeper(
      ShardMetadata metadata, ClockRounds rounds, ZoneClocks zones, Supplier<Format> format) {
    this.metadata = metadata;
    this.rounds = rounds;
    this.zones = zones;
    this.format = format;
  }

  long offsetMs() {
    return metadata.note.getOffsetMs();
  }

  long uncountedMs() {
    return uncounted.totalMs();
  }

  /** The most by which a due time that was once given out can be later than it now is. */
  long setBackMs() {
    return SetBack.ms(metadata.note);
  }

  /**
   * The date by one replica, or 0 if the shard has lost count or that clock has no origin yet. If
   * its two clocks have kept step, either may be the exact one, so this is the earlier.
   */
  long dateMs(Reading reading) {
    return byBothClocks(reading, Math::min);
  }

  /** The later of the two, for a schedule's beginning. */
  long anchorMs(Reading reading) {
    return byBothClocks(reading, Math::max);
  }

  private long byBothClocks(Reading reading, LongBinaryOperator choice) {
    long countedMs = outage == null ? countedMs(reading) : 0;
    return countedMs > 0 && hasKeptStep(reading)
        ? choice.applyAsLong(reading.wallMs(), countedMs)
        : countedMs;
  }

  private boolean hasKeptStep(Reading reading) {
    return Math.abs(reading.wallMs() - countedMs(reading)) <= TOLERANCE_MS;
  }

  /** The date by one replica's monotonic clock alone, or 0. */
  long countedMs(Reading reading) {
    return hasSlept(reading) ? 0 : awakeMs(reading);
  }

  /** Whether its kernel has seen a suspension since its clock got its origin. */
  private boolean hasSlept(Reading reading) {
    ShardNote.Process.Builder process = metadata.process(reading.process());
    return process != null
        && process.hasAdjustments()
        && reading.adjustments() != null
        && Adjustments.wasSuspended(process.getAdjustments(), reading.adjustments());
  }

  /** The date by one replica's monotonic clock if no time passed while it slept, or 0. */
  private long awakeMs(Reading reading) {
    ShardNote.Process.Builder process = metadata.process(reading.process());
    if (process == null || !process.hasOriginMs()) {
      return 0;
    }
    long countedMs = reading.monotonicMs() + process.getOriginMs() + offsetMs();
    return reading.adjustments() != null && process.hasAdjustments()
        ? countedMs - Adjustments.gainedMs(process.getAdjustments(), reading.adjustments())
        : countedMs;
  }

  /** Compares the clocks that were read in this round or later. Any change is in the note. */
  void compare(long number) {
    List<Reading> readings =
        rounds.since(number).stream().filter(it -> metadata.process(it.process()) != null).toList();
    long tookMs = rounds.ageMs(number);
    if (tookMs > TOLERANCE_MS) {
      return; // An origin that is taken from another machine's clock is behind by the whole round.
    }
    Agreement walls =
        Agreement.among(readings, Reading::wallMs, rounds.majority(), TOLERANCE_MS + tookMs);
    var round = new Round(readings, tookMs, walls.reachedMs(), isComplete(number));
    Agreement now = Agreement.among(readings, this::countedMs, rounds.majority(), round.slackMs());
    long leftOutMs = 0;
    if (!now.exists() && (outage == null || round.isComplete())) {
      Agreement recounted = walls.exists() ? recount(round) : withoutSleep(round);
      now = round.isComplete() || metadata.note.getElapsedMs() == 0 ? recounted : now;
      if (now.exists() && outage != null) {
        leftOutMs = outage.leftOutMs(now.reachedMs());
        uncounted.onRecount(outage, zones.canAnyTell(), now.reachedMs());
        zones.onRecount(now.reachedMs() - offsetMs(), leftOutMs);
      }
    }
    if (now.exists()) {
      zones.onMayHaveLost(takeLeapMs(round, now.reachedMs()) - leftOutMs);
      outage = null;
      noteOrigins(round, now);
      followWallClocks(round, now.reachedMs());
    }
  }

  /**
   * Whether every replica that answers in time has been heard. The last may have the best clock.
   */
  private boolean isComplete(long round) {
    return rounds.since(0).stream()
        .allMatch(it -> it.round() >= round || it.heardMs() - it.askedMs() > TOLERANCE_MS);
  }

  /** If a machine has slept, the date that most have reached even so. It errs only behind. */
  private Agreement withoutSleep(Round round) {
    long reachedMs =
        round.readings().stream().anyMatch(this::hasSlept)
            ? Agreement.among(round.readings(), this::awakeMs, rounds.majority(), Long.MAX_VALUE)
                .reachedMs()
            : 0;
    return reachedMs < notedMs() ? new Agreement(0, 0) : new Agreement(reachedMs, reachedMs);
  }

  /** Most machines were suspended or rebooted, so the shard cannot tell the date by itself. */
  private Agreement recount(Round round) {
    if (metadata.note.getElapsedMs() == 0) {
      return new Agreement(round.wallMs(), round.wallMs() + TOLERANCE_MS); // The shard is new.
    }
    long survivingMs = survivingMs(round);
    long ownMs = survivingMs > 0 ? survivingMs : round.wallMs();
    // The zones' times are as of now, and the shard's may be from the start of the round.
    long shiftMs = offsetMs() - round.tookMs();
    long toldMs = zones.reachedMs(new Claim(ownMs - shiftMs, round.wallMs()));
    // Without a zone, no job can pay.
    boolean hasNoZone = zones.zones().isEmpty();
    long zonesMs = hasNoZone ? ownMs : toldMs == 0 ? 0 : toldMs + shiftMs;
    long heardMs = round.readings().stream().mapToLong(Reading::heardMs).max().orElseThrow();
    if (outage == null || outage.zonesMs() == 0) {
      toldSinceMs = heardMs;
    }
    lostSinceMs = outage == null ? heardMs : lostSinceMs;
    Agreement awake = withoutSleep(round);
    outage = new Outage(Math.max(notedMs(), awake.reachedMs()), ownMs, zonesMs, awake.exists());
    outageRound = round;
    if (outage.isInDoubt()) {
      return heardMs - lostSinceMs >= PATIENCE_MS ? awake : new Agreement(0, 0);
    }
    // Zones that are further on are a reason to wait only if a better clock may yet be heard.
    boolean hasHeardAll = round.readings().size() == rounds.replicas();
    long aheadMs = survivingMs > 0 && hasHeardAll ? ownMs - zonesMs : Math.abs(ownMs - zonesMs);
    boolean isConfirmed = (hasNoZone || zones.haveMostAnswered()) && aheadMs <= round.slackMs();
    boolean waitsInVain =
        heardMs - toldSinceMs >= PATIENCE_MS || (hasHeardAll && zones.canNoneTell());
    return isConfirmed || waitsInVain
        ? new Agreement(outage.agreedMs(), outage.agreedMs())
        : new Agreement(0, 0);
  }

  /** The date by a machine that has run on, or 0. The wall clocks pick among several. */
  private long survivingMs(Round round) {
    List<Long> left =
        round.readings().stream()
            .map(this::countedMs)
            .filter(it -> it >= notedMs() - round.slackMs())
            .toList();
    return left.stream()
        .filter(it -> Math.abs(it - round.wallMs()) <= round.slackMs())
        .findFirst()
        .orElseGet(() -> left.isEmpty() ? 0L : Collections.min(left));
  }

  /** A date that the shard is known to have reached. */
  private long notedMs() {
    return metadata.note.getElapsedMs() + offsetMs();
  }

  /** A wall clock that leaps ahead of the count may be making up for a suspension. */
  private long takeLeapMs(Round round, long nowMs) {
    long leaptMs = 0;
    // After a reboot no count has run on, so most of the wall clocks stand in for one.
    boolean hasOneRunOn = outage != null && Math.abs(round.wallMs() - nowMs) <= round.slackMs();
    for (Reading reading : round.readings()) {
      long gapMs = reading.wallMs() - nowMs + offsetMs();
      long byMs = gapMs - wallGapsMs.computeIfAbsent(reading.process(), _ -> offsetMs());
      if (Math.abs(byMs) > round.slackMs()) {
        wallGapsMs.put(reading.process(), gapMs);
        leaptMs = Math.max(leaptMs, Math.min(byMs, reading.wallMs() - nowMs));
      } else {
        hasOneRunOn |= Math.abs(countedMs(reading) - nowMs) <= round.slackMs();
      }
    }
    return leaptMs > round.slackMs() && !hasOneRunOn ? leaptMs : 0;
  }

  /** Gives an origin to each clock that is new or is out. No wall clock sets the count forward. */
  private void noteOrigins(Round round, Agreement now) {
    long nowMs = now.reachedMs();
    long latestMs = Math.min(now.highestMs() + round.tookMs(), nowMs + TOLERANCE_MS);
    for (Reading reading : round.readings()) {
      if (reading.wallMs() >= nowMs - TOLERANCE_MS && reading.wallMs() <= latestMs) {
        if (outage != null || !hasKeptStep(reading)) {
          noteOrigin(reading, reading.wallMs());
        }
      } else if (Math.abs(countedMs(reading) - nowMs) > round.slackMs()) {
        // It may have been read first, and to err behind pays nothing early.
        noteOrigin(reading, nowMs - round.tookMs());
      }
      noteAdjustments(reading);
    }
    if (metadata.note.getElapsedMs() == 0 || nowMs >= notedMs() + NOTE_EVERY_MS) {
      metadata.edit().setElapsedMs(nowMs - offsetMs());
      takeOutDrift(nowMs - round.wallMs());
    }
    zones.onCounted(nowMs - offsetMs());
  }

  /**
   * They are noted each minute, so that a clock cannot save up its allowance for drift. Slewing is
   * noted sooner, since the count may have fallen behind the zones'.
   */
  private void noteAdjustments(Reading reading) {
    ShardNote.Process.Builder process = metadata.process(reading.process());
    ClockAdjustments now = reading.adjustments();
    if (process == null || now == null) {
      return;
    }
    if (process.hasAdjustments()) {
      ClockAdjustments then = process.getAdjustments();
      long lostMs = Adjustments.mayHaveLostMs(then, now);
      if (lostMs + Adjustments.gainedMs(then, now) < NOTED_SLEW_MS
          && reading.monotonicMs() < then.getMonotonicMs() + NOTE_EVERY_MS) {
        return;
      }
      // The count falls behind only as far as most machines do, and each of those adds its share.
      zones.onMayHaveLost(lostMs / rounds.majority());
      uncounted.onSlewedBack(reading.process(), lostMs, rounds);
    }
    noteOrigin(reading, countedMs(reading));
  }

  private void noteOrigin(Reading reading, long dateMs) {
    for (ShardNote.Process.Builder process : metadata.edit().getProcessesBuilderList()) {
      if (process.getId() == reading.process()) {
        process.setOriginMs(dateMs - offsetMs() - reading.monotonicMs()).clearAdjustments();
        if (reading.adjustments() != null) {
          process.setAdjustments(reading.adjustments());
        }
      }
    }
  }

  /** Monotonic clocks that run fast would otherwise pay a little earlier each day. */
  private void takeOutDrift(long gainedMs) {
    if (gainedMs > 0 && gainedMs <= TOLERANCE_MS) {
      metadata.edit().getProcessesBuilderList().stream()
          .filter(ShardNote.Process.Builder::hasOriginMs)
          .forEach(it -> it.setOriginMs(it.getOriginMs() - Math.min(gainedMs, DRIFT_MS)));
    }
  }

  private void followWallClocks(Round round, long nowMs) {
    for (Reading reading : round.readings()) {
      if (reading.wallMs() == round.wallMs()) {
        doubt = null;
        if (Math.abs(round.wallMs() - nowMs) > round.slackMs()) {
          follow(new Jump(round.wallMs(), countedMs(reading)));
        }
        return;
      }
    }
  }

  private void follow(Jump jump) {
    if (Math.abs(jump.aheadMs()) <= BELIEVED_MS && !needsFinalizing(jump.aheadMs())) {
      moveDate(jump.aheadMs());
    } else {
      doubt = jump;
    }
  }

  /** Moves the date, and every due time with it. So no step comes sooner or later. */
  private void moveDate(long byMs) {
    if (byMs != 0) {
      long offsetMs = offsetMs() + byMs;
      if (format.get().has(Feature.COUNTED_INSTANTS)) {
        metadata
            .edit()
            .setLowestOffsetMs(Longs.min(offsetMs, offsetMs(), metadata.note.getLowestOffsetMs()));
      }
      metadata
          .edit()
          .setOffsetMs(offsetMs)
          .setHighestOffsetMs(Math.max(offsetMs, metadata.note.getHighestOffsetMs()));
    }
  }

  /** In format 4, due times go with the date only above its highest offset: see {@link Offset}. */
  private boolean needsFinalizing(long byMs) {
    return !format.get().has(Feature.CALENDAR) && (byMs < 0 || (byMs > 0 && setBackMs() > 0));
  }

  /** The operator says that the wall clocks are right. Returns how far ahead they were, or 0. */
  long accept(OverdueSteps overdue) {
    if (outage != null) {
      if (!outageRound.isComplete()) {
        throw Refused.unavailable("the shard is still comparing its clocks");
      } else if (!outage.needsOperator()) {
        throw Refused.unavailable("the shard " + problem());
      }
      return endOutage(outage, overdue);
    }
    long aheadMs = doubt == null ? 0 : doubt.aheadMs();
    acceptJump(aheadMs);
    return aheadMs;
  }

  private long endOutage(Outage ended, OverdueSteps overdue) {
    long nowMs = ended.chosenMs(overdue);
    if (nowMs == 0) {
      throw Refused.invalid("the shard " + problem());
    }
    long wallMs = outageRound.wallMs();
    acceptJump(wallMs - nowMs);
    zones.onRecount(wallMs - offsetMs(), ended.leftOutMs(nowMs));
    noteOrigins(outageRound, new Agreement(wallMs, wallMs));
    outage = null;
    return wallMs - ended.notedMs();
  }

  private void acceptJump(long aheadMs) {
    if (needsFinalizing(aheadMs)) {
      throw Refused.notNow(
          "the shard's format cannot set the date without moving steps. Run `custody finalize"
              + " sink` first");
    }
    moveDate(aheadMs);
    doubt = null;
  }

  /** What waits and what ends the wait, worded to follow "the shard". Empty if nothing does. */
  String problem() {
    if (outage != null) {
      return outage.problem(
          zones.describe(), command(Math.min(0, outageRound.wallMs() - outage.notedMs())));
    }
    return doubt == null
        ? ""
        : ("pays on time, but dates payments %s while its clocks say %s. Set the clocks, or run"
                + " %s` if they are right")
            .formatted(
                Outage.shown(doubt.countedMs()),
                Outage.shown(doubt.wallMs()),
                command(doubt.aheadMs()));
  }

  /** It lacks its options and its closing quote. */
  private String command(long aheadMs) {
    return (needsFinalizing(aheadMs) ? "`custody finalize sink` and then " : "")
        + "`custody clocks accept";
  }
}
