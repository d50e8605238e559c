package custody.core.peers;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import custody.api.Advert;
import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.Fence;
import custody.api.GetConsistencyRequest;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Ping;
import custody.api.Pong;
import custody.core.Feature;
import custody.core.Setting;
import custody.core.log.Command;
import custody.core.rows.PeerRow;
import custody.core.term.Lane;
import custody.core.term.SendQueue;
import custody.core.term.Term;
import custody.lineage.Roster;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.Map;
import java.util.Queue;

/** Keeps up with one other zone: whether it answers, what it advertises, and its checkpoints. */
public final class Neighbour {
  private static final int IDLE_PING_MS = 1000;
  private static final int NEWS_PING_MS = 200;
  private static final int REFRESH_PATIENCE_MS = 1500;

  /** A site, a roster and three rules at their limits take about half of this. */
  private static final int MAX_ADVERT_BYTES = 384 << 10;

  /** All that QUIC lets one route have in flight, and what the receiver is logging meanwhile. */
  private static final int MAX_BULK_BYTES = 32 << 20;

  /** Enough for 180 Mbit/s on the longest route. */
  private static final int MAX_BACKGROUND_BYTES = 8 << 20;

  private record Refresh(long askedMs, Runnable action) {}

  private final Term term;
  private final String zone;
  private final SiteNews siteNews;
  private final Liveness liveness;
  private final PeerRoom room;
  private final Map<Lane, Channel<PeerCall, PeerAnswer>> channels = new EnumMap<>(Lane.class);
  private final Queue<Refresh> refreshes = new ArrayDeque<>();
  private final long metMs;
  private long pingedMs = Long.MIN_VALUE / 2;
  private long lastBeat = Long.MIN_VALUE;
  private long witnessAtMs;
  private long shardsReached;
  private boolean hasAdvert;
  private boolean learning;
  private long refusedByVersion;
  private long refusedMs;
  private long caughtUpToRoster;

  Neighbour(Term term, String zone, SiteNews siteNews) {
    this.siteNews = siteNews;
    this.term = term;
    this.zone = zone;
    this.liveness = new Liveness(term::nowMs, () -> term.setting(Setting.SILENT_AFTER_MS));
    this.room = new PeerRoom(term.state().workers().code());
    this.metMs = term.nowMs();
    for (Lane lane : Lane.values()) {
      int maxBytes =
          switch (lane) {
            case EXPRESS -> Channel.MAX_BYTES;
            case BULK -> MAX_BULK_BYTES;
            // Above any window, so it bounds only the calls that were given up.
            case AHEAD -> Ints.saturatedCast(term.host().memoryBytes() / 6);
            case BACKGROUND -> MAX_BACKGROUND_BYTES;
          };
      channels.put(lane, new Channel<>(channels.size(), maxBytes, term::nowMs, wire(lane)));
    }
    // Spread out, so that the zones do not all ask at once. By the date, so no election delays it.
    int spread = (term.state().name() + zone).hashCode() * 7919;
    witnessAtMs =
        term.nowMs()
            + Math.floorMod(spread - term.host().wallMs(), term.setting(Setting.WITNESS_EVERY_MS));
  }

  private Channel.Wire<PeerCall> wire(Lane lane) {
    return new Channel.Wire<>() {
      @Override
      public boolean send(long id, PeerCall call) {
        liveness.onAsked();
        return term.host().toPeer(zone, lane, call.toBuilder().setId(id).build());
      }

      @Override
      public boolean fence(long id) {
        return send(
            id,
            PeerCall.newBuilder()
                .setFence(Fence.newBuilder().setAfterCopies(lane == Lane.BACKGROUND))
                .build());
      }

      @Override
      public void afterDelivery(Runnable action) {
        term.host().afterDelivery(zone, lane, action);
      }
    };
  }

  public String zone() {
    return zone;
  }

  public PeerRoom room() {
    return room;
  }

  public Liveness liveness() {
    return liveness;
  }

  public Channel<PeerCall, PeerAnswer> channel(Lane lane) {
    return requireNonNull(channels.get(lane));
  }

  public SendQueue sendQueue() {
    return term.host().sendQueue(zone);
  }

