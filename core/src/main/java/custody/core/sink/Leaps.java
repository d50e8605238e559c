package custody.core.sink;

import static custody.core.sink.Clocks.TOLERANCE_MS;

import custody.core.Host;
import custody.core.log.ShardNote;
import custody.core.sink.Calendar.Reading;
import java.util.Collection;

/**
 * R12: notices when the calendar is set, by the replicas' monotonic clocks. It has leapt only if
 * none of those went with it, so one machine that was suspended moves no schedule.
 *
 * <p>A reading was taken at some time between its question and its answer. So every time here is a
 * range, and is given less the leader's monotonic clock.
 */
final class Leaps {
  /** A reading that took longer says too little of where a monotonic clock began. */
  private static final long PROMPT_MS = TOLERANCE_MS / 4;

  private static final long NOTE_TIME_EVERY_MS = 60_000;

  /** A process's origin is noted again once it is this far out. */
  private static final long DRIFT_MS = 3 * TOLERANCE_MS;

  private final Notebook notebook;
  private final Host host;
  private final long ledSinceMs;
  private boolean awaitsReplica;

  Leaps(Notebook notebook, Host host) {
    this.notebook = notebook;
    this.host = host;
    this.ledSinceMs = host.monotonicMs();
  }

  /** How far the calendar has been set forward, less how far it has been set back. */
  long leaptMs() {
    return notebook.note.getLeaptMs();
  }

  /** The most by which a due time that was once given out can be later than it now is. */
  long setBackMs() {
    return Math.max(0, notebook.note.getMostLeaptMs() - leaptMs());
  }

  /**
   * Whether only new processes have been heard, while a silent one may have run on and seen a leap.
   * Nothing may go by the calendar then.
   */
  boolean awaitsReplica() {
    return awaitsReplica;
  }

  /**
   * A time, not before now, at which a schedule may begin, or 0. In a dispute it comes from a clock
   * that has kept step with its monotonic clock since the calendar was last agreed.
   */
  long anchorNowMs(Calendar calendar) {
    if (awaitsReplica) {
      return 0;
    }
    long agreedMs = calendar.anchorNowMs();
    return agreedMs > 0
        ? agreedMs
        : calendar.readings().stream()
            .filter(this::hasKeptStep)
            .mapToLong(it -> it.timeMs() + host.monotonicMs() - it.askedMs() + DRIFT_MS)
            .max()
            .orElse(0);
  }

  private boolean hasKeptStep(Reading reading) {
    ShardNote.Process.Builder process = notebook.process(reading.process());
    return process != null
        && process.hasOriginMs()
        && host.monotonicMs() - reading.askedMs() <= DRIFT_MS
        && host.monotonicMs() >= reading.heardMs()
        && Math.abs(reading.timeMs() - reading.monotonicMs() - process.getOriginMs() - leaptMs())
            <= TOLERANCE_MS;
  }

  /** Call it whenever the calendar changes, before anything is decided by it. */
  void onReadings(Calendar calendar) {
    Collection<Reading> readings = calendar.readings();
    long leastMs = calendar.ofMajority(it -> it.timeMs() - it.heardMs());
    long mostMs = calendar.ofMajority(it -> it.timeMs() - it.askedMs());
    long leastSteadyMs = Long.MAX_VALUE;
    long mostSteadyMs = Long.MIN_VALUE;
    long slowestMs = 0;
    for (Reading reading : readings) {
      ShardNote.Process.Builder process = notebook.process(reading.process());
      if (process != null && process.hasOriginMs()) {
        long steadyMs = reading.monotonicMs() + process.getOriginMs();
        leastSteadyMs = Math.min(leastSteadyMs, steadyMs - reading.heardMs());
        mostSteadyMs = Math.max(mostSteadyMs, steadyMs - reading.askedMs());
        slowestMs = Math.max(slowestMs, reading.heardMs() - reading.askedMs());
      }
    }
    long nowSteadyMs = calendar.reachedMs() - leaptMs();
    boolean areAllNew = leastSteadyMs > mostSteadyMs;
    awaitsReplica =
        areAllNew
            && readings.size() < calendar.replicas()
            && notebook.note.getSteadyMs() > 0
            && host.monotonicMs() - ledSinceMs < Gate.ZONES_WAIT_MS;
    if (areAllNew) {
      // A calendar that is ahead cannot be told from an outage.
      if (calendar.isAgreed() && nowSteadyMs < notebook.note.getSteadyMs() - 2 * TOLERANCE_MS) {
        noteLeap(calendar.reachedMs() - notebook.note.getSteadyMs());
      }
    } else if (leastMs - mostSteadyMs > leaptMs() + TOLERANCE_MS) {
      long doubtMs = Math.min(4 * slowestMs, TOLERANCE_MS);
      noteLeap(leastMs - mostSteadyMs + doubtMs);
    } else if (calendar.isAgreed() && mostMs - leastSteadyMs < leaptMs() - 2 * TOLERANCE_MS) {
      noteLeap(mostMs - leastSteadyMs);
    }
    if (!awaitsReplica && calendar.isAgreed() && mostMs - leastMs <= PROMPT_MS) {
      readings.forEach(reading -> noteOrigin(reading, mostMs - leaptMs()));
      noteTime(calendar.reachedMs() - leaptMs());
    }
  }

  private void noteLeap(long leaptMs) {
    notebook
        .edit()
        .setLeaptMs(leaptMs)
        .setMostLeaptMs(Math.max(leaptMs, notebook.note.getMostLeaptMs()));
  }

  private void noteOrigin(Reading reading, long steadyMs) {
    ShardNote.Process.Builder process = notebook.process(reading.process());
    long originMs = steadyMs + reading.heardMs() - reading.monotonicMs();
    if (process != null
        && reading.heardMs() - reading.askedMs() <= PROMPT_MS
        && (!process.hasOriginMs() || Math.abs(originMs - process.getOriginMs()) > DRIFT_MS)) {
      notebook.edit();
      process.setOriginMs(originMs);
    }
  }

  private void noteTime(long steadyMs) {
    if (steadyMs >= notebook.note.getSteadyMs() + NOTE_TIME_EVERY_MS) {
      notebook.edit().setSteadyMs(steadyMs);
    }
  }
}
