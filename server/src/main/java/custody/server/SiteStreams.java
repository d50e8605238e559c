package custody.server;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.MessageLite;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.PeersGrpc;
import custody.api.Replies;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.core.leader.ZoneLeader;
import custody.core.term.Lane;
import custody.transport.Dialer;
import custody.transport.LeaderStream;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A zone's streams to the sink and to other zones' leaders. A follower opens those that it would
 * need first, and sends only heartbeats on them. They serve one term, since replies name no term.
 * Used on the loop.
 */
final class SiteStreams implements AutoCloseable {
  /** The leader's own pings do the work of heartbeats. */
  private static final LeaderStream.Timing TIMING =
      new LeaderStream.Timing(Duration.ZERO, Duration.ofMillis(700));

  /** So that a follower knows whether it would hear the sink, should its leader not. */
  private static final LeaderStream.Timing SINK_TIMING =
      new LeaderStream.Timing(Duration.ofSeconds(1), TIMING.suspectAfter());

  private record Owner(ZoneLeader leader, Executor loop) {}

  private final Dialer dialer;
  private final Consumer<String> onHeard;
  private final List<LeaderStream<Requests, Replies>> shards;
  private final Table<String, Lane, LeaderStream<PeerCall, PeerAnswer>> peers =
      HashBasedTable.create();
  private @Nullable Owner owner;

  SiteStreams(Dialer dialer, Consumer<String> onHeard) {
    this.onHeard = onHeard;
    this.dialer = dialer;
    shards =
        IntStream.range(0, dialer.directory().shards().count()).mapToObj(this::openShard).toList();
  }

  private LeaderStream<Requests, Replies> openShard(int shard) {
    LeaderStream<Requests, Replies> stream =
        dial(
            dialer.directory().shards().site(shard),
            SessionGrpc.getOpenMethod(),
            SINK_TIMING,
            leader -> leader.onSinkConnected(shard),
            (leader, replies) ->
                replies.getRepliesList().forEach(reply -> leader.onSinkReply(shard, reply)));
    stream.keepStandbys(true);
    stream.start();
    return stream;
  }

  /** From now on the leader hears what arrives. */
  void handTo(ZoneLeader leader, Executor loop) {
    owner = new Owner(leader, loop);
    for (String zone : List.copyOf(peers.column(Lane.EXPRESS).keySet())) {
      if (lane(zone, Lane.EXPRESS, null).address() != null) {
        followExpress(zone);
      }
    }
  }

  /** Has this lane to exactly these zones ready for a change of leader at one end or the other. */
  void keepReady(Lane lane, Set<String> zones) {
    zones.forEach(zone -> lane(zone, lane, null));
    Map.copyOf(peers.column(lane))
        .forEach((zone, stream) -> {
          stream.keepStandbys(owner != null && zones.contains(zone));
          if (owner == null && !zones.contains(zone)) {
            stream.close();
            peers.remove(zone, lane);
          }
        });
  }

  LeaderStream<Requests, Replies> sink(int shard) {
    return shards.get(shard);
  }

  /** Opens the stream if need be. With no address to try, it dials every replica of the zone. */
  LeaderStream<PeerCall, PeerAnswer> lane(String zone, Lane lane, @Nullable String likelyLeader) {
    LeaderStream<PeerCall, PeerAnswer> stream = peers.get(zone, lane);
    boolean isNew = stream == null;
    if (stream == null) {
      stream =
          dial(
              zone,
              PeersGrpc.getLinkMethod(),
              TIMING,
              leader -> {
                if (lane == Lane.EXPRESS) {
                  followExpress(zone);
                }
                leader.onPeerConnected(zone, lane);
              },
              (leader, answer) -> leader.onPeerAnswer(zone, answer));
      peers.put(zone, lane, stream);
    }
    if (likelyLeader != null) {
      stream.hint(likelyLeader);
    }
    if (isNew) {
      stream.start();
    }
    return stream;
  }

  @Override
  public void close() {
    shards.forEach(LeaderStream::close);
    peers.values().forEach(LeaderStream::close);
  }

  /** The bulk lane follows the express one, which spares it a search of its own. */
  private void followExpress(String zone) {
    lane(zone, Lane.BULK, lane(zone, Lane.EXPRESS, null).address());
  }

  private <O extends MessageLite, I extends MessageLite> LeaderStream<O, I> dial(
      String site,
      MethodDescriptor<O, I> method,
      LeaderStream.Timing timing,
      Consumer<ZoneLeader> onConnected,
      BiConsumer<ZoneLeader, I> onMessage) {
    return new LeaderStream<>(
        dialer,
        site,
        method,
        timing,
        new LeaderStream.Handler<I>() {
          @Override
          public void onConnected() {
            tell(onConnected);
          }

          @Override
          public void onHeard() {
            onHeard.accept(site);
          }

          @Override
          public void onMessage(I message) {
            tell(leader -> onMessage.accept(leader, message));
          }

          @Override
          public void onDisconnected() {}
        });
  }

  private void tell(Consumer<ZoneLeader> news) {
    Owner told = owner;
    if (told != null) {
      told.loop.execute(() -> news.accept(told.leader));
    }
  }
}
