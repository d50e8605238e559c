package custody.core.peers;

import custody.api.Inventory;
import custody.api.Limits;
import custody.api.Mark;
import custody.api.Marks;
import custody.api.RecoveringZone;
import custody.api.RecoveringZone.Stage;
import custody.api.RecoveryInfo;
import custody.api.Reply;
import custody.api.ReportStepsRequest;
import custody.api.Request;
import custody.core.log.Command;
import custody.core.log.KeepMark;
import custody.core.term.Term;
import custody.core.zone.SinkMarks;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * S7: a zone's answer to one recovery of one shard.
 *
 * <p>The zone stores the shard's new mark, and waits until its workers have reported their steps.
 * It then sends its own steps, and then its records. The shard logs each stage, so a new leader of
 * the zone repeats only the one that was unfinished.
 *
 * <p>The zone logs the end too. It may have answered while it ran on a backup, and its original
 * disks then have records that the shard still lacks.
 */
final class RecoveryReport {
  private static final int ASK_EVERY_MS = 100;

  /** Once the shard serves, only a record that waits for an excused zone can be left. */
  private static final int ASK_LATER_EVERY_MS = 1000;

  private final Term term;
  private final SinkLink sink;
  private final int number;
  private final Predicate<String> isOfShard;
  private final Set<String> awaitedWorkers = new TreeSet<>();

  /** Those that died first, or that do not know how to report. */
  private final Set<String> unheardWorkers = new TreeSet<>();

  private RecoveryInfo told = RecoveryInfo.getDefaultInstance();
  private @Nullable KnownSteps steps;
  private @Nullable RecordsLostAtShard records;
  private boolean isDone;
  private boolean isAsking;
  private long askAtMs = Long.MIN_VALUE;

  RecoveryReport(Term term, SinkLink sink, int number, Predicate<String> isOfShard) {
    this.term = term;
    this.sink = sink;
    this.number = number;
    this.isOfShard = isOfShard;
    this.isDone = term.state().sinkMarks().answeredRecovery(sink.shard()) >= number;
    term.state().workers().all().forEach(worker -> awaitedWorkers.add(worker.getId()));
  }

  int number() {
    return number;
  }

  boolean isDone() {
    return isDone;
  }

  /**
   * Whether the shard has all of the zone's records that it can take. The rest may wait for ever:
   * for an excused zone, or on a branch that the shard has refused.
   */
  boolean hasBroughtRecords() {
    return isDone || (records != null && records.hasOfferedAll() && !told.getUnderWay());
  }

  void onInventory(Inventory inventory) {
    if (sink.shard() >= inventory.getReportedRecoveriesCount()) {
      giveUp(inventory.getWorker());
    } else if (inventory.getReportedRecoveries(sink.shard()) >= number) {
      awaitedWorkers.remove(inventory.getWorker());
    }
  }

  private void giveUp(String worker) {
    if (awaitedWorkers.remove(worker)) {
      unheardWorkers.add(worker);
    }
  }

  void tick() {
    // With that mark in its log, no later leader of the zone believes the shard's old replicas.
    if (isDone || Marks.recovery(term.state().sinkMarks().of(sink.shard())) < number) {
      return;
    }
    for (String worker : new TreeSet<>(awaitedWorkers)) {
      if (!term.state().workers().isLive(worker)) {
        giveUp(worker);
      }
    }
    var report = ReportStepsRequest.newBuilder().setRecovery(number);
    if (told.getZonesCount() > 0) {
      work(told.getZones(0), report);
    }
    if (!isAsking && term.nowMs() >= askAtMs) {
      isAsking = true;
      askAtMs =
          term.nowMs()
              + (records == null || told.getUnderWay() ? ASK_EVERY_MS : ASK_LATER_EVERY_MS);
      sink.ask(Request.newBuilder().setReportSteps(report).build(), this::onReply, this::onLost);
    }
  }

  /** Goes on with the present stage, and says in the report how far it has got. */
  private void work(RecoveringZone own, ReportStepsRequest.Builder report) {
    if (own.getStage() == Stage.SENDING_STEPS) {
      Set<String> named = awaitedWorkers.isEmpty() ? unheardWorkers : awaitedWorkers;
      named.stream().limit(Limits.UNHEARD_WORKERS).forEach(report::addUnheardWorkers);
      if (steps == null && awaitedWorkers.isEmpty()) {
        steps = new KnownSteps(term.state(), sink, number, isOfShard, fromLeaf(own));
      }
      if (steps != null && steps.send()) {
        report.setStage(Stage.SENDING_RECORDS);
      }
    } else if (told.getTakesRecords() && sink.hasCompared()) {
      sendRecords(own, report);
    }
  }

  /** A shard that has had the zone's answer takes more records only as it takes new ones. */
  private void sendRecords(RecoveringZone own, ReportStepsRequest.Builder report) {
    if (records == null) {
      records = new RecordsLostAtShard(term, sink, isOfShard, fromLeaf(own));
    }
    if (own.getStage() != Stage.DONE) {
      records.send(number, told.getRecords(), report);
    } else if (!told.getUnderWay()) {
      records.send(/* forRecovery= */ 0, told.getRecords(), report);
    }
  }

  /** The shard's leaf may be one of a tree that a restore of this zone has since cut short. */
  private long fromLeaf(RecoveringZone own) {
    return Math.min(
        own.getFromLeaf(), term.state().restoration().firstReusedLeafSince(own.getRosterVersion()));
  }

  /** It tries in each tick, since other calls' refusals could close the link at a slower rhythm. */
  private void onLost() {
    isAsking = false;
    askAtMs = Long.MIN_VALUE;
  }

  private void onReply(Reply reply) {
    isAsking = false;
    if (reply.hasReportSteps()) {
      told = reply.getReportSteps().getRecovery();
      if (told.getZonesCount() == 0
          || (told.getZones(0).getStage() == Stage.DONE && records != null && records.isDone())) {
        end();
      }
    }
  }

  private void end() {
    isDone = true;
    var mark = Mark.newBuilder().setPosition(Marks.position(number, 0));
    var keep = KeepMark.newBuilder().setShard(SinkMarks.slotOfAnswer(sink.shard())).setMark(mark);
    term.proposals().submit(Command.newBuilder().setKeepMark(keep));
  }
}
