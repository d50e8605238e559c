package custody.core.sink.shipping;

import static custody.api.Written.Result.PAID;
import static custody.core.sink.PayingSink.effect;
import static custody.core.sink.PayingSink.step;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import custody.api.ArchivePaymentsReply;
import custody.api.ArchivePaymentsRequest;
import custody.api.BackUpRequest;
import custody.api.ExcuseZonesRequest;
import custody.api.FinalizeRequest;
import custody.api.GetHeadsRequest;
import custody.api.GetSinkRequest;
import custody.api.GetTakenRecordsRequest;
import custody.api.ListHeadsRequest;
import custody.api.ListInDoubtRequest;
import custody.api.ListPaymentsRequest;
import custody.api.Mark;
import custody.api.OffsiteInfo;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.core.Committed;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.offsite.BackupComparison;
import custody.core.offsite.BackupFiles;
import custody.core.offsite.LogFiles;
import custody.core.offsite.MemoryStorage;
import custody.core.offsite.Offsite;
import custody.core.offsite.Storage;
import custody.core.sink.Ledger;
import custody.core.sink.PayingSink;
import custody.core.sink.Shard;
import custody.core.sink.restore.ColdStartGateTest;
import custody.core.sink.restore.LogClaim;
import custody.core.sink.restore.MarkChain;
import custody.core.sink.restore.Rebuild;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with a shard that made ten payments, and then began a log. */
final class ShipperTest {
  private static final String JOB = "job";
  private static final String FIRST_FILE = "entries/0000000000000000/0000000000000001.pb.gz";

  private MemoryStorage storage = new MemoryStorage();
  private long backupEveryMs = PayingSink.DAY_MS;
  private Copy shard;

  /** A copy of the shard under one leader. Its storage answers only while time passes. */
  private final class Copy {
    final PayingSink sink;
    final Queue<Supplier<Runnable>> calls = new ArrayDeque<>();

    Runnable afterEachCall = () -> {};

    Copy(PayingSink sink) {
      this.sink = sink;
      sink.leader.shipTo(new Offsite(storage, calls::add, backupEveryMs));
    }

    Copy next() {
      return new Copy(sink.restarted());
    }

    void pass(int ms) {
      for (int passed = 0; passed < ms; passed += 50) {
        sink.pass(50);
        sink.leader.tick();
        sink.settle();
        while (!calls.isEmpty()) {
          calls.remove().get().run();
          sink.settle();
          afterEachCall.run();
        }
      }
    }

    void pay(int steps) {
      pay(steps, "");
    }

    void pay(int steps, String reference) {
      for (int i = 0; i < steps; i++) {
        long step = requireNonNull(sink.ledger.job(JOB)).getLastStep() + 1;
        var write = step(JOB, step, 0).setEffects(0, effect(step).setReference(reference));
        assertThat(sink.write(write).getResult()).isEqualTo(PAID);
      }
    }

    Reply call(Request.Builder request) {
      List<Reply> replies = sink.ask(request);
      sink.settle();
      while (replies.isEmpty()) {
        pass(50);
      }
      return replies.getFirst();
    }

    Reply lastPageOf(Request.Builder request) {
      Reply page = call(request);
      long next = page.getListPayments().getNext();
      return next == 0 ? page : lastPageOf(listing(request.getListPayments().getJob(), next));
    }

    SinkInfo info() {
      return call(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()))
          .getGetSink();
    }