  public boolean isSilent() {
    hasAdvert = hasAdvert || advertVersion() > 0;
    return liveness.isSilent() || !hasAdvert;
  }

  /** Whether it is too early for its silence to mean anything. */
  public boolean isDialling() {
    return isSilent() && isNew();
  }

  /** Whether it has said that it runs this kind, or has not had time to say. */
  public boolean mayRun(String kind) {
    return room.isHeard() ? room.runs(kind) : isNew();
  }

  private boolean isNew() {
    return term.nowMs() - metMs <= term.setting(Setting.SILENT_AFTER_MS);
  }

  /** Whether it has just been heard, and said that it reaches this shard of the sink. */
  boolean canRelay(int shard) {
    return hasSaidItReaches(shard) && !liveness.isUnheardFor(2L * IDLE_PING_MS);
  }

  /** The same, for as long as it does not count as silent. */
  public boolean reaches(int shard) {
    return hasSaidItReaches(shard) && !isSilent();
  }

  private boolean hasSaidItReaches(int shard) {
    return (shardsReached & (1L << shard)) != 0;
  }

  /** Runs the action once a ping sent from now on has brought the advert up to date, or is late. */
  public void afterRefresh(Runnable action) {
    refreshes.add(new Refresh(term.nowMs(), action));
    ping(1);
  }

  /** Whether the logged advert is the one that it gave a ping sent at that time or later. */
  public boolean isFreshSince(long timeMs) {
    return liveness.echoedMs() >= timeMs && !learning && !room.withholdsAdvert();
  }

  /** It has used a roster that this zone does not know. */
  public void askForNews() {
    ping(NEWS_PING_MS);
  }

  /** R17: the sink has all of this zone's copies of what the peer signed before that roster. */
  public void reportCaughtUpTo(long rosterVersion) {
    if (caughtUpToRoster != rosterVersion) {
      caughtUpToRoster = rosterVersion;
      ping(0);
    }
  }

  public void onAbort(long policyVersion) {
    refusedByVersion = Math.max(refusedByVersion, policyVersion);
    refusedMs = term.nowMs();
  }

  /** Whether it has refused a job by a policy that this zone has yet to hear. */
  public boolean hasUnheardPolicy() {
    return refusedByVersion > 0
        && refusedByVersion > row().getAdvert().getPolicy().getVersion()
        && !isFreshSince(refusedMs);
  }

  public void onConnected(Lane lane) {
    onHeard();
    if (lane == Lane.EXPRESS) {
      ping(0);
    }
    channel(lane).onReplaced();
  }

  public void onAnswer(PeerAnswer answer) {
    onHeard();
    if (answer.hasPong()) {
      onPong(answer.getPong());
    } else if (answer.hasWitness()) {
      onConsistency(answer.getWitness());
    } else {
      channels.values().forEach(it -> it.onAnswer(answer.getId(), answer, answer.hasRefusal()));
    }
  }

  private void onHeard() {
    if (liveness.isSilent()) {
      shardsReached = 0;
    }
    liveness.onHeard();
  }

  private void onPong(Pong pong) {
    if (pong.getSentMs() >= liveness.echoedMs()) {
      room.onHeard(pong);
    }
    liveness.onEcho(pong.getSentMs());
    shardsReached = pong.getShardsReachable();
    pong.getSitesList().forEach(siteNews::onOffered);
    Advert advert = loggable(pong.getAdvert());
    if (!learning
        && isNews(advert)
        && advert.getSerializedSize() <= MAX_ADVERT_BYTES
        && advert.getSite().getName().equals(zone)
        && !advert.getSite().getWrittenOff()) {
      learning = true;
      if (advertVersion() > 0 && advert.getFormat() > row().getAdvert().getFormat()) {
        // Z2: only a checkpoint can expose a backup from before the zone was finalized.
        witnessAtMs = term.nowMs();
      }
      term.proposals()
          .submit(
              Command.newBuilder().setLearnAdvert(advert),
              _ -> {
                learning = false;
                endRefreshes();
              });
    }
    endRefreshes();
  }

  /** A zone that is not finalized may log no standby note. It asks again once it is. */
  private Advert loggable(Advert advert) {
    return advert.getStandbyNote().isEmpty() || term.state().format().has(Feature.STANDBYS)
        ? advert
        : advert.toBuilder().clearStandbyNote().build();
  }

