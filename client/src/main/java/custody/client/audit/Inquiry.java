package custody.client.audit;

import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.protobuf.ByteString;
import custody.api.Federation;
import custody.api.GetHeadsRequest;
import custody.api.GetZoneRequest;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.Site;
import custody.lineage.Rosters;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls made to answer one question. A site that fails to answer is given up on for the rest of
 * it, so a dead zone costs one wait and not one for each page. Thread-safe.
 */
final class Inquiry {
  private static final int CALLS_IN_FLIGHT = 64;
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** The hashes of Aborts that were signed on backups, with keys that no longer count. */
  final Set<ByteString> voidedAborts = ConcurrentHashMap.newKeySet();

  private final Auditor.Calls calls;
  private final List<String> zones;
  private final Shards shards;
  private final Rosters rosters;
  private final Duration patience;
  private final Set<String> writtenOff = ConcurrentHashMap.newKeySet();
  private final Map<String, String> unreachable = new ConcurrentHashMap<>();

  private final LoadingCache<String, Boolean> restored =
      CacheBuilder.newBuilder().build(CacheLoader.from(this::askIfRestored));

  Inquiry(Auditor.Calls calls, Federation federation, Rosters rosters, Duration patience) {
    this.calls = calls;
    this.zones = federation.getZonesList().stream().map(Site::getName).toList();
    this.shards = Shards.of(federation);
    this.rosters = rosters;
    this.patience = patience;
    learnWriteOffs(federation);
  }

  /** The sink may know of write-offs that the federation file does not. */
  void learnWriteOffs(Federation known) {
    known.getZonesList().stream()
        .filter(Site::getWrittenOff)
        .forEach(zone -> writeOff(zone.getName()));
  }

  private void writeOff(String zone) {
    writtenOff.add(zone);
    unreachable.put(zone, zone + " is written off");
  }

  boolean isWrittenOff(String zone) {
    return writtenOff.contains(zone);
  }

  List<String> zones() {
    return zones;
  }

  Shards shards() {
    return shards;
  }

  Rosters rosters() {
    return rosters;
  }

  void requireZone(String zone) {
    if (!zones.contains(zone)) {
      throw new IllegalArgumentException(
          "there is no zone " + zone + "; the federation file has " + String.join(", ", zones));
    }
  }

  /** A site that the federation file lacks counts as unreachable from then on. */
  boolean knows(String site) {
    if (zones.contains(site) || shards.sites().contains(site)) {
      return true;
    }
    unreachable.putIfAbsent(site, site + " is not in the federation file; get a newer one");
    return false;
  }

  /** The site's answer, or null if it is unreachable or refuses. NOT_FOUND counts as an answer. */
  @Nullable Reply ask(String site, Request.Builder request) {
    if (!knows(site)) {
      return null;
    }
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!unreachable.containsKey(site)) {
      Reply reply = await(site, calls.call(site, request.build()));
      if (reply == null || !reply.hasRefusal()) {
        return reply;
      }
      Refusal refusal = reply.getRefusal();
      if (refusal.getCode() == Refusal.Code.NOT_FOUND) {
        return reply;
      }
      if (refusal.getCode() != Refusal.Code.RESOURCE_EXHAUSTED || !pauseBefore(deadlineNanos)) {
        unreachable.putIfAbsent(site, site + " refused: " + refusal.getMessage());
      }
    }
    return null;
  }

  /** What the sink has for each job, leaving out those whose shard is unreachable. */
  List<SinkJob> heads(Collection<String> jobs) {
    Map<String, List<String>> byShard = jobs.stream().collect(groupingBy(shards::siteOf));
    return concurrently(byShard.entrySet(), part -> headsAt(part.getKey(), part.getValue()))
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private List<SinkJob> headsAt(String shard, List<String> jobs) {
    var request = GetHeadsRequest.newBuilder().addAllJobs(jobs);
    Reply reply = ask(shard, Request.newBuilder().setGetHeads(request));
    if (reply == null) {
      return List.of();
    }
    List<SinkJob> heads = reply.getGetHeads().getJobsList();
    heads.stream().map(SinkJob::getStrandedBy).filter(not(String::isEmpty)).forEach(this::writeOff);
    heads.stream()
        .map(SinkJob::getDeclaredLost)
        .filter(not(String::isEmpty))
        .forEach(zone -> unreachable.putIfAbsent(zone, zone + " is declared lost"));
    return heads;
  }

  /** Repeats an attempt until it succeeds or the patience runs out, and says which. */
  boolean persist(BooleanSupplier attempt) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (!attempt.getAsBoolean()) {
      if (!pauseBefore(deadlineNanos)) {
        return false;
      }
    }
    return true;
  }

  /** Why the site was given up on, naming it, or null if it was not. */
  @Nullable String whyUnreachable(String site) {
    return unreachable.get(site);
  }

  /**
   * Why a record may exist though this zone, which would have written it, gave none. If this is
   * empty, there is none. Every "no" of an auditor rests on this.
   */
  String whyNoWitness(String zone) {
    return isRestored(zone)
        ? zone + " was restored from a backup, and has forgotten records"
        : unreachable.getOrDefault(zone, "");
  }

  /** The same for the first of these zones that is no witness. Empty names are passed over. */
  String whyNoWitnesses(Stream<String> zones) {
    return zones
        .filter(not(String::isEmpty))
        .map(this::whyNoWitness)
        .filter(not(String::isEmpty))
        .findFirst()
        .orElse("");
  }

  /** Whether the zone says that it has lost records. It is asked once. */
  boolean isRestored(String zone) {
    return restored.getUnchecked(zone);
  }

  private boolean askIfRestored(String zone) {
    Reply reply = ask(zone, Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()));
    return reply != null && !reply.getGetZone().getRestored().isEmpty();
  }

  SortedMap<String, String> unreachable() {
    return new TreeMap<>(unreachable);
  }

  /** Runs blocking calls side by side, and keeps their order. */
  static <T, R> List<R> concurrently(Collection<T> items, Function<T, R> call) {
    return items.stream().gather(Gatherers.mapConcurrent(CALLS_IN_FLIGHT, call)).toList();
  }

  private @Nullable Reply await(String site, CompletableFuture<Reply> answer) {
    try {
      return answer.get(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException e) {
      unreachable.putIfAbsent(site, site + " did not answer within " + patience.toMillis() + " ms");
    } catch (ExecutionException e) {
      Throwable cause = e.getCause() == null ? e : e.getCause();
      unreachable.putIfAbsent(site, site + " cannot be reached: " + cause.getMessage());
    } catch (InterruptedException e) {
      throw interrupted();
    } finally {
      answer.cancel(false);
    }
    return null;
  }

  private static boolean pauseBefore(long deadlineNanos) {
    try {
      Thread.sleep(RETRY_PAUSE);
    } catch (InterruptedException e) {
      throw interrupted();
    }
    return System.nanoTime() - deadlineNanos < 0;
  }

  private static CancellationException interrupted() {
    Thread.currentThread().interrupt();
    return new CancellationException("the audit was interrupted");
  }
}
