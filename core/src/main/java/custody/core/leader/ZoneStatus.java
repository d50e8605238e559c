package custody.core.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import custody.api.Certificate;
import custody.api.DrainInfo;
import custody.api.Head;
import custody.api.JobInfo;
import custody.api.JobInfo.Status;
import custody.api.MoveRequest;
import custody.api.Policy;
import custody.api.TransferInfo;
import custody.api.ZoneInfo;
import custody.core.drains.Evictor;
import custody.core.moves.MoveRequests;
import custody.core.moves.MoveRoute;
import custody.core.moves.Moves;
import custody.core.moves.Outcomes;
import custody.core.peers.Neighbour;
import custody.core.peers.SinkLinks;
import custody.core.queries.LeaderView;
import custody.core.restore.Recoveries;
import custody.core.rows.JobRow;
import custody.core.rows.PeerRow;
import custody.core.standby.ProtectionView;
import custody.core.takeover.Takeovers;
import custody.core.term.JobView;
import custody.core.term.RestoreCheck;
import custody.core.term.Term;
import custody.core.workers.Workers;
import custody.core.zone.Restoration;
import custody.core.zone.Transfer;
import custody.core.zone.ZoneJob;
import custody.core.zone.ZoneState;
import custody.lineage.Labels;
import custody.lineage.Succession;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Describes the zone, its jobs and its transfers. */
record ZoneStatus(
    Term term,
    Moves moves,
    MoveRequests requests,
    Workers workers,
    Evictor evictor,
    WriteOffs writeOffs,
    ProtectionView protection,
    Recoveries recoveries,
    Retirements retirements,
    RestoreCheck restores,
    Takeovers takeovers,
    UnaryOperator<DrainInfo> addProgress)
    implements LeaderView {
  @Override
  public JobInfo describe(String job, boolean ownSite) {
    JobRow row = term.jobs().get(job);
    Head head = row.getHead();
    var info =
        JobInfo.newBuilder()
            .setJob(job)
            .setZone(term.state().name())
            .setEpoch(head.getEpoch())
            .setKind(head.getKind())
            .putAllLabels(Labels.decode(head.getLabels()))
            .setWorker(row.getWorker());
    // R6: a job has neither left nor retired until the sink has ended its epoch.
    // What only this leader has heard does not count, since the next would take it back.
    ZoneJob logged = term.state().jobs().find(job);
    boolean ended = JobView.hasEnded(logged.row());
    if (logged.standing() == JobRow.Standing.HELD) {
      protection.describe(logged, info.setStoredStep(logged.stay().getStep()));
    }
    return (switch (row.getStanding()) {
          case HELD ->
              withRetirement(workers.describe(row, info, ownSite))
                  .setArriving(new Outcomes(term).isArriving(logged));
          case SEALED -> info.setStatus(Status.SEALED).setDestination(head.getPeer());
          case DEPARTED ->
              info.setStatus(ended ? Status.DEPARTED : Status.SEALED)
                  .setDestination(head.getPeer());
          case RETIRED ->
              ended
                  ? info.setStatus(Status.RETIRED)
                  : info.setStatus(Status.WAITING).setProblem("retiring; waiting for the sink");
          case DISPUTED ->
              info.setStatus(Status.DISPUTED)
                  .setProblem(Outcomes.disputed().getDetail())
                  .setForkedBy(writeOffs.forkedBy(logged));
          case STRANDED ->
              info.setStatus(Status.STRANDED).setProblem(Outcomes.stranded().getDetail());
          case TAKEN_OVER ->
              info.setStatus(Status.DEPARTED)
                  .setProblem(
                      logged.endedEpoch() + 1 >= Succession.nextTakeoverEpoch(logged.epoch())
                          ? Outcomes.takenOver().getDetail()
                          : "");
          case LOST -> info.setStatus(Status.LOST).setProblem(Restoration.STATE_LOST);
          // Z6: any head that it has is of a copy which the sink has overruled.
          case STRANGER, UNRECOGNIZED -> info.setStatus(Status.DEPARTED).clearEpoch();
        })
        .build();
  }

  private JobInfo.Builder withRetirement(JobInfo.Builder held) {
    String retiring = retirements.describe(held.getJob());
    if (retiring.isEmpty()) {
      return held;
    }
    boolean saysAll = held.getProblem().isEmpty() || term.jobs().onlyAwaitsRetire(held.getJob());
    return held.setProblem(saysAll ? retiring : held.getProblem() + "; " + retiring);
  }

  @Override
  public long firstEpochOf(MoveRequest move) {
    return requests.firstEpochOf(move);
  }

  @Override
  public TransferInfo describe(Transfer transfer) {
    Head seal = transfer.seal();
    return TransferInfo.newBuilder()
        .setJob(seal.getJob())
        .setEpoch(seal.getEpoch())
        .setTo(seal.getPeer())
        .setAgeMs(moves.ageMs(transfer))
        .setReason(term.state().archive().record(transfer.leaf()).getReason())
        .setWaitingFor(moves.awaited(transfer))
        .build();
  }

  @Override
  public @Nullable String objection(Head job, String to, Policy own, long aheadBytes) {
    return moves.destinations().objection(job, to, own, aheadBytes);
  }

  @Override
  public @Nullable String lackInReplicas(String job, String to, long jobs, long stateBytes) {
    return moves.destinations().lackInReplicas(term.state().jobs().find(job), to, jobs, stateBytes);
  }

  @Override
  public long room(String zone, String kind) {
    return moves.destinations().room(zone, kind);
  }

  @Override
  public String roomName(String zone, String kind) {
    return moves.destinations().roomName(zone, kind);
  }

  @Override
  public long footprint(String job) {
    return term.pool().footprints().of(term.state().jobs().find(job));
  }

  @Override
  public int stateBytes(ZoneJob job) {
    return term.pool().footprints().stateBytesOf(job);
  }

  @Override
  public void whenCertified(Consumer<Certificate> action) {
    term.certifier().whenCertified(action);
  }

  @Override
  public String pageWaitingMoves(String after, int limit, Consumer<TransferInfo> visitor) {
    return requests.pageWaiting(after, limit, visitor);
  }

  @Override
  public DrainInfo withProgress(DrainInfo logged) {
    return addProgress.apply(logged);
  }

  private SinkLinks sink() {
    return moves.destinations().sink();
  }

  @Override
  public ZoneInfo.Builder zone() {
    ZoneState state = term.state();
    Multiset<String> disputes = writeOffs.openDisputesByZone();
    var info =
        ZoneInfo.newBuilder()
            .setFormat(term.state().format().number())
            .setSite(requireNonNull(state.trust().site(state.name())))
            .setHeld(state.jobs().countHeld())
            .setLettingGo(takeovers.isLettingGo())
            .setDisputed(disputes.size())
            .setStranded(state.jobs().countStranded())
            .setOutOfPlace(evictor.countOutOfPlace())
            .setUnsettled(state.otherZones().stream().mapToLong(state.transfers()::countTo).sum())
            .setOldestUnsettledMs(
                state.otherZones().stream()
                    .map(moves::route)
                    .mapToLong(MoveRoute::oldestAgeMs)
                    .max()
                    .orElse(0))
            .setUnconfirmed(state.jobs().countUnconfirmed())
            .setUncertifiedMs(term.certifier().uncertifiedMs())
            .setUnconfirmedMs(term.jobs().unconfirmedMs())
            .setFull(state.room().isFull())
            .setSpare(state.room().describe())
            .setClosed(state.isClosed())
            .setRestored(state.restoration().finding())
            .setSinkReachable(sink().isReachable())
            .addAllShardsNotPaying(sink().notPaying())
            .putAllShardSilenceMs(sink().silenceMs())
            .setPolicy(state.policy())
            .addAllSenders(state.senderGrants())
            .setRoster(state.roster().note())
            .setTreeSize(state.archive().tree().size())
            .setConfirmedSize(
                Math.min(state.archive().tree().size(), state.jobs().firstUnconfirmedLeaf()))
            .setHandoffP50Ms(moves.handoffs().percentile(50))
            .setHandoffP99Ms(moves.handoffs().percentile(99));
    state.trust().standbysOf(state.name()).stream()
        .filter(it -> !restores.hasShownAdvert(it) && !state.trust().isWrittenOff(it))
        .forEach(info::addStandbysBehind);
    sink().all().stream()
        .filter(it -> !restores.hasShownAdvert(it.shard()))
        .forEach(it -> info.addShardsBehind(sink().shards().sites().get(it.shard())));
    workers.describe(info);
    protection.describe(info);
    recoveries.describe(info);
    state.otherZones().forEach(zone -> describeLink(zone, disputes.count(zone), info));
    List<DrainInfo> drains =
        state.drains().recent().stream().map(drain -> withProgress(drain.getInfo())).toList();
    info.addAllDrains(state.transfers().describe(drains));
    sink().all().forEach(link -> info.addSinkMarks(state.sinkMarks().of(link.shard())));
    sink().all().forEach(link -> info.addShippedPositions(link.shippedPosition()));
    return info;
  }

  private void describeLink(String zone, int disputed, ZoneInfo.Builder info) {
    PeerRow peer = term.state().peers().get(zone);
    Neighbour neighbour = moves.route(zone).neighbour();
    boolean writtenOff = writeOffs.isInForce(zone);
    var link =
        moves
            .route(zone)
            .describe()
            .setZone(zone)
            .setDisputed(disputed)
            .setSilent(neighbour.isSilent())
            .setDialling(neighbour.isDialling() && !writtenOff)
            .setWrittenOff(writtenOff)
            .setUnknownToSink(
                !writtenOff
                    && !neighbour.isSilent()
                    && sink().all().stream()
                        .anyMatch(shard -> shard.lacks(zone) && !shard.accepts(zone)))
            .setClosed(peer.getAdvert().getClosed() || neighbour.room().isRestored())
            .setEmptied(peer.getAdvert().getEmptied())
            .setAdvertVersion(peer.getAdvert().getVersion())
            .setRoundTripMs(neighbour.liveness().roundTripMs())
            .setUnsettled(term.state().transfers().countTo(zone))
            .setAdmitted(peer.getAdmitted())
            .setReturned(peer.getReturned());
    info.addLinks(peer.hasWitnessed() ? link.setWitnessed(peer.getWitnessed()) : link);
    if (peer.hasAlarm()) {
      info.addAlarms(peer.getAlarm());
    }
  }
}
