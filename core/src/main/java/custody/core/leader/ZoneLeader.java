package custody.core.leader;

import com.google.common.annotations.VisibleForTesting;
import custody.api.Caller;
import custody.api.Calls;
import custody.api.Cosignature;
import custody.api.DrainInfo;
import custody.api.Federation;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.PeerCall;
import custody.api.Reply;
import custody.api.Request;
import custody.api.RetireJobRequest;
import custody.api.Shards;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.core.Access;
import custody.core.Answer;
import custody.core.Committed;
import custody.core.Finalization;
import custody.core.Inputs;
import custody.core.Leader;
import custody.core.OpenCalls;
import custody.core.Refused;
import custody.core.Setting;
import custody.core.drains.DrainHandler;
import custody.core.drains.Evictor;
import custody.core.drains.Undoing;
import custody.core.live.ChangeHandler;
import custody.core.live.CodeHandler;
import custody.core.live.HistoryHandler;
import custody.core.live.QueryHandler;
import custody.core.live.SendHandler;
import custody.core.live.SenderHandler;
import custody.core.live.SinksPart;
import custody.core.moves.Advancer;
import custody.core.moves.AheadIntake;
import custody.core.moves.Arrivals;
import custody.core.moves.Destinations;
import custody.core.moves.MoveRequests;
import custody.core.moves.Moves;
import custody.core.peers.Neighbours;
import custody.core.peers.RetiredCopies;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.queries.Queries;
import custody.core.restore.Recoveries;
import custody.core.rows.JobRow;
import custody.core.standby.Standbys;
import custody.core.takeover.CopyReplay;
import custody.core.takeover.Obstacles;
import custody.core.takeover.Preview;
import custody.core.takeover.Takeovers;
import custody.core.term.Lane;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.term.ZoneHost;
import custody.core.workers.Workers;
import custody.core.zone.Applied;
import custody.core.zone.Changes;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * One term of a zone's leadership: requests, messages, entries and ticks in; proposals, messages
 * and replies out. It starts from the replicated state alone (R4), and this class only routes.
 */
public final class ZoneLeader implements Leader {
  private final Term term;
  private final Neighbours neighbours;
  private final RestoreCheck restores;
  private final SinkLinks sink;
  private final List<Advancer> advancers;
  private final Workers workers;
  private final Moves moves;
  private final Queries queries;
  private final PeerCallHandler peerCalls;
  private final AheadIntake aheadIntake;
  private final Standbys standbys;
  private final Takeovers takeovers;
  private final Recoveries recoveries;
  private final MoveRequests requests;
  private final JobHandler jobs;
  private final Retirements retirements;
  private final SenderHandler senders;
  private final SendHandler sends;
  private final HistoryHandler histories;
  private final QueryHandler jobQueries;
  private final DrainHandler drains;
  private final Evictor evictor;
  private final WriteOffs writeOffs;
  private final Rotations rotations;
  private final PeersRotations peersRotations;
  private final FalseCopies falseCopies;
  private final RetiredCopies retiredCopies;
  private final GovernanceHandler governance;
  private final OpenCalls calls = new OpenCalls();
  private long comparedShards;
  private boolean open;

