package custody.core.sink.restore;

import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.STALE;
import static custody.core.sink.PayingSink.ZONE;
import static custody.core.sink.PayingSink.step;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.api.ExcuseZonesRequest;
import custody.api.FinalizeRequest;
import custody.api.GetHeadsRequest;
import custody.api.GetSinkRequest;
import custody.api.ListHeadsRequest;
import custody.api.ListPaymentsRequest;
import custody.api.Mark;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.WriteOffRequest;
import custody.core.Committed;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.log.Awaited;
import custody.core.log.ClockReading;
import custody.core.rows.TrustRow;
import custody.core.sink.Ledger;
import custody.core.sink.PayingSink;
import custody.core.sink.shipping.Feed;
import custody.lineage.Ed25519;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R14: who is awaited after a cold start. {@code RestoredSinkTest} has the zones' side. */
public final class ColdStartGateTest {
  private static final KeyPair KEYS = Ed25519.generate();
  private static final NoteSigner ROOT = new NoteSigner(ZONE, KEYS.getPrivate(), KEYS.getPublic());
  private static final String ROSTER = Roster.issue(ZONE, 1, List.of(ROOT.verifierKey()), ROOT);
  public static final TrustRow KNOWN_ZONE =
      TrustRow.newBuilder()
          .setSite(Site.newBuilder().setName(ZONE).setRootKey(ROOT.verifierKey()))
          .setRoster(ROSTER)
          .build();

  private PayingSink sink = new PayingSink();

  ColdStartGateTest() {
    sink.ledger.putTrust(KNOWN_ZONE);
    sink.ledger.putTotals(SinkInfo.newBuilder().setJobs(1).setFormat(6).build());
    sink.open("a");
    sink = sink.restarted();
  }

  @Test
  void aRollingRestartIsNotCold() {
    sink = sink.restartedAs(4, 2, 3).restartedAs(4, 5, 3).restartedAs(4, 5, 6);
    assertPays();
  }

  @Test
  void aShardWithNoOffsiteLogServesOnlyOnceItsOperatorHasChosenThat() {
    for (long[] processes : List.of(new long[] {1, 2, 3}, new long[] {4, 5, 6})) {
      restartWithNoSetting(processes);
      answerAsZone();
      excuse(ZONE);
      assertThat(sink.call(step("a", 1, 0)).getRefusal().getMessage())
          .contains("init-offsite", "offsite=none");
    }

    sink.leader.forgetOffsiteLog();
    assertPays();
  }

  @Test
  void anOlderShardWithNoOffsiteLogPaysOnButSaysSoAndIsNotFinalized() {
    sink.ledger.putTotals(SinkInfo.newBuilder().setJobs(1).setFormat(5).build());
    restartWithNoSetting(1, 2, 3);
    var info = Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance());
    var finalize = Request.newBuilder().setFinalize(FinalizeRequest.getDefaultInstance());

    assertPays();
    assertThat(ask(info).getGetSink().getNoOffsiteLog()).contains("init-offsite");
    assertThat(ask(finalize).getRefusal().getMessage()).contains("init-offsite");

