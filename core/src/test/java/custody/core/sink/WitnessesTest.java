package custody.core.sink;

import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.STALE;
import static custody.core.sink.PayingSink.ZONE;
import static custody.core.sink.PayingSink.step;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AdvanceRequest;
import custody.api.Caller;
import custody.api.GetSinkRequest;
import custody.api.Mark;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.Site;
import custody.api.WriteOffRequest;
import custody.core.Key;
import custody.core.rows.TrustRow;
import custody.lineage.Ed25519;
import custody.lineage.NoteSigner;
import custody.lineage.Roster;
import java.security.KeyPair;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** R14: who is awaited after a cold start. {@code RestoredSinkTest} has the zones' side. */
final class WitnessesTest {
  private static final KeyPair KEYS = Ed25519.generate();
  private static final NoteSigner ROOT = new NoteSigner(ZONE, KEYS.getPrivate(), KEYS.getPublic());
  private static final String ROSTER = Roster.issue(ZONE, 1, List.of(ROOT.verifierKey()), ROOT);

  private PayingSink sink = new PayingSink();

  WitnessesTest() {
    var zone = Site.newBuilder().setName(ZONE).setRootKey(ROOT.verifierKey());
    sink.ledger.putTrust(TrustRow.newBuilder().setSite(zone).setRoster(ROSTER).build());
    sink.ledger.putTotals(SinkInfo.newBuilder().setJobs(1).build());
    sink.open("a");
    sink = sink.restarted();
  }

  @Test
  void aRollingRestartIsNotCold() {
    sink = sink.restartedAs(4, 2, 3).restartedAs(4, 5, 3).restartedAs(4, 5, 6);
    assertPays();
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
    sink.pass(10 * Witnesses.GRACE_MS);
    assertAwaits(ZONE);
  }

  @Test
  void theDatabaseIsAwaitedEvenByALeaderThatLacksTheSetting() {
    sink.leader.feed(() -> 0).onCompared();
    sink.settle();
    probe(ZONE, coldStart(), Mark.getDefaultInstance());
    sink.pass(10 * Witnesses.GRACE_MS);
    sink = sink.restarted();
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
    assertThat(replies.getFirst().getRefusal().getMessage()).contains("its database");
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
  void anOperatorCanGiveUpADatabaseAndWriteOffAZoneThatNeverAnswer() {
    sink.leader.feed(() -> 0).onCompared();
    sink.settle();
    coldStart();

    sink.leader.forgetDatabase();
    sink.settle();
    assertAwaits(ZONE);
    sink.pass(90_000);
    sink.ask(Request.newBuilder().setWriteOff(WriteOffRequest.newBuilder().setZone(ZONE)));
    sink.settle();

    sink = sink.restarted();
    var info = sink.ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()));
    sink.settle();
    assertThat(info.getFirst().getGetSink().getAwaiting()).isEmpty();
    assertThat(sink.write(step("a", 1, 0)).getResult()).isEqualTo(STALE);
  }

  @Test
  void aStaleWriteIsRejectedMeanwhile() {
    sink.setHead("b", RecordType.SEAL, 1);
    coldStart();
    assertThat(sink.write(step("b", 1, 0)).getResult()).isEqualTo(STALE);
    assertThat(sink.call(step("b", 1, 0), step("a", 1, 0)).hasRefusal()).isTrue();
  }

  @Test
  void anAwaitedZoneGetsNoMarkThatCouldHideItsWorkers() {
    long inquiry = coldStart();
    assertThat(probe(ZONE, 0, Mark.getDefaultInstance()).hasMark()).isFalse();
    assertThat(probe(ZONE, inquiry, Mark.getDefaultInstance()).hasMark()).isTrue();
  }

  @Test
  void norDoesItsRelayUntilItHasAnsweredThroughOne() {
    long inquiry = coldStart();
    sink.pass(Witnesses.GRACE_MS);
    sink.settle();
    assertThat(probe("relay", 0, Mark.getDefaultInstance()).hasMark()).isFalse();
    assertThat(probe("relay", inquiry, Mark.getDefaultInstance()).hasMark()).isTrue();
    assertAwaits(ZONE);
  }

  @Test
  void theElectionAfterTheLastOldReplicaStopsIsNotCold() {
    sink.rows.rows().remove(Key.of('w'));
    sink = sink.restartedAs(4, 5, 0);
    sink.down.add(2);
    sink = sink.restarted();
    assertPays();
  }

  private long coldStart() {
    sink = sink.restartedAs(4, 5, 6);
    return probe(ZONE, 0, Mark.getDefaultInstance()).getAdvance().getInquiry();
  }

  private Reply probe(String caller, long testimony, Mark mark) {
    var probe = AdvanceRequest.newBuilder().setZone(ZONE).setRoster(ROSTER).setTestimony(testimony);
    var replies = new ArrayList<Reply>();
    sink.leader.onRequest(
        new Caller(caller, Caller.Role.PEER, "1"),
        Request.newBuilder().setMark(mark).setAdvance(probe).build(),
        replies::add);
    sink.settle();
    return replies.getFirst();
  }

  private void assertAwaits(String witness) {
    assertThat(sink.call(step("a", 1, 0)).getRefusal().getMessage()).endsWith("from " + witness);
  }

  private void assertPays() {
    assertThat(sink.write(step("a", 1, 0)).getResult()).isEqualTo(PAID);
  }
}
