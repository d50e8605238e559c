package custody.core.sink;

import static custody.core.sink.Clocks.TOLERANCE_MS;

import custody.api.AcceptClocksRequest.OverdueSteps;
import custody.core.Format;
import custody.core.Refused;
import custody.core.log.ShardNote;
import custody.core.sink.ClockRounds.Reading;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * R12: the rule for wrong clocks. The shard counts time on its machines' monotonic clocks, which
 * nobody can set. It believes their wall clocks within an hour of that count. Beyond an hour it
 * waits until they come back, or until an operator accepts them.
 *
 * <p>The note gives each monotonic clock an origin. The clock's reading, its origin and the shard's
 * {@link Offset} add up to the date.
 */
final class Timekeeper {
  /** More than a reboot takes, and less than a reboot with a clock in the wrong time zone. */
  static final long BELIEVED_MS = 3_600_000;

  /** How long a silent replica is awaited, if its clock could settle a doubt. */
  static final long PATIENCE_MS = 10_000;

  private static final long NOTE_EVERY_MS = 60_000;

  /** Wall clocks that are not believed: their date, and the date by the shard's own count. */
  private record Doubt(long wallMs, long countedMs, boolean isOutage) {
    long aheadMs() {
      return wallMs - countedMs;
    }
  }

  private final Notebook notebook;
  private final ClockRounds rounds;
  private final Supplier<Format> format;
  private @Nullable Doubt doubt;

  /** Since when a silent replica has been awaited, by the leader's monotonic clock. */
  private @Nullable Long awaitedSinceMs;

  Timekeeper(Notebook notebook, ClockRounds rounds, Supplier<Format> format) {
    this.notebook = notebook;
    this.rounds = rounds;
    this.format = format;
  }

  long offsetMs() {
    return notebook.note.getOffsetMs();
  }

  /** The most by which a due time that was once given out can be later than it now is. */
  long setBackMs() {
    return Math.max(0, notebook.note.getHighestOffsetMs() - offsetMs());
  }

  /**
   * The date by one replica, or 0 if its monotonic clock has no origin yet. Its wall clock gives
   * the exact date, unless that has been set.
   */
  long dateMs(Reading reading) {
    long countedMs = countedMs(reading);
    boolean keptStep = countedMs > 0 && Math.abs(reading.wallMs() - countedMs) <= TOLERANCE_MS;
    return keptStep ? reading.wallMs() : countedMs;
  }

  private long countedMs(Reading reading) {
    ShardNote.Process.Builder process = notebook.process(reading.process());
    return process == null || !process.hasOriginMs()
        ? 0
        : reading.monotonicMs() + process.getOriginMs() + offsetMs();
  }

  /** Compares the clocks that were read in this round or later. Any change is in the note. */
  void compare(long round) {
    List<Reading> readings =
        rounds.since(round).stream().filter(it -> notebook.process(it.process()) != null).toList();
    // Even right clocks differ by the time between their readings.
    long tookMs = rounds.ageMs(round);
    long slackMs = TOLERANCE_MS + tookMs;
    long wallMs = Agreement.among(readings, Reading::wallMs, rounds.majority(), slackMs).lowestMs();
    long nowMs = count(readings, wallMs, slackMs);
    if (nowMs == 0) {
      return;
    }
    awaitedSinceMs = null;
    noteOrigins(readings, nowMs, tookMs);
    for (Reading reading : readings) {
      if (reading.wallMs() == wallMs) {
        doubt = null;
        if (Math.abs(wallMs - nowMs) > slackMs) {
          follow(new Doubt(wallMs, countedMs(reading), /* isOutage= */ false));
        }
        break;
      }
    }
  }

  /** The date by the monotonic clocks, or 0. {@code wallMs} is 0 if the wall clocks disagree. */
  private long count(List<Reading> readings, long wallMs, long slackMs) {
    List<Long> counts = readings.stream().map(this::countedMs).filter(it -> it > 0).toList();
    Agreement most = Agreement.among(counts, it -> it, rounds.majority(), slackMs);
    if (most.exists() || wallMs == 0 || awaitsReplica(readings)) {
      return most.lowestMs();
    }
    // Machines were suspended or rebooted. The wall clocks pick among the counts that are left.
    List<Long> left = counts.stream().filter(it -> it >= notedMs() - slackMs).toList();
    return left.stream()
        .filter(it -> Math.abs(it - wallMs) <= slackMs)
        .findFirst()
        .orElseGet(() -> left.isEmpty() ? afterOutage(wallMs) : Collections.min(left));
  }

  /** A date that the shard is known to have reached. */
  private long notedMs() {
    return notebook.note.getElapsedMs() + offsetMs();
  }

