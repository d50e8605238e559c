package custody.client;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import custody.api.SinkJob;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Finds jobs' zones. It remembers which took a job's last instruction, to spare the sink. */
final class Holders {
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final CustodyClient client;
  private final Cache<String, String> zones =
      CacheBuilder.newBuilder().maximumSize(250_000).build();

  private final Map<String, HeadLookups> byShard = new ConcurrentHashMap<>();

  Holders(CustodyClient client) {
    this.client = client;
  }

  Optional<String> of(String job) {
    return Optional.ofNullable(zones.getIfPresent(job));
  }

  /** The job as the sink has it now. */
  CompletableFuture<SinkJob> lookUp(String job) {
    String shard = client.directory().shards().siteOf(job);
    return byShard
        .computeIfAbsent(shard, _ -> new HeadLookups(client.sink().shard(shard)::heads))
        .read(job);
  }

  void note(String job, String zone) {
    zones.put(job, zone);
  }

  void forget(String job) {
    zones.invalidate(job);
  }

  /** How long to wait for a zone before asking whether it still has the job. */
  Duration patience() {
    return Comparators.min(client.timeout().dividedBy(4), PATIENCE);
  }

  static boolean isWorthAnotherTry(CustodyException failure) {
    return switch (failure.code()) {
      case UNAVAILABLE, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED -> true;
      default -> false;
    };
  }
}
