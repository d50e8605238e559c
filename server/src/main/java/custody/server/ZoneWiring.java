package custody.server;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.PeerCall;
import custody.api.Request;
import custody.api.Requests;
import custody.api.Site;
import custody.core.Host;
import custody.core.leader.ZoneLeader;
import custody.core.log.ClockAdjustments;
import custody.core.log.Entry;
import custody.core.log.Signing;
import custody.core.term.ComparedShards;
import custody.core.term.Lane;
import custody.core.term.SendQueue;
import custody.core.term.UplinkQueue;
import custody.core.term.ZoneHost;
import custody.transport.Addresses;
import custody.transport.Directory;
import custody.transport.coded.CodedLink.Unsent;
import custody.transport.coded.Crowd.UplinkLoad;
import custody.transport.quic.Udp;
import java.security.SecureRandom;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Connects one term's leader to the sink and to the other zones' leaders. Used on the loop. */
final class ZoneWiring implements ZoneHost {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneLeader.class);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Host host;
  private final Executor loop;
  private final Directory directory;
  private final SiteStreams streams;
  private final Siblings siblings;
  private final Cosigners cosigners;
  private final ComparedShards compared;
  private final ZoneLeader leader;
  private final PeerStreams peerStreams;

  ZoneWiring(
      Host host,
      Executor loop,
      Directory directory,
      SiteStreams streams,
      Siblings siblings,
      Cosigners cosigners,
      ComparedShards compared,
      Function<ZoneHost, ZoneLeader> newLeader) {
    this.host = host;
    this.loop = loop;
    this.directory = directory;
    this.streams = streams;
    this.siblings = siblings;
    this.cosigners = cosigners;
    this.compared = compared;
    this.leader = newLeader.apply(this);
    this.peerStreams = new PeerStreams(leader::onPeerCall);
  }

  PeerStreams peerStreams() {
    return peerStreams;
  }

  ZoneLeader leader() {
    return leader;
  }

  /**
   * Only a zone's leader sends to other zones, so a message from a replica says where to find it.
   */
  void onCalledBy(Caller peer) {
    Site site = directory.site(peer.site());
    String address = site == null ? null : Addresses.of(peer, site);
    if (address != null) {
      streams.expect(peer.site(), address);
    }
  }

  @Override
  public boolean toPeer(String zone, Lane lane, PeerCall call) {
    var stream = streams.lane(zone, lane);
    boolean yields = lane == Lane.AHEAD || lane == Lane.BACKGROUND;
    boolean sent =
        call.hasAhead()
            ? stream.sendInBulk(call)
            : yields ? stream.sendInBackground(call) : stream.send(call);
    if (call.hasEnvelopes()) {
      stream.keepStandbys();
      if (!sent) {
        stream.hurry();
      }
    }
    return sent;
  }

  @Override
  public SendQueue sendQueue(String zone) {
    Unsent unsent = streams.lane(zone, Lane.BULK).unsent();
    return unsent == null
        ? SendQueue.UNKNOWN
        : new SendQueue(unsent.bytes(), unsent.bytesPerSecond());
  }

  @Override
  public UplinkQueue uplinkQueue() {
    UplinkLoad load = Udp.uplinkLoad();
    return new UplinkQueue(
        new SendQueue(load.unsent().bytes(), load.unsent().bytesPerSecond()), load.isThreadFull());
  }

  @Override
  public void afterDelivery(String zone, Lane lane, Runnable action) {
    if (lane == Lane.AHEAD) {
      streams.lane(zone, lane).afterBulkDelivery(() -> loop.execute(action));
    } else {
      streams.lane(zone, lane).afterDelivery(() -> loop.execute(action));
    }
  }

  @Override
  public int aheadTransitMs(String zone) {
    return streams.lane(zone, Lane.BULK).bulkTransitMs();
  }

  @Override
  public boolean hasUnsentAhead(String zone) {
    return streams.lane(zone, Lane.BULK).hasUnsentBulk();
  }

  @Override
  public long memoryBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  @Override
  public void afterDelivery(int shard, Runnable action) {
    streams.sink(shard).afterDelivery(() -> loop.execute(action));
  }

  @Override
  public void note(String text) {
    LOG.info("{}", text);
  }

  @Override
  public void hurry(String zone) {
    streams.lane(zone, Lane.EXPRESS).hurry();
  }

  @Override
  public boolean toSink(int shard, Request request) {
    return streams.sink(shard).send(Requests.newBuilder().addRequests(request).build());
  }

  @Override
  public void askForSignatures(long size) {
    cosigners.ask(size);
  }

  @Override
  public void callRoll(long size) {
    siblings.tellAll(
        Signing.newBuilder()
            .setRollCall(size)
            .setComparedShards(compared.bits())
            .addAllComparedZones(compared.zones())
            .build());
  }

  @Override
  public ComparedShards comparedShards() {
    return compared;
  }

  @Override
  public long monotonicMs() {
    return host.monotonicMs();
  }

  @Override
  public ByteString randomBytes(int count) {
    byte[] bytes = new byte[count];
    RANDOM.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  @Override
  public @Nullable ClockAdjustments clockAdjustments() {
    return host.clockAdjustments();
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
  public void afterConfirmation(Runnable action) {
    host.afterConfirmation(action);
  }

  @Override
  public void afterBarrier(Runnable action) {
    host.afterBarrier(action);
  }

  @Override
  public void aside(Supplier<Runnable> work) {
    host.aside(work);
  }

  @Override
  public void readAside(Supplier<Runnable> query) {
    host.readAside(query);
  }

  @Override
  public void encryptAside(Supplier<Runnable> work) {
    host.encryptAside(work);
  }

  @Override
  public void askForTurn() {
    host.askForTurn();
  }

  @Override
  public void inSpareTime(Runnable slice) {
    host.inSpareTime(slice);
  }

  @Override
  public void askForTurnAfter(long ms) {
    host.askForTurnAfter(ms);
  }

  @Override
  public double lastingSlowdown() {
    return host.lastingSlowdown();
  }

  @Override
  public double cpuWaitShare() {
    return host.cpuWaitShare();
  }

  @Override
  public long freeDiskBytes() {
    return host.freeDiskBytes();
  }

  @Override
  public long replicaHeapBytes() {
    return host.replicaHeapBytes();
  }
}
