package custody.server.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.AdvanceReply;
import custody.api.AdvanceRequest;
import custody.api.Advanced;
import custody.api.Caller;
import custody.api.Effect;
import custody.api.GetSinkRequest;
import custody.api.ListPaymentsReply;
import custody.api.ListPaymentsRequest;
import custody.api.Payment;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.ReserveRequest;
import custody.api.SinkInfo;
import custody.api.Write;
import custody.api.WriteRequest;
import custody.api.Written;
import custody.drill.Await;
import custody.lineage.HashedRecord;
import custody.lineage.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The sink's calls, made to one leader and repeated while it says to try again. */
record Calls(TestSink.Term term) {
  static final long TIME_MS = 1_799_999_999_987L;
  static final ByteString STATE_HASH = Hashes.sha256(ByteString.EMPTY);
  static final Caller OPERATOR = new Caller(Caller.SINK, Caller.Role.OPERATOR, "admin");

  static Effect effect(long amount) {
    return Effect.newBuilder()
        .setPayer("a")
        .setPayee("b")
        .setAmount(amount)
        .setCurrency("EUR")
        .build();
  }

  static Write step(HashedRecord opening, long step, Effect... effects) {
    return Write.newBuilder()
        .setJob(opening.record().getJob())
        .setEpoch(opening.record().getEpoch())
        .setOpening(opening.hash())
        .setStep(step)
        .setStateHash(STATE_HASH)
        .addAllEffects(List.of(effects))
        .build();
  }

  Reply call(Caller caller, Request.Builder request) {
    return Await.poll(
        Duration.ofMinutes(2),
        Duration.ofMillis(20),
        () -> term.call(caller, request).join(),
        reply -> reply.getRefusal().getCode() != Refusal.Code.RESOURCE_EXHAUSTED);
  }

  Reply ask(Request.Builder request) {
    return call(OPERATOR, request);
  }

  List<String> reserve(Notary zone, String... jobs) {
    var request = ReserveRequest.newBuilder().addAllJobs(List.of(jobs));
    return call(peer(zone), Request.newBuilder().setReserve(request)).getReserve().getZonesList();
  }

  List<Advanced> advance(Notary zone, HashedRecord... records) {
    var request = zone.advance();
    List.of(records).forEach(record -> request.addBundles(zone.certify(record)));
    return advance(zone, request).getJobsList();
  }

  AdvanceReply advance(Notary zone, AdvanceRequest.Builder request) {
    return call(peer(zone), Request.newBuilder().setAdvance(request)).getAdvance();
  }

  /** Answers a shard that has started cold, as a zone with no mark and no worker does. */
  void answerInquiry(String zone) {
    var caller = new Caller(zone, Caller.Role.PEER, "replica-1");
    var probe = AdvanceRequest.newBuilder().setZone(zone).setWallMs(TIME_MS);
    long inquiry = call(caller, Request.newBuilder().setAdvance(probe)).getAdvance().getInquiry();
    call(caller, Request.newBuilder().setAdvance(probe.setTestimony(inquiry)));
  }

  /** Reserves and creates a job, and returns the record that opens its first epoch. */
  HashedRecord open(Notary zone, String job) {
    reserve(zone, job);
    HashedRecord create = zone.create(job);
    assertThat(advance(zone, create))
        .extracting(Advanced::getResult)
        .containsExactly(Advanced.Result.TAKEN);
    return create;
  }

  List<Written.Result> write(Notary zone, Write... writes) {
    return results(call(worker(zone), writing(writes)));
  }

  CompletableFuture<Reply> writeOnce(Notary zone, Write... writes) {
    return term.call(worker(zone), writing(writes));
  }

  static List<Written.Result> results(Reply reply) {
    return reply.getWrite().getResultsList().stream().map(Written::getResult).toList();
  }

  SinkInfo info() {
    return ask(Request.newBuilder().setGetSink(GetSinkRequest.getDefaultInstance())).getGetSink();
  }

  List<List<Payment>> pages(String job, int limit) {
    var pages = new ArrayList<List<Payment>>();
    long after = 0;
    do {
      var request = ListPaymentsRequest.newBuilder().setJob(job).setAfter(after).setLimit(limit);
      ListPaymentsReply page = ask(Request.newBuilder().setListPayments(request)).getListPayments();
      pages.add(page.getPaymentsList());
      after = page.getNext();
    } while (after != 0);
    return pages;
  }

  List<Payment> payments() {
    return pages("", 0).stream().flatMap(List::stream).toList();
  }

  static Caller peer(Notary zone) {
    return new Caller(zone.zone, Caller.Role.PEER, "replica-1");
  }

  private static Caller worker(Notary zone) {
    return new Caller(zone.zone, Caller.Role.WORKER, "worker-1");
  }

  private static Request.Builder writing(Write... writes) {
    return Request.newBuilder()
        .setWrite(WriteRequest.newBuilder().setWorker("w").addAllWrites(List.of(writes)));
  }
}