  /**
   * A zone that was restored may give its new keys under an old version. Once it is recovered, its
   * versions may be lower than those that it has forgotten.
   */
  private boolean isNews(Advert advert) {
    long recovery = advert.getRecoveredRosterVersion();
    long knownRecovery = row().getAdvert().getRecoveredRosterVersion();
    return (recovery == knownRecovery
            ? advert.getVersion() > advertVersion()
            : recovery > knownRecovery)
        || (advert.getVersion() == advertVersion()
            && !advert.getStandbyNote().isEmpty()
            && term.state().trust().standbyNote(zone) == null)
        || term.state().trust().isNewer(zone, advert.getRoster());
  }

  private void onConsistency(ConsistencyReply reply) {
    Certificate certificate = reply.getCertificate();
    boolean isNews =
        row().hasAlarm()
            ? term.state().peers().endsAlarm(reply)
            : !certificate.getRoot().equals(row().getWitnessed().getRoot());
    if (certificate.getZone().equals(zone) && isNews) {
      term.proposals().submitUnhurried(Command.newBuilder().setWitness(reply), _ -> {});
    }
  }

  /** While nothing is in doubt, it is pinged on only one beat in so many. */
  void tick(long nowMs, int beatsPerPing) {
    endRefreshes();
    for (Channel<PeerCall, PeerAnswer> channel : channels.values()) {
      channel.tick(liveness.roundTripMs());
    }
    // All neighbours keep the same beat, so that their pings leave together.
    long beat = Math.floorDiv(nowMs, IDLE_PING_MS);
    if (beat > lastBeat) {
      boolean isDue = beat % beatsPerPing == 0 || lastBeat == Long.MIN_VALUE;
      lastBeat = beat;
      // A second ping would only add to a load that has made the first late.
      if (isDue || (isInDoubt() && liveness.echoedMs() >= pingedMs)) {
        ping(0);
      }
    } else if (hasUnheardPolicy()) {
      ping(NEWS_PING_MS);
    }
    if (nowMs >= witnessAtMs && !isSilent()) {
      witnessAtMs = nowMs + term.setting(Setting.WITNESS_EVERY_MS);
      GetConsistencyRequest ask = term.state().peers().question(zone);
      term.host().toPeer(zone, Lane.EXPRESS, PeerCall.newBuilder().setWitness(ask).build());
    }
  }

  private boolean isInDoubt() {
    long askedMs =
        Math.min(channel(Lane.EXPRESS).oldestSentMs(), channel(Lane.BULK).oldestSentMs());
    return room.isStale() || askedMs <= term.nowMs() - Liveness.ANSWER_MS || liveness.isSilent();
  }

  void pingIfAnswering() {
    if (!isSilent()) {
      ping(1);
    }
  }

  private void ping(int unlessWithinMs) {
    if (term.nowMs() - pingedMs >= unlessWithinMs) {
      pingedMs = term.nowMs();
      liveness.onAsked();
      Roster roster = term.state().trust().roster(zone);
      var ping =
          Ping.newBuilder()
              .setSentMs(pingedMs)
              .setAdvertVersion(advertVersion())
              .setCaughtUpToRoster(caughtUpToRoster)
              .putAllUnreachedSites(siteNews.unreached())
              .setRosterVersion(roster == null ? 0 : roster.version())
              .setLacksStandbyNote(
                  term.state().format().has(Feature.STANDBYS)
                      && term.state().trust().standbyNote(zone) == null)
              .setLastSeen(term.state().peers().lastSeen(zone));
      term.host().toPeer(zone, Lane.EXPRESS, PeerCall.newBuilder().setPing(ping).build());
    }
  }

  private void endRefreshes() {
    while (!refreshes.isEmpty() && isOver(refreshes.element())) {
      refreshes.remove().action().run();
    }
  }

  private boolean isOver(Refresh refresh) {
    return isFreshSince(refresh.askedMs())
        || term.nowMs() - refresh.askedMs() > REFRESH_PATIENCE_MS;
  }

  public long advertVersion() {
    return row().getAdvert().getVersion();
  }

  private PeerRow row() {
    return term.state().peers().get(zone);
  }
}
