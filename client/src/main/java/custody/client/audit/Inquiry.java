package custody.client.audit;

import static java.util.Objects.requireNonNull;
import static java.util.function.Predicate.not;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.api.GetHeadsRequest;
import custody.api.GetSinkRequest;
import custody.api.GetZoneRequest;
import custody.api.HeadsReply;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.client.Restores;
import custody.lineage.Rosters;
import java.time.Duration;
import java.time.Instant;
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
import java.util.function.Supplier;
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
  private final Set<String> lost = ConcurrentHashMap.newKeySet();
  private final Map<String, Supplier<SinkInfo>> shardInfos;
  private final Map<String, Supplier<ZoneInfo>> zoneInfos;

  Inquiry(Auditor.Calls calls, Federation federation, Rosters rosters, Duration patience) {
    this.calls = calls;
    this.zones = federation.getZonesList().stream().map(Site::getName).toList();
    this.shards = Shards.of(federation);
    this.rosters = rosters;
    this.patience = patience;
    this.shardInfos = Maps.toMap(shards.sites(), shard -> Suppliers.memoize(() -> describe(shard)));
    this.zoneInfos = Maps.toMap(zones, zone -> Suppliers.memoize(() -> describeZone(zone)));
    learnWriteOffs(federation);
  }

  /**
   * What the shard says of itself, which is asked once. No zone that it has lost is asked again.
   */
  SinkInfo infoOf(String shard) {
    return requireNonNull(shardInfos.get(shard)).get();
  }

  private SinkInfo describe(String shard) {
    Reply reply = ask(shard, Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()));
    SinkInfo info = reply == null ? SinkInfo.getDefaultInstance() : reply.getGetSink();
    info.getAbsencesList().forEach(it -> leaveOut(it.getZone(), " is absent"));
    info.getDeclaredLostList().forEach(it -> leaveOut(it.getZone(), " is declared lost"));
    learnWriteOffs(info.getFederation());
    return info;
  }

  /**
   * A zone still claims the jobs that were taken from it while it is absent, and for a moment after
   * it returns. Either may have begun since the shards were first asked.
   */
  void leaveOutIfTakenOver(List<String> claimants) {
    if (claimants.stream().allMatch(unreachable::containsKey)) {
      return;
    }
    var _ = concurrently(shards.sites(), this::describe);
    for (String zone : claimants) {
      if (describeZone(zone).getLettingGo()) {
        unreachable.putIfAbsent(zone, zone + " has yet to let go of the jobs that were taken over");
      }
    }
  }

  /** What the zone says of itself, which is asked once. It is empty if the zone is unreachable. */
  ZoneInfo infoOfZone(String zone) {
    return zoneInfos.getOrDefault(zone, ZoneInfo::getDefaultInstance).get();
  }

  /** The same, asked afresh. */
  ZoneInfo describeZone(String zone) {
    Reply reply = ask(zone, Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()));
    return reply == null ? ZoneInfo.getDefaultInstance() : reply.getGetZone();
  }

  /** Z4: whether the zone has been recovered from a restore since the record was written. */
  boolean wasRecoveredSince(String zone, CustodyRecord record) {
    ZoneInfo info = infoOfZone(zone);
    return info.hasRecovery() && record.getTimeMs() <= info.getRecovery().getTimeMs();
  }

  private void leaveOut(String zone, String why) {
    lost.add(zone);
    unreachable.put(zone, zone + (writtenOff.contains(zone) ? " is written off" : why));
  }

  /** Whether the zone is known to be absent, declared lost or written off. */
  boolean isLost(String zone) {
    return lost.contains(zone);
  }

  /** Whether it has read every site that it needed, apart from zones that are known to be lost. */
  boolean isComplete() {
    return lost.containsAll(unreachable.keySet());
  }

  /** The sink may know of write-offs that the federation file does not. */
  private void learnWriteOffs(Federation known) {
    known.getZonesList().stream()
        .filter(Site::getWrittenOff)
        .forEach(zone -> writeOff(zone.getName()));
  }

  private void writeOff(String zone) {
    writtenOff.add(zone);
    leaveOut(zone, " is written off");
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
    return jobsIn(headsByShard(jobs, /* confirm= */ false));
  }

  static List<SinkJob> jobsIn(Map<String, HeadsReply> replies) {
    return replies.values().stream().flatMap(reply -> reply.getJobsList().stream()).toList();
  }

  /** The reply of each of these jobs' shards. It is empty if the shard is unreachable. */
  Map<String, HeadsReply> headsByShard(Collection<String> jobs, boolean confirm) {
    Map<String, List<String>> byShard = jobs.stream().collect(groupingBy(shards::siteOf));
    return ImmutableMap.copyOf(
        concurrently(
            byShard.entrySet(),
            part -> Map.entry(part.getKey(), headsAt(part.getKey(), part.getValue(), confirm))));
  }

  private HeadsReply headsAt(String shard, List<String> jobs, boolean confirm) {
    var request = GetHeadsRequest.newBuilder().addAllJobs(jobs);
    // Verifiers of earlier releases refuse a confirmation, and may be in use until finalizing.
    request.setConfirm(confirm && SinkRecords.areKeptBy(this, shard));
    Reply reply = ask(shard, Request.newBuilder().setGetHeads(request));
    if (reply == null) {
      return HeadsReply.getDefaultInstance();
    }
    List<SinkJob> heads = reply.getGetHeads().getJobsList();
    heads.stream().map(SinkJob::getStrandedBy).filter(not(String::isEmpty)).forEach(this::writeOff);
    heads.stream()
        .map(SinkJob::getDeclaredLost)
        .filter(not(String::isEmpty))
        .forEach(zone -> leaveOut(zone, " is declared lost"));
    return reply.getGetHeads();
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
   * Why a record of that time or later may exist though this zone, which would have written it,
   * gave none. If this is empty, there is none. Every "no" of an auditor rests on this.
   */
  String whyNoWitness(String zone, Instant since) {
    return mayHaveForgotten(zone, since)
        ? zone + " was restored from a backup, and has forgotten records"
        : unreachable.getOrDefault(zone, "");
  }

  /** The same for the first of these zones that is no witness. Empty names are passed over. */
  String whyNoWitnesses(Stream<String> zones, Instant since) {
    return zones
        .filter(not(String::isEmpty))
        .map(zone -> whyNoWitness(zone, since))
        .filter(not(String::isEmpty))
        .findFirst()
        .orElse("");
  }

  boolean mayHaveForgotten(String zone, Instant since) {
    return Restores.mayHaveForgotten(infoOfZone(zone), since);
  }

  /** Whether the zone says that it has lost records. It is asked once. */
  boolean isRestored(String zone) {
    return !infoOfZone(zone).getRestored().isEmpty();
  }

  void requireReachable(String site) {
    String why = whyUnreachable(site);
    if (why != null) {
      throw new IncompleteException(why);
    }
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
