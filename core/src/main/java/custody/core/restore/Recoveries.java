package custody.core.restore;

import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.RecoverZoneReply;
import custody.api.RecoverZoneRequest;
import custody.api.Reply;
import custody.api.ReviewMoves;
import custody.api.ZoneInfo;
import custody.api.ZoneRecovery;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.log.Command;
import custody.core.log.ZoneRecoveryStep;
import custody.core.peers.Neighbours;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.standby.Standbys;
import custody.core.term.Term;
import custody.core.zone.Restoration;
import java.util.List;

/** Begins the zone's recovery, has each shard searched, and logs the end of each stage. */
public final class Recoveries {
  private final Term term;
  private final SinkLinks sink;
  private final Restoration restoration;
  private final List<Search> searches;
  private final List<SealReclaims> reclaims;
  private final Claim claim;
  private boolean logging;

  public Recoveries(Term term, SinkLinks sink, Neighbours neighbours, Standbys standbys) {
    this.term = term;
    this.sink = sink;
    this.restoration = term.state().restoration();
    this.claim = new Claim(term, sink);
    List<AtShard> shards =
        sink.all().stream()
            .map(link ->
                new AtShard(
                    term,
                    sink.shards(),
                    link,
                    standbys,
                    standbys.newMissingStates(),
                    new LostBranches(term)))
            .toList();
    this.searches = shards.stream().map(shard -> new Search(shard, neighbours)).toList();
    this.reclaims = shards.stream().map(SealReclaims::new).toList();
  }

  /** Takes a call from another zone that is being recovered. */
  public void onPeerCall(String zone, ReviewMoves call) {
    reclaims.forEach(shard -> shard.onCall(zone, call.getReclaimedJobsList()));
  }

  public void onRequest(Caller caller, RecoverZoneRequest request, Answer answer) {
    term.barriers()
        .after(answer, () -> term.commit(decide(caller, request), answer, this::onRequested));
  }

  private Command.Builder decide(Caller caller, RecoverZoneRequest request) {
    if (!sink.all().stream().allMatch(SinkLink::hasSaidItsFormat)) {
      throw Refused.unavailable("the zone has not heard from the sink; see `custody status`");
    } else if (!term.state().format().has(Feature.ZONE_RECOVERY)
        || !sink.all().stream().allMatch(shard -> shard.format().has(Feature.ZONE_RECOVERY))) {
      throw Refused.notNow(
          "a recovery needs the zone and the sink to be finalized; see `custody finalize --help`");
    } else if (sink.all().stream().anyMatch(shard -> shard.hasGivenUp(term.state().name()))) {
      throw Refused.notNow(term.state().name() + " is declared lost, so it cannot come back");
    } else if (request.getDeclareRestored()) {
      return Command.newBuilder().setNoteRestored(caller + " has said so");
    } else if (request.getPolicyVersion() != term.state().policy().getVersion()) {
      throw Refused.notNow(
          "the policy is now version %d; read it and try again"
              .formatted(term.state().policy().getVersion()));
    }
    return Command.newBuilder()
        .setZoneRecovery(
            ZoneRecoveryStep.newBuilder()
                .setBegin(caller.toString())
                .setNotBeforeMs(
                    term.state().format().has(Feature.SECOND_DATES)
                        ? Math.max(sink.dateMs(), sink.latestRecordMs())
                        : 0)
                .setTrustsRevokedKeys(request.getTrustRevokedKeys()));
  }

  private Reply.Builder onRequested() {
    searches.forEach(Search::restart);
    return Reply.newBuilder().setRecoverZone(RecoverZoneReply.getDefaultInstance());
  }

  public void describe(ZoneInfo.Builder zone) {
    ZoneRecovery recovery = restoration.recovery();
    if (recovery.getRosterVersion() != 0) {
      zone.setLost(term.state().jobs().countLost()).setRecovery(recovery);
    }
    if (recovery.getSearching()) {
      zone.getRecoveryBuilder()
          .addAllWaitingFor(
              searches.stream().flatMap(Search::awaited).distinct().sorted().toList());
    }
  }

  public void onClaimSignature(int keyIndex, ByteString signature) {
    claim.onSignature(keyIndex, signature);
  }

  public void tick() {
    ZoneRecovery recovery = restoration.recovery();
    if (recovery.getSearching()) {
      claim.tick();
    }
    if (restoration.isRestored() && !(restoration.isLogged() && recovery.getSearching())) {
      return;
    }
    searches.forEach(Search::tick);
    if (logging || !recovery.getSearching()) {
      return;
    }
    if (restoration.isRestored() && searches.stream().allMatch(Search::hasCaughtUp)) {
      log(ZoneRecoveryStep.newBuilder().setEndRestored(recovery.getRosterVersion()));
    } else if (searches.stream().allMatch(Search::isFinished)) {
      log(ZoneRecoveryStep.newBuilder().setEndSearch(recovery.getRosterVersion()));
    }
  }

  private void log(ZoneRecoveryStep.Builder step) {
    logging = true;
    term.proposals().submit(Command.newBuilder().setZoneRecovery(step), _ -> logging = false);
  }
}
