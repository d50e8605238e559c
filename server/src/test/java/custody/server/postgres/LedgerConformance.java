package custody.server.postgres;

import static custody.api.Advanced.Result.BEHIND;
import static custody.api.Advanced.Result.FORKED;
import static custody.api.Advanced.Result.STRANDED;
import static custody.api.Advanced.Result.TAKEN;
import static custody.api.RecordType.ABORT;
import static custody.api.RecordType.ADMIT;
import static custody.api.RecordType.REASSIGN;
import static custody.api.RecordType.RETIRE;
import static custody.api.RecordType.RETURN;
import static custody.api.RecordType.SEAL;
import static custody.api.Written.Result.CONFLICT;
import static custody.api.Written.Result.INVALID;
import static custody.api.Written.Result.NOT_YET;
import static custody.api.Written.Result.OUT_OF_ORDER;
import static custody.api.Written.Result.PAID;
import static custody.api.Written.Result.REPEATED;
import static custody.api.Written.Result.STALE;
import static custody.server.postgres.Calls.effect;
import static custody.server.postgres.Calls.step;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import custody.api.AdvanceReply;
import custody.api.Advanced;
import custody.api.Bundle;
import custody.api.Effect;
import custody.api.GetHeadsRequest;
import custody.api.HeadsReply;
import custody.api.Limits;
import custody.api.ListHeadsRequest;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.PaymentIds;
import custody.api.RecordType;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.SinkInfo;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.TakenHeads;
import custody.api.Write;
import custody.lineage.HashedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a sink must answer, whether or not it feeds a database. */
abstract class LedgerConformance {
  @AutoClose final TestSink sink = new TestSink();
  final Notary z1 = sink.z1;
  final Notary z2 = sink.z2;
  final @Nullable String url;
  Calls calls;

  LedgerConformance(@Nullable String url) {
    this.url = url;
    calls = new Calls(sink.elect(url));
  }

  void changeLeader() {
    calls.term().depose();
    calls = new Calls(sink.elect(url));
  }

  @Test
  void anIdBelongsToTheFirstZoneThatAsks() {
    assertThat(calls.reserve(z1, "a", "a")).containsExactly("z01", "z01");
    assertThat(calls.reserve(z2, "b", "a")).containsExactly("z02", "z01");
    assertThat(advance(z2, z2.create("a"))).isEqualTo(FORKED);
    assertThat(advance(z1, z1.create("never reserved"))).isEqualTo(FORKED);
    assertThat(advance(z1, z1.create("a"))).isEqualTo(TAKEN);
    assertThat(calls.info().getJobs()).isEqualTo(2);
  }

  @Test
  void onlyTheCallersOwnRecordsThatAreHeadsAreAnsweredByLeaf() {
    HashedRecord paid = calls.open(z1, "paid");
    calls.write(z1, step(paid, 1), step(paid, 2));
    HashedRecord passed = calls.open(z1, "passed");
    calls.advance(z1, z1.after(passed, RecordType.REASSIGN, ""));
    Bundle seal = z1.certify(z1.after(paid, RecordType.SEAL, "z02"));

    AdvanceReply reply =
        calls.advance(
            z1,
            z1.advance()
                .setByLeaf(true)
                .addBundles(z1.certify(passed))
                .addBundles(seal)
                .addBundles(z1.certify(z1.create("never reserved"))));

    assertThat(reply.getHeads())
        .isEqualTo(
            TakenHeads.newBuilder()
                .addLeaves(seal.getIndexes(0))
                .addEndedEpochs(1)
                .addLastSteps(2)
                .build());
    assertThat(reply.getJobsList())
        .extracting(Advanced::getJob, Advanced::getResult)
        .containsExactly(tuple("passed", TAKEN), tuple("never reserved", FORKED));
    assertThat(calls.advance(z2, z2.advance().setByLeaf(true).addBundles(seal)).hasHeads())
        .isFalse();
  }

