package custody.drill.check;

import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.REASSIGN;
import static custody.api.RecordType.SEAL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.MoveReply.Outcome;
import custody.api.Shards;
import custody.api.Written;
import custody.drill.DrillException;
import custody.drill.job.SettlementJob;
import custody.drill.record.Call;
import custody.drill.record.Outage;
import custody.drill.record.RecordFiles;
import custody.lineage.HashedRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A flawless record passes, and every check fails on a record with the flaw that it looks for. */
class CheckerTest {
  private static final Shards THREE = new Shards(3);
  private static final int DAY_MS = 86_400_000;
  private static final Map<String, Notary> SITES = new HashMap<>();

  @TempDir Path directory;

  record Flaw(Check check, String name, Consumer<Story> spoil) {
    @Override
    public String toString() {
      return check + ": " + name;
    }
  }

  @BeforeAll
  static void makeKeys(@TempDir Path keys) throws IOException {
    for (String site : Iterables.concat(List.of("z01", "z02", Caller.SINK), THREE.sites())) {
      SITES.put(site, Notary.create(keys, site, 7000 + 100 * SITES.size()));
    }
  }

  static Stream<Shards> sinks() {
    return Stream.of(Shards.ONE, THREE);
  }

  static Stream<Arguments> flawsAtEachSink() {
    return Stream.concat(
        sinks().flatMap(shards -> flaws().map(flaw -> Arguments.of(shards, flaw))),
        shardFlaws().map(flaw -> Arguments.of(THREE, flaw)));
  }

  private static Stream<Flaw> shardFlaws() {
    return Stream.of(
        new Flaw(
            Check.JOB_AT_OWN_SHARD,
            "a second head",
            s -> s.otherHeads.addJobsBuilder().setJob(Story.JOB).setReservedBy("z02")),
        new Flaw(
            Check.JOB_AT_OWN_SHARD,
            "a payment at another shard",
            s -> s.otherLedger.addPayments(s.ledger.removeLast().setSequence(1))),
        new Flaw(
            Check.STEPS_PAID_ONCE,
            "a step paid at two shards",
            s -> s.otherLedger.addPayments(s.ledger.getFirst())),
        new Flaw(
            Check.LEDGER_HAS_NO_GAPS,
            "another shard has lost all that it counted",
            s -> s.moreCalls.add(countOf(s.other, 2060, 1))),
        new Flaw(
            Check.NO_PAYMENT_AFTER_DONE,
            "\"done\" too early, which another shard's count would hide",
            s -> {
              s.ended.setSharedClock(false);
              s.count.getReplyBuilder().getGetSinkBuilder().setPayments(0);
              s.moreCalls.add(countOf(s.other, 2055, 9));
            }),
        new Flaw(
            Check.SETTLES_WITHIN_30_S,
            "a stall while another shard is paused",
            s -> stall(s).setLine(9).setSite(s.other)),
        new Flaw(
            Check.SETTLES_WITHIN_30_S,
            "a stall while another shard is cut off",
            s -> stallInCutFrom(s, s.other)));
  }

  private static Call.Builder countOf(String shard, long atMs, long payments) {
    Call.Builder call = Story.call(0, shard, atMs, atMs + 1);
    call.getReplyBuilder().getGetSinkBuilder().setPayments(payments);
    return call;
  }

  /** Delays the first payment until 31 s after the zones' cut, behind the outage returned. */
  private static Outage.Builder stall(Story story) {
    story.ledger.get(1).setTimeMs(Story.ms(33_000));
    story.outages.add(Story.outage(0, 1900, 32_000));
    return story.outages.getLast();
  }

  private static void stallInCutFrom(Story story, String shard) {
    story.moreLines =
        """
        {"at_ms":70000,"op":"cut","a":["z02"],"b":["%s"],"for_ms":30100}
        """
            .formatted(shard);
    stall(story).setLine(10);
  }

  static Stream<Flaw> flaws() {
    return Stream.of(paymentFlaws(), replyFlaws(), chainFlaws(), settlementFlaws())
        .flatMap(List::stream);
  }

