package custody.core.leader;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import custody.api.CustodyRecord;
import custody.api.GetHeadsRequest;
import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.Request;
import custody.api.SinkJob;
import custody.core.Answer;
import custody.core.Feature;
import custody.core.Refused;
import custody.core.log.ChangeJob;
import custody.core.log.Command;
import custody.core.log.RetireJob;
import custody.core.log.RetireWish;
import custody.core.peers.SinkLink;
import custody.core.peers.SinkLinks;
import custody.core.rows.Episode;
import custody.core.rows.JobRow.Standing;
import custody.core.term.Term;
import custody.core.zone.RetireWishes;
import custody.core.zone.ZoneJob;
import custody.lineage.Pauses;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * S10: retires jobs for operators, without erasing a state from which a step may have to be
 * replayed.
 *
 * <p>It pauses the job, and waits until the sink's off-site log has that pause and the amounts of
 * any steps in doubt. It then writes the Retire, whether or not a caller still waits. Meanwhile the
 * job is neither moved nor resumed. A zone of format 8 logs the wish with the pause, so a new
 * leader goes on with it. In an earlier format the job stays paused until the call is repeated.
 */
final class Retirements {
  private static final String REASON = "to be retired";
  private static final int ASK_EVERY_MS = 200;

  /** A job replays its steps at once, unless it has failed or has no worker. */
  private static final int REPLAY_PATIENCE_MS = 10_000;

  private static final String AWAITS_SINK =
      "retiring: it is paused, and ends once the sink has that in its off-site log";
  private static final String AWAITS_REPLAY =
      "retiring: it is paused, and ends once it has replayed its steps in doubt, or they are"
          + " settled; see `custody ledger in-doubt`";

  /**
   * A call that waits.
   *
   * @param onNotBegun runs if the job got another epoch before it could be paused
   * @param onOver runs once the job has its Retire, or has been taken from this zone
   */
  record Waiter(Answer answer, Runnable onNotBegun, Runnable onOver) {}

  private static final class Retirement {
    final RetireWish wish;
    final String id;
    final List<Waiter> waiters = new ArrayList<>(1);

    /** The recovery after which this leader last had the job replay. */
    int startedAfter;

    long askAtMs = Long.MIN_VALUE;
    long unreplayedSinceMs = Long.MAX_VALUE;

    Retirement(RetireWish wish) {
      this.wish = wish;
      this.id = wish.getRetire().getJob();
    }
  }

  private final Term term;
  private final SinkLinks sink;
  private final Consumer<ZoneJob> review;
  private final Map<String, Retirement> all = new HashMap<>();

  /** Those whose jobs are paused, and that wait for no answer. */
  private final Set<Retirement> idle = new LinkedHashSet<>();

  /** {@code review} starts a job if it should run. */
  Retirements(Term term, SinkLinks sink, Consumer<ZoneJob> review) {
    this.review = review;
    this.term = term;
    this.sink = sink;
    term.state().retireWishes().forEach(wish -> onPaused(add(wish)));
  }

  /** Whether the job can be retired only through {@link #join}. */
  boolean mustPause(ZoneJob job) {
    return all.containsKey(job.id())
        || (job.standing() == Standing.HELD && sink.of(job.id()).mayKeepLog());
  }

  /** Begins the job's retirement, unless that has begun. It may throw {@link Refused}. */
  void join(RetireJob retire, Waiter waiter) {
    Retirement begun = all.get(retire.getJob());
    (begun == null ? begin(retire) : begun).waiters.add(waiter);
  }

  /** Whether a retirement's pause ended this epoch of the job. */
  boolean hasPaused(String job, long epoch) {
    Episode ending = term.state().ending(job, epoch);
    if (ending == null) {
      return false;
    }
    CustodyRecord record = term.state().archive().record(ending.getRecords(0));
    return Pauses.isPausedAfter(record, /* wasPaused= */ false)
        && record.getReason().equals(REASON);
  }

  /** What the job's retirement waits for, or empty if it has none. */
  String describe(String job) {
    Retirement it = all.get(job);
    if (it == null) {
      return "";
    }
    return it.unreplayedSinceMs == Long.MAX_VALUE ? AWAITS_SINK : AWAITS_REPLAY;
  }

  private Retirement begin(RetireJob retire) {
    ZoneJob job = term.state().jobs().find(retire.getJob());
    if (!term.state().format().has(Feature.LIVE_JOBS)) {
      throw Refused.notNow(
          "retiring a job needs the zone to be finalized, as the sink is; see `custody finalize --help`");
    } else if (!job.hasRoom()) {
      throw Refused.unavailable("the sink has not confirmed the job's last records");
    }
    ChangeJob.Builder pause = pause(job, retire);
    if (logsWishes()) {
      pause.setThenRetire(retire);
    }
    Retirement it = add(RetireWishes.of(job, retire));
    term.proposals()
        .submit(
            Command.newBuilder().setChange(pause),
            applied -> {
              if (applied.leaves().length > 0) {
                onPaused(it);
              } else {
                remove(it).forEach(waiter -> waiter.onNotBegun().run());
              }
            });
    return it;
  }

  private static ChangeJob.Builder pause(ZoneJob job, RetireJob retire) {
    return ChangeJob.newBuilder()
        .setJob(job.id())
        .setEpoch(job.epoch())
        .setRequestedBy(retire.getRequestedBy())
        .setReason(REASON)
        .setChange(Pauses.change(/* paused= */ true));
  }