  /**
   * Takes office.
   *
   * @param federation sites to log, if the log has no description of them as new
   * @param foundingRoster the roster to log if there is none yet
   */
  public ZoneLeader(
      long number,
      ZoneState state,
      Federation federation,
      String foundingRoster,
      Map<Setting, Integer> settings,
      ZoneHost host) {
    term = new Term(number, state, host, settings);
    neighbours = new Neighbours(term);
    restores = new RestoreCheck(term);
    sink = new SinkLinks(term, neighbours, restores, Shards.of(federation));
    falseCopies = new FalseCopies(term, sink);
    workers =
        new Workers(
            number,
            term.barriers(),
            term.pool(),
            term.notes(),
            new WorkersSink(term.jobs(), term.certifier(), sink, falseCopies),
            host::randomBytes);
    advancers =
        sink.all().stream()
            .map(link -> new Advancer(term, sink.shards(), link, neighbours, new SinkNews()))
            .toList();
    var destinations = new Destinations(term, neighbours, sink, restores);
    moves = new Moves(term, neighbours, destinations, workers);
    requests = new MoveRequests(term, moves, calls);
    evictor = new Evictor(term, destinations);
    var arrivals = new Arrivals(term, sink);
    aheadIntake = new AheadIntake(term, arrivals);
    standbys = new Standbys(term, neighbours, sink, arrivals, restores);
    takeovers = new Takeovers(term, sink, neighbours, moves, arrivals, standbys);
    moves.ignoreVerdictsWhile(takeovers::isUnderWay);
    recoveries = new Recoveries(term, sink, neighbours, standbys);
    writeOffs = new WriteOffs(term, sink, takeovers);
    rotations = new Rotations(term, sink);
    peersRotations = new PeersRotations(term, neighbours);
    retiredCopies = new RetiredCopies(term);
    sends = new SendHandler(term, sink, workers);
    retirements = new Retirements(term, sink, workers::review);
    var zoneStatus =
        new ZoneStatus(
            term,
            moves,
            requests,
            workers,
            evictor,
            writeOffs,
            standbys.protection(),
            recoveries,
            retirements,
            restores,
            takeovers,
            this::withProgress);
    queries = new Queries(state, host, term.barriers(), zoneStatus);
    senders = new SenderHandler(term, sink);
    histories = new HistoryHandler(term, sink, sends);
    jobQueries = new QueryHandler(term, sink, workers);
    peerCalls = new PeerCallHandler(term, sink, restores, queries, arrivals, aheadIntake, standbys);
    jobs = new JobHandler(term, sink, zoneStatus, arrivals, retirements);
    drains = new DrainHandler(term, moves, queries, evictor, writeOffs::hasEndedDispute);
    governance = new GovernanceHandler(term, queries, arrivals, drains, sink, restores);
    governance.found(
        federation,
        foundingRoster,
        () -> {
          open = true;
          term.barriers().release();
        });
  }

  private DrainInfo withProgress(DrainInfo logged) {
    return drains.withProgress(logged);
  }

  @Override
  public void onRequest(Caller caller, Request request, Answer answer) {
    answer.attempt(() -> {
      Access.check(term.state().name(), caller, request.getCallCase());
      Inputs.atMost("the request", request.getSerializedSize(), Limits.REQUEST_BYTES, "bytes");
      Consumer<Answer> start = to -> routeOnceOpen(caller, request, to);
      if (!Calls.changes(request)) {
        start.accept(answer);
        return;
      }
      switch (request.getCallCase()) {
        case CREATE_JOB,
            RETIRE_JOB,
            RETRY_JOB,
            PAUSE_JOB,
            UPGRADE_JOB,
            ABORT,
            START_DRAIN,
            UNDO_DRAIN ->
            calls.joinOrStart(ownerOf(request), request, answer, start);
        case SET_POLICY -> calls.joinOrLineUp(ownerOf(request), request, answer, start);
        case CLOSE,
            REOPEN,
            UPDATE_DRAIN,
            SET_CODE,
            SET_SENDER,
            SET_ROSTER,
            SET_STANDBYS,
            RECOVER_ZONE,
            SET_SITE -> {
          // The log keeps these in order, so a copy need join only where it would be refused.
          if (term.proposals().isBacklogged()) {
            calls.joinOrStart(ownerOf(request), request, answer, start);
          } else {
            calls.start(ownerOf(request), request, answer, start);
          }
        }
        default -> start.accept(answer);
      }
    });
  }

  /** Calls that wait for a dead shard must leave room for the other shards'. */
  private String ownerOf(Request request) {
    return switch (request.getCallCase()) {
      case CREATE_JOB -> sink.shards().siteOf(request.getCreateJob().getJob()) + " to create";
      case RETIRE_JOB -> sink.shards().siteOf(request.getRetireJob().getJob()) + " to retire";
      case PAUSE_JOB -> sink.shards().siteOf(request.getPauseJob().getJob()) + " to pause";
      case UPGRADE_JOB -> sink.shards().siteOf(request.getUpgradeJob().getJob()) + " to upgrade";
      default -> request.getCallCase().name();
    };
  }

  private void routeOnceOpen(Caller caller, Request request, Answer answer) {
    if (open) {
      route(caller, request, answer);
    } else {
      term.barriers().after(answer, () -> route(caller, request, answer));
    }
  }