  private static List<Flaw> paymentFlaws() {
    return List.of(
        new Flaw(
            Check.STEPS_PAID_ONCE, "a step paid twice", s -> s.pay(3, "z01", 61_000).setStep(3)),
        new Flaw(Check.NO_STEP_LOST, "a gap in the ledger", s -> s.ledger.remove(1)),
        new Flaw(
            Check.LEDGER_HAS_NO_GAPS, "a skipped sequence", s -> s.ledger.getLast().setSequence(4)),
        new Flaw(
            Check.LEDGER_HAS_NO_GAPS,
            "a sequence used twice",
            s -> s.ledger.getLast().setSequence(2)),
        new Flaw(
            Check.LEDGER_HAS_NO_GAPS,
            "a lost end",
            s -> s.moreCalls.add(countOf(s.own, 70_000, 4))),
        new Flaw(
            Check.EFFECTS_FOLLOW_STATE,
            "a payment from another state",
            s -> s.ledger.get(1).getEffectsBuilder(0).setAmount(-1)),
        new Flaw(
            Check.EFFECTS_FOLLOW_STATE,
            "a payment after a replay by other code",
            s -> {
              s.state = new SettlementJob().step(s.state, 99).state();
              s.pay(3, "z01", 61_060);
            }),
        new Flaw(
            Check.SEEN_PAYMENT_STAYS,
            "a sink that was rolled back, and paid the lost step again",
            s -> {
              Call.Builder glimpse = Story.call(0, s.own, 2200, 2201);
              glimpse
                  .getReplyBuilder()
                  .getListPaymentsBuilder()
                  .addPayments(s.ledger.get(1).build());
              s.moreCalls.add(glimpse);
              s.ledger.get(1).setTimeMs(Story.ms(5000));
            }),
        new Flaw(
            Check.PAID_WHEN_DUE,
            "a step paid 1 ms before its delay is over",
            s -> s.ledger.get(1).setTimeMs(Story.ms(-701) + firstDelayMs(1000))),
        new Flaw(
            Check.PAID_BY_HOLDER,
            "the sender pays in the new epoch",
            s -> s.ledger.get(1).setZone("z01")),
        new Flaw(
            Check.ONE_WORKER_PER_EPOCH,
            "a second worker",
            s -> s.pay(3, "z01", 61_000).setWorker("other")),
        new Flaw(Check.EPOCHS_PAY_IN_ORDER, "a zombie pays", s -> s.pay(1, "z01", 61_000)),
        new Flaw(
            Check.NO_PAYMENT_AFTER_DONE,
            "\"done\" too early, by the clock",
            s -> s.ledger.getFirst().setTimeMs(Story.ms(2051))),
        new Flaw(
            Check.NO_PAYMENT_AFTER_DONE,
            "\"done\" too early, by the sink's count alone",
            s -> {
              s.ended.setSharedClock(false);
              s.count.getReplyBuilder().getGetSinkBuilder().setPayments(0);
            }),
        new Flaw(
            Check.INSTRUCTIONS_PAID_ONCE_IN_ORDER,
            "an instruction was never paid",
            s -> {
              Call.Builder send = Story.call(0, "", 1, 2);
              send.getRequestBuilder()
                  .getSendToJobBuilder()
                  .setJob(Story.JOB)
                  .addInstructionsBuilder()
                  .setKey("k");
              send.getReplyBuilder().getSendToJobBuilder().addAcceptedBuilder().setNumber(1);
              s.moreCalls.add(send);
            }),
        new Flaw(
            Check.STALE_WRITE_REJECTED,
            "the old epoch is still open",
            s ->
                s.probe
                    .getReplyBuilder()
                    .getWriteBuilder()
                    .getResultsBuilder(0)
                    .setResult(Written.Result.OUT_OF_ORDER)));
  }

  private static List<Flaw> replyFlaws() {
    return List.of(
        new Flaw(Check.CREATED_JOB_EXISTS, "a forgotten job", s -> s.chain.clear()),
        new Flaw(Check.REPLY_MATCHES_CHAIN, "a forgotten move", s -> s.chain.subList(1, 5).clear()),
        new Flaw(
            Check.REPLY_MATCHES_CHAIN,
            "\"returned\", yet admitted",
            s -> s.move.getReplyBuilder().getMoveBuilder().setOutcome(Outcome.RETURNED)),
        new Flaw(
            Check.REPLY_MATCHES_CHAIN,
            "\"gave up\", yet sealed",
            s -> s.move.getReplyBuilder().getMoveBuilder().setOutcome(Outcome.GAVE_UP)),
        new Flaw(
            Check.REPLY_MATCHES_CHAIN, "a forgotten drain", s -> s.chain.subList(3, 5).clear()),
        new Flaw(
            Check.REQUEST_SEALS_ONCE,
            "a retry moves again",
            s -> s.chain.get(3).setRequestId("move")),
        new Flaw(
            Check.SEAL_CARRIES_STATE,
            "an old state under a new step",
            s -> s.chain.get(3).setStateHash(s.chain.get(1).getStateHash())));
  }

