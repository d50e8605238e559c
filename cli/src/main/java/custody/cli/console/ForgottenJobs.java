package custody.cli.console;

import static java.util.stream.Collectors.toMap;

import custody.api.Head;
import custody.api.JobInfo;
import custody.api.SinkJob;
import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.lineage.Succession;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the jobs that the sink has in a restored zone, and that the zone has forgotten. They pay
 * nowhere, and neither site can count them alone. A search reads every job of both, so it runs in
 * the background, and seldom. Thread-safe.
 */
final class ForgottenJobs {
  private static final int JOBS_NAMED = 10;
  private static final Duration PAUSE = Duration.ofSeconds(30);
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(2);

  record Found(long count, List<String> first) {}

  /** The searches of one zone, for as long as it says that it was restored. */
  private final class Searches {
    private final String zone;
    private volatile @Nullable Found last;
    private volatile boolean isRunning;
    private volatile long nextNanos = System.nanoTime();

    Searches(String zone) {
      this.zone = zone;
    }

    @Nullable Found latest() {
      if (!isRunning && System.nanoTime() - nextNanos >= 0) {
        isRunning = true;
        Thread.startVirtualThread(this::run);
      }
      return last;
    }

    private void run() {
      try {
        last = search(zone);
      } catch (CustodyException _) {
        // The page already shows which site does not answer.
        last = null;
      } finally {
        nextNanos = System.nanoTime() + (last == null ? PAUSE_AFTER_FAILURE : PAUSE).toNanos();
        isRunning = false;
      }
    }
  }

  private final CustodyClient client;
  private final Map<String, Searches> byZone = new HashMap<>();

  ForgottenJobs(CustodyClient client) {
    this.client = client;
  }

  /** Null unless the zone says that it was restored, and a search has ended since. */
  synchronized @Nullable Found in(String name, @Nullable ZoneInfo zone) {
    if (zone == null || zone.getRestored().isEmpty()) {
      byZone.remove(name);
      return null;
    }
    return byZone.computeIfAbsent(name, Searches::new).latest();
  }

  /** A restored zone writes no record, so what it lists first still holds when the sink is read. */
  private Found search(String zone) {
    Map<String, Long> epochs =
        client.zone(zone).jobs(Map.of()).collect(toMap(JobInfo::getJob, JobInfo::getEpoch));
    List<String> forgotten =
        client.sink().shards().stream()
            .flatMap(shard -> shard.waitingFor(zone))
            .filter(job -> !job.getFinished())
            .map(SinkJob::getHead)
            .filter(head -> Succession.opensEpoch(head.getType()) && head.getZone().equals(zone))
            .filter(head -> epochs.getOrDefault(head.getJob(), 0L) < head.getEpoch())
            .map(Head::getJob)
            .toList();
    return new Found(forgotten.size(), forgotten.stream().limit(JOBS_NAMED).toList());
  }
}