  private void route(Caller caller, Request request, Answer answer) {
    switch (request.getCallCase()) {
      case MOVE -> requests.move(caller, request.getMove(), answer);
      case CREATE_JOB ->
          jobs.create(
              caller,
              request.getCreateJob(),
              standbys.protection().onceProtected(request.getCreateJob(), answer));
      case RETIRE_JOB -> retire(caller, request.getRetireJob(), answer);
      case RETRY_JOB ->
          term.barriers().after(answer, () -> workers.retry(request.getRetryJob(), answer));
      case PAUSE_JOB -> new ChangeHandler(term, sink).pause(caller, request.getPauseJob(), answer);
      case UPGRADE_JOB ->
          new ChangeHandler(term, sink).upgrade(caller, request.getUpgradeJob(), answer);
      case SET_CODE ->
          governance.changeIfSound(
              "code", answer, () -> new CodeHandler(term).onRequest(request.getSetCode(), answer));
      case SET_SENDER ->
          governance.changeIfSound(
              "senders", answer, () -> senders.onRequest(request.getSetSender(), answer));
      case QUERY_JOB ->
          senders.ifAllowed(
              caller, request, answer, to -> jobQueries.onRequest(request.getQueryJob(), to));
      case SEND_TO_JOB ->
          senders.ifAllowed(
              caller, request, answer, to -> sends.onRequest(caller, request.getSendToJob(), to));
      case JOB_HISTORY -> histories.read(request.getJobHistory(), answer);
      case SKIP_INSTRUCTION -> histories.skip(caller, request.getSkipInstruction(), answer);
      case START_DRAIN -> drains.start(caller, request.getStartDrain().getPlan(), answer);
      case UNDO_DRAIN ->
          new Undoing(term, queries, drains).onRequest(caller, request.getUndoDrain(), answer);
      case UPDATE_DRAIN -> drains.update(request.getUpdateDrain(), answer);
      case WATCH_DRAIN -> drains.watch(caller, request.getWatchDrain(), answer);
      case ABORT -> requests.abort(request.getAbort(), answer);
      case SET_POLICY -> governance.setPolicy(caller, request.getSetPolicy(), answer);
      case REOPEN -> governance.reopen(answer);
      case CLOSE -> governance.close(answer);
      case SET_ROSTER -> governance.setRoster(request.getSetRoster(), answer);
      case SET_STANDBYS ->
          governance.changeIfSound(
              "standbys", answer, () -> governance.setStandbys(request.getSetStandbys(), answer));
      case RECOVER_ZONE -> recoveries.onRequest(caller, request.getRecoverZone(), answer);
      case FINALIZE ->
          new Finalization(term.state()::format, term.proposals(), term.barriers())
              .onRequest(request.getFinalize(), answer);
      case SET_SITE -> governance.setSite(request.getSetSite(), answer);
      case GET_TAKEOVER_OBSTACLES ->
          queries.work(
              caller,
              request,
              answer,
              to -> new Obstacles(term, sink, takeovers, request.getGetTakeoverObstacles(), to));
      case PREVIEW_TAKEOVER ->
          queries.work(
              caller,
              request,
              answer,
              to -> new Preview(term, takeovers, request.getPreviewTakeover(), to));
      case REPLAY_COPY ->
          queries.work(
              caller,
              request,
              answer,
              to ->
                  () -> {
                    new CopyReplay(term.state(), jobQueries).onRequest(request.getReplayCopy(), to);
                    return false;
                  });
      default -> queries.onRequest(caller, request, new SinksPart(sends).answer(request, answer));
    }
  }

  /** Z2: a zone signs no Retire until it has compared, and none if it was restored. */
  private void retire(Caller caller, RetireJobRequest request, Answer answer) {
    String id = Inputs.name("the job's id", request.getJob());
    BooleanSupplier needsRecord = () -> term.state().jobs().find(id).canBeRetired();
    restores.once(
        () -> sink.of(id).hasCompared() || !needsRecord.getAsBoolean(),
        () ->
            answer.attempt(() -> {
              if (!sink.of(id).maySign() && needsRecord.getAsBoolean()) {
                throw term.state().restoration().refusal("it retires no job");
              }
              jobs.retire(caller, request, answer);
            }));
  }