  private boolean awaitsReplica(List<Reading> readings) {
    if (readings.size() == rounds.replicas() || notebook.note.getElapsedMs() == 0) {
      return false;
    }
    long nowMs = readings.stream().mapToLong(Reading::heardMs).max().orElseThrow();
    if (awaitedSinceMs == null) {
      awaitedSinceMs = nowMs;
    }
    return nowMs - awaitedSinceMs < PATIENCE_MS;
  }

  /** Every machine has rebooted, so only the wall clocks can say how long that took. */
  private long afterOutage(long wallMs) {
    if (notebook.note.getElapsedMs() == 0) {
      return wallMs; // The shard is new.
    }
    long outageMs = wallMs - notedMs();
    if (Math.abs(outageMs) > BELIEVED_MS) {
      doubt = new Doubt(wallMs, notedMs(), /* isOutage= */ true);
      return 0;
    }
    moveDate(Math.min(0, outageMs));
    return wallMs;
  }

  private void follow(Doubt jump) {
    if (Math.abs(jump.aheadMs()) <= BELIEVED_MS) {
      moveDate(jump.aheadMs());
    } else {
      doubt = jump;
    }
  }

  /** Gives an origin to each clock that is new or is out. Once a minute it also takes out drift. */
  private void noteOrigins(List<Reading> readings, long nowMs, long tookMs) {
    boolean isTime = notebook.note.getElapsedMs() == 0 || nowMs >= notedMs() + NOTE_EVERY_MS;
    if (isTime) {
      notebook.edit().setElapsedMs(nowMs - offsetMs());
    }
    for (Reading reading : readings) {
      if (Math.abs(reading.wallMs() - nowMs) <= TOLERANCE_MS) {
        if (isTime || dateMs(reading) != reading.wallMs()) {
          noteOrigin(reading, reading.wallMs());
        }
      } else if (Math.abs(countedMs(reading) - nowMs) > TOLERANCE_MS + tookMs) {
        // It may have been read first, and to err behind pays nothing early.
        noteOrigin(reading, nowMs - tookMs);
      }
    }
  }

  private void noteOrigin(Reading reading, long dateMs) {
    for (ShardNote.Process.Builder process : notebook.edit().getProcessesBuilderList()) {
      if (process.getId() == reading.process()) {
        process.setOriginMs(dateMs - offsetMs() - reading.monotonicMs());
      }
    }
  }

  /** Moves the date, and every due time with it. So no step comes sooner or later. */
  private void moveDate(long byMs) {
    if (byMs != 0) {
      long offsetMs = offsetMs() + byMs;
      notebook
          .edit()
          .setOffsetMs(offsetMs)
          .setHighestOffsetMs(Math.max(offsetMs, notebook.note.getHighestOffsetMs()));
    }
  }

  /** The operator says that the wall clocks are right. Returns how far ahead they were, or 0. */
  long accept(OverdueSteps overdue) {
    if (doubt == null) {
      return 0;
    }
    if (needsFinalizing(doubt)) {
      throw Refused.notNow("the shard " + problem());
    }
    long aheadMs = doubt.aheadMs();
    boolean mayHavePassed = doubt.isOutage() && aheadMs > 0;
    if (mayHavePassed && overdue == OverdueSteps.PAY) {
      notebook.edit().setElapsedMs(notebook.note.getElapsedMs() + aheadMs);
    } else if (!mayHavePassed || overdue == OverdueSteps.POSTPONE) {
      moveDate(aheadMs);
    } else {
      throw Refused.invalid("the shard " + problem());
    }
    doubt = null;
    return aheadMs;
  }

  /** Format 4 would delay every step by as much as the date is set back. See {@link Offset}. */
  private boolean needsFinalizing(Doubt jump) {
    return jump.aheadMs() < 0 && !format.get().has(5);
  }

  /** What waits and what ends the wait, worded to follow "the shard". Empty if nothing does. */
  String problem() {
    if (doubt == null) {
      return awaitedSinceMs == null
          ? ""
          : "may pay nothing for up to 10 s, until a silent replica has confirmed the time";
    }
    Instant wall = Instant.ofEpochMilli(doubt.wallMs()).truncatedTo(ChronoUnit.SECONDS);
    Instant counted = Instant.ofEpochMilli(doubt.countedMs()).truncatedTo(ChronoUnit.SECONDS);
    String first = needsFinalizing(doubt) ? "`custody finalize sink` and then " : "";
    if (!doubt.isOutage()) {
      return ("pays on time, but dates payments %s while its clocks say %s. Set the clocks, or"
              + " run %s`custody clocks accept` if they are right")
          .formatted(counted, wall, first);
    }
    return ("pays nothing, since it last ran at %s and after a reboot its clocks say %s. Set the"
            + " clocks, or run %s`custody clocks accept%s` if they are right")
        .formatted(counted, wall, first, doubt.aheadMs() > 0 ? " --overdue pay|postpone" : "");
  }
}
