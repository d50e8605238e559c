package custody.core.leader;

import custody.api.Advert;
import custody.api.Caller;
import custody.api.Code;
import custody.api.GetConsistencyRequest;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Ping;
import custody.api.Pong;
import custody.api.Request;
import custody.api.Versions;
import custody.core.Answer;
import custody.core.Refused;
import custody.core.moves.AheadIntake;
import custody.core.moves.Arrivals;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.queries.Queries;
import custody.core.standby.Standbys;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.workers.FreeCapacity;
import custody.core.zone.Restoration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Answers what other zones' leaders send. */
final class PeerCallHandler {
  private record Listener(String zone, Ping ping, Consumer<PeerAnswer> reply) {}

  private final Term term;
  private final SinkLinks sink;
  private final RestoreCheck restores;
  private final Queries queries;
  private final Arrivals arrivals;
  private final AheadIntake aheadIntake;
  private final Standbys standbys;
  private final Map<String, Listener> listeners = new TreeMap<>();
  private long advertised;
  private long workerChanges;
  private long comparedShards;
  private boolean saidCongested;
  private boolean saidRestored;

  PeerCallHandler(
      Term term,
      SinkLinks sink,
      RestoreCheck restores,
      Queries queries,
      Arrivals arrivals,
      AheadIntake aheadIntake,
      Standbys standbys) {
    this.restores = restores;
    this.term = term;
    this.sink = sink;
    this.queries = queries;
    this.arrivals = arrivals;
    this.aheadIntake = aheadIntake;
    this.standbys = standbys;
  }

  void onCall(String zone, PeerCall call, Consumer<PeerAnswer> reply) {
    switch (call.getCallCase()) {
      case PING -> {
        restores.onShownByPeer(zone, call.getPing().getLastSeen());
        var listener = new Listener(zone, call.getPing(), reply);
        listeners.put(zone, listener);
        pong(listener);
      }
      case ENVELOPES, AHEAD -> {
        if (!restores.hasCompared(zone)) {
          answerer(call, reply)
              .refuse(Refused.unavailable(Restoration.notCompared(term.state().name())));
        } else if (call.hasAhead()) {
          aheadIntake.receive(zone, call.getAhead(), answerer(call, reply));
        } else {
          arrivals.receive(zone, call.getEnvelopes(), answerer(call, reply));
        }
      }
      case FENCE ->
          (call.getFence().getAfterCopies() ? standbys.fences() : arrivals.fences())
              .add(answerer(call, reply));
      case COPIES -> standbys.onPeerCall(zone, call.getCopies(), answerer(call, reply));
      case RELAY -> {
        if (sink.has(call.getShard())) {
          relay(zone, call.getRelay(), sink.get(call.getShard()), reply);
        }
      }
      case WITNESS -> witness(zone, call.getWitness(), reply);
      case LOST_RECORDS -> restores.onShownCopy(zone, call.getLostRecords().getCertificate());
      case REVIEW_MOVES, CALL_NOT_SET -> {}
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
    FreeCapacity freeCapacity = term.pool().freeCapacity();
    // A leader of 0.4.1 lacks this field, and sends a job each second for as long as one is wanted.
    boolean countsCanaries = listener.ping().getRosterVersion() > 0;
    List<Code> builds = term.state().workers().code().all();
    List<Code> code = Versions.formerly(builds);
    var pong =
        Pong.newBuilder()
            .setSentMs(listener.ping().getSentMs())
            .setShardsReachable(sink.reachable())
            .addAllSites(term.state().trust().newerThan(listener.ping().getUnreachedSitesMap()))
            .addAllRooms(freeCapacity.offer())
            .setSpare(term.state().room().describe())
            .setRoomInDoubt(
                freeCapacity.areInDoubt()
                    || freeCapacity.areWithheld()
                    || standbys.maySoonFreeDisk())
            .setRestored(term.state().restoration().isRestored())
            .setCongested(sink.isCongested())
            .setCannotSign(term.certifier().isStuck())
            .addAllCode(code)
            .addAllBuilds(builds.equals(code) ? List.of() : builds)
            .putAllKindsUnpayable(term.pool().unpayableKinds())
            .putAllSoundRoom(freeCapacity.soundRoom())
            .addAllKindsToTest(freeCapacity.kindsToTest(countsCanaries))
            .setShardsUnpayable(term.pool().unpayableShards());
    if (pong.getRestored()) {
      pong.setAdvert(underKnownVersion(listener.ping())).setMarksVerdicts(true);
    } else if (!restores.mayPublishTo(listener.zone())) {
      pong.setShardsUncompared(RestoreCheck.NOTHING_COMPARED);
    } else {
      pong.setShardsUncompared(sink.uncompared());
      if (lacksAdvert(listener.ping())) {
        pong.setAdvert(term.state().advert());
      }
    }
    listener.reply().accept(PeerAnswer.newBuilder().setPong(pong).build());
  }

  /**
   * Z2: a restored zone gives out no version, which its true disks might lack. The peer takes this
   * advert only if it has none, or lacks its roster.
   */
  private Advert.Builder underKnownVersion(Ping ping) {
    return term.state().advert().toBuilder()
        .clearStandbyNote()
        .clearRecovering()
        .clearRecoveredRosterVersion()
        .setVersion(Math.max(1, ping.getAdvertVersion()))
        .setTag(ping.getLastSeen().getAdvertTag());
  }

  private boolean lacksAdvert(Ping ping) {
    return ping.getAdvertVersion() != term.state().advertVersion()
        || (ping.getRosterVersion() > 0
            && ping.getRosterVersion() < term.state().roster().version())
        || (ping.getLacksStandbyNote() && !term.state().standbyNote().isEmpty());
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
