package custody.core.leader;

import custody.api.AdvanceRequest;
import custody.api.PeerCall;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ShardView;
import custody.core.Lru;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes calls to one shard of the sink, directly or through a peer, and says when one is lost. */
final class SinkLink {
  private static final int IDLE_PROBE_MS = 500;

  private static final int UNREACHABLE_AFTER_MS = 1500;

  /** What to do with a call's reply. Exactly one method is called. */
  interface Outcome {
    void onReply(Reply reply, boolean relayed);

    void onLost();
  }

  private static final class Call {
    final long id;
    final Outcome outcome;

    Call(long id, Outcome outcome) {
      this.id = id;
      this.outcome = outcome;
    }
  }

  private final Term term;
  private final Links links;
  private final int shard;
  private final MarkKeeper marks;
  private final Map<Long, Call> calls = new HashMap<>();
  private final Unanswered<Call> direct = new Unanswered<>();
  private final Unanswered<Call> relayed = new Unanswered<>();
  private final Lru<Long, Long> probesSentMs = new Lru<>(64);

  private ShardView view = ShardView.getDefaultInstance();
  private long viewedMs = Long.MIN_VALUE;
  private Optional<Link> lastRelay = Optional.empty();
  private long lastId;
  private long heardMs;
  private long probedMs = Long.MIN_VALUE / 2;

  private int roundTripMs;
  private long calendarMs;
  private long calendarHeardMs;

  SinkLink(Term term, Links links, int shard) {
    this.shard = shard;
    this.term = term;
    this.links = links;
    this.marks = new MarkKeeper(term, shard);
    this.heardMs = term.nowMs();
  }

  int shard() {
    return shard;
  }

  boolean isReachable() {
    return term.nowMs() - heardMs < UNREACHABLE_AFTER_MS;
  }

  int roundTripMs() {
    return roundTripMs;
  }

  /**
   * R12: how long until a due time, by this zone's clock or the shard's, whichever is ahead. Too
   * short a wait costs one refused write, and too long a one makes a payment late.
   */
  long waitMs(long dueMs) {
    long shardMs = calendarMs == 0 ? 0 : calendarMs + term.nowMs() - calendarHeardMs;
    return Math.max(0, dueMs - Math.max(shardMs, term.host().wallMs()));
  }

  List<String> writtenOff() {
    return view.getWrittenOffList();
  }

  /** Whether it has been heard, and did not list the zone among those that can pay. */
  boolean lacks(String zone) {
    return view.getVersion() > 0 && !view.getZonesList().contains(zone);
  }

  /** Whether it answers, and lets this zone's jobs pay. */
  boolean serves() {
    return isReachable() && view.getZonesList().contains(term.state().name());
  }

  /**
   * Whether its jobs could pay in another zone. That zone's own word will do, so that a leader
   * which is new, or cut off from the sink, can seal. A zone is written off while it is silent, so
   * a view from before it was heard again says nothing.
   */
  boolean accepts(String zone) {
    Neighbour neighbour = links.to(zone).neighbour();
    return neighbour.canRelay(shard)
        ? !writtenOff().contains(zone)
        : viewedMs >= neighbour.heardSinceMs() && !lacks(zone);
  }

  /** The weight of the calls that await a reply. */
  long inFlight() {
    return way().weight();
  }

  AdvanceRequest.Builder emptyAdvance() {
    return AdvanceRequest.newBuilder()
        .setZone(term.state().name())
        .setRoster(term.state().roster().note())
        .setViewVersion(view.getVersion());
  }

  /** Returns false, and forgets the call, if it could not be sent. */
  boolean call(Request.Builder request, int weight, Outcome outcome) {
    var call = new Call(++lastId, outcome);
    return send(request.setId(call.id)) && await(call, direct, weight);
  }

  /** R6: as {@link #call}, but through a peer while the sink cannot be reached. */
  boolean advance(AdvanceRequest.Builder advance, int weight, Outcome outcome) {
    Request.Builder request = Request.newBuilder().setAdvance(advance);
    if (isReachable()) {
      return call(request, weight, outcome);
    }
    var call = new Call(++lastId, outcome);
    PeerCall relay = PeerCall.newBuilder().setRelay(request.setId(call.id)).setShard(shard).build();
    // A fence through another peer could overtake the calls that it fences.
    lastRelay =
        lastRelay.filter(link -> link.neighbour().canRelay(shard)).or(() -> links.relay(shard));
    return lastRelay
            .filter(link -> term.host().toPeer(link.zone(), Lane.EXPRESS, relay))
            .isPresent()
        && await(call, relayed, weight);
  }

  /** R14: what was asked before may have been answered by a sink that has since been restored. */
  void onConnected() {
    heardMs = term.nowMs();
    probedMs = Long.MIN_VALUE / 2;
    direct.removeAll(this::lose);
    relayed.removeAll(this::lose);
  }

  void onReply(Reply reply) {
    heardMs = term.nowMs();
    marks.onReply(reply);
    hearCalendar(reply);
    Long probeMs = probesSentMs.get(reply.getId());
    if (probeMs != null) {
      roundTripMs = Math.clamp(heardMs - probeMs, 0, Integer.MAX_VALUE);
      if (reply.getAdvance().getView().getVersion() > view.getVersion()) {
        view = reply.getAdvance().getView();
      }
      if (reply.hasAdvance() && view.getVersion() > 0) {
        viewedMs = Math.max(viewedMs, probeMs);
      }
    }

    Call call = calls.get(reply.getId());
    if (call != null && direct.contains(call)) {
      end(call, direct).onReply(reply, false);
    }
  }

  void onRelayed(Reply reply) {
    Call call = calls.get(reply.getId());
    if (call != null && relayed.contains(call)) {
      hearCalendar(reply);
      end(call, relayed).onReply(reply, true);
    }
  }

  private void hearCalendar(Reply reply) {
    if (reply.getAdvance().getTimeMs() > 0) {
      calendarMs = reply.getAdvance().getTimeMs();
      calendarHeardMs = term.nowMs();
    }
  }

  void tick() {
    long nowMs = term.nowMs();
    (isReachable() ? relayed : direct).removeAll(this::lose);
    way()
        .fenceIfLate(
            nowMs,
            roundTripMs,
            () -> advance(emptyAdvance().setFence(true), 0, fence(way(), nowMs)));
    if (nowMs - probedMs >= IDLE_PROBE_MS) {
      probedMs = nowMs;
      probesSentMs.put(++lastId, nowMs);
      send(Request.newBuilder().setId(lastId).setAdvance(emptyAdvance()));
    }
  }

  private boolean send(Request.Builder request) {
    return term.host().toSink(shard, marks.showIn(request));
  }

  private Unanswered<Call> way() {
    return isReachable() ? direct : relayed;
  }

  private Outcome fence(Unanswered<Call> way, long sentMs) {
    return new Outcome() {
      @Override
      public void onReply(Reply reply, boolean relayed) {
        if (reply.hasAdvance()) {
          way.removeBefore(sentMs, SinkLink.this::lose);
        }
      }

      @Override
      public void onLost() {}
    };
  }

  private boolean await(Call call, Unanswered<Call> way, int weight) {
    calls.put(call.id, call);
    way.add(call, weight, term.nowMs());
    return true;
  }

  private Outcome end(Call call, Unanswered<Call> way) {
    calls.remove(call.id);
    way.remove(call);
    return call.outcome;
  }

  private void lose(Call call) {
    calls.remove(call.id);
    call.outcome.onLost();
  }
}
