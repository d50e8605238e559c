package custody.simulator;

import static custody.api.MoveReply.Outcome.DESTINATION_CLOSED;
import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.GAVE_UP;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.CloseRequest;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainedJob;
import custody.api.GetDrainReply;
import custody.api.GetDrainRequest;
import custody.api.ListTransfersReply;
import custody.api.ListTransfersRequest;
import custody.api.MoveReply;
import custody.api.MoveTimes;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.TransferInfo;
import custody.api.ZoneInfo;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operators can see every move, and stop it. */
class OperatingMovesTest extends Script {
  private ListTransfersReply transfers(String after, int limit) {
    var list = ListTransfersRequest.newBuilder().setAfter(after).setLimit(limit);
    return z1.operator.call(Request.newBuilder().setListTransfers(list)).await().getListTransfers();
  }

  @Test
  void aWaitingMoveIsListedWithItsReasonAndAbortEndsIt() {
    network.cut("z1", "z2");
    seconds(5);
    Call move = z1.operator.move(JOB, "z2");
    seconds(1);

    assertThat(transfers("", 0).getTransfersList())
        .singleElement()
        .matches(TransferInfo::getUnsealed)
        .extracting(TransferInfo::getWaitingFor)
        .isEqualTo("z2, which is silent");
    assertThat(z1.operator.abort(JOB).await().getAbort().getCalledOff()).isTrue();
    assertThat(move.outcome()).isEqualTo(GAVE_UP);
    network.heal();
    seconds(5);
    assertThat(lineage()).isEqualTo("z1 CREATE");
    assertThat(transfers("", 0).getTransfersList()).isEmpty();
    moveAndWait(z1, z3);
  }

  @Test
  void soIsOneThatHasItsAdmitAndWaitsForTheSink() {
    Network.Tap toSink = network.hold(it -> it.to().equals(SINK));
    Call move = z1.operator.move(JOB, "z2");
    seconds(10);

    assertThat(holds(z2)).isTrue();
    assertThat(transfers("", 0).getTransfersList())
        .singleElement()
        .matches(it -> !it.getUnsealed())
        .extracting(TransferInfo::getWaitingFor)
        .isEqualTo("the sink");
    toSink.remove();
    assertThat(move.outcome()).isEqualTo(DONE);
    seconds(5);
    assertThat(transfers("", 0).getTransfersList()).isEmpty();
  }

  @Test
  void transfersAreListedWhileOnlyPartOfARunIsSealed() {
    network.cut("z1", "z2");
    seconds(5);
    var moves = new ArrayList<Call>();
    for (int i = 0; i < 6; i++) {
      z1.operator.create("grown-" + i, "eu", 600_000, PayingJob.GROWING);
    }
    until(() -> !z1.view().head("grown-5").getJob().isEmpty());
    for (int i = 0; i < 6; i++) {
      moves.add(z1.operator.move("grown-" + i, 1, "z2", 60_000));
    }
    seconds(2);
    z1.setQuorumDelay(100);
    network.heal();

    for (int ms = 0; ms < 5000; ms += 10) {
      z1.operator.call(
          Request.newBuilder().setListTransfers(ListTransfersRequest.getDefaultInstance()));
      world.time.runFor(10);
    }

    assertThat(moves).allMatch(move -> move.outcome() == MoveReply.Outcome.DONE);
  }