  private boolean logsWishes() {
    return term.state().format().has(Feature.RETIRE_WISHES);
  }

  private Retirement add(RetireWish wish) {
    var it = new Retirement(wish);
    all.put(it.id, it);
    term.jobs().setRetiring(it.id, true);
    return it;
  }

  private List<Waiter> remove(Retirement it) {
    all.remove(it.id);
    idle.remove(it);
    term.jobs().setRetiring(it.id, false);
    review.accept(job(it));
    return it.waiters;
  }

  private void onPaused(Retirement it) {
    idle.add(it);
    term.jobs().watch(it.id, () -> !goesOn(it));
  }

  /** Ends the retirement if there is nothing more to do for it. */
  private boolean goesOn(Retirement it) {
    ZoneJob job = job(it);
    // A restored zone may have forgotten that the job has since left, and been resumed.
    boolean isStillHere =
        job.standing() == Standing.HELD
            && job.arrival() == it.wish.getArrival()
            && !term.state().restoration().isRestored();
    if (!it.equals(all.get(it.id))) {
      return false;
    } else if (!isStillHere) {
      if (logsWishes() && job.standing() != Standing.RETIRED) {
        term.proposals().submit(Command.newBuilder().setDropRetireWish(it.id));
      }
      remove(it).forEach(waiter -> waiter.onOver().run());
    }
    return isStillHere;
  }

  void tick() {
    if (idle.isEmpty()) {
      return;
    }
    List<Retirement> ready = List.copyOf(idle).stream().filter(this::isReady).toList();
    ready.forEach(idle::remove);
    Multimaps.index(ready, it -> sink.of(it.id))
        .asMap()
        .forEach((shard, ofShard) ->
            Iterables.partition(ofShard, Limits.PAGE_ITEMS).forEach(page -> secure(shard, page)));
  }

  /** A recovered shard knows of all the job's steps in doubt only once the zone has answered it. */
  private boolean isReady(Retirement it) {
    return goesOn(it)
        && term.nowMs() >= it.askAtMs
        && sink.of(it.id).maySign()
        && sink.of(it.id).hasAnsweredRecovery()
        && term.jobs().unconfirmed(job(it)).isEmpty();
  }

  private void secure(SinkLink shard, List<Retirement> page) {
    int recovery = shard.recoveries();
    if (recovery == 0) {
      page.forEach(it -> retireOnceShipped(it, recovery));
      return;
    }
    var question = GetHeadsRequest.newBuilder();
    page.forEach(it -> question.addJobs(it.id).putUnreplayedAfter(it.id, job(it).step()));
    shard.ask(
        Request.newBuilder().setGetHeads(question).build(),
        reply -> {
          if (reply.hasGetHeads()) {
            onHeads(page, reply.getGetHeads(), recovery);
          } else {
            page.forEach(this::tryLater);
          }
        },
        () -> page.forEach(this::tryLater));
  }

  /** The shard may have lost the pause that it had confirmed, until the zones bring it again. */
  private void onHeads(List<Retirement> page, HeadsReply heads, int recovery) {
    Set<String> unreplayed = Set.copyOf(heads.getUnreplayedList());
    for (int i = 0; i < page.size(); i++) {
      Retirement it = page.get(i);
      SinkJob atSink = heads.getJobs(i);
      if (unreplayed.contains(it.id)) {
        onUnreplayed(it, recovery);
      } else if (atSink.getHead().getHash().equals(job(it).hash())) {
        retireOnceShipped(it, recovery);
      } else {
        tryLater(it);
      }
    }
  }

  private void onUnreplayed(Retirement it, int recovery) {
    if (it.startedAfter < recovery && goesOn(it)) {
      // It may be running since an earlier recovery, and only a new epoch would start it again.
      it.startedAfter = recovery;
      term.jobs().replayBeforeRetire(it.id);
      term.proposals()
          .submit(
              Command.newBuilder().setChange(pause(job(it), it.wish.getRetire())),
              applied -> it.startedAfter = applied.leaves().length > 0 ? recovery : 0);
    }
    it.unreplayedSinceMs = Math.min(it.unreplayedSinceMs, term.nowMs());
    if (term.nowMs() - it.unreplayedSinceMs >= REPLAY_PATIENCE_MS && goesOn(it)) {
      Refused notYet = Refused.inDoubt(it.id + " is " + AWAITS_REPLAY);
      it.waiters.forEach(waiter -> waiter.answer().send(notYet.reply()));
      it.waiters.clear();
    }
    tryLater(it);
  }

  private void tryLater(Retirement it) {
    if (goesOn(it)) {
      it.askAtMs = term.nowMs() + ASK_EVERY_MS;
      idle.add(it);
    }
  }

  private void retireOnceShipped(Retirement it, int recovery) {
    it.unreplayedSinceMs = Long.MAX_VALUE;
    sink.of(it.id).afterShipped(recovery, () -> retire(it), () -> tryLater(it));
  }

  private void retire(Retirement it) {
    if (goesOn(it) && sink.of(it.id).maySign()) {
      term.proposals()
          .submit(Command.newBuilder().setRetire(it.wish.getRetire()), _ -> tryLater(it));
    } else {
      tryLater(it);
    }
  }

  private ZoneJob job(Retirement it) {
    return term.state().jobs().find(it.id);
  }
}
