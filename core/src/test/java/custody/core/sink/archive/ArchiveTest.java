package custody.core.sink.archive;

import static custody.api.Written.Result.CONFLICT;
import static custody.api.Written.Result.EARLY;
import static custody.api.Written.Result.NOT_YET;
import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.REPEATED;
import static custody.core.sink.PayingSink.DAY_MS;
import static custody.core.sink.PayingSink.START_MS;
import static custody.core.sink.PayingSink.effect;
import static custody.core.sink.PayingSink.step;
import static custody.core.sink.time.DueTimesTest.results;
import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.ArchivePaymentsReply;
import custody.api.ArchivePaymentsReply.Next;
import custody.api.ArchivePaymentsRequest;
import custody.api.GetSinkRequest;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SinkInfo;
import custody.api.Write;
import custody.core.Committed;
import custody.core.Key;
import custody.core.MemoryStore;
import custody.core.log.ArchiveFile;
import custody.core.log.Command;
import custody.core.sink.PayingSink;
import custody.core.sink.SinkRequests;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ArchiveTest {
  private static final int JOBS = 50;

  private PayingSink sink = new PayingSink();

  ArchiveTest() {
    IntStream.range(0, JOBS).forEach(job -> sink.open("j" + job));
  }

  @Test
  void onlyOldPaymentsLeaveTheRowsAndEveryListingIsAsBefore() {
    pay(1, 150);
    List<Payment> all = payments("");
    List<Payment> own = payments("j7");
    long pages = rowsIn('q');

    assertThat(archive(START_MS + 100).getArchived()).isEqualTo(100 * JOBS);

    assertThat(rowsIn('q')).isEqualTo(pages - 100 * JOBS / 32);
    assertThat(payments("j7")).hasSize(150).isEqualTo(own);
    sink = sink.restarted();
    assertThat(payments("")).hasSize(150 * JOBS).isEqualTo(all);
  }

  @Test
  void nothingIsFreedIntoADirectoryThatLacksTheLastFile() {
    pay(1, 20);
    archive(START_MS + 10);
    var mounted = new HashMap<>(sink.archived);

    for (boolean goesDuringTheWrite : List.of(false, true)) {
      sink.archived.putAll(mounted);
      List<Reply> replies = sink.ask(archiving(Long.MAX_VALUE));
      while (goesDuringTheWrite && sink.archived.size() == mounted.size()) {
        sink.step();
      }
      sink.archived.keySet().removeAll(mounted.keySet());
      sink.settle();

      assertThat(replies.getFirst().getRefusal().getMessage()).contains("mount its storage");
      assertThat(sink.archived).hasSize(goesDuringTheWrite ? 1 : 0);
    }
    sink.archived.clear();
    sink.archived.putAll(mounted);
    assertThat(payments("")).hasSize(20 * JOBS);
    assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(20 * JOBS);
  }

  @Test
  void norIsTheFirstFileWrittenIntoOneThatLacksTheLabel() {
    idle();
    pay(1, 2);
    sink = sink.restarted();
    var mounted = new HashMap<>(sink.archived);
    sink.archived.clear();

    assertThat(call(archiving(Long.MAX_VALUE)).getRefusal().getMessage())
        .contains("mount its storage");
    idle();
    assertThat(sink.archived).as("under the mount point").isEmpty();
    assertThat(info().getArchiveProblem()).contains("label");

    sink.archived.putAll(mounted);
    idle();
    assertThat(info().getArchiveProblem()).isEmpty();
    assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(2 * JOBS);
  }

  @Test
  void theOperatorCanGiveUpALostLabelOrLastFileOnce() {
    for (int step = 1; step <= 3; step++) {
      idle();
      pay(step, step);
      sink.archived.clear();
      assertThat(call(archiving(Long.MAX_VALUE)).getRefusal().getMessage())
          .contains("--accept-lost-files");

      assertThat(archiveAfterLoss(Long.MAX_VALUE).getArchived()).isEqualTo((long) step * JOBS);
    }
  }

  @Test
  void aLossThatIsAcceptedIsNoLongerAProblemButTheNextOneIs() {
    pay(1, 4);
    IntStream.rangeClosed(1, 3).forEach(ms -> archive(START_MS + ms));
    sink.archived.remove(fileOfStep(1));
    idle();
    assertThat(call(listing("", 0)).getRefusal().getMessage()).contains("missing");

    archiveAfterLoss(Long.MAX_VALUE);

    assertThat(info().getArchiveProblem()).isEmpty();
    sink = sink.restarted();
    idle();
    assertThat(call(listing("", 0)).getRefusal().getMessage()).contains("missing");
    assertThat(info().getArchiveProblem()).isEmpty();
    assertThat(archive(0).getLost()).isEqualTo(JOBS);

    sink.archived.put(fileOfStep(2), List.of(ByteString.EMPTY));
    idle();
    assertThat(info().getArchiveProblem()).contains("damaged");
  }

  @Test
  void soIsAJobThatWaitsForSuchAFileOrItsLossOnceItWasBack() {
    pay(1, 1);
    archive(Long.MAX_VALUE);
    List<ByteString> blocks = sink.archived.remove(fileOfStep(1));
    idle();
    archiveAfterLoss(0);
    assertThat(info().getArchiveProblem()).isEmpty();

    assertThat(results(sink.call(step("j1", 1, 0)))).containsExactly(NOT_YET);
    assertThat(info().getArchiveProblem()).contains("missing");

    sink.archived.put(fileOfStep(1), blocks);
    sink.pass(60_000);
    idle();
    assertThat(info().getArchiveProblem()).isEmpty();
    sink.archived.remove(fileOfStep(1));
    idle();
    assertThat(info().getArchiveProblem()).contains("missing");
  }

  @Test
  void damageToALateBlockCanBeAcceptedToo() {
    pay(1, 41);
    archive(START_MS + 40);
    archive(Long.MAX_VALUE);
    ByteString sound = requireNonNull(sink.archived.get(fileOfStep(1))).getFirst();
    sink.archived.put(fileOfStep(1), List.of(sound, ByteString.EMPTY));
    idle();
    assertThat(info().getArchiveProblem()).contains("damaged");

    archiveAfterLoss(0);

    idle();
    assertThat(info().getArchiveProblem()).isEmpty();
  }

  @Test
  void anArchiveWhoseFilesAreAllGivenUpIsKnownByANewLabel() {
    pay(1, 2);
    archive(START_MS + 1);
    sink.archived.clear();
    archiveAfterLoss(0);
    var mounted = new HashMap<>(sink.archived);

    sink.archived.clear();
    idle();
    assertThat(info().getArchiveProblem()).contains("label");
    assertThat(call(archiving(Long.MAX_VALUE)).getRefusal().getMessage()).contains("label");

    sink.archived.putAll(mounted);
    assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(2 * JOBS);
  }

  /** Each leader writes the same file, so in the end every replica can read one. */
  @Test
  void nothingIsFreedIntoDirectoriesThatEachReplicaHasToItself() {
    pay(1, 1);
    var own = Stream.generate(HashMap<ArchiveFile, List<ByteString>>::new).limit(3).toList();

    for (int term = 0; term < 6; term++) {
      sink = new PayingSink(sink.restarted().rows, own.get(term % 3), 1 + term);
      sink.otherArchives.addAll(own);
      archive(Long.MAX_VALUE);
      archiveAfterLoss(Long.MAX_VALUE);
    }

    assertThat(sink.ledger.payments().freed()).isZero();
  }

  @Test
  void norBeforeFinalizingThoughThatLogsNoLabel() {
    pay(1, 1);
    sink.ledger.putTotals(sink.ledger.totals().toBuilder().setFormat(5).build());
    var own = Stream.generate(HashMap<ArchiveFile, List<ByteString>>::new).limit(3).toList();

    for (int term = 0; term < 6; term++) {
      sink = new PayingSink(sink.restarted().rows, own.get(term % 3), 1 + term);
      sink.otherArchives.addAll(own);
      archive(Long.MAX_VALUE);
    }
    assertThat(sink.ledger.payments().freed()).isZero();

    sink.archived.clear();
    sink.otherArchives.clear();
    assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(JOBS);
    idle();
    assertThat(info().getFormat()).isEqualTo(5);
    assertThat(sink.log)
        .flatMap(entry -> new Committed(entry).commands())
        .anyMatch(Command::hasNoteShard)
        .noneMatch(command -> command.getNoteShard().hasArchiveLabel());
  }

  @Test
  void norDoesALabelCountThatOnlyItsWriterSees() {
    pay(1, 1);
    sink.otherArchives.add(new HashMap<>());
    idle();

    sink.archived.clear();
    sink.otherArchives.clear();

    assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(JOBS);
  }

  private ArchiveFile fileOfStep(int step) {
    return sink.ledger.payments().fileOf((long) step * JOBS);
  }

  /** All but the labels. */
  private List<ArchiveFile> files() {
    return sink.archived.keySet().stream().filter(it -> it.getLast() > 0).toList();
  }

  @Test
  void aLabelThatIsGivenUpIsReplacedThoughNothingIsOldEnough() {
    idle();
    sink.archived.clear();
    idle();

    archiveAfterLoss(0);

    assertThat(info().getArchiveProblem()).isEmpty();
    idle();
    assertThat(sink.archived).hasSize(1);
  }

  @Test
  void aFileThatIsLostBeforeItIsFreedWholeIsWrittenAgain() {
    pay(1, 50);
    var _ = sink.ask(archiving(Long.MAX_VALUE));
    while (sink.ledger.payments().freed() == 0) {
      sink.step();
    }
    sink = sink.restarted();
    long lost = sink.ledger.payments().freed();
    assertThat(lost).isLessThan(50 * JOBS);
    var whole = new HashMap<>(sink.archived);
    sink.archived.clear();
    assertThat(call(archiving(Long.MAX_VALUE)).getRefusal().getMessage())
        .contains("--accept-lost-files");

    assertThat(archiveAfterLoss(Long.MAX_VALUE).getArchived()).isEqualTo(50 * JOBS);

    assertThat(call(listing("", lost)).getListPayments().getPayments(0).getSequence())
        .isEqualTo(lost + 1);
    sink.archived.putAll(whole);
    sink = sink.restarted();
    assertThat(payments("")).hasSize(50 * JOBS);
    idle();
    assertThat(info().getArchiveProblem()).isEmpty();
  }

  private ArchivePaymentsReply archiveAfterLoss(long beforeMs) {
    Request.Builder request = archiving(beforeMs);
    request.getArchivePaymentsBuilder().setAcceptLostFiles(true);
    return call(request).getArchivePayments();
  }

  @Test
  void whatTheDatabaseLacksStaysUntilEveryReplicaHasGivenItUp() {
    sink.leader.feed(() -> 0).onCompared();
    pay(1, 2);
    sink = sink.restarted();
    sink.givenUpBy.remove(2);
    sink.pass(1000);
    sink.settle();

    sink.leader.forgetDatabase();

    assertThat(archive(Long.MAX_VALUE).getArchived()).isZero();
    assertThat(info().getDatabase().getProblem()).contains("every replica");
    sink.givenUpBy.add(2);
    sink.pass(1000);
    sink.settle();
    assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(2 * JOBS);
  }

  /** Parsed, such a payment takes about twenty times its bytes. */
  @Test
  void payrollsThatWereReadFromTheArchiveAreKeptAsBytesAndPagedByTheirHeap() {
    for (int step = 1; step <= 100; step++) {
      sink.write(step("j0", step, 0).addAllEffects(nCopies(999, PayingSink.effect(1).build())));
    }
    archive(Long.MAX_VALUE);
    var list = Request.newBuilder().setListPayments(ListPaymentsRequest.getDefaultInstance());

    List<Reply> first = sink.ask(list);
    sink.settle();
    List<Reply> second = sink.ask(list);
    sink.settle();

    List<Payment> page = first.getFirst().getListPayments().getPaymentsList();
    assertThat(second.getFirst().getListPayments().getPayments(0))
        .isEqualTo(page.getFirst())
        .isNotSameAs(page.getFirst());
    assertThat(page).hasSizeBetween(50, 70);
    assertThat(payments("j0")).hasSize(100).isEqualTo(payments(""));
  }

  @Test
  void aCrashAtAnyStepLosesNothingAndTheNextCallFinishes() {
    pay(1, 200);
    List<Payment> all = payments("");
    PayingSink before = sink;
    int crashes = 0;
    for (boolean answered = false; !answered; crashes++) {
      before.archived.clear();
      sink = before.restarted();
      List<Reply> replies = sink.ask(archiving(Long.MAX_VALUE));
      for (int step = 0; step < crashes; step++) {
        sink.step();
      }
      answered = !replies.isEmpty();
      sink = sink.restarted();
      assertThat(payments("")).isEqualTo(all);
      assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(all.size());
      assertThat(rowsIn('q')).as("only the page that is still being filled").isEqualTo(1);
      sink = sink.restarted();
      assertThat(payments("")).isEqualTo(all);
    }
    assertThat(crashes).as("blocks, the file, its entry and three that free").isGreaterThan(15);
  }

  @Test
  void aCrashLeavesNoSpareFileThoughTheNextCallAsksForMoreOrLess() {
    pay(1, 60);
    PayingSink before = sink;
    for (long beforeMs : List.of(START_MS + 10, START_MS + 50)) {
      before.archived.clear();
      sink = before.restarted();
      var _ = sink.ask(archiving(START_MS + 30));
      while (files().isEmpty()) {
        sink.step();
      }
      sink = sink.restarted();

      ArchivePaymentsReply resumed = archive(beforeMs);
      assertThat(resumed.getArchived()).isEqualTo(beforeMs > START_MS + 30 ? 30 * JOBS : 0);
      assertThat(resumed.getNext()).isEqualTo(beforeMs > START_MS + 30 ? Next.MORE : Next.NOTHING);
      archive(START_MS + 30);
      long archived = archive(beforeMs).getArchived();

      assertThat(archived).isEqualTo(Math.max(30, beforeMs - START_MS) * JOBS);
      assertThat(files().stream().mapToLong(it -> it.getLast() - it.getFirst() + 1).sum())
          .isEqualTo(archived);
    }
  }

  @Test
  void whatAnInterruptedCallBeganIsFreedOnlyIfItIsOldEnoughAndDeliveredNow() {
    pay(1, 200);
    PayingSink before = sink;
    for (int steps = 0; steps < 18; steps++) {
      before.archived.clear();
      PayingSink interrupted = before.restarted();
      var _ = interrupted.ask(archiving(Long.MAX_VALUE));
      for (int step = 0; step < steps; step++) {
        interrupted.step();
      }
      long freed = interrupted.ledger.payments().freed();

      sink = interrupted.restarted();
      assertThat(archive(START_MS).getArchived()).isEqualTo(freed);
      var _ = sink.leader.feed(() -> 0);
      assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(freed);
    }
  }

  @Test
  void whatAnInterruptedCallArchivedIsFreedOnlyOnceItsFileHasBeenReadAgain() {
    pay(1, 200);
    PayingSink before = sink;
    for (long freedAtLeast : List.of(0L, 1L)) {
      sink = before.restarted();
      var _ = sink.ask(archiving(START_MS + 100));
      while (sink.ledger.payments().archived() == 0
          || sink.ledger.payments().freed() < freedAtLeast) {
        sink.step();
      }
      long freed = sink.ledger.payments().freed();
      var backup = new HashMap<>(sink.archived);
      sink.archived.clear();
      sink = sink.restarted();

      Reply reply = call(archiving(Long.MAX_VALUE));

      assertThat(sink.ledger.payments().freed()).isEqualTo(freed).isLessThan(100 * JOBS);
      assertThat(reply.getRefusal().getMessage()).contains("missing");
      sink.archived.putAll(backup);
      assertThat(archive(Long.MAX_VALUE).getNext()).isEqualTo(Next.MORE);
      assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(200 * JOBS);
      assertThat(payments("")).hasSize(200 * JOBS);
      sink.archived.clear();
    }
  }

  @Test
  void damageToALateBlockOfALateFileIsFoundThoughNoLeaderLastsLong() {
    pay(1, 240);
    IntStream.rangeClosed(1, 6).forEach(file -> archive(START_MS + 40L * file));
    var last = sink.ledger.payments().fileOf(240 * JOBS);
    var blocks = new ArrayList<>(requireNonNull(sink.archived.get(last)));
    assertThat(blocks).hasSize(2);
    blocks.set(1, ByteString.EMPTY);
    sink.archived.put(last, blocks);

    for (int term = 0; term < 100 && info().getArchiveProblem().isEmpty(); term++) {
      sink = sink.restarted();
      idle();
    }

    assertThat(info().getArchiveProblem()).contains("damaged");
  }

  @Test
  void nothingIsFreedThatTheDatabaseLostWhileItsFileWasWritten() {
    pay(1, 2);
    var _ = sink.leader.feed(() -> files().isEmpty() ? 100 : 10);
    ArchivePaymentsReply reply = archive(Long.MAX_VALUE);
    assertThat(reply.getArchived()).isEqualTo(10);
    assertThat(reply.getNext()).isEqualTo(Next.UNDELIVERED);
  }

  @Test
  void theRowsOfRelease020AreFreedToo() {
    var rows = new MemoryStore();
    var old = new ArrayList<Payment>();
    for (int sequence = 1; sequence <= 100; sequence++) {
      old.add(Payment.newBuilder().setJob("old").setSequence(sequence).build());
      rows.put(Key.of('p', sequence), old.getLast());
    }
    rows.put(Key.of('z'), SinkInfo.newBuilder().setPayments(100).build());
    sink = new PayingSink(rows, new HashMap<>(), 0);
    IntStream.range(0, JOBS).forEach(job -> sink.open("j" + job));
    pay(1, 2);
    List<Payment> all = payments("");

    assertThat(archive(START_MS + 1).getArchived()).isEqualTo(100 + JOBS);

    assertThat(rowsIn('p')).isZero();
    assertThat(payments("")).startsWith(old.toArray(Payment[]::new)).isEqualTo(all);
  }

  @Test
  void aReplayWaitsForTheArchiveAndIsStillCompared() {
    pay(1, 70);
    archive(Long.MAX_VALUE);
    Write.Builder[] replay = {
      step("j1", 3, 0), step("j2", 70, 0).setEffects(0, effect(1)), step("j3", 71, 0)
    };
    assertThat(results(sink.call(replay))).containsExactly(NOT_YET, NOT_YET, PAID);
    assertThat(results(sink.call(replay))).endsWith(CONFLICT, REPEATED);
    assertThat(results(sink.call(replay))).containsExactly(REPEATED, CONFLICT, REPEATED);
  }

  @Test
  void replaysOfEveryStepOfManyJobsShareTheirReadsOfTheArchive() {
    pay(1, 60);
    archive(Long.MAX_VALUE);
    var reads = new AtomicInteger();
    var counting =
        new HashMap<>(sink.archived) {
          @Override
          public List<ByteString> get(Object file) {
            reads.incrementAndGet();
            return requireNonNull(super.get(file));
          }
        };
    sink = new PayingSink(sink.restarted().rows, counting, DAY_MS);
    Write.Builder[] replays =
        IntStream.range(0, JOBS * 60)
            .mapToObj(i -> step("j" + i / 60, 1 + i % 60, 0))
            .toArray(Write.Builder[]::new);

    assertThat(results(sink.call(replays))).containsOnly(NOT_YET);
    assertThat(results(sink.call(replays))).containsOnly(REPEATED);
    assertThat(reads).as("of three blocks").hasValueLessThan(10);
  }

  @Test
  void aMissingFileIsReportedThoughNothingNeedsItUntilItIsBack() {
    pay(1, 3);
    IntStream.rangeClosed(1, 3).forEach(ms -> archive(START_MS + ms));
    var second =
        sink.archived.keySet().stream()
            .filter(it -> it.getFirst() == JOBS + 1)
            .findAny()
            .orElseThrow();
    List<ByteString> blocks = sink.archived.remove(second);

    idle();
    assertThat(info().getArchiveProblem()).contains("missing");
    sink.archived.put(second, blocks);
    idle();
    assertThat(info().getArchiveProblem()).isEmpty();
  }

  private void idle() {
    for (int second = 0; second < 5; second++) {
      sink.pass(1000);
      sink.leader.tick();
      sink.settle();
    }
  }

  @Test
  void aDelayCountsFromAnArchivedStepThatSetNoDueTime() {
    sink.payUnhashed("j1", 1);
    sink.pass(10);
    archive(Long.MAX_VALUE);
    sink = sink.restarted();
    PayingSink follower = sink.restarted();
    Write.Builder next = step("j1", 2, 0).setPreviousDelayMs(DAY_MS);
    assertThat(sink.write(next).getResult()).isEqualTo(NOT_YET);
    assertThat(sink.write(next).getResult()).isEqualTo(EARLY);
    sink.pass(DAY_MS);
    assertThat(sink.write(next).getResult()).isEqualTo(PAID);

    sink.log.forEach(entry -> follower.state.apply(new Committed(entry)));
    assertThat(follower.payment("j1", 2)).as("with no archive").isEqualTo(sink.payment("j1", 2));
  }

  @Test
  void aMissingFileIsNamedAndHoldsUpOnlyWhatNeedsIt() {
    pay(1, 2);
    archive(START_MS + 1);
    sink.archived.clear();
    assertThat(call(listing("", 0)).getRefusal().getMessage()).contains("missing");
    assertThat(results(sink.call(step("j1", 1, 0), step("j1", 2, 0), step("j1", 3, 0))))
        .containsExactly(NOT_YET, REPEATED, PAID);
    assertThat(info().getArchiveProblem()).contains("missing");
    sink.pass(DAY_MS);
    assertThat(info().getArchiveProblem()).isEmpty();
  }

  @Test
  void anAgeIsJudgedByTheSinksClocksThoughTheCallersOrTheLeadersIsAhead() {
    pay(1, 1);
    sink.pass(DAY_MS);
    pay(2, 2);
    sink.skewMs[0] = DAY_MS;
    sink = sink.restarted();
    var request = ArchivePaymentsRequest.newBuilder().setBeforeMs(Long.MAX_VALUE);

    for (long ageMs : List.of(-1L, 2 * DAY_MS, DAY_MS / 4)) {
      Reply reply = call(Request.newBuilder().setArchivePayments(request.setOlderThanMs(ageMs)));
      assertThat(reply.getArchivePayments().getNext()).isEqualTo(Next.NOTHING);
      assertThat(reply.getArchivePayments().getArchived())
          .isEqualTo(ageMs == DAY_MS / 4 ? JOBS : 0);
    }
  }

  @Test
  void nothingIsArchivedThatTheDatabaseLacks() {
    pay(1, 2);
    var _ = sink.leader.feed(() -> 60);
    ArchivePaymentsReply reply = archive(Long.MAX_VALUE);
    assertThat(reply.getArchived()).isEqualTo(60);
    assertThat(reply.getNext()).isEqualTo(Next.UNDELIVERED);
  }

  @Test
  void anEntryCannotFreeWhatIsNotInTheArchive() {
    pay(1, 2);
    var free = Command.newBuilder().setFreePayments(100).build();
    var _ = sink.state.apply(new Committed(Committed.entry(0, List.of(free))));
    assertThat(payments("")).hasSize(100);
  }

  /** Its blocks of payrolls were bigger, so its files could end further past their limit. */
  @Test
  void aFileThatRelease030PlannedIsFinishedThoughThisOneWouldEndItSooner() {
    for (int step = 1; step <= 1000; step++) {
      sink.write(step("j1", step, 0).setEffects(0, effect(1).setReference("x".repeat(3000))));
    }
    var payroll = nCopies(999, effect(1).setReference("x".repeat(20)).build());
    long blockBytes = 0;
    int step = 0;
    // That release's first block has the 1,000, and each of the next eight just over 4 MiB.
    for (int blocks = 0; blocks < 8; ) {
      sink.write(step("j2", ++step, 0).addAllEffects(payroll));
      blockBytes +=
          call(listing("", 999 + step)).getListPayments().getPayments(0).getSerializedSize();
      if (blockBytes > 4 << 20) {
        blocks++;
        blockBytes = 0;
      }
    }
    var plan = Command.newBuilder().setPlanArchiveFile(1000 + step).build();
    var _ = sink.state.apply(new Committed(Committed.entry(0, List.of(plan))));

    assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(1000 + step);
  }

  @Test
  void aBigLedgerTakesSeveralFiles() {
    String wide = "x".repeat(60_000);
    for (int step = 1; step <= 700; step++) {
      sink.write(step("j1", step, 0).setEffects(0, effect(1).setReference(wide)));
    }
    assertThat(archive(Long.MAX_VALUE).getNext()).isEqualTo(Next.MORE);
    assertThat(archive(Long.MAX_VALUE).getArchived()).isEqualTo(700);
    assertThat(payments("j1")).hasSize(700).isEqualTo(payments(""));
  }

  @Test
  void paymentsThatAreDatedInTheFutureHoldNoOlderOnesBack() {
    pay(1, 2);
    for (long step = 3; step <= 3000; step++) {
      payAt(step, START_MS + 365 * DAY_MS);
    }
    payAt(3001, START_MS + 5);
    payAt(3002, START_MS + 365 * DAY_MS);
    payAt(3003, START_MS + 20);
    payAt(3004, START_MS + 365 * DAY_MS);
    sink.pass(DAY_MS);
    sink = sink.restarted();
    long throughTheFirstRun = 2 * JOBS + 2999;

    assertThat(archive(START_MS + 5).getArchived()).isEqualTo(2 * JOBS);
    assertThat(archive(START_MS + 10).getArchived()).isEqualTo(throughTheFirstRun);
    ArchivePaymentsReply last = archive(START_MS + 30);

    assertThat(last.getArchived())
        .as("nothing shows the last one's age")
        .isEqualTo(throughTheFirstRun + 2);
    assertThat(last.getNextTimeMs()).isEqualTo(START_MS + 365 * DAY_MS);
  }

  /** As a leader whose clocks showed that time did. */
  private void payAt(long step, long timeMs) {
    var command = SinkRequests.command(PayingSink.ZONE, PayingSink.request(step("j0", step, 0)));
    command.getSinkCallBuilder().setCalendarMs(timeMs);
    var entry = new Committed(Committed.entry(timeMs, List.of(command.build())));
    assertThat(results(sink.state.apply(entry).getFirst().build())).containsOnly(PAID);
  }

  /** Each step is paid a millisecond after the one before. */
  private void pay(int from, int to) {
    for (int step = from; step <= to; step++) {
      long number = step;
      Reply reply =
          sink.call(
              IntStream.range(0, JOBS)
                  .mapToObj(job -> step("j" + job, number, 0))
                  .toArray(Write.Builder[]::new));
      assertThat(results(reply)).containsOnly(PAID);
      sink.pass(1);
    }
  }

  private long rowsIn(char table) {
    return sink.rows.rows().keySet().stream().filter(key -> key.byteAt(0) == table).count();
  }

  private ArchivePaymentsReply archive(long beforeMs) {
    return call(archiving(beforeMs)).getArchivePayments();
  }

  private SinkInfo info() {
    return call(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance())).getGetSink();
  }

  private List<Payment> payments(String job) {
    var payments = new ArrayList<Payment>();
    long after = 0;
    do {
      Reply reply = call(listing(job, after));
      assertThat(reply.getRefusal().getMessage()).isEmpty();
      ListPaymentsReply page = reply.getListPayments();
      payments.addAll(page.getPaymentsList());
      after = page.getNext();
    } while (after != 0);
    return payments;
  }

  private Reply call(Request.Builder request) {
    List<Reply> replies = sink.ask(request);
    sink.settle();
    return replies.getFirst();
  }

  private static Request.Builder listing(String job, long after) {
    return Request.newBuilder()
        .setListPayments(ListPaymentsRequest.newBuilder().setJob(job).setAfter(after));
  }

  private static Request.Builder archiving(long beforeMs) {
    return Request.newBuilder()
        .setArchivePayments(ArchivePaymentsRequest.newBuilder().setBeforeMs(beforeMs));
  }
}
