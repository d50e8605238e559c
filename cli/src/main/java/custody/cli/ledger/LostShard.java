package custody.cli.ledger;

import static custody.client.CustodyClient.await;

import com.google.common.util.concurrent.Uninterruptibles;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.ZoneInfo;
import custody.cli.Failure;
import custody.cli.Sites;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import custody.server.health.SiteReport;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the other sites know of a shard that is said to be lost. Silent ones are passed over. */
record LostShard(CustodyClient client, String shard) {
  /** A shard that serves answers well within this. */
  static final Duration PATIENCE = Duration.ofSeconds(3);

  /** The newest description of the shard that the client or any zone has. */
  Site description() {
    var _ = askZones(client::learnSitesFrom);
    return Sites.site(client.directory(), shard);
  }

  /** Refuses if the shard serves. That this machine cannot reach it proves nothing. */
  void requireNoSignOfLife() {
    Instant quietBy = Instant.now().plus(PATIENCE);
    SinkInfo own = askShard();
    if (own != null) {
      if (own.getHalted().isEmpty() && own.getOffsite().getBegun()) {
        throw running("%s is running".formatted(shard));
      }
      return;
    }
    // By then a shard that died as this command began has been silent for long enough.
    Uninterruptibles.sleepUninterruptibly(Duration.between(Instant.now(), quietBy));
    for (ZoneInfo zone : askZones(name -> client.zone(name).info())) {
      if (SiteReport.hears(zone, shard)) {
        throw running(
            "%s does not answer this machine, but is running, since %s hears it"
                .formatted(shard, zone.getSite().getName()));
      }
    }
  }

  /** Refuses an old copy of the log, or a log that the shard had given up for another. */
  void requireNothingShippedAfter(long position) {
    int index = client.directory().shards().sites().indexOf(shard);
    for (ZoneInfo zone : askZones(name -> client.zone(name).info())) {
      if (index < zone.getShippedPositionsCount() && zone.getShippedPositions(index) > position) {
        throw Failure.badInput(
            "%s has heard that %s shipped more than this log has, so nothing was changed. Give the log that it used last. If no"
                + " whole copy of that is left, see \"The log has lost its end too\" in docs/disasters.md",
            zone.getSite().getName(), shard);
      }
    }
  }

  private Failure running(String finding) {
    return Failure.badInput(
        "%s, so nothing was changed. To follow a recovery that has begun, run `custody ledger recover %s`."
            + " To begin one all the same, stop its replicas first",
        finding, shard);
  }

  private @Nullable SinkInfo askShard() {
    try {
      return await(client.sink().shard(shard).info());
    } catch (CustodyException _) {
      return null;
    }
  }

  private <T> List<T> askZones(Function<String, CompletableFuture<? extends T>> question) {
    return client.directory().federation().getZonesList().stream()
        .filter(zone -> !zone.getWrittenOff())
        .map(zone ->
            question
                .apply(zone.getName())
                .<Stream<T>>handle((answer, _) -> Stream.ofNullable(answer)))
        .toList()
        .stream()
        .flatMap(CompletableFuture::join)
        .toList();
  }
}