  @Test
  void eachStepIsPaidOnceAndInOrder() {
    HashedRecord job = calls.open(z1, "a");
    Write first = step(job, 1, effect(5));
    assertThat(
            calls.write(z1, first, first, step(job, 3), step(job, 0), step(job, -1), step(job, 2)))
        .containsExactly(PAID, REPEATED, OUT_OF_ORDER, OUT_OF_ORDER, OUT_OF_ORDER, PAID);
    assertThat(
            calls.write(z1, first, step(job, 2), step(job, 1, effect(6)), step(job, 2, effect(0))))
        .containsExactly(REPEATED, REPEATED, CONFLICT, CONFLICT);
    assertThat(calls.payments())
        .extracting(Payment::getStep, Payment::getSequence)
        .containsExactly(tuple(1L, 1L), tuple(2L, 2L));
  }

  @Test
  void onlyTheHeadsZoneAndEpochMayWrite() {
    HashedRecord create = calls.open(z1, "a");
    assertThat(calls.write(z2, step(create, 1))).containsExactly(STALE);
    assertThat(
            calls.write(
                z1,
                step(create, 1).toBuilder().clearOpening().build(),
                step(z1.create("b"), 1),
                step(create, 1)))
        .containsExactly(STALE, NOT_YET, PAID);

    HashedRecord seal = z1.after(create, SEAL, "z02");
    HashedRecord admit = z2.after(seal, ADMIT, "z01");
    assertThat(calls.advance(z1, seal))
        .extracting(Advanced::getEndedEpoch, Advanced::getLastStep)
        .containsExactly(tuple(1L, 1L));
    assertThat(calls.write(z1, step(create, 1), step(create, 2), step(seal, 2)))
        .containsExactly(STALE, STALE, STALE);
    assertThat(calls.write(z2, step(admit, 2))).containsExactly(NOT_YET);

    assertThat(advance(z2, admit)).isEqualTo(TAKEN);
    assertThat(calls.write(z2, step(admit, 1), step(admit, 2))).containsExactly(REPEATED, PAID);
    assertThat(advance(z2, z2.after(admit, RETIRE, ""))).isEqualTo(TAKEN);
    assertThat(calls.write(z2, step(admit, 3))).containsExactly(STALE);
    assertThat(calls.info().getStaleRejected()).isEqualTo(6);
  }

  @Test
  void aChainHasNoGapsAndNoForks() {
    HashedRecord create = calls.open(z1, "a");
    HashedRecord seal = z1.after(create, SEAL, "z02");
    HashedRecord abort = z2.after(seal, ABORT, "z01");
    HashedRecord back = z1.after(abort, RETURN, "z02");
    HashedRecord again = z1.after(back, REASSIGN, "");
    assertThat(advance(z2, abort)).isEqualTo(BEHIND);
    assertThat(advance(z1, seal)).isEqualTo(TAKEN);
    assertThat(advance(z2, abort)).isEqualTo(TAKEN);
    assertThat(advance(z1, again, back, back, create, seal)).isEqualTo(TAKEN);
    assertThat(advance(z2, z2.after(seal, ADMIT, "z01"))).isEqualTo(FORKED);
    assertThat(advance(z1, z1.after(create, REASSIGN, ""))).isEqualTo(FORKED);
    assertThat(calls.advance(z1, seal))
        .extracting(Advanced::getResult, Advanced::getHeadPosition)
        .containsExactly(tuple(TAKEN, 4L));
    assertThat(calls.write(z1, step(back, 1), step(again, 1))).containsExactly(STALE, PAID);
    assertThat(calls.info().getForksRefused()).isEqualTo(2);
  }

  @Test
  void nothingMoreHappensToAJobThatAWrittenOffZoneHasAPartIn() {
    HashedRecord held = calls.open(z2, "held");
    HashedRecord arriving = z1.after(calls.open(z1, "arriving"), SEAL, "z02");
    HashedRecord leaving = z2.after(calls.open(z2, "leaving"), SEAL, "z01");
    HashedRecord left = z2.after(calls.open(z2, "left"), SEAL, "z01");
    HashedRecord safe = z1.after(left, ADMIT, "z02");
    calls.advance(z1, arriving, safe);
    calls.advance(z2, leaving, left);
    assertThat(advance(z1, safe)).isEqualTo(TAKEN);

    Site lost = z2.site().toBuilder().setVersion(2).setWrittenOff(true).build();
    assertThat(setSite(lost).hasSetSite()).isTrue();
    changeLeader();

    assertThat(calls.write(z2, step(held, 1))).containsExactly(STALE);
    assertThat(advance(z2, z2.after(held, SEAL, "z01"))).isEqualTo(STRANDED);
    assertThat(advance(z2, z2.after(arriving, ABORT, "z01"))).isEqualTo(STRANDED);
    assertThat(advance(z1, z1.after(leaving, ADMIT, "z02"))).isEqualTo(STRANDED);
    assertThat(calls.write(z1, step(safe, 1))).containsExactly(PAID);
    assertThat(setSite(z2.site().toBuilder().setVersion(3).build()).getRefusal().getMessage())
        .contains("written off");
  }

