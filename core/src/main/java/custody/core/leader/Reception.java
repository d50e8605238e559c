package custody.core.leader;

import custody.api.Advert;
import custody.api.Caller;
import custody.api.GetConsistencyRequest;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Ping;
import custody.api.Pong;
import custody.api.Request;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.moves.Arrivals;
import custody.core.moves.Destinations;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.queries.Queries;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.workers.Vacancies;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Answers what other zones' leaders send. */
final class Reception {
  private record Listener(String zone, Ping ping, Consumer<PeerAnswer> reply) {}

  private final Term term;
  private final SinkLinks sink;
  private final RestoreCheck restores;
  private final Queries queries;
  private final Arrivals arrivals;
  private final LostRecords lostRecords;
  private final Map<String, Listener> listeners = new TreeMap<>();
  private long advertised;
  private long workerChanges;
  private long comparedShards;
  private boolean saidCongested;
  private boolean saidRestored;

  Reception(Term term, SinkLinks sink, RestoreCheck restores, Queries queries) {
    this.restores = restores;
    this.term = term;
    this.sink = sink;
    this.queries = queries;
    this.arrivals = new Arrivals(term, sink);
    this.lostRecords = new LostRecords(term, sink, restores);
  }

  Arrivals arrivals() {
    return arrivals;
  }

  void onCall(String zone, PeerCall call, Consumer<PeerAnswer> reply) {
    switch (call.getCallCase()) {
      case PING -> {
        restores.onShownByPeer(zone, call.getPing().getLastSeen());
        var listener = new Listener(zone, call.getPing(), reply);
        listeners.put(zone, listener);
        pong(listener);
      }
      case ENVELOPES -> {
        if (restores.hasCompared(zone)) {
          arrivals.receive(zone, call.getEnvelopes(), answerer(call, reply));
        } else {
          answerer(call, reply)
              .refuse(Refused.unavailable(Destinations.notCompared(term.state().name())));
        }
      }
      case FENCE -> arrivals.fence(answerer(call, reply));
      case RELAY -> {
        if (sink.has(call.getShard())) {
          relay(zone, call.getRelay(), sink.get(call.getShard()), reply);
        }
      }
      case WITNESS -> witness(zone, call.getWitness(), reply);
      case LOST_RECORDS -> lostRecords.onShown(zone, call.getLostRecords());
      case CALL_NOT_SET -> {}
    }
  }

  static Arrivals.Answerer answerer(PeerCall call, Consumer<PeerAnswer> reply) {
    long id = call.getId();
    return answer -> reply.accept(answer.setId(id).build());
  }

  private void witness(String zone, GetConsistencyRequest asked, Consumer<PeerAnswer> reply) {
    var answer =
        new Answer(
            0,
            result -> {
              if (result.hasGetConsistency() && restores.mayPublishTo(zone)) {
                reply.accept(
                    PeerAnswer.newBuilder().setWitness(result.getGetConsistency()).build());
              }
            });
    Request request = Request.newBuilder().setGetConsistency(asked).build();
    answer.attempt(
        () -> queries.onRequest(new Caller(zone, Caller.Role.PEER, ""), request, answer));
  }

  /** Tells peers of a new policy, roster or worker, or of a comparison, before they ask. */
  void flush() {
    boolean isRestored = term.state().restoration().isRestored();
    if (advertised != term.state().advertVersion()
        || workerChanges != term.pool().changes()
        || comparedShards != restores.comparedShards()
        || saidCongested != sink.isCongested()
        || saidRestored != isRestored) {
      saidCongested = sink.isCongested();
      comparedShards = restores.comparedShards();
      saidRestored = isRestored;
      workerChanges = term.pool().changes();
      advertised = term.state().advertVersion();
      listeners.values().forEach(this::pong);
    }
  }

  private void pong(Listener listener) {
    Vacancies vacancies = term.pool().vacancies();
    var pong =
        Pong.newBuilder()
            .setSentMs(listener.ping().getSentMs())
            .setShardsReachable(sink.reachable())
            .addAllRooms(vacancies.offer())
            .setRoomInDoubt(vacancies.areInDoubt() || vacancies.areWithheld())
            .setRestored(term.state().restoration().isRestored())
            .setCongested(sink.isCongested())
            .setCannotSign(term.certifier().isStuck())
            .putAllKindsUnpayable(term.pool().unpayableKinds())
            .putAllSoundRoom(vacancies.soundRoom())
            .addAllKindsToTest(vacancies.kindsToTest())
            .setShardsUnpayable(term.pool().unpayableShards());
    if (pong.getRestored()) {
      pong.setAdvert(underKnownVersion(listener.ping())).setMarksVerdicts(true);
    } else if (!restores.mayPublishTo(listener.zone())) {
      pong.setShardsUncompared(RestoreCheck.NOTHING_COMPARED);
    } else {
      pong.setShardsUncompared(sink.uncompared());
      if (listener.ping().getAdvertVersion() != term.state().advertVersion()) {
        pong.setAdvert(term.state().advert());
      }
    }
    listener.reply().accept(PeerAnswer.newBuilder().setPong(pong).build());
  }

  /**
   * Z2: a restored zone gives out no version, which its true disks might lack. The peer takes this
   * advert only if it has none, or needs its roster to check the zone's Aborts.
   */
  private Advert.Builder underKnownVersion(Ping ping) {
    return term.state().advert().toBuilder()
        .setVersion(Math.max(1, ping.getAdvertVersion()))
        .setTag(ping.getLastSeen().getAdvertTag());
  }

  /** Only an advance is passed on: it carries its own proof, whoever brings it. */
  private static void relay(String zone, Request request, SinkLink to, Consumer<PeerAnswer> reply) {
    var answer =
        new Answer(
            request.getId(),
            said ->
                reply.accept(
                    PeerAnswer.newBuilder().setRelayed(said).setShard(to.shard()).build()));
    if (request.hasAdvance()) {
      // A late reply that named leaves would be taken to mean this zone's own.
      to.passOn(
          zone,
          request.toBuilder().setAdvance(request.getAdvance().toBuilder().clearByLeaf()).build(),
          said -> answer.send(said.toBuilder()),
          () -> answer.send(Refused.unavailable("the relay cannot reach the sink").reply()));
    }
  }
}