    sink.leader.forgetOffsiteLog();
    assertThat(ask(info).getGetSink().getNoOffsiteLog()).isEmpty();
    assertThat(ask(finalize).getFinalize().getFormat()).isEqualTo(Committed.FORMAT);
  }

  @Test
  void aShardOnEmptyDisksAsksItsZonesLikeAnyOther() {
    var empty = new MemoryStore();
    new Ledger(empty).putTrust(KNOWN_ZONE);
    sink = new PayingSink(empty, new HashMap<>(), 1);

    assertThat(list(ListPaymentsRequest.newBuilder()).getRefusal().getMessage()).contains(ZONE);

    answerAsZone();
    assertThat(list(ListPaymentsRequest.newBuilder()).hasListPayments()).isTrue();
  }

  private void restartWithNoSetting(long... processes) {
    sink.down.addAll(List.of(1, 2));
    sink = sink.restartedAs(processes);
    sink.waivedBy.clear();
    sink.down.clear();
    sink.pass(1000);
    sink.settle();
  }

  private Reply ask(Request.Builder request) {
    var replies = sink.ask(request);
    sink.settle();
    return replies.getFirst();
  }

  @Test
  void aZoneMustAnswerThisInquiry() {
    sink = sink.restartedAs(1, 5, 6);
    long inquiry = probe(ZONE, 0, Mark.getDefaultInstance()).getAdvance().getInquiry();
    probe(ZONE, inquiry + 2, Mark.getDefaultInstance());
    probe("relay", inquiry, Mark.getDefaultInstance());
    assertAwaits(ZONE);

    probe(ZONE, inquiry, Mark.getDefaultInstance());
    assertPays();
  }

  @Test
  void aZoneWhoseMarkIsFromAfterABackupWithNoKeyGetsNothingPaidEvenToAWorkerWithNoMark() {
    long inquiry = coldStart();
    probe(ZONE, inquiry, Mark.newBuilder().setPosition(99).build());
    sink.pass(10 * ColdStartGate.ZONES_WAIT_MS);
    assertAwaits(ZONE);
  }

  @Test
  void theDatabaseIsAwaitedEvenByALeaderThatLacksTheSetting() {
    sink.leader.feed(() -> 0).onCompared();
    sink.settle();
    probe(ZONE, coldStart(), Mark.getDefaultInstance());
    sink.pass(10 * ColdStartGate.ZONES_WAIT_MS);
    sink = sink.restarted();
    answerAsZone();
    assertAwaits("its database");

    sink.leader.feed(() -> 0).onCompared();
    sink.settle();
    assertPays();
  }

  @Test
  void andOneThatWasAddedAfterTheBackupIfAnyReplicaHasTheSetting() {
    sink.fedBy.add(2);
    probe(ZONE, coldStart(), Mark.getDefaultInstance());
    assertAwaits("its database");
  }

  @Test
  void andOneOfAShardThatHadNoJobAtTheBackup() {
    sink.ledger.putTotals(SinkInfo.getDefaultInstance());
    sink.fedBy.add(2);
    long inquiry = coldStart();
    assertAwaits("its database, " + ZONE);

    probe(ZONE, inquiry, Mark.getDefaultInstance());
    assertAwaits("its database");
  }

  @Test
  void aRepeatIsNotConfirmedWithoutAMark() {
    assertPays();
    coldStart();
    assertAwaits(ZONE);
  }

  @Test
  void noZoneIsWrittenOffWhileTheDatabaseMayKnowOfLaterSteps() {
    sink.fedBy.add(2);
    coldStart();
    answerAsZone();
    var forced = WriteOffRequest.newBuilder().setZone(ZONE).setForce(true);
    var replies = sink.ask(Request.newBuilder().setWriteOff(forced));
    sink.settle();
    assertThat(replies.getFirst().getRefusal().getMessage()).contains("its database");
  }

  @Test
  void norBeforeTheLeaderKnowsWhomItAwaits() {
    sink.fedBy.add(1);
    sink.down.add(2);
    sink = sink.restartedAs(11, 12, 13);
    var forced = WriteOffRequest.newBuilder().setZone(ZONE).setForce(true);
    var replies = sink.ask(Request.newBuilder().setWriteOff(forced));
    for (int i = 0; i < 100 && replies.isEmpty(); i++) {
      sink.settle();
      sink.pass(10);
    }
    assertThat(replies.getFirst().getRefusal().getMessage()).contains("has restarted");
  }

  @Test
  void aLeaderThatDoesNotYetKnowWhomItAwaitsDoesNotSayNobody() {
    sink.down.add(2);
    sink = sink.restartedAs(11, 12, 13);
    var replies = sink.ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()));
    for (int i = 0; i < 100 && replies.isEmpty(); i++) {
      sink.settle();
      sink.pass(10);
    }
    assertThat(replies.getFirst().getGetSink().getAwaiting()).contains(ZONE);
  }

  @Test
  void anOperatorCanGiveUpADatabaseAndExcuseAZoneThatNeverAnswer() {
    sink.leader.feed(() -> 0).onCompared();
    sink.settle();
    coldStart();
    assertThat(excuse("z99").getRefusal().getCode()).isEqualTo(Refusal.Code.NOT_FOUND);

    sink.leader.forgetDatabase();
    sink.pass(10 * ColdStartGate.ZONES_WAIT_MS);
    assertAwaits(ZONE);
    assertThat(excuse(ZONE).getExcuseZones().getExcusedList()).containsExactly(ZONE);

    sink = sink.restarted();
    assertPays();
  }

  @Test
  void theDatabaseIsAwaitedUntilNoOtherReplicaHasTheSetting() {
    sink.fedBy.add(2);
    coldStart();
    sink.leader.forgetDatabase();
    excuse(ZONE);
    assertAwaits("its database");

    sink.fedBy.clear();
    sink.pass(1000);
    sink.settle();
    assertPays();
  }

  @Test
  void anExcuseCountsForOneColdStartOnly() {
    assertThat(excuse(ZONE).getExcuseZones().getExcusedList()).isEmpty();
    coldStart();
    excuse(ZONE);
    assertPays();

    sink = sink.restartedAs(7, 8, 9);
    assertAwaits(ZONE);
  }

  @Test
  void aZoneThatIsWrittenOffIsNotAwaited() {
    var lost = Site.newBuilder().setName(ZONE).setRootKey(ROOT.verifierKey()).setWrittenOff(true);
    sink.ledger.putTrust(TrustRow.newBuilder().setSite(lost).setRoster(ROSTER).build());
    coldStart();
    assertThat(sink.write(step("a", 1, 0)).getResult()).isEqualTo(STALE);
  }

  @Test
  void nobodyGetsAMarkUntilEveryoneHasAnswered() {
    sink.fedBy.add(2);
    assertPays();
    long inquiry = coldStart();
    assertThat(probe(ZONE, inquiry, Mark.getDefaultInstance()).hasMark()).isFalse();

    sink.leader.feed(() -> 0).onCompared();
    sink.settle();
    assertThat(probe(ZONE, inquiry, Mark.getDefaultInstance()).hasMark()).isTrue();
  }

  @Test
  void norDoesTheDatabase() {
    assertPays();
    coldStart();
    Feed feed = sink.leader.feed(() -> 0);
    var start = new Feed.Cursor(0, Mark.getDefaultInstance());
    feed.onCompared();
    sink.settle();
    assertThat(feed.after(start)).isEqualTo(new Feed.Page(List.of(), start));

    answerAsZone();
    assertThat(feed.after(start).payments()).hasSize(1);
  }

  @Test
  void aWaitingShardIsReadOnlyByThoseWhoAllowForThat() {
    assertPays();
    coldStart();
    for (boolean allow : List.of(false, true)) {
      for (Request.Builder read :
          List.of(
              Request.newBuilder()
                  .setListPayments(ListPaymentsRequest.newBuilder().setAllowIncomplete(allow)),
              Request.newBuilder()
                  .setListHeads(ListHeadsRequest.newBuilder().setAllowIncomplete(allow)),
              Request.newBuilder()
                  .setGetHeads(
                      GetHeadsRequest.newBuilder().addJobs("a").setAllowIncomplete(allow)))) {
        var replies = sink.ask(read);
        sink.settle();
        assertThat(replies.getFirst().hasRefusal()).as("%s", read).isEqualTo(!allow);
      }
    }
  }

  @Test
  void aHaltedShardRefusesItsReadersUnlessTheyAllowForThat() {
    assertPays();
    PayingSink backup = sink.restarted();
    assertThat(sink.write(step("a", 2, 0)).getResult()).isEqualTo(PAID);
    Mark later = probe(ZONE, 0, Mark.getDefaultInstance()).getMark();
    sink = backup.restartedAs(4, 5, 6);
    probe(ZONE, 0, later);

    var all = ListPaymentsRequest.newBuilder();
    assertThat(list(all).getRefusal().getCode()).isEqualTo(Refusal.Code.DATA_LOSS);
    assertThat(excuse(ZONE).getRefusal().getCode()).isEqualTo(Refusal.Code.DATA_LOSS);
    assertThat(list(all.setAllowIncomplete(true)).getListPayments().getPaymentsCount()).isOne();
  }

  @Test
  void aReaderThatIsBeyondTheLedgerIsToldSo() {
    assertPays();
    for (String job : List.of("", "a")) {
      var after = ListPaymentsRequest.newBuilder().setJob(job);
      assertThat(list(after.setAfter(1)).hasListPayments()).isTrue();
      assertThat(list(after.setAfter(2)).getRefusal().getCode())
          .isEqualTo(Refusal.Code.OUT_OF_RANGE);
    }
    var ofLostJob = ListPaymentsRequest.newBuilder().setJob("lost").setAfter(1);
    assertThat(list(ofLostJob).getRefusal().getCode()).isEqualTo(Refusal.Code.OUT_OF_RANGE);
  }

  @Test
  void aShardThatLostEverythingDoesNotListNothingWhileAZoneShowsAnOldMark() {
    Mark old = probe(ZONE, 0, Mark.getDefaultInstance()).getMark();
    sink = new PayingSink(new MemoryStore(), new HashMap<>(), 1);
    assertThat(list(ListPaymentsRequest.newBuilder()).hasListPayments()).isTrue();

    probe(ZONE, 0, old);
    assertThat(list(ListPaymentsRequest.newBuilder()).getRefusal().getMessage())
        .contains("never gave");
  }

  private Reply list(ListPaymentsRequest.Builder request) {
    return ask(Request.newBuilder().setListPayments(request));
  }

  @Test
  void aSlowReplicaCanStillShowThatTheStartWasNotCold() {
    sink.down.add(2);
    sink = sink.restartedAs(1, 5, 3);
    sink.pass(ColdStartGate.ZONES_WAIT_MS);
    assertAwaits(ZONE);

    sink.down.clear();
    sink.pass(1000);
    sink.settle();
    assertPays();
  }

  /** A leader that has been deposed passes no barrier, but its entries may yet be committed. */
  @Test
  void aNewProcessIsLoggedOnlyOnceAMajorityHasConfirmedTheLeader() {
    sink.leader.onClock(
        1, ClockReading.newBuilder().setRound(Integer.MAX_VALUE).setProcess(5).build());
    sink.leader.flush();
    assertThat(sink.log).isEmpty();

    sink.settle();
    assertThat(sink.ledger.lacksProcess(5)).isFalse();
  }

  @Test
  void anElectionDuringTheCheckDoesNotEndIt() {
    coldStart();
    sink = sink.restarted();
    assertAwaits(ZONE);
  }

  @Test
  void norDoesAnUpgradeFromALeaderThatHadLoggedItsProcessesWhileItWaited() {
    var note = requireNonNull(sink.ledger.note()).toBuilder();
    sink.ledger.putNote(note.setAwaited(Awaited.newBuilder().addZones(ZONE)).build());
    sink = sink.restarted();
    assertAwaits(ZONE);

    answerAsZone();
    sink = sink.restarted();
    assertPays();
  }

  @Test
  void dataFromBeforeProcessesWereLoggedStartsCold() {
    sink.rows.rows().remove(Key.of('w'));
    sink.down.add(2);
    sink = sink.restarted();
    assertAwaits(ZONE);
  }

  @Test
  void evenIfItHasNoJob() {
    sink.rows.rows().remove(Key.of('w'));
    sink.ledger.putTotals(SinkInfo.getDefaultInstance());
    sink = sink.restarted();
    assertAwaits(ZONE);
  }

  private Reply excuse(String zone) {
    var replies =
        sink.ask(
            Request.newBuilder().setExcuseZones(ExcuseZonesRequest.newBuilder().addZones(zone)));
    sink.settle();
    return replies.getFirst();
  }

  private void answerAsZone() {
    Mark none = Mark.getDefaultInstance();
    probe(ZONE, probe(ZONE, 0, none).getAdvance().getInquiry(), none);
  }

  private long coldStart() {
    sink = sink.restartedAs(4, 5, 6);
    return probe(ZONE, 0, Mark.getDefaultInstance()).getAdvance().getInquiry();
  }

  private Reply probe(String caller, long testimony, Mark mark) {
    var probe = AdvanceRequest.newBuilder().setZone(ZONE).setRoster(ROSTER).setTestimony(testimony);
    probe.setWallMs(sink.nowMs());
    var replies = new ArrayList<Reply>();
    sink.leader.onRequest(
        new Caller(caller, Caller.Role.PEER, "1"),
        Request.newBuilder().setMark(mark).setAdvance(probe).build(),
        replies::add);
    sink.settle();
    return replies.getFirst();
  }

  private void assertAwaits(String who) {
    assertThat(sink.call(step("a", 1, 0)).getRefusal().getMessage())
        .matches(".* from " + who + "(\\. .*)?");
  }

  /** The probe answers no inquiry. It tells the time, which a reboot has lost. */
  private void assertPays() {
    probe(ZONE, 0, Mark.getDefaultInstance());
    assertThat(sink.write(step("a", 1, 0)).getResult()).isEqualTo(PAID);
  }
}