  @Test
  void aTransferAgesThoughItsLeadersClockIsBehind() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);

    requireNonNull(z1.leader()).jumpClocks(0, -3_600_000);
    seconds(2);

    assertThat(transfers("", 0).getTransfers(0).getAgeMs()).isBetween(2000L, 3000L);
    envelopes.deliver();
  }

  @Test
  void abortEndsAMoveThatWaitsToHearWhetherARuleStillStands() {
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    seconds(2);
    network.cut("z1", "z2");
    z2.operator.setPolicy(Policy.newBuilder()).await();
    Call move = z1.operator.move(JOB, "z2");
    seconds(1);

    assertThat(z1.operator.abort(JOB).await().getAbort().getCalledOff()).isTrue();
    assertThat(move.outcome()).isEqualTo(GAVE_UP);
    network.heal();
    seconds(5);
    assertThat(lineage()).isEqualTo("z1 CREATE");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAbortWhileTheJobIsStoppingSaysWhatCameOfIt(boolean sealIsOutdated) {
    z1.workers().getFirst().setDelay(5000);
    Call move = z1.operator.move(JOB, "z2");
    world.time.runFor(30);
    Call abort = z1.operator.abort(JOB);
    if (sealIsOutdated) {
      z1.operator.setPolicy(Policy.newBuilder().setEnter("true"));
    }

    assertThat(abort.await().getAbort().getCalledOff()).isEqualTo(sealIsOutdated);
    assertThat(abort.await().getAbort().getReclaiming()).isEqualTo(!sealIsOutdated);
    assertThat(move.outcome()).isEqualTo(sealIsOutdated ? GAVE_UP : MoveReply.Outcome.RETURNED);
    z1.workers().getFirst().setDelay(1);
  }

  @Test
  void anAbortTellsOfBothAMoveThatWaitedAndOneThatWasStopping() {
    z3.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    seconds(2);
    network.cut("z1", "z3");
    Call waiting = z1.operator.move(JOB, "z3");
    world.time.runFor(100);
    z1.workers().getFirst().setDelay(5000);
    z1.operator.move(JOB, "z2");
    world.time.runFor(30);
    var reply = z1.operator.abort(JOB).await().getAbort();

    assertThat(waiting.outcome()).isEqualTo(GAVE_UP);
    assertThat(reply.getCalledOff()).isTrue();
    assertThat(reply.getReclaiming()).isTrue();
    z1.workers().getFirst().setDelay(1);
    network.heal();
  }

  @Test
  void aMoveThatIsSealedBetweenTwoPagesIsListedOnce() {
    List<String> jobs = createJobs(z1, "eu", 10, 600_000);
    network.cut("z1", "z2");
    seconds(5);
    jobs.forEach(job -> z1.operator.move(job, "z2"));
    seconds(1);
    ListTransfersReply first = transfers("", 3);
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    worker(z1).setDelay(40);
    network.heal("z1", "z2");

    for (boolean wasSealed = false; !wasSealed; ) {
      wasSealed = z1.view().countUnsettledTo("z2") == jobs.size();
      assertThat(first.toBuilder().mergeFrom(transfers(first.getNext(), 0)).getTransfersList())
          .extracting(TransferInfo::getJob)
          .isEqualTo(jobs);
    }
    envelopes.remove();
  }

  @Test
  void pagesListEachSealedAndEachWaitingMoveOnce() {
    List<String> jobs = createJobs(z1, "eu", 10, 600_000);
    network.cut("z1", "z2");
    jobs.subList(5, 10).forEach(job -> z1.operator.move(job, "z2"));
    seconds(5);
    jobs.subList(0, 5).forEach(job -> z1.operator.move(job, "z2"));
    seconds(1);

    var listed = new ArrayList<TransferInfo>();
    String after = "";
    do {
      ListTransfersReply page = transfers(after, 3);
      assertThat(page.getTransfersCount()).isLessThanOrEqualTo(3);
      listed.addAll(page.getTransfersList());
      after = page.getNext();
    } while (!after.isEmpty());

    assertThat(listed).extracting(TransferInfo::getJob).containsExactlyInAnyOrderElementsOf(jobs);
    assertThat(listed).filteredOn(TransferInfo::getUnsealed).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellingADrainAsksForItsSealedJobsBack(boolean newLeader) {
    var _ = createJobs(z1, "eu", 19, 1000);
    skipCanariesTo(z2);
    network.cut("z1", "z2");
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2")).await();
    seconds(5);

    Reply cancelled = z1.operator.updateDrain("night", DrainInfo.State.CANCELLED).await();
    assertThat(cancelled.getUpdateDrain().getSealed()).isEqualTo(20);
    if (newLeader) {
      z1.replaceLeader();
    }
    network.heal();
    within(5000, () -> z1.view().countHeld() == 20);
  }

  @Test
  void aLaterLeaderSaysWhereEachOfADrainsJobsWent() {
    int count = createJobs(z1, "us", 1200, 600_000).size();
    z1.operator.drain(DrainPlan.newBuilder().setId("night").putLabels("region", "us"));
    awaitEnd(z1, "night");
    moveAndWait(z1, z2);
    z1.replaceLeader();

    var moved = new ArrayList<DrainedJob>();
    var ask = GetDrainRequest.newBuilder().setId("night").setMovedFrom(0);
    do {
      GetDrainReply page =
          z1.operator.call(Request.newBuilder().setGetDrain(ask)).await().getGetDrain();
      moved.addAll(page.getMovedJobsList());
      ask.setMovedFrom(page.getNextMoved());
    } while (ask.getMovedFrom() != 0);

    assertThat(moved)
        .hasSize(count)
        .doesNotHaveDuplicates()
        .allMatch(it -> world.zone(it.getTo()).view().holds(it.getJob()));
  }

  @Test
  void aClosedZoneKeepsItsJobsAndTakesNoMore() {
    String kept = createJobs(z2, "eu", 1, 1000).getFirst();
    z2.operator.call(Request.newBuilder().setClose(CloseRequest.getDefaultInstance())).await();
    seconds(1);

    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(DESTINATION_CLOSED);
    awaitPayment(kept);
    z2.operator.reopen().await();
    moveAndWait(z1, z2);
  }

  @Test
  void aSlowMoveSaysWhereItsTimeWentAndIsNotRoundedAway() {
    String quick = createJobs(z1, "eu", 1, 1000).getFirst();
    assertThat(z1.operator.move(quick, "z3").outcome()).isEqualTo(DONE);
    z2.setQuorumDelay(0);
    network.setRoundTrip("z1", "z2", 2000);

    MoveTimes times = z1.operator.move(JOB, "z2").await().getMove().getTimes();

    assertThat(times.getVerdictMs()).isBetween(2000, 2100);
    assertThat(times.getSinkMs() + times.getWaitingMs()).isLessThan(100);
    ZoneInfo zone = z1.operator.getZone().await().getGetZone();
    assertThat(zone.getHandoffP99Ms()).isGreaterThanOrEqualTo(2000);
    assertThat(zone.getLinks(0).getHandoff().getSumMs()).isBetween(2000L, 2200L);
    var notes = new ArrayList<String>();
    z1.deliver(term -> notes.addAll(term.notes));
    seconds(1);
    assertThat(notes).singleElement().asString().contains("job to z2");
    seconds(300);
    assertThat(z1.operator.getZone().await().getGetZone().getHandoffP99Ms()).isZero();
  }
}
