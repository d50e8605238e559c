package custody.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.PeersGrpc;
import custody.api.Replies;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.core.leader.ZoneLeader;
import custody.core.log.PeerLeaders;
import custody.core.log.Signing;
import custody.core.term.Lane;
import custody.transport.Dialer;
import custody.transport.LeaderStream;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A zone's streams to the sink and to other zones' leaders. A follower keeps those that its leader
 * names, and sends only heartbeats on them. They serve one term, since replies name no term. Used
 * on the loop.
 */
final class SiteStreams implements AutoCloseable {
  /** The leader's own pings do the work of heartbeats. */
  private static final LeaderStream.Timing TIMING =
      new LeaderStream.Timing(Duration.ZERO, Duration.ofMillis(700));

  /** So that a follower knows whether it would hear the sink, should its leader not. */
  private static final LeaderStream.Timing SINK_TIMING =
      new LeaderStream.Timing(Duration.ofSeconds(1), TIMING.suspectAfter());

  private static final int TELL_FOLLOWERS_SECONDS = 2;

  /** Followers that restart together would deafen each leader with their handshakes. */
  private static final int NEW_STREAMS_AT_ONCE = 8;

  private record Owner(ZoneLeader leader, Executor loop, Future<?> telling) {}

  private final Dialer dialer;
  private final Siblings siblings;
  private final List<LeaderStream<Requests, Replies>> shards;
  private final Map<String, LeaderStream<PeerCall, PeerAnswer>> peers = new HashMap<>();

  /** Only over gRPC, where nothing overtakes a backlog, does one need a stream of its own. */
  private final Map<String, LeaderStream<PeerCall, PeerAnswer>> bulk = new HashMap<>();

  /** So do the two lanes that yield. They share a stream, which is opened when it is first used. */
  private final Map<String, LeaderStream<PeerCall, PeerAnswer>> background = new HashMap<>();

  /** The streams read it on the sockets' thread, which may not be the loop's. */
  private volatile @Nullable Owner owner;

  SiteStreams(Dialer dialer, Siblings siblings) {
    this.dialer = dialer;
    this.siblings = siblings;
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
    stream.keepStandbys();
    stream.start();
    return stream;
  }

  /** From now on the leader hears what arrives. */
  void handTo(ZoneLeader leader, Executor loop) {
    Future<?> telling =
        dialer
            .scheduler()
            .scheduleWithFixedDelay(
                () -> loop.execute(this::tellFollowers),
                TELL_FOLLOWERS_SECONDS,
                TELL_FOLLOWERS_SECONDS,
                SECONDS);
    owner = new Owner(leader, loop, telling);
    peers.forEach((zone, stream) -> {
      stream.callOnlyHinted(false);
      settleBulkLane(zone);
    });
  }

  /** As a follower, has streams to exactly these leaders, ready for when it leads. */
  void keepReady(PeerLeaders leaders) {
    if (owner != null) {
      return;
    }
    List<String> zones = new ArrayList<>(leaders.getAddressesMap().keySet());
    Collections.shuffle(zones);
    int most = peers.size() + NEW_STREAMS_AT_ONCE;
    if (custody.transport.Diag.isStarved()) return;
    for (String zone : zones) {
      if (peers.containsKey(zone) || peers.size() < most) {
        expect(zone, leaders.getAddressesOrThrow(zone));
      }
    }
    for (String zone : List.copyOf(peers.keySet())) {
      if (!leaders.containsAddresses(zone)) {
        requireNonNull(peers.remove(zone)).close();
      }
    }
  }

  LeaderStream<Requests, Replies> sink(int shard) {
    return shards.get(shard);
  }

  /** Opens the stream if need be. */
  LeaderStream<PeerCall, PeerAnswer> lane(String zone, Lane lane) {
    var express = peers.computeIfAbsent(zone, _ -> open(zone, Lane.EXPRESS, null));
    return switch (bulk.containsKey(zone) ? lane : Lane.EXPRESS) {
      case EXPRESS -> express;
      case BULK -> requireNonNull(bulk.get(zone));
      case AHEAD, BACKGROUND ->
          background.computeIfAbsent(zone, _ -> open(zone, Lane.BACKGROUND, express.address()));
    };
  }

  /** Says where that zone's leader is. */
  void expect(String zone, String address) {
    peers.computeIfAbsent(zone, _ -> open(zone, Lane.EXPRESS, address)).hint(address);
  }

  @Override
  public void close() {
    if (owner != null) {
      owner.telling.cancel(false);
    }
    Iterables.concat(shards, peers.values(), bulk.values(), background.values())
        .forEach(LeaderStream::close);
  }

  private void tellFollowers() {
    var leaders = PeerLeaders.newBuilder();
    peers.forEach((zone, stream) -> {
      String address = stream.address();
      if (address != null && stream.hasStandbys()) {
        leaders.putAddresses(zone, address);
      }
    });
    Signing news = Signing.newBuilder().setPeerLeaders(leaders).build();
    siblings.others().forEach(member -> siblings.tell(member, news));
  }

  private LeaderStream<PeerCall, PeerAnswer> open(
      String zone, Lane lane, @Nullable String likelyLeader) {
    LeaderStream<PeerCall, PeerAnswer> stream =
        dial(
            zone,
            PeersGrpc.getLinkMethod(),
            TIMING,
            leader -> onConnected(leader, zone, lane),
            (leader, answer) -> leader.onPeerAnswer(zone, answer));
    if (lane == Lane.BULK) {
      stream.avoidUdp();
    }
    stream.callOnlyHinted(owner == null);
    if (likelyLeader != null) {
      stream.hint(likelyLeader);
    }
    stream.start();
    return stream;
  }

  private void onConnected(ZoneLeader leader, String zone, Lane lane) {
    leader.onPeerConnected(zone, lane);
    if (lane == Lane.BACKGROUND) {
      leader.onPeerConnected(zone, Lane.AHEAD);
    } else if (lane == Lane.EXPRESS) {
      settleBulkLane(zone);
      if (!bulk.containsKey(zone)) {
        leader.onPeerConnected(zone, Lane.BULK);
        onConnected(leader, zone, Lane.BACKGROUND);
      }
    }
  }

  /** The other lanes follow the express one, which spares them a search of their own. */
  private void settleBulkLane(String zone) {
    LeaderStream<PeerCall, PeerAnswer> express = lane(zone, Lane.EXPRESS);
    String address = express.address();
    if (express.isOverQuic()) {
      Optional.ofNullable(bulk.remove(zone)).ifPresent(LeaderStream::close);
      Optional.ofNullable(background.remove(zone)).ifPresent(LeaderStream::close);
    } else if (address != null) {
      bulk.computeIfAbsent(zone, _ -> open(zone, Lane.BULK, address)).hint(address);
      Optional.ofNullable(background.get(zone)).ifPresent(stream -> stream.hint(address));
    }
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
            siblings.onHeardFrom(site);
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
