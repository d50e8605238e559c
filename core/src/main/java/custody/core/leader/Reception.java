package custody.core.leader;

import custody.api.Bundle;
import custody.api.Caller;
import custody.api.GetConsistencyRequest;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Ping;
import custody.api.Pong;
import custody.api.Reply;
import custody.api.Request;
import custody.core.Answer;
import custody.core.queries.Queries;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Answers what other zones' leaders send. */
final class Reception {
  private static final int MAX_RELAYED_IN_FLIGHT = 40_000;

  private record Listener(Ping ping, Consumer<PeerAnswer> reply) {}

  private final Term term;
  private final SinkLinks sink;
  private final Queries queries;
  private final Arrivals arrivals;
  private final Map<String, Listener> listeners = new TreeMap<>();
  private long advertised;

  Reception(Term term, SinkLinks sink, Queries queries) {
    this.term = term;
    this.sink = sink;
    this.queries = queries;
    this.arrivals = new Arrivals(term);
  }

  Arrivals arrivals() {
    return arrivals;
  }

  /** What cannot be taken now is dropped: the peer sends it again. */
  void onCall(String zone, PeerCall call, Consumer<PeerAnswer> reply) {
    switch (call.getCallCase()) {
      case PING -> {
        var listener = new Listener(call.getPing(), reply);
        listeners.put(zone, listener);
        pong(listener);
        if (call.getPing().getFence()) {
          arrivals.fence(call.getPing(), reply);
        }
      }
      case ENVELOPES -> arrivals.receive(zone, call.getEnvelopes(), reply);
      case RELAY -> {
        if (sink.has(call.getShard())) {
          relay(call.getRelay(), sink.get(call.getShard()), reply);
        }
      }
      case WITNESS -> witness(zone, call.getWitness(), reply);
      case CALL_NOT_SET -> {}
    }
  }

  private void witness(String zone, GetConsistencyRequest asked, Consumer<PeerAnswer> reply) {
    var answer =
        new Answer(
            0,
            result -> {
              if (result.hasGetConsistency()) {
                reply.accept(
                    PeerAnswer.newBuilder().setWitness(result.getGetConsistency()).build());
              }
            });
    Request request = Request.newBuilder().setGetConsistency(asked).build();
    answer.attempt(
        () -> queries.onRequest(new Caller(zone, Caller.Role.PEER, ""), request, answer));
  }

  /** Tells peers of a new policy or roster without waiting for them to ask. */
  void flush() {
    if (advertised != term.state().advertVersion()) {
      advertised = term.state().advertVersion();
      listeners.values().forEach(this::pong);
    }
  }

  private void pong(Listener listener) {
    var pong =
        Pong.newBuilder()
            .setSentMs(listener.ping().getSentMs())
            .setShardsReachable(sink.reachable());
    if (listener.ping().getAdvertVersion() != term.state().advertVersion()) {
      pong.setAdvert(term.state().advert());
    }
    listener.reply().accept(PeerAnswer.newBuilder().setPong(pong).build());
  }

  /** Only an advance is passed on: it carries its own proof, whoever brings it. */
  private static void relay(Request request, SinkLink to, Consumer<PeerAnswer> reply) {
    if (!request.hasAdvance() || !to.isReachable() || to.inFlight() > MAX_RELAYED_IN_FLIGHT) {
      return;
    }
    int records =
        request.getAdvance().getBundlesList().stream().mapToInt(Bundle::getRecordsCount).sum();
    to.call(
        request.toBuilder(),
        1 + records,
        new SinkLink.Outcome() {
          @Override
          public void onReply(Reply answer, boolean relayed) {
            reply.accept(
                PeerAnswer.newBuilder()
                    .setRelayed(answer.toBuilder().setId(request.getId()))
                    .setShard(to.shard())
                    .build());
          }

          @Override
          public void onLost() {}
        });
  }
}
