package custody.core.workers;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The jobs whose rehearsal got no answer. The step may have ended its worker, so other jobs are
 * rehearsed instead. The worker may also have died of itself, so each is tried again, ever later.
 */
final class UnansweredRehearsals {
  private static final long FIRST_PAUSE_MS = 120_000;
  private static final int GROWTH = 4;
  private static final int MOST_JOBS = 10_000;

  private record Pause(long sinceMs, long lengthMs) {}

  private final SequencedMap<String, Pause> pauses = new LinkedHashMap<>();

  void add(String job, long nowMs) {
    Pause last = pauses.get(job);
    pauses.putLast(job, new Pause(nowMs, last == null ? FIRST_PAUSE_MS : GROWTH * last.lengthMs()));
    if (pauses.size() > MOST_JOBS) {
      pauses.pollFirstEntry();
    }
  }

  boolean bar(String job, long nowMs) {
    Pause pause = pauses.get(job);
    return pause != null && nowMs - pause.sinceMs() < pause.lengthMs();
  }
}
