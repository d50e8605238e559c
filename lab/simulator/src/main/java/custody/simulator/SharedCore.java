package custody.simulator;

import custody.core.log.Entry;
import java.util.HashMap;
import java.util.Map;

/**
 * One core on which all sites commit their entries, in order of arrival. Work is free until a test
 * gives it a cost.
 */
final class SharedCore {
  /** How long a site remembers that it waited. */
  private static final double MEMORY_MS = 150;

  /** A site's waits, as of the time when its newest entry gets the core. */
  private record Waits(double share, double untilMs) {}

  private final Timeline time;
  private final Map<String, Waits> waitsBySite = new HashMap<>();
  private double entryMs;
  private double commandMs;
  private int busyThreads;
  private double freeAtMs;
  private double usedMs;

  SharedCore(Timeline time) {
    this.time = time;
  }

  void setCosts(double ofEntryMs, double ofCommandMs) {
    entryMs = ofEntryMs;
    commandMs = ofCommandMs;
  }

  /** Threads that never sleep, as in a JVM that is starting. Each runs as long as an entry does. */
  void setBusyThreads(int threads) {
    busyThreads = threads;
  }

  /** The waits for other sites come and go, and do not count. */
  double lastingSlowdown() {
    return 1 + busyThreads;
  }

  /** Returns how long from now the entry will have had its turn. */
  long spendOn(String site, Entry entry) {
    double costMs = entryMs + commandMs * entry.getCommandsCount();
    double nowMs = (double) time.nowMs();
    double beginsMs = Math.max(freeAtMs, nowMs + busyThreads * costMs);
    Waits before = waitsBySite.getOrDefault(site, new Waits(0, 0));
    double waitedMs = beginsMs - Math.max(before.untilMs(), nowMs);
    waitsBySite.put(site, new Waits(1 - (1 - waitShare(site)) * fading(waitedMs), beginsMs));
    usedMs += costMs;
    freeAtMs = beginsMs + costMs;
    return Math.round(freeAtMs) - time.nowMs();
  }

  /** The share of the last moments in which the site waited for the core. */
  double waitShare(String site) {
    Waits waits = waitsBySite.get(site);
    return waits == null ? 0 : waits.share() * fading(Math.max(0, time.nowMs() - waits.untilMs()));
  }

  double usedMs() {
    return usedMs;
  }

  private static double fading(double ms) {
    return StrictMath.exp(-ms / MEMORY_MS);
  }
}