  private static List<Flaw> chainFlaws() {
    return List.of(
        new Flaw(Check.EVIDENCE_COMPLETE, "a silent zone", s -> s.ended.addMissing("z02")),
        new Flaw(Check.RECORDS_CERTIFIED, "too few signers", s -> s.signatures = 1),
        new Flaw(
            Check.NO_FORK,
            "both admitted and aborted",
            s ->
                s.spoilRecords =
                    records ->
                        records.add(
                            HashedRecord.of(
                                records.get(2).record().toBuilder()
                                    .setType(ABORT)
                                    .setEpoch(1)
                                    .build()))),
        new Flaw(
            Check.CHAIN_UNBROKEN, "a missing record", s -> s.spoilRecords = it -> it.remove(2)),
        new Flaw(
            Check.CHAIN_UNBROKEN,
            "a reclaim on a timeout alone",
            s -> s.chain.get(2).setType(REASSIGN).setZone("z01")),
        new Flaw(
            Check.SINK_HEAD_ON_CHAIN,
            "the sink took another branch",
            s ->
                s.spoilSink =
                    job -> job.getHeadBuilder().setHash(ByteString.copyFromUtf8("other"))),
        new Flaw(Check.AUDIT_VERIFIES, "a failed audit", s -> s.audit.setFailure("BROKEN")));
  }

  private static List<Flaw> settlementFlaws() {
    return List.of(
        new Flaw(
            Check.TRANSFER_SETTLES, "no verdict", s -> s.record(SEAL, 3, "z01", "z02", 65_000)),
        new Flaw(
            Check.TRANSFER_SETTLES, "no answer", s -> s.move.clearHeardUs().setError("closed")),
        new Flaw(
            Check.SETTLES_WITHIN_30_S,
            "31 s from the heal to the first payment",
            s -> s.ledger.get(1).setTimeMs(Story.ms(33_000))),
        new Flaw(
            Check.SETTLES_WITHIN_30_S,
            "31 s from a restart, of which the replica took 20 to listen",
            s -> {
              s.outages.add(Story.outage(6, 1500, 22_500));
              s.ledger.get(1).setTimeMs(Story.ms(33_500));
            }),
        new Flaw(Check.HELD_JOB_STARTS, "no worker took it", s -> s.starts.remove(3L)),
        new Flaw(Check.HELD_JOB_PAYS, "admitted and never run", s -> s.ledger.removeLast()),
        new Flaw(
            Check.PROTECTED_JOB_SURVIVES,
            "a job that no standby took over",
            s -> {
              String standbys =
                  """
                  {"op":"standby","zone":"z01","in":["z02"]}
                  {"op":"standby","zone":"z02","in":["z01"]}
                  """;
              // In place of the link and the cut, so that the other lines keep their numbers.
              s.rewrite = text -> text.replaceFirst(".*\"link\".*\n.*\n", standbys);
              s.moreLines = "{\"at_ms\":80000,\"op\":\"fence\",\"zone\":\"z01\"}\n";
            }),
        new Flaw(
            Check.DRAIN_ENDS, "an endless drain", s -> s.drain().setState(DrainInfo.State.RUNNING)),
        new Flaw(
            Check.DRAIN_NAMES_WHAT_IS_LEFT,
            "a job in the drained zone",
            s -> {
              s.record(SEAL, 3, "z01", "z02", 65_000);
              s.record(ADMIT, 4, "z02", "z01", 65_020);
              s.pay(4, "z02", 65_060);
            }));
  }

  @ParameterizedTest
  @MethodSource("sinks")
  void aFlawlessRecordPassesAndIsMeasured(Shards shards) throws IOException {
    Report report = check(new Story(shards));

    assertThat(report.violations()).isEmpty();
    assertThat(report.passed()).isTrue();
    assertThat(report.moves().done()).isEqualTo(1);
    assertThat(report.handoffMs().max()).isEqualTo(1050);
    assertThat(report.overheadMs().max()).isEqualTo(1010);
    assertThat(report.blackoutMs()).isEqualTo(new Spread(2, 39, 1069, 1069, 1069));
    assertThat(report.firstPaymentMs()).isEqualTo(new Spread(2, 59, 1099, 1099, 1099));
    assertThat(report.firstPaymentOverheadMs().max()).isEqualTo(1079);
    assertThat(report.settleAfterHealMs()).isEqualTo(100);
    assertThat(report.drains())
        .map(it -> List.of(it.zone(), it.moved(), it.left(), it.seconds(), it.handoffMs()))
        .containsExactly(List.of("z02", 1L, 0L, 0.05, new Spread(1, 50, 50, 50, 50)));
    assertThat(report.payments()).isEqualTo(new Report.Payments(3, 0, 0, 0, 0));
    assertThat(report.checked()).isEqualTo(new Report.Checked(1, 5, 1));
    assertThat(new RecordFiles(directory).report()).content().contains("\"peak_unsettled\"");
  }