  /** A thread of its own feeds the database, and reports how far it has come. */
  private SinkInfo infoOnceFed() {
    if (url != null) {
      Databases.assertCatchesUp(url, calls);
    }
    return calls.info();
  }

  private Reply setSite(Site site) {
    return calls.ask(Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(site)));
  }

  @Test
  void aNewLeaderKnowsAllThatTheLastOneAnswered() {
    HashedRecord create = calls.open(z1, "a");
    calls.write(z1, step(create, 1, effect(5)));
    var z3 = new Notary("z03");
    calls.ask(Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(z3.site())));
    var retiredRoster = z1.advance().addBundles(z1.certify(z1.after(create, RETIRE, "")));
    z1.rotateKey();
    calls.advance(z1);
    var before = infoOnceFed();

    changeLeader();
    assertThat(infoOnceFed()).isEqualTo(before);
    assertThat(before.getFederation().getZonesList())
        .extracting(Site::getName)
        .containsExactly("z01", "z02", "z03");
    assertThat(
            calls
                .call(Calls.peer(z1), Request.newBuilder().setAdvance(retiredRoster))
                .getAdvance()
                .getJobsList())
        .isEmpty();
    assertThat(calls.write(z1, step(create, 1, effect(5)), step(create, 2)))
        .containsExactly(REPEATED, PAID);
    assertThat(calls.payments()).extracting(Payment::getSequence).containsExactly(1L, 2L);
    calls.open(z3, "b");
  }

  @Test
  void aRecordThatAStrangerSignedChangesNothing() {
    HashedRecord create = calls.open(z1, "a");
    Bundle forged = new Notary("z01").certify(z1.after(create, RETIRE, ""));
    calls.call(Calls.peer(z1), Request.newBuilder().setAdvance(z1.advance().addBundles(forged)));
    assertThat(calls.write(z1, step(create, 1))).containsExactly(PAID);
  }

  @Test
  void aPaymentReadsBackExactly() {
    List<String> texts =
        List.of("", "NULL", "'); DROP TABLE custody.payments; --", "{\"a\",\\}", " é😀\n\t?");
    Effect[] effects =
        texts.stream()
            .flatMap(text ->
                LongStream.of(0, Long.MAX_VALUE)
                    .mapToObj(amount ->
                        Effect.newBuilder()
                            .setPayer(text + 3)
                            .setPayee(text + 1)
                            .setCurrency(text + 2)
                            .setReference(text)
                            .setAmount(amount)
                            .build()))
            .toArray(Effect[]::new);
    HashedRecord job = calls.open(z1, "it's \"{NULL}\", 😀\\");
    assertThat(calls.write(z1, step(job, 1, effects))).containsExactly(PAID);
    assertThat(calls.write(z1, step(job, 1, effects))).containsExactly(REPEATED);
    ByteString tag = job.hash().substring(0, PaymentIds.TAG_BYTES);
    assertThat(calls.payments())
        .containsExactly(
            Payment.newBuilder()
                .setJobTag(tag)
                .addAllIds(
                    LongStream.rangeClosed(1, effects.length)
                        .mapToObj(line -> PaymentIds.tag("", tag) + "-1-" + line)
                        .toList())
                .setJob(job.record().getJob())
                .setStep(1)
                .setEpoch(1)
                .setZone("z01")
                .setWorker("w")
                .setSequence(1)
                .setTimeMs(Calls.TIME_MS)
                .addAllEffects(List.of(effects))
                .setStateHash(Calls.STATE_HASH)
                .setNextDueMs(Calls.TIME_MS)
                .build());
  }

  @Test
  void whatALedgerCannotHoldIsRefusedAndStopsNothing() {
    HashedRecord job = calls.open(z1, "a");
    var unknown =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    for (var effect :
        List.of(
            effect(1).toBuilder().setReference("a\0b"),
            effect(1).toBuilder().setUnknownFields(unknown))) {
      assertThat(calls.write(z1, step(job, 1, effect.build()))).containsExactly(INVALID);
    }
    for (var request :
        List.of(
            Request.newBuilder().setListHeads(ListHeadsRequest.newBuilder().setAfter("a\0")),
            Request.newBuilder().setListPayments(ListPaymentsRequest.newBuilder().setJob("a\0")),
            Request.newBuilder().setListPayments(ListPaymentsRequest.newBuilder().setAfter(-1)))) {
      assertThat(calls.ask(request).getRefusal().getCode())
          .isEqualTo(Refusal.Code.INVALID_ARGUMENT);
    }
    assertThat(
            calls
                .ask(
                    Request.newBuilder()
                        .setGetHeads(GetHeadsRequest.newBuilder().addJobs("a\0").addJobs("a")))
                .getGetHeads()
                .getJobsList())
        .extracting(SinkJob::getReservedBy)
        .containsExactly("", "z01");
    assertThat(calls.write(z1, step(job, 1).toBuilder().setJob("a\0").build(), step(job, 1)))
        .containsExactly(NOT_YET, PAID);
  }

  @Test
  void jobsAreListedInTheOrderOfTheirBytes() {
    List<String> ids = List.of("B", "a", "a b", "a-1", "a-10", "a-2", "é", "\uff21", "😀");
    calls.reserve(z1, ids.reversed().toArray(String[]::new));
    var listed = new ArrayList<SinkJob>();
    String after = "";
    do {
      HeadsReply page =
          calls
              .ask(
                  Request.newBuilder()
                      .setListHeads(ListHeadsRequest.newBuilder().setAfter(after).setLimit(3)))
              .getListHeads();
      assertThat(page.getJobsList()).hasSize(3);
      listed.addAll(page.getJobsList());
      after = page.getNext();
    } while (!after.isEmpty());
    assertThat(listed).extracting(SinkJob::getJob).isEqualTo(ids);
    assertThat(listed).noneMatch(SinkJob::hasHead);
  }

  @Test
  void paymentsArePagedByCount() {
    List<HashedRecord> jobs = Stream.of("b", "a", "ab").map(id -> calls.open(z1, id)).toList();
    Write[] writes =
        LongStream.rangeClosed(1, 600)
            .boxed()
            .flatMap(n -> jobs.stream().map(job -> step(job, n, effect(n))))
            .toArray(Write[]::new);
    calls.write(z1, writes);
    assertThat(calls.write(z1, writes)).hasSize(1800).containsOnly(REPEATED);
    assertThat(calls.pages("", 0)).extracting(List::size).containsExactly(Limits.PAGE_ITEMS, 800);
    assertThat(calls.payments())
        .extracting(Payment::getSequence)
        .isEqualTo(LongStream.rangeClosed(1, 1800).boxed().toList());
    assertThat(calls.pages("a", 300)).extracting(List::size).containsExactly(300, 300);
    assertThat(calls.pages("a", 77).stream().flatMap(List::stream).map(Payment::getSequence))
        .isEqualTo(LongStream.rangeClosed(1, 600).map(step -> 3 * step - 1).boxed().toList());
    assertThat(calls.pages("nobody", 0)).containsExactly(List.of());
  }

  @Test
  void largePaymentsArePagedBySize() {
    HashedRecord job = calls.open(z1, "a");
    Effect large = effect(1).toBuilder().setReference("x".repeat(60_000)).build();
    calls.write(
        z1,
        LongStream.rangeClosed(1, 100).mapToObj(n -> step(job, n, large)).toArray(Write[]::new));
    assertThat(calls.pages("", 0)).extracting(List::size).containsExactly(53, 47);
    assertThat(calls.pages("a", 0)).allMatch(page -> page.size() <= 70);
    assertThat(calls.pages("a", 0).stream().flatMap(List::stream))
        .containsExactlyElementsOf(calls.payments());
  }

  private Advanced.Result advance(Notary zone, HashedRecord... records) {
    return calls.advance(zone, records).getFirst().getResult();
  }
}
