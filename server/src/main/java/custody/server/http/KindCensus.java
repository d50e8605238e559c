package custody.server.http;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import custody.api.Caller;
import custody.api.KindCount;
import custody.api.KindCounts;
import custody.api.ListHeadsRequest;
import custody.api.Reply;
import custody.api.Request;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Counts a shard's jobs by kind, for its metrics. That reads every job, off the loop. So it runs
 * only while the leader is being scraped, and for at most a twentieth of the time. Thread-safe.
 */
final class KindCensus {
  private static final Duration LEAST_PAUSE = Duration.ofSeconds(5);
  private static final int PAUSES_PER_COUNT = 19;
  private static final int PAGE_SECONDS = 30;

  /** A small shard is counted within the scrape that asks. */
  private static final int WAIT_MS = 500;

  /** {@code sinceBegun} gives the age of its oldest part. */
  record Result(Map<String, KindCount> kinds, Stopwatch sinceBegun, Duration took) {}

  private final Backend backend;
  private CompletableFuture<?> counting = CompletableFuture.completedFuture(true);
  private volatile @Nullable Result latest;

  KindCensus(Backend backend) {
    this.backend = backend;
  }

  /** Null until a count has ended, and after one has failed. Blocks for a moment. */
  @Nullable Result latest(Caller caller) {
    beginIfDue(caller).copy().completeOnTimeout(null, WAIT_MS, TimeUnit.MILLISECONDS).join();
    return latest;
  }

  private synchronized CompletableFuture<?> beginIfDue(Caller caller) {
    Result last = latest;
    if (counting.isDone()
        && (last == null
            || last.sinceBegun()
                    .elapsed()
                    .compareTo(
                        Comparators.max(
                            LEAST_PAUSE, last.took().multipliedBy(1 + PAUSES_PER_COUNT)))
                >= 0)) {
      counting =
          CompletableFuture.runAsync(() -> latest = count(caller), Thread::startVirtualThread);
    }
    return counting;
  }

  private @Nullable Result count(Caller caller) {
    var watch = Stopwatch.createStarted();
    var kinds = new KindCounts();
    // A list that had to be whole would wait for the off-site log at each page.
    var list =
        ListHeadsRequest.newBuilder().setCountOnly(true).setByKind(true).setAllowIncomplete(true);
    do {
      Reply reply =
          backend
              .call(caller, Request.newBuilder().setListHeads(list).build())
              .orTimeout(PAGE_SECONDS, TimeUnit.SECONDS)
              .exceptionally(_ -> Reply.getDefaultInstance())
              .join();
      if (!reply.hasListHeads()) {
        return null;
      }
      reply.getListHeads().getKindsMap().forEach(kinds::add);
      list.setAfter(reply.getListHeads().getNext());
    } while (!list.getAfter().isEmpty());
    return new Result(kinds.toMap(), watch, watch.elapsed());
  }
}