    OffsiteInfo log() {
      return info().getOffsite();
    }
  }

  @BeforeEach
  void beginALog() throws IOException {
    initialize("first");
    var sink = new PayingSink();
    sink.open(JOB);
    shard = new Copy(sink);
    shard.pay(10);
    shard.pass(2000);
  }

  @Test
  void theBackupAndTheLogRebuildTheRows() throws IOException {
    shard.pay(70);
    shard = shard.next();
    shard.pay(70);

    assertRebuilds();
    assertThat(shard.log().getSequence()).isEqualTo(151);
    assertThat(shard.log().getBackupTimeMs()).isPositive();
  }

  @Test
  void aNewLeaderShipsWhatALongOutageLeftAndTheReplicasThenDropIt() throws IOException {
    storage.failWhen(() -> true);
    shard.pay(300, "x".repeat(60_000));
    shard.pay(5000);
    shard.pass(30_000);
    assertThat(shard.log().getProblem()).contains("away");
    assertThat(shard.log().getLagMs()).isGreaterThan(29_000);
    assertThat(shard.log().getSequence()).isEqualTo(10);
    assertThat(shard.sink.leader.keepsFailingToShip()).isTrue();

    shard = shard.next();
    shard.pass(1000);
    assertThat(shard.log().getLagMs()).as("the lag after an election").isGreaterThan(29_000);
    storage.failWhen(() -> false);

    assertRebuilds();
    assertThat(shard.log().getFiles()).as("files of a bounded size").isGreaterThan(7);
    shard.pass(2000);
    assertThat(shard.log().getLagMs()).isZero();
    assertThat(shard.sink.rows.rows().keySet())
        .filteredOn(key -> key.byteAt(0) == 'u')
        .hasSizeLessThan(5);
  }

  @Test
  void whicheverCallFailsAndWhetherOrNotTheLeaderSurvivesItNothingIsLost() throws IOException {
    PayingSink before = shard.sink;
    var calls = new AtomicInteger();
    int run = 0;
    for (boolean failed = true; failed; run++) {
      int failing = run / 2;
      boolean dies = run % 2 == 1;
      storage = new MemoryStorage();
      initialize("second");
      calls.set(0);
      storage.failWhen(() -> calls.getAndIncrement() == failing);
      shard = new Copy(before.restarted());
      for (int round = 0; round < 10 && !(dies && calls.get() > failing); round++) {
        shard.pay(1);
        shard.pass(100);
      }
      storage.failWhen(() -> false);
      failed = calls.get() > failing;
      shard = dies ? shard.next() : shard;
      shard.pass(11_000);
      assertRebuilds();
    }
    assertThat(run).isGreaterThan(40);
  }

  @Test
  void aDeposedLeaderThatShipsLateChangesNothing() throws IOException {
    Copy deposed = shard;
    deposed.pay(5);
    shard = deposed.next();
    shard.pay(5);
    shard.pass(1000);
    Map<String, ByteString> files = new TreeMap<>(storage.files());

    deposed.calls.remove().get().run();

    assertThat(storage.files()).isEqualTo(files);
    assertRebuilds();
  }

  @Test
  void aNewLeaderGoesOnFromAFileThatItsPredecessorSlippedIn() throws IOException {
    Copy deposed = shard;
    deposed.pay(5);
    shard = deposed.next();
    shard.pay(5);
    shard.calls.remove().get().run();
    shard.sink.settle();

    deposed.calls.remove().get().run();

    assertRebuilds();
    assertThat(shard.info().getHalted()).isEmpty();
  }

  @Test
  void ofTwoCopiesOfTheShardTheSecondToShipHaltsAndListsNothingOfItsOwn() throws IOException {
    Copy clone = shard.next();
    clone.pass(1000);
    shard.pay(3, "true");
    clone.pay(3, "false");
    shard.pass(1000);

    clone.pass(1000);

    assertThat(clone.info().getHalted()).contains("the off-site log");
    var all = ListPaymentsRequest.newBuilder().setAllowIncomplete(true);
    assertThat(
            clone
                .call(Request.newBuilder().setListPayments(all))
                .getListPayments()
                .getPaymentsList())
        .hasSize(10);
    assertRebuilds();
  }

  @Test
  void anIdleCopyHaltsOnceTheOtherHasShippedADecision() {
    Copy idle = shard.next();
    idle.pass(1000);
    shard.pay(3);
    shard.pass(1000);

    idle.pass(3000);

    assertThat(idle.call(listing("", 0)).getRefusal().getMessage()).contains("has halted");
  }

  @Test
  void norDoesItListWhileItCannotReachTheStorage() {
    Copy idle = shard.next();
    idle.pass(1000);
    shard.pay(3);
    shard.pass(1000);
    storage.failWhen(() -> true);

    idle.pass(30_000);

    assertThat(idle.lastPageOf(listing("", 0)).hasRefusal()).as("refuses to list").isTrue();
    var head = Request.newBuilder().setGetHeads(GetHeadsRequest.newBuilder().addJobs(JOB));
    assertThat(idle.call(head).getRefusal().getMessage()).contains("could be short");
  }

  @Test
  void norDoesItTellOfRecordsOrStatesThen() {
    Copy idle = superseded();
    storage.failWhen(() -> true);
    idle.pass(30_000);

    var heads = GetHeadsRequest.newBuilder().addJobs(JOB);
    for (Request.Builder read :
        List.of(
            Request.newBuilder().setGetHeads(heads.clone().setConfirm(true)),
            Request.newBuilder().setGetHeads(heads.clone().putStateSteps(JOB, 11)),
            Request.newBuilder().setGetTakenRecords(GetTakenRecordsRequest.getDefaultInstance()))) {
      assertThat(idle.call(read).getRefusal().getMessage()).contains("could be short");
    }
  }

  @Test
  void norDoesItConfirmAHeadOrListStepsInDoubtBeforeItsNextLook() {
    for (Request.Builder read :
        List.of(
            Request.newBuilder()
                .setGetHeads(GetHeadsRequest.newBuilder().addJobs("new").setConfirm(true)),
            Request.newBuilder().setListInDoubt(ListInDoubtRequest.getDefaultInstance()))) {
      assertThat(superseded().call(read).getRefusal().getMessage()).contains("has halted");
    }
  }

  private Copy superseded() {
    Copy idle = shard.next();
    idle.pass(1000);
    shard.pay(3);
    shard.pass(1000);
    return idle;
  }

  @Test
  void norBeforeItsNextLookAtTheLog() {
    var heads = Request.newBuilder().setListHeads(ListHeadsRequest.getDefaultInstance());
    for (Request.Builder list :
        List.of(listing("", 11), listing("", 0), listing("new", 0), heads)) {
      for (boolean isAway : List.of(false, true)) {
        Copy idle = shard.next();
        idle.pass(1000);
        shard.pay(3);
        shard.pass(1000);
        storage.failWhen(() -> isAway);

        assertThat(idle.lastPageOf(list).getRefusal().getMessage())
            .contains(isAway ? "away" : "has halted");
        storage.failWhen(() -> false);
      }
    }
  }

  @Test
  void aListWaitsForNoFileThatItDoesNotNeedAndOutwaitsASlowLook() {
    shard.pay(1);
    assertThat(shard.calls).as("a file that is never synced").isNotEmpty();
    shard.calls.clear();
    var count = ListHeadsRequest.newBuilder().setCountOnly(true);
    List<Reply> replies = shard.sink.ask(Request.newBuilder().setListHeads(count));
    shard.sink.settle();

    shard.sink.pass(4000);
    shard.pass(100);

    assertThat(replies).singleElement().matches(Reply::hasListHeads);
  }

  @Test
  void aReaderThatAcceptsAShortListGetsOneWhileTheStorageIsAway() {
    storage.failWhen(() -> true);
    var payments = ListPaymentsRequest.newBuilder().setAllowIncomplete(true);
    var heads = ListHeadsRequest.newBuilder().setAllowIncomplete(true);

    var page = shard.call(Request.newBuilder().setListPayments(payments)).getListPayments();

    assertThat(page.getPaymentsCount()).isEqualTo(10);
    assertThat(page.getNext()).isZero();
    assertThat(shard.call(Request.newBuilder().setListHeads(heads)).hasListHeads()).isTrue();
  }

  @Test
  void aWipedShardBesideANewLogAsksItsZones() throws IOException {
    storage.files().clear();
    initialize("second");
    var empty = new MemoryStore();
    new Ledger(empty).putTrust(ColdStartGateTest.KNOWN_ZONE);
    var wiped = new Copy(new PayingSink(empty, new HashMap<>(), 5));

    wiped.pass(30_000);

    assertThat(wiped.call(listing("", 0)).getRefusal().getMessage()).contains(PayingSink.ZONE);
    assertThat(storage.files()).hasSize(1);
  }

  @Test
  void aNewLeaderBeginsOnlyALogThatMostReplicasSee() throws IOException {
    storage = new MemoryStorage();
    initialize("second");
    shard = shard.next();
    shard.sink.logSeenBy.putAll(Map.of(1, "first", 2, ""));
    shard.sink.pass(1000);
    shard.pay(3);

    shard.pass(30_000);
    assertThat(shard.log().getProblem()).contains("same storage");
    assertThat(shard.log().getSequence()).isEqualTo(10);
    assertThat(storage.files()).hasSize(1);

    shard.sink.logSeenBy.put(2, "second");
    assertRebuilds();
    assertThat(shard.log().getProblem()).isEmpty();
  }

  @Test
  void anIdleShardThatIsRestoredFromBeforeFinalizingGoesOnWithANewLog() throws IOException {
    storage = new MemoryStorage();
    initialize("second");
    var old = new PayingSink();
    old.open(JOB);
    old.ledger.putTotals(SinkInfo.newBuilder().setFormat(4).setJobs(1).build());
    shard = new Copy(old.restarted());
    shard.pay(3);
    shard.pass(1000);
    PayingSink backup = shard.sink.restarted();
    shard.call(Request.newBuilder().setFinalize(FinalizeRequest.getDefaultInstance()));
    shard.pass(3000);
    assertThat(shard.log().getBackupTimeMs()).isPositive();

    shard = coldStartOf(backup);

    assertGoesOnWithANewLog();
  }

  @Test
  void soDoesTheTrueDataAfterACopyHasShippedEntriesThatDecideNothing() throws IOException {
    Copy restored = coldStartOf(shard.sink);
    shard.pay(3);
    storage.files().keySet().removeIf(name -> name.startsWith("backups"));
    restored.pass(5000);
    assertThat(restored.log().getBackupTimeMs()).isPositive();

    shard = coldStartOf(shard.sink);

    assertGoesOnWithANewLog();
  }

  @Test
  void aLostDecisionStillHaltsAShardWhenSuchEntriesFollowIt() {
    PayingSink backup = shard.sink.restarted();
    shard.pay(1);
    storage.files().keySet().removeIf(name -> name.startsWith("backups"));
    shard.pass(10_000);

    shard = coldStartOf(backup);
    shard.pass(1000);

    assertThat(shard.info().getHalted()).contains("the off-site log");
  }

  private Copy coldStartOf(PayingSink data) {
    data.down.addAll(List.of(1, 2));
    var copy = new Copy(data.restartedAs(11, 12, 13));
    data.down.clear();
    copy.sink.down.clear();
    return copy;
  }

  private void assertGoesOnWithANewLog() throws IOException {
    shard.pass(3000);
    assertThat(shard.info().getHalted()).isEmpty();
    assertThat(shard.info().getAwaiting()).contains("its off-site log");
    assertThat(shard.log().getProblem()).contains("init-offsite");

    storage.files().clear();
    initialize("third");
    shard.pass(1000);
    var excuse = ExcuseZonesRequest.newBuilder().setEarlierLog(true);
    shard.call(Request.newBuilder().setExcuseZones(excuse));
    shard.pass(1000);
    shard.call(Request.newBuilder().setFinalize(FinalizeRequest.getDefaultInstance()));
    assertRebuilds();
  }

  @Test
  void anyFileThatIsLostOrDamagedIsNamedUntilANewBackupMakesItNeedless() throws IOException {
    for (int file = 0; file < 3; file++) {
      shard.pay(1);
      shard.pass(1500);
    }
    PayingSink before = shard.sink;
    var whole = new TreeMap<>(storage.files());
    // A leader needs the header and the last file to ship at all.
    for (String name : whole.headMap(whole.lowerKey("header")).keySet()) {
      for (boolean isLost : List.of(true, false)) {
        storage = new MemoryStorage();
        storage.files().putAll(whole);
        shard = new Copy(before.restarted());
        shard.pass(1000);
        storage.files().compute(name, (_, bytes) -> isLost ? null : bytes.substring(1));

        var problems = new HashSet<String>();
        shard.afterEachCall = () -> problems.add(shard.log().getBackupProblem());
        shard.pass(5000);

        assertThat(problems).anyMatch(problem -> problem.contains(name));
        assertThat(shard.log().getBackupProblem()).isEmpty();
        assertRebuilds();
      }
    }
  }

  @Test
  void storageThatIsUnmountedForAMomentCausesNoNewBackup() {
    long backupMs = shard.log().getBackupTimeMs();
    for (int unmountedFor = 0; unmountedFor < 20; unmountedFor++) {
      var whole = new TreeMap<>(storage.files());
      var callsLeft = new AtomicInteger(unmountedFor);
      storage.files().clear();
      storage.failWhen(() -> {
        if (callsLeft.getAndDecrement() == 0) {
          storage.files().putAll(whole);
        }
        return false;
      });
      shard.pass(15_050);
    }

    assertThat(shard.log().getBackupTimeMs()).isEqualTo(backupMs);
  }

  @Test
  void aNewLogDoesNotTakeTheOldOnesBackup() throws IOException {
    storage.files().keySet().removeIf(name -> !name.startsWith("backups"));
    var oldBackup = new TreeMap<>(storage.files());
    shard.pay(3);
    assertThatIOException().isThrownBy(() -> initialize("second")).withMessageContaining("aside");

    storage.files().clear();
    initialize("second");
    storage.files().putAll(oldBackup);

    assertRebuilds();
  }

  @Test
  void aFileThatLandsInTheNextLogReleasesNothing() throws IOException {
    var replacement = new MemoryStorage();
    var _ = new LogFiles(replacement).initialize(Shard.WHOLE.site(), ByteString.copyFromUtf8("b"));
    int files = storage.files().size();
    storage.failWhen(() -> {
      if (storage.files().size() > files) {
        storage.files().headMap(storage.files().lowerKey("header")).clear();
        storage.files().putAll(replacement.files());
      }
      return false;
    });

    shard.pay(1);
    shard.pass(3000);

    assertThat(shard.log().getSequence()).isEqualTo(10);
    assertThat(shard.log().getProblem()).contains("is of another log");
  }

  @Test
  void aBackupThatFailsDeletesItsPartsAtOnce() throws IOException {
    beginALogWhereOnePartFillsTheStorage(200);

    shard.pass(3000);

    assertThat(shard.log().getBackupProblem()).contains("full");
    assertThat(hasAPart()).isFalse();
  }

  private void beginALogWhereOnePartFillsTheStorage(int bigPayments) throws IOException {
    shard.pay(bigPayments, "x".repeat(60_000));
    shard.pass(2000);
    storage.files().clear();
    initialize("second");
    storage.fullWhen(this::hasAPart);
  }

  private boolean hasAPart() {
    return storage.files().keySet().stream().anyMatch(it -> it.matches("backups/.*/0.*"));
  }

  @Test
  void aBackupThatDoesNotFitLeavesItsRoomToTheLogAndIsReportedThroughout() throws IOException {
    beginALogWhereOnePartFillsTheStorage(100);
    shard.pass(5000);

    shard.afterEachCall = () -> assertThat(shard.log().getBackupProblem()).isNotEmpty();
    for (int round = 0; round < 10; round++) {
      shard.pay(1);
      shard.pass(7000);
      assertThat(shard.log().getSequence()).isEqualTo(shard.info().getPayments());
    }
  }

  @Test
  void soDoesOneWhoseLeaderDiedWithTheStorageFull() {
    String part = "backups/0000000000000002/0000000000000001.pb.gz";
    storage.files().put(part, ByteString.EMPTY);
    storage.fullWhen(() -> storage.files().containsKey(part));

    shard = new Copy(shard.sink.restartedAs(11, 12, 13));
    shard.pass(7000);

    assertThat(shard.call(listing("", 0)).getListPayments().getPaymentsCount()).isEqualTo(10);
  }

  @Test
  void aLogThatWasEmptiedOrPutBackGetsNoFileAndReleasesNoPayment() throws IOException {
    Map<String, ByteString> old = new TreeMap<>(storage.files());
    shard.pay(1);
    shard.pass(2000);
    Map<String, ByteString> whole = new TreeMap<>(storage.files());

    for (var wrong :
        Map.of("no log is there", Map.<String, ByteString>of(), "lost files", old).entrySet()) {
      storage.files().clear();
      storage.files().putAll(wrong.getValue());
      for (int leader = 0; leader < 2; leader++) {
        shard.pay(1);
        shard.pass(2000);
        assertThat(shard.log().getProblem()).contains(wrong.getKey());
        assertThat(shard.log().getSequence()).isEqualTo(11);
        assertThat(storage.files()).isEqualTo(wrong.getValue());
        shard = shard.next();
      }
    }

    storage.files().putAll(whole);
    assertRebuilds();
  }

  @Test
  void aSinkThatWasFoundedAnewDoesNotTakeTheLogOver() {
    Map<String, ByteString> files = new TreeMap<>(storage.files());
    var other = new Copy(new PayingSink(new MemoryStore(), new HashMap<>(), 5));

    other.pass(2000);

    assertThat(other.log().getProblem()).contains("another sink's log");
    assertThat(other.info().getHalted()).isEmpty();
    assertThat(storage.files()).isEqualTo(files);
  }

  @Test
  void aLogThatWasGivenUpIsNotResumedButANewOneBegins() throws IOException {
    PayingSink unset = shard.sink.restarted();
    unset.write(step(JOB, 11, 0));
    assertThat(fed(unset)).as("leaving the setting out gives nothing up").hasSize(10);
    unset.leader.forgetOffsiteLog();
    unset.settle();
    unset.write(step(JOB, 12, 0));
    assertThat(fed(unset)).hasSize(12);

    shard = new Copy(unset.restarted());
    shard.pass(1000);
    assertThat(shard.log().getProblem()).contains("given this log up");

    storage.files().clear();
    initialize("second");
    shard.pass(1000);
    shard.pay(3);
    assertRebuilds();
  }

  @Test
  void aLeaderWhoseRowsAndSettingsPredateTheLogLearnsOfItFromAFollower() {
    var old = new PayingSink();

    old.shippedBy.add(1);
    old.pass(1000);
    old.settle();

    List<Reply> replies =
        old.ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance()));
    old.settle();
    assertThat(replies.getFirst().getGetSink().getOffsite().getProblem())
        .contains("lacks the setting offsite");
  }

  @Test
  void aLeaderGivesTheLogUpOnlyOnceNoOtherReplicaHasTheSetting() {
    for (PayingSink sink : List.of(shard.sink.restarted(), shard.sink.restartedAs(7, 8, 9))) {
      boolean isCold = sink.leader.isWaiting();
      sink.shippedBy.add(2);
      sink.pass(1000);
      sink.settle();

      sink.leader.forgetOffsiteLog();
      sink.settle();
      assertThat(sink.ledger.outbox().hasLog()).isTrue();
      assertThat(sink.leader.isWaiting()).isEqualTo(isCold);

      sink.shippedBy.clear();
      sink.pass(1000);
      sink.settle();
      assertThat(sink.ledger.outbox().hasLog()).isFalse();
      assertThat(sink.write(step(JOB, 11, 0)).getResult()).isEqualTo(PAID);
    }
  }

  @Test
  void aDeadReplicaKeepsTheLogButNoColdShardWaitingForIt() {
    PayingSink sink = shard.sink;
    sink.down.add(2);
    sink = sink.restartedAs(7, 8, 9);
    assertThat(sink.leader.isWaiting()).isTrue();

    sink.leader.forgetOffsiteLog();
    sink.settle();

    assertThat(sink.leader.isWaiting()).isFalse();
    sink.pass(11_000);
    assertThat(sink.write(step(JOB, 11, 0)).getResult()).isEqualTo(PAID);
    assertThat(fed(sink)).as("what the log has").hasSize(10);
    sink.down.clear();
    sink.pass(1000);
    sink.settle();
    assertThat(fed(sink)).hasSize(11);
  }

  @Test
  void aRunningLeaderBeginsTheLogThatReplacesALostOne() throws IOException {
    storage.files().clear();
    shard.pay(3);
    shard.pass(1000);

    initialize("second");
    shard.pass(1000);
    shard.pay(3);

    assertRebuilds();
    assertThat(new LogFiles(storage).initialize(Shard.WHOLE.site(), ByteString.EMPTY)).isFalse();
  }

  @Test
  void oneReplicaCannotGiveTheLogUpWhileTheOthersOnlyLeaveTheSettingOut() {
    PayingSink sink = shard.sink.restarted();
    sink.waivedBy.clear();
    sink.pass(1000);
    sink.settle();

    sink.leader.forgetOffsiteLog();
    sink.settle();

    assertThat(sink.ledger.outbox().hasLog()).isTrue();
  }

  @Test
  void norCanTwoWhileTheThirdIsSilent() {
    shard.sink.down.add(2);
    PayingSink sink = shard.sink.restarted();

    sink.leader.forgetOffsiteLog();
    sink.settle();

    assertThat(sink.ledger.outbox().hasLog()).isTrue();
  }

  @Test
  void anOlderShardWhoseFirstLogIsNotMountedIsNotToldToChooseOne() {
    var old = new PayingSink();
    old.ledger.putTotals(SinkInfo.newBuilder().setFormat(4).build());
    storage.files().clear();

    shard = new Copy(old.restarted());
    shard.sink.waivedBy.clear();
    shard.pass(1000);

    assertThat(shard.log().getProblem()).contains("no log is there");
    assertThat(shard.info().getNoOffsiteLog()).isEmpty();
  }

  @Test
  void aNewLogReleasesWhatTheOldOneLackedOnlyOnceItHasThat() throws IOException {
    storage.files().clear();
    shard.pay(3);
    shard.pass(1000);
    initialize("second");
    storage.failWhen(() -> shard.sink.ledger.outbox().logId().toStringUtf8().equals("second"));

    shard.pass(3000);
    assertThat(shard.log().getProblem()).contains("away");
    assertThat(shard.log().getSequence()).isEqualTo(10);
    shard = shard.next();
    assertThat(shard.log().getSequence()).isEqualTo(10);

    storage.failWhen(() -> false);
    shard.pass(1000);
    assertThat(shard.log().getSequence()).isEqualTo(13);
    assertThat(new LogFiles(storage).read(1).getEntriesList())
        .flatMap(entry -> Committed.parse(entry).commands())
        .filteredOn(command -> command.getSinkCall().getRequest().hasWrite())
        .hasSize(3);
    assertRebuilds();
  }

  @Test
  void aColdShardBeginsAnEmptyLogOnlyOnceItsOperatorExcusesTheEarlierOne() throws IOException {
    var excuse = ExcuseZonesRequest.newBuilder().setEarlierLog(true);
    storage.files().clear();
    shard = new Copy(shard.sink.restartedAs(11, 12, 13));
    shard.pass(1000);
    var tooSoon = shard.call(Request.newBuilder().setExcuseZones(excuse));
    assertThat(tooSoon.getExcuseZones().getExcusedEarlierLog()).isFalse();
    initialize("second");

    shard.pass(30_000);
    assertThat(shard.call(listing("", 0)).getRefusal().getMessage()).contains("this empty one");
    assertThat(storage.files()).hasSize(1);

    shard.call(Request.newBuilder().setExcuseZones(excuse));
    assertRebuilds();
  }

  @Test
  void aBusyShardWritesFiveFilesASecondAndAnIdleOneNone() {
    long before = shard.log().getFiles();
    for (int i = 0; i < 200; i++) {
      shard.pay(1);
      shard.pass(50);
      assertThat(shard.log().getLagMs()).isLessThanOrEqualTo(250);
    }
    shard.pass(500);
    long busy = shard.log().getFiles();
    shard.pass(60_000);

    assertThat(busy - before).isBetween(40L, 52L);
    assertThat(shard.log().getFiles()).isEqualTo(busy);
  }

  @Test
  void aCopyThatLacksOnlyElectionsIsNotBehindTheLog() throws IOException {
    Copy old = shard.next();
    for (int election = 0; election < 3; election++) {
      shard = shard.next();
      shard.pass(2000);
    }

    shard = old;

    assertRebuilds();
  }

  @Test
  void aRestoredCopyThatDecidesNothingLeavesTheLogToTheTrueData() throws IOException {
    storage.failWhen(() -> true);
    shard.pay(3);
    var restored = new Copy(shard.sink.restartedAs(11, 12, 13));
    shard.pay(3);
    storage.failWhen(() -> false);
    restored.pass(2000);
    assertThat(restored.log().getSequence()).isEqualTo(13);

    shard = shard.next();
    shard.pass(2000);

    assertThat(shard.info().getHalted()).isEmpty();
    assertRebuilds();
  }

  @Test
  void manyEntriesThatDecideNothingAreShippedInFewFiles() {
    long before = shard.log().getFiles();

    for (int i = 0; i < 3000; i++) {
      shard.sink.write(step(JOB, 100, 0));
      shard.pass(50);
    }

    assertThat(shard.log().getFiles() - before).isBetween(1L, 2L);
  }

  @Test
  void anIdleShardNoticesThatItsLogIsGoneAndBeginsTheNext() throws IOException {
    long oldBackupMs = shard.log().getBackupTimeMs();

    storage.files().clear();
    shard.pass(10_000);
    assertThat(shard.log().getProblem()).contains("no log is there");

    initialize("second");
    shard.pass(2000);
    assertThat(shard.log().getBackupTimeMs()).isGreaterThan(oldBackupMs);
    assertRebuilds();
  }

  @Test
  void aListWaitsForThePaymentsThatWereMadeBeforeItsCall() {
    for (String job : List.of("", JOB)) {
      shard.pay(3);
      List<Reply> replies = shard.sink.ask(listing(job, 0));
      shard.sink.settle();
      assertThat(replies).isEmpty();

      shard.pass(500);

      assertThat(replies.getFirst().getListPayments().getPaymentsCount())
          .isEqualTo(shard.info().getPayments());
      assertThat(replies.getFirst().getListPayments().getNext()).isZero();
    }
  }

  @Test
  void aListThatIsBehindNeverLooksComplete() {
    storage.failWhen(() -> true);
    shard.pay(3);

    for (String job : List.of("", JOB)) {
      var page = shard.call(listing(job, 0)).getListPayments();
      assertThat(page.getPaymentsList()).hasSize(10);
      assertThat(page.getNext()).isEqualTo(10);
      assertThat(shard.call(listing(job, 10)).getRefusal().getMessage())
          .contains("not in the off-site log", "away");
    }
  }

  @Test
  void theDatabaseAndTheArchiveGetOnlyWhatIsShipped() throws IOException {
    storage.failWhen(() -> true);
    shard.pay(3);
    var all = ArchivePaymentsRequest.newBuilder().setBeforeMs(Long.MAX_VALUE);

    Feed.Page page =
        shard
            .sink
            .restarted()
            .leader
            .feed(() -> 0)
            .after(new Feed.Cursor(0, Mark.getDefaultInstance()));
    ArchivePaymentsReply archived =
        shard.call(Request.newBuilder().setArchivePayments(all)).getArchivePayments();

    assertThat(page.payments()).hasSize(10);
    assertThat(archived.getArchived()).isEqualTo(10);
    assertThat(archived.getNext()).isEqualTo(ArchivePaymentsReply.Next.UNDELIVERED);
    storage.failWhen(() -> false);
    MarkChain rebuilt = Rebuild.from(storage, Shard.WHOLE, new MemoryStore()).ledger().history();
    assertThat(rebuilt.contains(page.next().mark()))
        .as("the database's mark is in the log")
        .isTrue();
  }

  @Test
  void aRebuildNoticesAnyFileThatIsMissingOrDamaged() {
    for (int file = 0; file < 3; file++) {
      shard.pay(1);
      shard.pass(500);
    }
    Map<String, ByteString> whole = new TreeMap<>(storage.files());
    String last = whole.keySet().stream().filter(it -> it.startsWith("entries")).toList().getLast();

    whole.forEach((name, bytes) -> {
      byte[] flipped = bytes.toByteArray();
      flipped[flipped.length / 2] ^= 1;
      storage.files().put(name, ByteString.copyFrom(flipped));
      assertThatIOException()
          .as(name)
          .isThrownBy(() -> Rebuild.from(storage, Shard.WHOLE, new MemoryStore()));
      if (!name.equals(last)) {
        storage.files().remove(name);
        assertThatIOException()
            .as(name)
            .isThrownBy(() -> Rebuild.from(storage, Shard.WHOLE, new MemoryStore()));
      }
      storage.files().putAll(whole);
    });
  }

  @Test
  void aMissingFileIsReportedUntilANewBackupMakesItNeedless() throws IOException {
    for (int file = 0; file < 3; file++) {
      shard.pay(1);
      shard.pass(500);
    }
    shard.pass(2000);
    Map<String, ByteString> whole = new TreeMap<>(storage.files());
    PayingSink before = shard.sink;
    String last = whole.keySet().stream().filter(it -> it.startsWith("entries")).toList().getLast();
    List<String> inTheMiddle = whole.keySet().stream().takeWhile(it -> !it.equals(last)).toList();
    assertThat(inTheMiddle).hasSizeGreaterThan(4);

    for (String name : inTheMiddle) {
      storage = new MemoryStorage();
      storage.files().putAll(whole);
      shard = new Copy(before.restarted());
      shard.pass(2000);
      storage.files().remove(name);
      storage.refuseNew("backups/");
      var reported = new HashSet<String>();
      shard.afterEachCall = () -> reported.add(shard.log().getBackupProblem());

      shard.pass(70_000);
      assertThat(shard.log().getBackupProblem()).as(name).isNotEmpty();
      assertThat(shard.log().getBackupTimeMs()).as(name).isZero();
      assertThat(reported).anyMatch(it -> it.contains(name + " is missing"));

      storage.refuseNew(null);
      shard.pass(11_000);
      assertThat(shard.log().getBackupProblem()).isEmpty();
      assertRebuilds();
    }
  }

  @Test
  void aShardBacksUpEachDayAndKeepsOnlyWhatItsTwoNewestBackupsNeed() throws IOException {
    for (int day = 0; day < 4; day++) {
      payInFiles(20);
      shard.sink.pass(86_400_000);
      shard.pass(3000);
      assertThat(shard.log().getBackup()).isEqualTo(day + 2);
      assertThat(shard.log().getBackupAgeMs()).isLessThan(3100);
    }

    assertThat(storage.files().keySet())
        .filteredOn(it -> it.startsWith("entries"))
        .hasSizeBetween(20, 24);
    List<BackupFiles.Backup> kept = new BackupFiles(storage).all();
    assertThat(kept).map(BackupFiles.Backup::number).containsExactly(5L, 4L);
    assertThat(compareTheBackups(_ -> {})).isGreaterThan(5);
    assertRebuilds();
  }

  @Test
  void itBacksUpSoonerOnceTheLogWouldTakeLongToReplay() {
    for (int round = 0; round < 45; round++) {
      assertThat(shard.log().getBackup()).isEqualTo(1);
      for (int i = 0; i < 100; i++) {
        // Refused, so that only the log grows.
        shard.sink.write(
            step(JOB, 100, 0).setEffects(0, effect(1).setReference("x".repeat(60_000))));
      }
      payInFiles(1);
    }
    shard.pass(3000);

    assertThat(shard.log().getBackup()).isEqualTo(2);
  }

  @Test
  void theCheckOfABackupNoticesARowThatIsMissingExtraOrChanged() {
    payInFiles(3);
    backUp();

    ByteString job = Key.of('j', JOB);
    for (Consumer<MemoryStore> damage :
        List.<Consumer<MemoryStore>>of(
            rows -> rows.delete(job),
            rows -> rows.rows().remove(Key.of('z')),
            rows -> rows.put(job, new byte[1]),
            rows -> rows.put(Key.of('j', "other"), new byte[1]))) {
      assertThatIOException()
          .isThrownBy(() -> compareTheBackups(damage))
          .withMessageContaining("differ");
    }
  }

  @Test
  void aCopyThatWasFrozenWhileItsNextFileWasTrimmedReleasesNothing() {
    Copy frozen = shard.next();
    frozen.pass(1000);
    payInFiles(1);
    frozen.pay(3, "false");
    var calls = new AtomicInteger();
    // It has seen that the file before is there, and is about to create its own.
    storage.failWhen(() -> {
      for (int i = calls.incrementAndGet() == 2 ? 0 : 3; i < 3; i++) {
        payInFiles(3);
        backUp();
      }
      return false;
    });

    frozen.calls.remove().get().run();

    assertThat(shard.log().getBackup()).isEqualTo(4);
    assertThat(frozen.log().getSequence()).isEqualTo(10);
  }

  @Test
  void norDoesItIfAnotherFrozenCallBringsBackTheFileBefore() {
    Copy frozen = shard.next();
    frozen.pass(1000);
    var before = new HashMap<>(storage.files());
    payInFiles(1);
    frozen.pay(3, "false");
    var calls = new AtomicInteger();
    storage.failWhen(() -> {
      if (calls.incrementAndGet() == 3) {
        for (int i = 0; i < 3; i++) {
          payInFiles(3);
          backUp();
        }
        String last = Collections.max(Sets.filter(before.keySet(), it -> it.startsWith("entries")));
        assertThat(storage.files().put(last, before.get(last))).as("was trimmed").isNull();
      }
      return false;
    });

    frozen.calls.remove().get().run();

    assertThat(shard.log().getBackup()).isEqualTo(4);
    assertThat(frozen.log().getSequence()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogWithDamageThatNoLeaderHasFoundIsNotClaimed(boolean isInTheBackup) throws IOException {
    payInFiles(3);
    long last = requireNonNull(new LogFiles(storage).last()).getEnd().getFile();
    String damaged =
        isInTheBackup ? firstPartOf(1) : "entries/%016d/%016d.pb.gz".formatted(0, last - 1);
    assertThat(storage.files().replace(damaged, ByteString.EMPTY)).isNotNull();

    assertThatIOException().isThrownBy(this::claim).withMessageContaining(damaged);

    assertThat(new LogClaim(storage, Shard.WHOLE.site()).pending()).isNull();
  }

  @Test
  void aBackupThatWasDamagedIsNotOneOfTheTwoThatAreKept() throws IOException {
    payInFiles(3);
    var request = BackUpRequest.newBuilder().setAfter(1);
    shard.afterEachCall = () -> storage.files().replace(firstPartOf(2), ByteString.EMPTY);
    var _ = shard.call(Request.newBuilder().setBackUp(request));
    shard.pass(5000);
    assertThat(shard.log().getBackup()).isEqualTo(3);

    assertThat(backupNumbers()).containsExactly(3L, 2L, 1L);
    assertThat(storage.files()).containsKey(FIRST_FILE);
  }

  @Test
  void norIsAnOlderOneThatIsDamagedThoughNoLeaderHasSaidSo() throws IOException {
    payInFiles(3);
    backUp();
    // The next backup becomes whole before any check reads this one again.
    shard.afterEachCall =
        () -> {
          if (storage.files().containsKey("backups/0000000000000003/manifest.pb.gz")) {
            storage.files().replace(firstPartOf(2), ByteString.EMPTY);
          }
        };

    backUp();

    assertThat(backupNumbers()).containsExactly(3L, 2L, 1L);
  }

  @Test
  void backupsOfAnEarlierLogMakeNothingOfThisOneNeedless() throws IOException {
    payInFiles(30);
    backUp();
    backUp();
    Map<String, ByteString> earlier = new TreeMap<>(storage.files().headMap("entries"));
    storage.files().clear();
    initialize("second");
    storage.files().putAll(earlier);
    storage.refuseNew("backups/");
    payInFiles(20);

    assertThat(shard.log().getFiles()).isGreaterThan(10);
    assertThat(storage.files()).containsKey(FIRST_FILE);
    assertThatIOException().isThrownBy(this::claim).withMessageContaining("of another log");
    storage.refuseNew(null);
    shard.pass(11_000);
    assertRebuilds();
  }

  @Test
  void trimmingDeletesNothingOfALogThatTakesItsPlace() {
    payInFiles(10);
    Map<String, ByteString> other = new TreeMap<>(storage.files());
    var header = new MemoryStorage();
    assertThatNoException()
        .isThrownBy(() ->
            new LogFiles(header).initialize(Shard.WHOLE.site(), ByteString.copyFromUtf8("b")));
    other.putAll(header.files());
    backUp();
    storage.failWhen(() -> {
      if (!storage.files().containsKey(FIRST_FILE)) {
        storage.failWhen(() -> false);
        storage.files().clear();
        storage.files().putAll(other);
      }
      return false;
    });

    var _ = shard.call(Request.newBuilder().setBackUp(BackUpRequest.newBuilder().setAfter(2)));
    shard.pass(3000);

    assertThat(storage.files()).isEqualTo(other);
  }

  @Test
  void aNewLeaderRemembersThatABackupIsUselessButNotThatAnotherWasBegun() throws IOException {
    var files = new BackupFiles(storage);
    storage.files().put(firstPartOf(2), ByteString.EMPTY);
    BackupFiles.Backup first = requireNonNull(files.inUse());

    storage.refuseNew("backups/0000000000000003");
    storage.files().put(firstPartOf(1), ByteString.EMPTY);
    shard.pass(5000);

    assertThat(files.newest()).isEqualTo(first);
    assertThat(files.inUse()).isNull();
    assertThatIOException().isThrownBy(this::claim).withMessageContaining("damaged");
  }

  @Test
  void aTrimmedLogDoesNotLookEmptyToACopyThatHasShippedNothing() throws IOException {
    payInFiles(5);
    backUp();
    backUp();

    assertThat(storage.files()).doesNotContainKey(FIRST_FILE);
    assertThat(new LogFiles(storage).lastAfter(0)).isEqualTo(new LogFiles(storage).last());
  }

  @Test
  void aLogThatStillGrowsIsNotClaimed() throws IOException {
    payInFiles(1);
    var claim = new LogClaim(storage, Shard.WHOLE.site());
    payInFiles(1);

    assertThatIOException()
        .isThrownBy(() -> claim.take("", 4, shard.sink.nowMs(), /* importsDatabase= */ false))
        .withMessageContaining("still growing");

    assertThat(new LogClaim(storage, Shard.WHOLE.site()).pending()).isNull();
  }

  @Test
  void norIsTheLogOfAnotherFederationsSink() throws IOException {
    shard.pay(200, "x".repeat(60_000));
    shard.pass(2000);
    backUp();
    assertThat(requireNonNull(new BackupFiles(storage).newest()).manifest().getPartsCount())
        .isGreaterThan(2);
    var claim = new LogClaim(storage, Shard.WHOLE.site());

    assertThatIOException()
        .isThrownBy(() -> claim.take("another key", 4, 1, /* importsDatabase= */ false))
        .withMessageContaining("another federation");

    assertThat(claim.take("", 4, 1, /* importsDatabase= */ false).getNumber()).isOne();
  }

  @Test
  void aSecondClaimSaysWhereTheLogEndedBeforeTheFirst() throws IOException {
    payInFiles(1);
    long nowMs = shard.sink.nowMs();

    var first = new LogClaim(storage, Shard.WHOLE.site()).take("", 4, nowMs + 60_000, false);
    var second = new LogClaim(storage, Shard.WHOLE.site()).take("", 7, nowMs + 120_000, false);

    assertThat(second.getLogEndMs()).isEqualTo(first.getLogEndMs()).isLessThanOrEqualTo(nowMs);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aManifestThatIsMisreadCostsNoBackupItsParts(boolean seemsMissing) throws IOException {
    payInFiles(1);
    Storage misreading =
        Reflection.newProxy(
            Storage.class,
            (_, method, arguments) ->
                method.getName().equals("read") && arguments[0].toString().contains("manifest")
                    ? (seemsMissing ? null : ByteString.copyFromUtf8("<html>Bad gateway</html>"))
                    : method.invoke(storage, arguments));

    assertThat(new BackupFiles(misreading).abandonUnfinished()).isEqualTo(2);

    assertThat(storage.files()).containsKey(firstPartOf(1));
  }

  @Test
  void eachFailedTryToReplaceABackupIsCounted() {
    payInFiles(1);
    storage.refuseNew("backups/");

    var _ = shard.call(Request.newBuilder().setBackUp(BackUpRequest.newBuilder().setAfter(1)));
    shard.pass(15_000);

    assertThat(shard.log().getFailedBackups()).isEqualTo(2);
    assertThat(shard.log().getUpkeepProblem()).contains("full");
  }

  @Test
  void aLogThatHasLostItsHeaderIsReportedAndCanStillBeRecovered() throws IOException {
    storage.files().remove("header.pb.gz");
    shard.pass(3000);
    assertThat(shard.log().getProblem()).contains("no log is there");
    assertThatIOException().isThrownBy(() -> new LogClaim(storage, "sink-1-of-2"));

    claim();

    assertThat(Rebuild.from(storage, Shard.WHOLE, new MemoryStore()).ledger().payments().last())
        .isEqualTo(10);
  }

  @Test
  void anUpgradedShardsLogCanBeClaimedOnlyOnceItIsFinalizedAndBackedUp() throws IOException {
    var old = new PayingSink();
    old.ledger.putTotals(SinkInfo.newBuilder().setFormat(6).build());
    storage = new MemoryStorage();
    initialize("second");
    shard = new Copy(old.restarted());
    shard.sink.open(JOB);
    payInFiles(3);
    shard.sink.pass(3 * PayingSink.DAY_MS);
    shard.pass(3000);
    assertThat(backupNumbers()).as("no schedule, since nothing trims").containsExactly(1L);
    assertThat(shard.log().getBackupProblem()).isEmpty();
    assertThatIOException().isThrownBy(this::claim).withMessageContaining("custody finalize");

    storage.refuseNew("backups/");
    var _ = shard.call(Request.newBuilder().setFinalize(FinalizeRequest.newBuilder().setFormat(7)));
    shard.pass(3000);
    assertThat(shard.log().getBackupProblem()).contains("custody finalize");
    assertThatIOException().isThrownBy(this::claim).withMessageContaining("custody finalize");

    storage.refuseNew(null);
    shard.pass(11_000);
    assertThat(shard.log().getBackupProblem()).isEmpty();
    claim();
    assertThat(requireNonNull(new LogFiles(storage).last()).getLogId().toStringUtf8())
        .isEqualTo("second");
    assertThat(Rebuild.from(storage, Shard.WHOLE, new MemoryStore()).recovery().number()).isOne();
  }

  @Test
  void withABackupEachSecondTheLogOutlastsTheLossOrDamageOfAnyFile() throws IOException {
    backupEveryMs = 1000;
    shard = shard.next();
    payInFiles(4);
    PayingSink before = shard.sink;
    var whole = new TreeMap<>(storage.files());
    assertThat(whole).doesNotContainKey(FIRST_FILE);
    for (String name : whole.headMap(whole.lowerKey("header")).keySet()) {
      for (boolean isLost : List.of(true, false)) {
        storage = new MemoryStorage();
        storage.files().putAll(whole);
        shard = new Copy(before.restarted());
        storage.files().compute(name, (_, bytes) -> isLost ? null : bytes.substring(1));

        payInFiles(4);

        assertRebuilds();
        assertThat(backupNumbers()).as(name).hasSize(2);
      }
    }
  }

  private void claim() throws IOException {
    var claim = new LogClaim(storage, Shard.WHOLE.site());
    var _ = claim.take("", 4, shard.sink.nowMs(), /* importsDatabase= */ false);
  }

  private List<Long> backupNumbers() throws IOException {
    return new BackupFiles(storage).all().stream().map(BackupFiles.Backup::number).toList();
  }

  private static String firstPartOf(int backup) {
    return "backups/%016d/0000000000000001.pb.gz".formatted(backup);
  }

  private void payInFiles(int files) {
    for (int file = 0; file < files; file++) {
      shard.pay(1);
      shard.pass(1500);
    }
  }

  private void backUp() {
    var request = BackUpRequest.newBuilder().setAfter(shard.log().getBackup());
    for (int repeat = 0; repeat < 2; repeat++) {
      var _ = shard.call(Request.newBuilder().setBackUp(request));
      shard.pass(1000);
      assertThat(shard.log().getBackup()).isEqualTo(request.getAfter() + 1);
    }
  }

  private long compareTheBackups(Consumer<MemoryStore> damage) throws IOException {
    var files = new BackupFiles(storage);
    BackupFiles.Backup live = files.all().getFirst();
    var rows = new MemoryStore();
    var _ =
        new Rebuild(storage, Shard.WHOLE, () -> rows)
            .run(files.all().get(1), live.manifest().getPosition());
    rows.writeHeldBack();
    damage.accept(rows);
    return new BackupComparison(files.parts(live, Runnable::run), rows::mayBeAhead)
        .requireSame(requireNonNull(rows.copy()));
  }

  private void initialize(String id) throws IOException {
    assertThat(new LogFiles(storage).initialize(Shard.WHOLE.site(), ByteString.copyFromUtf8(id)))
        .isTrue();
  }

  /** Ends with a payment, so that the last entry is one that gets shipped. */
  private void assertRebuilds() throws IOException {
    shard.pass(3000);
    shard.pay(1);
    Map<ByteString, ByteString> live = new TreeMap<>(shard.sink.rows.rows());
    shard.pass(50);
    var rebuilt = new MemoryStore();
    var _ = Rebuild.from(storage, Shard.WHOLE, rebuilt);
    assertThat(rebuilt.rows().equals(live)).as("the same rows").isTrue();
  }

  private static List<Payment> fed(PayingSink sink) {
    return sink.leader
        .feed(() -> 0)
        .after(new Feed.Cursor(0, Mark.getDefaultInstance()))
        .payments();
  }

  private static Request.Builder listing(String job, long after) {
    return Request.newBuilder()
        .setListPayments(ListPaymentsRequest.newBuilder().setJob(job).setAfter(after));
  }
}
