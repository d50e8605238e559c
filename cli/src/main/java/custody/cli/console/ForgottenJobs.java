package custody.cli.console;

import static java.util.stream.Collectors.toMap;

import custody.api.Head;
import custody.api.JobInfo;
import custody.api.SinkJob;
import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.lineage.Succession;
import java.time.Duration;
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

  record Found(long count, List<String> first) {}

  private final CustodyClient client;
  private final Searches<Found> searches = new Searches<>(Duration.ofSeconds(30), this::search);

  ForgottenJobs(CustodyClient client) {
    this.client = client;
  }

  /** Null unless the zone says that it was restored, and a search has ended since. */
  @Nullable Found in(String name, @Nullable ZoneInfo zone) {
    return searches.latest(name, zone != null && !zone.getRestored().isEmpty());
  }

  /** A restored zone writes no record, so what it lists first still holds when the sink is read. */
  private Found search(String zone) {
    Map<String, Long> epochs =
        client
            .zone(zone)
            .jobsWithoutSink(Map.of())
            .collect(toMap(JobInfo::getJob, JobInfo::getEpoch));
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
