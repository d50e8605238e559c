package custody.core.takeover;

import custody.api.Limits;
import custody.api.Reply;
import custody.api.ReviewMoves;
import custody.api.WriteOffReport;
import custody.core.Feature;
import custody.core.SpareWork;
import custody.core.moves.Arrivals;
import custody.core.moves.Moves;
import custody.core.peers.Neighbours;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.standby.Standbys;
import custody.core.term.Term;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * All of one leader's work on takeovers. Each shard has its own, so one that is down holds up no
 * other.
 */
public final class Takeovers {
  private record AtShard(
      SinkLink link,
      Judge judge,
      ShardCalls calls,
      Deliveries deliveries,
      Reviews reviews,
      Rounds rounds,
      Comeback comeback) {}

  private final Term term;
  private final SinkLinks sink;
  private final Set<String> proposed = new HashSet<>();
  private final List<AtShard> shards = new ArrayList<>();
  private final SpareWork work;

  public Takeovers(
      Term term,
      SinkLinks sink,
      Neighbours neighbours,
      Moves moves,
      Arrivals arrivals,
      Standbys standbys) {
    this.term = term;
    this.sink = sink;
    this.work = new SpareWork(term.host(), this::work);
    var log = new TakeoverLog(term);
    for (SinkLink link : sink.all()) {
      Predicate<String> isOfShard = job -> sink.shards().indexOf(job) == link.shard();
      var calls = new ShardCalls(term, link);
      String site = sink.shards().sites().get(link.shard());
      var judge = new Judge(term.state(), link, site, standbys.newMissingStates());
      var context =
          new Review.Context(term, link, judge, neighbours, calls, log, moves, arrivals, proposed);
      var deliveries = new Deliveries(term, link, calls, log, isOfShard);
      var reviews = new Reviews(context, deliveries);
      shards.add(
          new AtShard(
              link,
              judge,
              calls,
              deliveries,
              reviews,
              new Rounds(context, reviews, isOfShard),
              new Comeback(term, link, reviews, isOfShard)));
    }
  }

  /** T9: whether this zone has begun a Takeover of the job, which the sink has yet to judge. */
  public boolean isUnderWay(String job) {
    return (!proposed.isEmpty() && proposed.contains(job))
        || term.state().takeovers().isPending(job);
  }

  /** T10: a write-off becomes final only once each zone has taken over all that it can. */
  public WriteOffReport.Builder report(int shard) {
    AtShard at = shards.get(shard);
    return term.state().format().has(Feature.TAKEOVERS)
        ? at.rounds().report()
        : WriteOffReport.newBuilder().setStamp(at.link().writeOffStamp());
  }

  /** The shard can never take this zone's records of the job. */
  public void onAwaitsLostZone(String job) {
    judgeOf(job).onAwaitsLostZone(job);
  }

  Judge judgeOf(String job) {
    return shards.get(sink.shards().indexOf(job)).judge();
  }

  /** Takes a standby's reminder. The zone believes only what the sink then says. */
  public void onPeerCall(ReviewMoves call) {
    if (call.getJobsCount() == 0
        || call.getJobsCount() > Limits.PAGE_ITEMS
        || !call.getJobsList().stream().allMatch(Limits::isName)) {
      return;
    }
    for (AtShard shard : shards) {
      if (canWork(shard) && shard.reviews().hasRoom()) {
        shard
            .reviews()
            .lookUp(
                call.getJobsList().stream()
                    .filter(job -> sink.of(job).equals(shard.link()))
                    .distinct()
                    .toList(),
                _ -> {});
      }
    }
  }

  public void onSinkReply(int shard, Reply reply) {
    shards.get(shard).calls().onReply(reply);
  }

  public void tick() {
    if (sink.all().stream().allMatch(link -> link.absences().isEmpty())) {
      // There is next to nothing to do, which does not repay another turn.
      work();
    } else {
      work.request();
    }
  }

  public void flush() {
    for (AtShard shard : shards) {
      if (shard.rounds().canGoOn() && canWork(shard)) {
        work.request();
      }
    }
  }

  /** Whether the zone may still count jobs that were taken over from it. */
  public boolean isLettingGo() {
    return shards.stream().anyMatch(shard -> shard.comeback().isOwed());
  }

  private void work() {
    for (AtShard shard : shards) {
      if (canWork(shard)) {
        shard.calls().tick();
        shard.deliveries().tick(behind -> shard.reviews().lookUp(behind, _ -> {}));
        shard.rounds().tick();
        shard.comeback().tick();
      }
    }
  }

  private boolean canWork(AtShard shard) {
    return shard.judge().whyIdle() == null;
  }
}
