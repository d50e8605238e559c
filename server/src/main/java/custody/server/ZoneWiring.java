package custody.server;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import com.google.protobuf.MessageLite;
import custody.api.Caller;
import custody.api.Member;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.PeersGrpc;
import custody.api.Replies;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.Site;
import custody.core.Host;
import custody.core.leader.Heard;
import custody.core.leader.Lane;
import custody.core.leader.ZoneHost;
import custody.core.leader.ZoneLeader;
import custody.core.log.Entry;
import custody.core.log.Signing;
import custody.transport.Dialer;
import custody.transport.LeaderStream;
import custody.transport.SiteDirectory;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Connects one term's leader to the sink and to the other zones' leaders. Used on the loop. */
final class ZoneWiring implements ZoneHost, AutoCloseable {
  /** The leader's own pings do the work of heartbeats. */
  private static final LeaderStream.Timing TIMING =
      new LeaderStream.Timing(Duration.ZERO, Duration.ofMillis(700));

  private final Host host;
  private final Executor loop;
  private final Dialer dialer;
  private final Siblings siblings;
  private final ZoneLeader leader;
  private final PeerStreams peerStreams;
  private final LeaderStream<Requests, Replies> sink;
  private final Table<String, Lane, LeaderStream<PeerCall, PeerAnswer>> peers =
      HashBasedTable.create();

  ZoneWiring(
      Host host,
      Executor loop,
      Dialer dialer,
      Siblings siblings,
      Function<ZoneHost, ZoneLeader> newLeader) {
    this.host = host;
    this.loop = loop;
    this.dialer = dialer;
    this.siblings = siblings;
    this.leader = newLeader.apply(this);
    this.peerStreams = new PeerStreams(leader::onPeerCall);
    this.sink =
        dial(
            Caller.SINK,
            SessionGrpc.getOpenMethod(),
            leader::onSinkConnected,
            replies -> () -> replies.getRepliesList().forEach(leader::onSinkReply));
    sink.start();
  }

  PeerStreams peerStreams() {
    return peerStreams;
  }

  ZoneLeader leader() {
    return leader;
  }

  /** Only a zone's leader dials other zones, so a call from a replica says where to find it. */
  void onCalledBy(Caller peer) {
    Site site = dialer.directory().site(peer.site());
    for (Member member : site == null ? List.<Member>of() : site.getReplicasList()) {
      if (peer.name().equals(SiteDirectory.replicaName(member.getNumber()))) {
        laneTo(peer.site(), Lane.EXPRESS, member.getAddress());
      }
    }
  }

  @Override
  public boolean toPeer(String zone, Lane lane, PeerCall call) {
    return laneTo(zone, lane, null).send(call);
  }

  @Override
  public boolean toSink(Request request) {
    return sink.send(Requests.newBuilder().addRequests(request).build());
  }

  @Override
  public void askForSignatures(long size) {
    siblings.tellAll(Signing.newBuilder().setSize(size).build());
  }

  @Override
  public long monotonicMs() {
    return host.monotonicMs();
  }

  @Override
  public long wallMs() {
    return host.wallMs();
  }

  @Override
  public void propose(Entry entry) {
    host.propose(entry);
  }

  @Override
  public void afterBarrier(Runnable action) {
    host.afterBarrier(action);
  }

  @Override
  public void close() {
    sink.close();
    peers.values().forEach(LeaderStream::close);
  }

  /** Opens the stream if need be. With no address to try, it dials every replica of the zone. */
  private LeaderStream<PeerCall, PeerAnswer> laneTo(
      String zone, Lane lane, @Nullable String likelyLeader) {
    LeaderStream<PeerCall, PeerAnswer> stream = peers.get(zone, lane);
    boolean isNew = stream == null;
    if (stream == null) {
      stream =
          dial(
              zone,
              PeersGrpc.getLinkMethod(),
              () -> onConnected(zone, lane),
              answer -> {
                Heard heard = leader.hear(answer);
                return () -> leader.onPeerAnswer(zone, lane, heard);
              });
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

  /** The bulk lane follows the express one, which spares it a search of its own. */
  private void onConnected(String zone, Lane lane) {
    if (lane == Lane.EXPRESS) {
      laneTo(zone, Lane.BULK, laneTo(zone, lane, null).address());
    }
    leader.onPeerConnected(zone, lane);
  }

  /** {@code prepare} runs on a network thread, and gives the task for the loop. */
  private <O extends MessageLite, I extends MessageLite> LeaderStream<O, I> dial(
      String site,
      MethodDescriptor<O, I> method,
      Runnable onConnected,
      Function<I, Runnable> prepare) {
    var stream =
        new LeaderStream<>(
            dialer,
            site,
            method,
            TIMING,
            new LeaderStream.Handler<I>() {
              @Override
              public void onConnected() {
                loop.execute(onConnected);
              }

              @Override
              public void onMessage(I message) {
                loop.execute(prepare.apply(message));
              }

              @Override
              public void onDisconnected() {}
            });
    return stream;
  }
}
