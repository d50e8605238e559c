package custody.core.sink.absence;

import custody.api.WriteOffReply;
import custody.core.Host;
import custody.core.sink.ShardMetadata;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * How long each zone has been silent to a shard. A shard that is itself cut off hears nobody, so
 * time counts only while it is <b>in touch</b> with at least half of the zones other than the
 * silent one. Asking for all of them would let two lost zones keep each other in service.
 */
public final class Silence {
  /** A zone calls at least twice a second. */
  private static final int IN_TOUCH_MS = 1500;

  /** Zones find a new leader within this time, unless it is cut off. */
  private static final int FINDING_MS = 10_000;

  private static final int RECOUNT_MS = 100;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private static final int LOGGED_STEP_MS = 5000;

  /** The silences in the shard's note, and the process that now leads. */
  public record Log(ShardMetadata metadata, long process) {
    /** None if the process has only now started, since its data may be from a backup. */
    Map<String, Integer> inherited() {
      return metadata.process(process) == null
          ? Map.of()
          : Map.copyOf(metadata.note.getSilentMsMap());
    }

    void put(Map<String, Integer> silentMs) {
      if (!silentMs.equals(metadata.note.getSilentMsMap())) {
        metadata.edit().clearSilentMs().putAllSilentMs(silentMs);
        metadata.flush();
      }
    }
  }

  private record Heard(long listenedMs, String by) {}

  private final String shard;
  private final Supplier<List<String>> zonesInService;
  private final Host host;
  private final Log log;
  private final Map<String, Integer> inheritedMs;
  private final long ledSinceMs;
  private final Map<String, Long> calledMs = new HashMap<>();
  private final Map<String, Heard> lastHeard = new HashMap<>();

  /** For how long the leader had been in touch by {@link #countedMs}. */
  private long listenedMs;

  private long countedMs;

  Silence(String shard, Supplier<List<String>> zonesInService, Host host, Log log) {
    this.log = log;
    this.inheritedMs = log.inherited();
    this.shard = shard;
    this.zonesInService = zonesInService;
    this.host = host;
    this.ledSinceMs = host.monotonicMs();
    this.countedMs = ledSinceMs;
  }

  /** A zone's leader has called the shard. */
  void onCall(String zone) {
    long nowMs = host.monotonicMs();
    if (nowMs - calledMs.getOrDefault(zone, NEVER) >= RECOUNT_MS) {
      count();
      calledMs.put(zone, nowMs);
    }
    onHeard(zone, shard);
  }

  void onHeard(String zone, String by) {
    lastHeard.put(zone, new Heard(listenedMs + host.monotonicMs() - countedMs, by));
  }

  /** Says in the reply how much of this silence the zone still lacks, if any, and why. */
  void addWhatIsLeft(String zone, int silenceMs, WriteOffReply.Builder reply) {
    count();
    Heard heard = lastHeard.get(zone);
    long silentMs = silentMs(zone, silenceMs);
    if (inTouchUntilMs() < countedMs) {
      reply
          .setWaitMs(silenceMs)
          .setUnheard(heard == null && countedMs - ledSinceMs < FINDING_MS)
          .setObstacle(
              shard + " hears fewer than half of the other zones, so it may be cut off itself");
    } else if (silentMs < silenceMs) {
      String why =
          heard == null
              ? (inheritedMs.containsKey(zone) ? "an earlier" : "the")
                  + " leader of "
                  + shard
                  + " took office and began to listen"
              : heard.by() + " heard " + zone;
      reply
          .setWaitMs(silenceMs - silentMs)
          .setUnheard(heard == null)
          .setObstacle(
              "%s %s s ago, and a zone is declared lost only after %s s of silence"
                  .formatted(why, silentMs / 1000, silenceMs / 1000));
    }
  }

  /** So that an election does not begin the silences again. It takes the longest that matters. */
  void log(int silenceMs) {
    count();
    var silent = new TreeMap<String, Integer>();
    for (String zone : zonesInService.get()) {
      long steps = Math.min(silentMs(zone, silenceMs), silenceMs - FINDING_MS) / LOGGED_STEP_MS;
      if (steps > 0) {
        silent.put(zone, Math.toIntExact(steps * LOGGED_STEP_MS));
      }
    }
    log.put(silent);
  }

  boolean hasLasted(String zone, long silenceMs) {
    count();
    return inTouchUntilMs() >= countedMs && silentMs(zone, silenceMs) >= silenceMs;
  }

  /** The last leader may have heard the zone as it fell, so this one listens for a while too. */
  private long silentMs(String zone, long silenceMs) {
    Heard heard = lastHeard.get(zone);
    return heard == null
        ? listenedMs + Math.clamp(silenceMs - FINDING_MS, 0, inheritedMs.getOrDefault(zone, 0))
        : Math.max(0, listenedMs - heard.listenedMs());
  }

  private void count() {
    long nowMs = host.monotonicMs();
    listenedMs += Math.max(0, Math.min(nowMs, inTouchUntilMs()) - countedMs);
    countedMs = nowMs;
  }

  private long inTouchUntilMs() {
    List<Long> newestFirst =
        zonesInService.get().stream()
            .map(zone -> calledMs.getOrDefault(zone, NEVER))
            .sorted(Comparator.reverseOrder())
            .toList();
    int needed = newestFirst.size() / 2;
    return needed == 0 ? Long.MAX_VALUE : newestFirst.get(needed - 1) + IN_TOUCH_MS;
  }
}