  /** Takes a call from another zone's leader, whose name its certificate gave. */
  public void onPeerCall(String zone, PeerCall call, Consumer<PeerAnswer> reply) {
    if (open && term.state().trust().isZone(zone)) {
      if (call.hasPing()) {
        rotations.onPing(zone, call.getPing());
      }
      peerCalls.onCall(zone, call, reply);
      takeovers.onPeerCall(call.getReviewMoves());
      if (call.hasReviewMoves() && restores.hasCompared(zone)) {
        recoveries.onPeerCall(zone, call.getReviewMoves());
      }
    } else if (call.hasEnvelopes() || call.hasAhead()) {
      PeerCallHandler.answerer(call, reply)
          .refuse(Refused.unavailable("this zone does not know " + zone + " yet"));
    }
  }

  public void onPeerConnected(String zone, Lane lane) {
    neighbours.get(zone).onConnected(lane);
    if (lane == Lane.EXPRESS) {
      sink.all().forEach(link -> link.onPeerConnected(zone));
    }
  }

  public void onPeerAnswer(String zone, PeerAnswer answer) {
    if (answer.getSerializedSize() > Limits.REQUEST_BYTES) {
      // It could not enter the log.
      return;
    }
    if (answer.hasVerdicts()) {
      moves.onAbortCauses(zone, answer.getAbortCausesMap());
      moves.onVerdicts(zone, answer.getVerdicts(), () -> neighbours.get(zone).onAnswer(answer));
      return;
    } else if (answer.hasRelayed() && sink.has(answer.getShard())) {
      sink.get(answer.getShard()).onRelayed(zone, answer.getRelayed());
    } else if (answer.hasCopies()) {
      standbys.onPeerAnswer(zone, answer);
    }
    neighbours.get(zone).onAnswer(answer);
  }

  @VisibleForTesting
  public Standbys standbys() {
    return standbys;
  }

  public void onSinkConnected(int shard) {
    sink.get(shard).onConnected();
    jobs.onSinkConnected(shard);
  }

  public void onSinkReply(int shard, Reply reply) {
    sink.get(shard).onReply(reply);
    sends.onStillWoken(reply.getAdvance().getWokenList());
    neighbours.onSitesFromSink(reply.getGetSites().getSitesList());
    standbys.onSinkReply(reply);
    takeovers.onSinkReply(shard, reply);
    if (reply.getGetHeads().getTimeMs() > 0) {
      workers.onOverdue(reply.getGetHeads());
    }
  }

  public void onCosignature(long size, Cosignature cosignature) {
    if (open) {
      Cosignature ofCheckpoint = cosignature;
      if (!cosignature.getClaimSignature().isEmpty()) {
        recoveries.onClaimSignature(cosignature.getKeyIndex(), cosignature.getClaimSignature());
        ofCheckpoint = cosignature.toBuilder().clearClaimSignature().build();
      }
      term.certifier().onCosignature(size, ofCheckpoint);
    }
  }

  /** Pass the same {@code stream} with every report that came on it. It must be reliable. */
  public void onWorkerReport(Consumer<WorkerOrders> stream, WorkerReport report) {
    if (report.hasInventory()) {
      sink.onInventory(report.getInventory());
    }
    workers.onReport(stream, report);
    report.getAnswersList().forEach(jobQueries::onAnswer);
  }

  public void onWorkerDetached(Consumer<WorkerOrders> stream) {
    workers.onDetached(stream);
  }

  @Override
  public void apply(Committed entry) {
    var changed = new ArrayList<ZoneJob>();
    var takenOver = new ArrayList<ZoneJob>(0);
    List<Applied> results =
        term.state()
            .apply(
                entry,
                new Changes() {
                  @Override
                  public void onJobChanged(ZoneJob job) {
                    changed.add(job);
                  }

                  @Override
                  public void onTakenOver(ZoneJob job) {
                    takenOver.add(job);
                  }

                  @Override
                  public void onSealed(ZoneJob job, Transfer transfer) {
                    moves.onSealed(transfer);
                  }

                  @Override
                  public void onSealRecovered(Transfer transfer) {
                    moves.resume(transfer);
                  }

                  @Override
                  public void onCheckpointed(ZoneJob job) {
                    standbys.onCheckpointed(job);
                  }

                  @Override
                  public void onLetGo(ZoneJob job, boolean isKept) {
                    standbys.onLetGo(job, isKept);
                  }

                  @Override
                  public void onSettled(ZoneJob job, Transfer transfer) {
                    moves.onSettled(job, transfer);
                    workers.review(job);
                    evictor.onChanged(job);
                  }
                });
    long firstOfBacklog = Advancer.firstOfBacklog(results);
    changed.forEach(job -> onChanged(job, firstOfBacklog));
    term.proposals().onApplied(results);
    moves.onApplied();
    takenOver.forEach(moves::onRefused);
  }

