package custody.core.leader;

import custody.api.Advert;
import custody.api.Certificate;
import custody.api.ConsistencyReply;
import custody.api.GetConsistencyRequest;
import custody.api.PeerCall;
import custody.api.Ping;
import custody.api.Pong;
import custody.core.Setting;
import custody.core.log.Command;
import custody.core.rows.PeerRow;
import java.util.ArrayDeque;
import java.util.Queue;

/** Keeps up with one other zone: whether it answers, what it advertises, and its checkpoints. */
final class Neighbour {
  private static final int REFRESH_PATIENCE_MS = 1500;

  /** A site, a roster and three rules at their limits take about half of this. */
  private static final int MAX_ADVERT_BYTES = 384 << 10;

  private record Refresh(long askedMs, Runnable action) {}

  private final Term term;
  private final String zone;
  private final Queue<Refresh> refreshes = new ArrayDeque<>();
  private final long metMs;
  private long heardMs = Long.MIN_VALUE / 2;
  private long heardSinceMs = Long.MAX_VALUE;
  private long echoedMs = Long.MIN_VALUE;
  private long witnessAtMs;
  private int roundTripMs;
  private long shardsReached;
  private boolean learning;
  private long refusedByVersion;
  private long refusedMs;

  Neighbour(Term term, String zone) {
    this.term = term;
    this.zone = zone;
    this.metMs = term.nowMs();
    // Spread out, so that the zones do not all ask at once.
    int spread = (term.state().name() + zone).hashCode() * 7919;
    witnessAtMs = term.nowMs() + Math.floorMod(spread, term.setting(Setting.WITNESS_EVERY_MS));
  }

  boolean isSilent() {
    return term.nowMs() - heardMs > term.setting(Setting.SILENT_AFTER_MS) || advertVersion() == 0;
  }

  /** Whether it is too early for its silence to mean anything. */
  boolean isDialling() {
    return isSilent() && term.nowMs() - metMs <= term.setting(Setting.SILENT_AFTER_MS);
  }

  /** Whether it has just been heard, and said that it reaches this shard of the sink. */
  boolean canRelay(int shard) {
    return (shardsReached & (1L << shard)) != 0 && silenceMs() < 2L * Link.IDLE_PING_MS;
  }

  long silenceMs() {
    return term.nowMs() - heardMs;
  }

  /** When its last silence ended. */
  long heardSinceMs() {
    return heardSinceMs;
  }

  int roundTripMs() {
    return roundTripMs;
  }

  PeerCall ping(boolean fence) {
    return PeerCall.newBuilder()
        .setPing(
            Ping.newBuilder()
                .setSentMs(term.nowMs())
                .setAdvertVersion(advertVersion())
                .setFence(fence))
        .build();
  }

  /** Runs the action once a ping sent from now on has brought the advert up to date, or is late. */
  void afterRefresh(Runnable action) {
    refreshes.add(new Refresh(term.nowMs(), action));
  }

  void onHeard() {
    if (silenceMs() > term.setting(Setting.SILENT_AFTER_MS)) {
      heardSinceMs = term.nowMs();
      shardsReached = 0;
    }
    heardMs = term.nowMs();
  }

  void onAbort(long policyVersion) {
    refusedByVersion = Math.max(refusedByVersion, policyVersion);
    refusedMs = term.nowMs();
  }

  /** Whether it has refused a job by a policy that this zone has yet to hear. */
  boolean hasUnheardPolicy() {
    return refusedByVersion > row().getAdvert().getPolicy().getVersion()
        && !isFreshSince(refusedMs);
  }

  void onPong(Pong pong) {
    if (pong.getSentMs() > echoedMs) {
      echoedMs = pong.getSentMs();
      roundTripMs = Math.clamp(term.nowMs() - echoedMs, 0, Integer.MAX_VALUE);
    }
    shardsReached = pong.getShardsReachable();
    Advert advert = pong.getAdvert();
    if (!learning
        && advert.getVersion() > advertVersion()
        && advert.getSerializedSize() <= MAX_ADVERT_BYTES
        && advert.getSite().getName().equals(zone)) {
      learning = true;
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

  void onConsistency(ConsistencyReply reply) {
    Certificate certificate = reply.getCertificate();
    if (certificate.getZone().equals(zone)
        && !certificate.getRoot().equals(row().getWitnessed().getRoot())) {
      term.proposals().submitUnhurried(Command.newBuilder().setWitness(reply), _ -> {});
    }
  }

  void tick() {
    long nowMs = term.nowMs();
    endRefreshes();
    if (nowMs >= witnessAtMs && !isSilent() && !row().hasAlarm()) {
      witnessAtMs = nowMs + term.setting(Setting.WITNESS_EVERY_MS);
      var ask = GetConsistencyRequest.newBuilder().setOldSize(row().getWitnessed().getSize());
      term.host().toPeer(zone, Lane.EXPRESS, PeerCall.newBuilder().setWitness(ask).build());
    }
  }

  private void endRefreshes() {
    while (!refreshes.isEmpty() && isOver(refreshes.element(), term.nowMs())) {
      refreshes.remove().action().run();
    }
  }

  /** Whether the logged advert is the one that it gave a ping sent at that time or later. */
  boolean isFreshSince(long timeMs) {
    return echoedMs >= timeMs && !learning;
  }

  private boolean isOver(Refresh refresh, long nowMs) {
    return isFreshSince(refresh.askedMs()) || nowMs - refresh.askedMs() > REFRESH_PATIENCE_MS;
  }

  private long advertVersion() {
    return row().getAdvert().getVersion();
  }

  private PeerRow row() {
    return term.state().peers().get(zone);
  }
}
