package custody.core.sink;

import static custody.core.sink.Clocks.TOLERANCE_MS;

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

  private final Notebook notebook;

  Leaps(Notebook notebook) {
    this.notebook = notebook;
  }

  /** How far the calendar has been set forward, less how far it has been set back. */
  long leaptMs() {
    return notebook.note.getLeaptMs();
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
    if (leastSteadyMs > mostSteadyMs) {
      // Every process is new. A calendar that is ahead cannot be told from an outage.
      if (calendar.isAgreed() && nowSteadyMs < notebook.note.getSteadyMs() - 2 * TOLERANCE_MS) {
        notebook.edit().setLeaptMs(calendar.reachedMs() - notebook.note.getSteadyMs());
      }
    } else if (leastMs - mostSteadyMs > leaptMs() + TOLERANCE_MS) {
      long doubtMs = Math.min(4 * slowestMs, TOLERANCE_MS);
      notebook.edit().setLeaptMs(leastMs - mostSteadyMs + doubtMs);
    } else if (calendar.isAgreed() && mostMs - leastSteadyMs < leaptMs() - 2 * TOLERANCE_MS) {
      notebook.edit().setLeaptMs(mostMs - leastSteadyMs);
    }
    if (calendar.isAgreed() && mostMs - leastMs <= PROMPT_MS) {
      readings.forEach(reading -> noteOrigin(reading, mostMs - leaptMs()));
      noteTime(calendar.reachedMs() - leaptMs());
    }
  }

  private void noteOrigin(Reading reading, long steadyMs) {
    ShardNote.Process.Builder process = notebook.process(reading.process());
    long originMs = steadyMs + reading.heardMs() - reading.monotonicMs();
    if (process != null
        && reading.heardMs() - reading.askedMs() <= PROMPT_MS
        && (!process.hasOriginMs()
            || Math.abs(originMs - process.getOriginMs()) > 3 * TOLERANCE_MS)) {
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