  @Test
  void aJobIsDueByItsCalendarHoweverLateItLastPaid() throws IOException {
    var story = new Story(Shards.ONE);
    story.ledger.get(1).setTimeMs(Story.ms(59_500)).setNextDueMs(Story.ms(3100));

    assertThat(check(story).firstPaymentMs().count()).isEqualTo(2);
  }

  @Test
  void aJobThatIsNotDueHasSettledOnceItMayStep() throws IOException {
    Report report = check(new Story(Shards.ONE, DAY_MS));

    assertThat(report.violations()).isEmpty();
    assertThat(report.blackoutMs().count()).isEqualTo(2);
    assertThat(report.firstPaymentMs().count()).isZero();
    assertThat(report.settleAfterHealMs()).isEqualTo(70);
  }

  @Test
  void aJobThatIsNotDueMustStillStartInTimeAndMayNotPayOnArrival() throws IOException {
    var story = new Story(Shards.ONE, DAY_MS);
    story.starts.put(2L, 33_000L);
    story.pay(3, "z01", 60_060);

    Report report = check(story);

    assertThat(report.violations())
        .extracting(Report.Violation::check)
        .containsExactly(Check.PAID_WHEN_DUE, Check.SETTLES_WITHIN_30_S);
    assertThat(report.payments().early()).isEqualTo(1);
  }

  @Test
  void theSinksWordCannotBeginAScheduleBeforeItsJobWasCreated() throws IOException {
    var story = new Story(Shards.ONE, DAY_MS);
    story.ledger.getFirst().setNextDueMs(Story.ms(60_000));
    story.pay(3, "z01", 60_060);

    assertThat(check(story).payments().early()).isEqualTo(1);
  }

  @Test
  void aJobWithALongStepMustPayOnceItIsDue() throws IOException {
    var story = new Story(Shards.ONE, DAY_MS);
    story.moreCalls.add(countOf(story.own, firstDelayMs(DAY_MS) + 30_000, 1));

    assertThat(check(story).violations())
        .extracting(Report.Violation::check)
        .containsExactly(Check.HELD_JOB_PAYS);
  }

  private static long firstDelayMs(int stepMs) {
    var state = SettlementJob.initialState(Story.JOB, 256, stepMs);
    return new SettlementJob().step(state, 1).delay().toMillis();
  }

  @Test
  void aFaultOfTheJobsOwnShardExcusesAStall() throws IOException {
    var paused = new Story(THREE);
    stall(paused).setLine(9).setSite(paused.own);
    var cut = new Story(THREE);
    stallInCutFrom(cut, cut.own);

    for (Report report : List.of(check(paused), check(cut))) {
      assertThat(report.violations()).isEmpty();
      assertThat(report.longestStallMs()).isEqualTo(1000);
    }
  }

  @ParameterizedTest
  @MethodSource("flawsAtEachSink")
  void aFlawIsCaught(Shards shards, Flaw flaw) throws IOException {
    var story = new Story(shards);
    flaw.spoil().accept(story);

    Report report = check(story);

    assertThat(report.promisesHeld()).isFalse();
    assertThat(report.violations()).extracting(Report.Violation::check).contains(flaw.check());
  }

  @Test
  void aScenarioThatWasNotPlayedAsWrittenDoesNotPass() throws IOException {
    var story = new Story(Shards.ONE);
    story.problems.add("z02 has no leader free to kill.");

    Report report = check(story);

    assertThat(report.promisesHeld()).isTrue();
    assertThat(report.passed()).isFalse();
  }

  @Test
  void everyCheckHasAFlaw() {
    assertThat(Stream.concat(flaws(), shardFlaws()).map(Flaw::check)).contains(Check.values());
  }

  @Test
  void aRecordThatIsCutShortIsRefused() throws IOException {
    write(new Story(Shards.ONE));
    Path ledger = new RecordFiles(directory).ledger(Caller.SINK);
    byte[] bytes = Files.readAllBytes(ledger);
    Files.write(ledger, Arrays.copyOf(bytes, bytes.length / 2));

    assertThatThrownBy(() -> Checker.check(directory))
        .isInstanceOf(DrillException.class)
        .hasMessageContaining("ledger.pb.gz");
  }

  private Report check(Story story) throws IOException {
    write(story);
    return Checker.check(directory);
  }

  private void write(Story story) throws IOException {
    Stream<String> sites = Stream.concat(Stream.of("z01", "z02"), story.shards.sites().stream());
    story.write(directory, sites.map(SITES::get).toList());
  }
}
