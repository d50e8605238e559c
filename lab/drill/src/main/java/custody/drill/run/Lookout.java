package custody.drill.run;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import custody.api.GetSinkRequest;
import custody.api.GetZoneRequest;
import custody.api.ListPaymentsRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ZoneInfo;
import custody.client.CustodyClient;
import custody.drill.Readiness;
import custody.drill.record.Census;
import custody.drill.record.Event;
import custody.drill.scenario.Scenario;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Keeps asking the zones and the sink how they are, and records what they say. */
final class Lookout implements AutoCloseable {
  private static final long SINK_INTERVAL_MS = 250;
  private static final long CENSUS_INTERVAL_MS_PER_ZONE = 25;
  private static final Duration CENSUS_PATIENCE = Duration.ofMillis(500);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final CustodyClient client;
  private final Recorder recorder;
  private final List<String> zones;
  private final List<String> shards;
  private final ScheduledExecutorService timer;

  Lookout(CustodyClient client, Recorder recorder, Scenario scenario) {
    this.client = client;
    this.recorder = recorder;
    this.zones = scenario.zones();
    this.shards = scenario.shards().sites();
    // A thread each, so that a shard that is down leaves no hole in what is known of the others.
    this.timer = Executors.newScheduledThreadPool(1 + shards.size());
  }

  void start() {
    long censusMs = Math.max(100, CENSUS_INTERVAL_MS_PER_ZONE * zones.size());
    var _ = timer.scheduleWithFixedDelay(this::takeCensus, 0, censusMs, MILLISECONDS);
    for (String shard : shards) {
      var _ =
          timer.scheduleWithFixedDelay(
              () -> glimpseLedger(shard), 0, SINK_INTERVAL_MS, MILLISECONDS);
    }
  }

  /** How many payments the sink has accepted, without those of a shard that does not say. */
  long countPayments() {
    return shards.stream().mapToLong(this::countPayments).sum();
  }

  /** Records the shard's newest payment, which the final ledger must still hold. */
  private void glimpseLedger(String shard) {
    long count = countPayments(shard);
    if (count > 0) {
      var newest = ListPaymentsRequest.newBuilder().setAfter(count - 1).setLimit(1);
      var request = Request.newBuilder().setListPayments(newest).build();
      var _ =
          recorder.call(Cue.now(0), shard, request, it -> client.call(shard, it, PATIENCE)).join();
    }
  }

  private long countPayments(String shard) {
    var request = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()).build();
    return recorder
        .call(
            Cue.now(0),
            shard,
            request,
            it -> client.call(shard, it, PATIENCE).thenApply(Lookout::withoutFederation))
        .join()
        .getReply()
        .getGetSink()
        .getPayments();
  }

  private static Reply withoutFederation(Reply reply) {
    return reply.toBuilder().setGetSink(reply.getGetSink().toBuilder().clearFederation()).build();
  }

  private void takeCensus() {
    var census = Census.newBuilder().setTimeUs(Clock.nowUs());
    ask(zones, CENSUS_PATIENCE).forEach((zone, it) -> census.putUnsettled(zone, it.getUnsettled()));
    recorder.add(Event.newBuilder().setCensus(census));
  }

  /** What some zone has yet to finish, if anything. */
  Optional<String> unfinishedWork(Set<String> lostZones) {
    List<String> remaining = zones.stream().filter(zone -> !lostZones.contains(zone)).toList();
    Map<String, ZoneInfo> answers = ask(remaining, PATIENCE);
    return remaining.stream()
        .map(zone ->
            answers.containsKey(zone)
                ? unfinishedWork(zone, answers.get(zone), remaining.size() - 1)
                : Optional.of(zone + " does not answer"))
        .flatMap(Optional::stream)
        .findFirst();
  }

  private static Optional<String> unfinishedWork(String name, ZoneInfo zone, int peers) {
    long waiting = zone.getHeld() - zone.getRunning() - zone.getFailed();
    if (zone.getUnsettled() > 0 || zone.getUnconfirmed() > 0 || waiting > 0) {
      return Optional.of(
          "%s has %d unsettled transfers, %d jobs that the sink lags on and %d waiting to run"
              .formatted(name, zone.getUnsettled(), zone.getUnconfirmed(), waiting));
    }
    return Readiness.obstacle(zone, 1, peers);
  }

  /** Leaves out the zones that do not answer in time. */
  private Map<String, ZoneInfo> ask(List<String> zones, Duration patience) {
    var request = Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()).build();
    var answers = new ConcurrentSkipListMap<String, ZoneInfo>();
    zones.stream()
        .map(zone ->
            client
                .call(zone, request, patience)
                .thenAccept(reply -> answers.put(zone, reply.getGetZone()))
                .handle((_, _) -> true))
        .toList()
        .forEach(CompletableFuture::join);
    return answers;
  }

  @Override
  public void close() {
    timer.close();
  }
}