  private void onChanged(ZoneJob job, long firstOfBacklog) {
    advancers.get(sink.shards().indexOf(job.id())).add(job, firstOfBacklog);
    workers.review(job);
    term.jobs().onChanged(job);
    evictor.onChanged(job);
    queries.onChanged(job.id());
    standbys.onChanged(job);
  }

  private final class SinkNews implements Advancer.Listener {
    @Override
    public void onTaken(ZoneJob job, long endedEpoch, long nowMs) {
      moves.onTaken(job, endedEpoch, nowMs);
      onSinkAnswer(job);
    }

    @Override
    public void onBehind(ZoneJob job, boolean awaitsLostZone) {
      rotations.onBehind(job);
      peersRotations.onBehind(job);
      retiredCopies.onBehind(job);
      if (awaitsLostZone) {
        writeOffs.onAwaitsLostZone(job);
      }
    }

    @Override
    public void onStranded(ZoneJob job) {
      moves.onStranded(job);
    }

    @Override
    public void onRefused(ZoneJob job) {
      moves.onRefused(job);
      workers.review(job);
      term.jobs().onChanged(job);
    }
  }

  private void onSinkAnswer(ZoneJob job) {
    if (job.standing() == JobRow.Standing.HELD || job.standing() == JobRow.Standing.DISPUTED) {
      workers.review(job);
    }
    standbys.onChanged(job);
    term.jobs().onChanged(job);
  }

  @Override
  public void exercise() {
    term.barriers().afterConfirmation(() -> term.logged().after(() -> {}));
    neighbours.pingNext();
  }

  @Override
  public void tick() {
    if (open) {
      term.certifier().tick();
      restores.tick();
      senders.tick();
      neighbours.askForSiteNews(sink);
      neighbours.tick();
      sink.all().forEach(SinkLink::tick);
      takeovers.tick();
      recoveries.tick();
      writeOffs.tick();
      rotations.tick();
      peersRotations.tick();
      if (falseCopies.tick()) {
        workers.onCompared();
      }
      advancers.forEach(Advancer::tick);
      workers.tick();
      jobQueries.tick();
      retirements.tick();
      moves.tick();
      drains.tick();
      evictor.tick();
      standbys.tick();
      aheadIntake.tick();
    }
  }

  /** In the order that a move needs them, so that one flush takes it as far as it can go. */
  @Override
  public void flush() {
    if (open) {
      term.ruleTime().flush();
      term.certifier().flush();
      moves.flush();
      advancers.forEach(Advancer::flush);
      peerCalls.flush();
      jobs.flush();
      sends.flush();
      drains.flush();
      if (comparedShards != restores.comparedShards()) {
        comparedShards = restores.comparedShards();
        workers.onCompared();
      }
      workers.flush();
      takeovers.flush();
      standbys.flush();
      term.logged().flush();
    }
    term.proposals().flush();
    term.barriers().flush();
    queries.flush();
  }

  @Override
  public void checkInvariants() {
    restores.checkInvariants();
    if (!open) {
      return;
    }
    term.state().jobs().checkInvariants();
    term.state().transfers().checkInvariants();
    term.proposals().checkInvariants();
    sink.all().forEach(SinkLink::checkInvariants);
    moves.checkInvariants();
    requests.checkInvariants();
    calls.checkInvariants();
    workers.checkInvariants();
    drains.checkInvariants();
  }

  @Override
  public boolean isPacing() {
    return drains.isPacing();
  }

  @Override
  public void close() {
    term.notes().erase(term.state().jobs());
    aheadIntake.close();
  }
}
