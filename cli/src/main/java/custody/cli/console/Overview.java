package custody.cli.console;

import static custody.client.CustodyClient.await;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import custody.api.GetSinkRequest;
import custody.api.GetZoneRequest;
import custody.api.ListTransfersRequest;
import custody.api.Member;
import custody.api.ReplicaInfo;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Shards;
import custody.api.SinkInfo;
import custody.api.TransferInfo;
import custody.api.ZoneInfo;
import custody.cli.Sites;
import custody.client.CustodyClient;
import custody.client.CustodyException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * The latest reading of every site. Each is renewed in the background, so a silent site holds up no
 * other. However many pages are open a site is read twice a second at most, and with none, never.
 */
final class Overview {
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final Duration RENEW_AFTER = Duration.ofMillis(500);
  private static final Duration FORGET_AFTER = Duration.ofSeconds(10);
  private static final int TRANSFERS_PER_ZONE = 50;

  /** Either the replica's answer, or why there is none. */
  record Replica(int number, String address, @Nullable ReplicaInfo info, String problem) {}

  /** With a problem, it has neither a zone nor a sink. */
  record Reading(
      String name,
      long timeMs,
      List<Replica> replicas,
      @Nullable ZoneInfo zone,
      @Nullable SinkInfo sink,
      List<TransferInfo> transfers,
      String problem) {}

  private final CustodyClient client;
  private final LoadingCache<String, Reading> readings;

  Overview(CustodyClient client) {
    this.client = client;
    this.readings =
        CacheBuilder.newBuilder()
            .refreshAfterWrite(RENEW_AFTER)
            .expireAfterWrite(FORGET_AFTER)
            .build(
                CacheLoader.asyncReloading(
                    CacheLoader.from(this::read), Thread::startVirtualThread));
  }

  List<Reading> sites() {
    List<String> names = Sites.names(client.directory());
    return names.stream()
        .gather(Gatherers.mapConcurrent(names.size(), readings::getUnchecked))
        .toList();
  }

  private Reading read(String name) {
    List<Member> members = Objects.requireNonNull(client.directory().site(name)).getReplicasList();
    List<Replica> replicas =
        members.stream()
            .gather(Gatherers.mapConcurrent(members.size(), member -> ask(name, member)))
            .toList();
    try {
      return Shards.isSink(name) ? readSink(name, replicas) : readZone(name, replicas);
    } catch (CustodyException e) {
      return new Reading(name, now(), replicas, null, null, List.of(), e.getMessage());
    }
  }

  private Replica ask(String site, Member member) {
    try {
      var info = await(client.replica(site, member.getAddress(), PATIENCE));
      return new Replica(member.getNumber(), member.getAddress(), info, "");
    } catch (CustodyException e) {
      return new Replica(member.getNumber(), member.getAddress(), null, e.getMessage());
    }
  }

  private Reading readSink(String name, List<Replica> replicas) {
    var get = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance());
    var sink = call(name, get).getGetSink().toBuilder().clearFederation().build();
    return new Reading(name, now(), replicas, null, sink, List.of(), "");
  }

  private Reading readZone(String name, List<Replica> replicas) {
    var get = Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance());
    ZoneInfo zone = call(name, get).getGetZone();
    long timeMs = now();
    // The zone's own word on its replicas, as they may have changed since the file was written.
    if (zone.getSite().getName().equals(name)) {
      client.directory().learn(zone.getSite());
    }
    var list =
        Request.newBuilder()
            .setListTransfers(ListTransfersRequest.newBuilder().setLimit(TRANSFERS_PER_ZONE));
    List<TransferInfo> transfers =
        zone.getUnsettled() == 0
            ? List.of()
            : call(name, list).getListTransfers().getTransfersList();
    return new Reading(name, timeMs, replicas, withoutKeysOrProofs(zone), null, transfers, "");
  }

  private Reply call(String site, Request.Builder request) {
    return await(client.call(site, request.build(), PATIENCE));
  }

  private static ZoneInfo withoutKeysOrProofs(ZoneInfo zone) {
    var slim = zone.toBuilder().clearSite().clearRoster();
    slim.getLinksBuilderList().forEach(link -> link.clearWitnessed());
    slim.getAlarmsBuilderList().forEach(alarm -> alarm.clearEarlier().clearLater());
    return slim.build();
  }

  private static long now() {
    return System.currentTimeMillis();
  }
}
