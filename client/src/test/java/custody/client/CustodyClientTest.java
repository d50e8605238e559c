package custody.client;

import static custody.client.CustodyClient.await;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import custody.api.AbortReply;
import custody.api.AbortRequest;
import custody.api.Bundle;
import custody.api.CreateJobReply;
import custody.api.CustodyRecord;
import custody.api.GetJobRequest;
import custody.api.GetZoneRequest;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.JobInfo;
import custody.api.ListJobsReply;
import custody.api.MoveReply;
import custody.api.MoveRequest;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Refusal;
import custody.api.ReopenRequest;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.RetryJobReply;
import custody.api.RetryJobRequest;
import custody.api.Shards;
import custody.api.SinkJob;
import custody.api.UpdateDrainRequest;
import custody.keys.SiteKeys;
import custody.lineage.Descriptions;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CustodyClientTest {
  private static final Duration LONG = Duration.ofSeconds(30);
  private static final Request INFO =
      Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance()).build();

  @TempDir Path home;
  private ScriptedSites sites;
  private CustodyClient client;

  @BeforeEach
  void start() throws Exception {
    sites = new ScriptedSites(home);
    client = sites.client(LONG, "z01/operator", "z02/operator");
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void batchesCallsAndGivesEachItsOwnAnswer() {
    sites.serve(
        "z01", request -> job(request.getGetJob().getJob(), "z01", JobInfo.Status.RUNNING, 1));
    var calls = IntStream.range(0, 50_000).mapToObj(i -> client.zone("z01").job("j" + i)).toList();
    for (int i = 0; i < calls.size(); i++) {
      assertThat(await(calls.get(i)).getJob()).isEqualTo("j" + i);
    }
    assertThat(sites.batches.get()).isLessThan(calls.size());
  }

  @Test
  void textWithHalfACharacterIsRefusedAndNotChanged() {
    sites.serve(
        "z01", request -> job(request.getGetJob().getJob(), "z01", JobInfo.Status.RUNNING, 1));

    assertThat(failure(client.zone("z01").job("j😀".substring(0, 2))))
        .hasMessageContaining("half of a character");
    assertThat(await(client.zone("z01").job("j😀")).getJob()).isEqualTo("j😀");
  }

  @Test
  void aJobThatItsZoneHasForgottenIsReferredToTheAudit() {
    var atSink = SinkJob.newBuilder().setHead(Head.newBuilder().setJob("j").setZone("z01"));
    serveSink(_ ->
        Reply.newBuilder().setGetHeads(HeadsReply.newBuilder().setGuarded(true).addJobs(atSink)));
    for (String zone : List.of("z01", "z02")) {
      sites.serve(zone, _ -> job("j", zone, JobInfo.Status.DEPARTED, 0));
    }

    CustodyException failure = failure(client.locate("j"));

    assertThat(failure.code()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(failure).hasMessageContaining("custody audit");
  }

  /** A halted sink answers, but only a zone knows of the one that has replaced it. */
  @Test
  void aClientThatCallsOnlyTheSinkAlsoAsksAZoneForNews() throws InterruptedException {
    for (String site : List.of("sink", "z01", "z02")) {
      sites.serve(site, _ -> Reply.newBuilder());
    }

    await(client.sink().info());

    for (int second = 0; second < 60 && sites.callers.size() == 1; second++) {
      Thread.sleep(1000);
    }
    assertThat(sites.callers).hasSizeGreaterThan(1);
  }

  @Test
  void usesASitesOwnCredentialsOrElseTheFirst() {
    sites.serve("z02", _ -> Reply.newBuilder());
    sites.serve("sink", _ -> Reply.newBuilder());
    await(client.zone("z02").info());
    await(client.sink().info());
    assertThat(sites.callers.get("z02")).hasToString("z02/operator/operator");
    assertThat(sites.callers.get("sink")).hasToString("z01/operator/operator");
  }

  @Test
  void deadCredentialsGiveWayWhileSomeReplicasAreDownToo() throws Exception {
    sites.close();
    sites = new ScriptedSites(home.resolve("three"), Shards.ONE, List.of("127.0.0.3", "127.0.0.4"));
    client = sites.client(Duration.ofSeconds(5), "z01/operator", "z02/operator");

    assertTheFirstGiveWayOnceWrittenOff();
  }

  @Test
  void theFirstCredentialsGiveWayOnceTheirZoneIsWrittenOff() {
    assertTheFirstGiveWayOnceWrittenOff();
  }

  private void assertTheFirstGiveWayOnceWrittenOff() {
    serveSink(_ -> Reply.newBuilder());
    await(client.sink().info());

    sites.directory.learn(Descriptions.writtenOff(requireNonNull(sites.directory.site("z01"))));
    sites.serve("sink", _ -> Reply.newBuilder());

    Polling.until(() -> client.sink().info().handle((_, e) -> e == null).join(), it -> it, LONG);
    assertThat(sites.callers.get("sink")).hasToString("z02/operator/operator");
  }

  @Test
  void sendsAnUnansweredCallToTheNextLeaderUnchanged() {
    var first = new CompletableFuture<Request>();
    sites.serve(
        "z01",
        request -> {
          first.complete(request);
          return null;
        });
    var created = client.create("z01", "j", "kind", Map.of(), ByteString.EMPTY);
    Request lost = first.join();
    sites.serve(
        "z01",
        request ->
            Reply.newBuilder()
                .setCreateJob(CreateJobReply.newBuilder().setCreated(request.equals(lost))));
    assertThat(await(created).getCreated()).isTrue();
    assertThat(lost.getCreateJob().getRequestId()).isNotEmpty();
  }

  @Test
  void sendsNoSecondCopyOnALiveStream() {
    var seen = new AtomicInteger();
    sites.serve("z01", _ -> seen.incrementAndGet() == 1 ? null : Reply.newBuilder());
    await(client.connect("z01"));
    var late = failure(client.call("z01", INFO, Duration.ofSeconds(4)));
    assertThat(late.isRefusal()).isFalse();
    assertThat(seen).hasValue(1);
  }

  @Test
  void waitsOutOverloadUnlessAskedForTheRawAnswer() {
    var seen = new AtomicInteger();
    sites.serve(
        "z01",
        _ ->
            seen.incrementAndGet() < 4
                ? refusal(Refusal.Code.RESOURCE_EXHAUSTED)
                : Reply.newBuilder());
    assertThat(await(client.exchange("z01", Request.getDefaultInstance(), LONG)).hasRefusal())
        .isTrue();
    await(client.zone("z01").info());
    assertThat(seen).hasValue(4);
  }

  @Test
  void callsThatAreTakenForLateCopiesGoAgainInOrderUnderTheNextStreamNumber() {
    var taken = new CopyOnWriteArrayList<Long>();
    sites.serve(
        "z01",
        request -> {
          if (sites.lastBatch.get().getStream() == 1) {
            return doubt();
          }
          taken.add(request.getId());
          return Reply.newBuilder();
        });
    await(client.connect("z01"));

    var calls = Stream.generate(() -> client.exchange("z01", INFO, LONG)).limit(500).toList();

    assertThat(calls).noneMatch(call -> await(call).hasRefusal());
    assertThat(taken).hasSize(500).isSorted();
  }

  @Test
  void aCallThatIsDoubtedAgainAndAgainIsRefusedAndLetsTheNextOneGo() {
    var doubtedStream = new AtomicLong();
    sites.serve(
        "z01",
        request -> {
          long stream = sites.lastBatch.get().getStream();
          if (request.hasReopen()) {
            doubtedStream.set(stream);
          }
          return stream == doubtedStream.get() ? doubt() : Reply.newBuilder();
        });
    await(client.connect("z01"));

    var reopened = client.zone("z01").reopen();
    await(client.zone("z01").closeToArrivals());

    assertThat(reopened).isDone();
    assertThat(failure(reopened).isRefusal()).isTrue();
    assertThat(failure(reopened)).hasMessageContaining("another caller");
  }

  @Test
  void aCallThatWaitsForALeaderDoesNotOvertakeAnUnansweredOne() {
    var unanswered = exchangeLeftUnanswered(LONG);
    sites.stop("z01");
    Polling.until(
        () -> failure(client.call("z01", INFO, Duration.ofMillis(1))).code(),
        Status.Code.UNAVAILABLE::equals,
        LONG);
    var later = client.call("z01", INFO);
    var taken = new CopyOnWriteArrayList<Long>();

    sites.serve(
        "z01",
        request -> {
          taken.add(request.getId());
          return Reply.newBuilder();
        });

    List<Long> inOrder = List.of(await(unanswered).getId(), await(later).getId());
    assertThat(taken).isEqualTo(inOrder);
  }

  @Test
  void aCallThatIsPutOffUntilItsTimeRunsOutSaysWhy() {
    var refusal = refusal(Refusal.Code.RESOURCE_EXHAUSTED);
    refusal.getRefusalBuilder().setMessage("the database is down");
    sites.serve("z01", _ -> refusal.clone());
    await(client.exchange("z01", INFO, LONG));

    assertThat(failure(client.call("z01", INFO, Duration.ofSeconds(4))))
        .hasMessageContaining("the database is down");
  }

  @Test
  void aCallThatIsPutOffAndThenTakenIsNotSaidToHaveBeenRefused() {
    var seen = new AtomicInteger();
    sites.serve(
        "z01", _ -> seen.incrementAndGet() == 1 ? refusal(Refusal.Code.RESOURCE_EXHAUSTED) : null);
    await(client.connect("z01"));

    var change = Request.newBuilder().setReopen(ReopenRequest.getDefaultInstance()).build();
    var late = failure(client.call("z01", change, Duration.ofSeconds(4)));
    assertThat(late.code()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    assertThat(late).hasMessageContaining("may have taken effect");
    assertThat(failure(client.call("z01", INFO, Duration.ofSeconds(1))))
        .as("a read")
        .hasMessageNotContaining("effect");
  }

  @Test
  void aCallExpiresAtTheLeaderByTheTimeThatItsCallerGivesUp() {
    sites.serve("z01", _ -> null);
    long beforeAcceptance = System.nanoTime();
    await(client.connect("z01"));

    var _ = failure(client.call("z01", INFO, Duration.ofSeconds(2)));

    long gaveUpMs = Duration.ofNanos(System.nanoTime() - beforeAcceptance).toMillis();
    assertThat(requireNonNull(sites.lastBatch.get()).getExpiresMs(0)).isBetween(2000L, gaveUpMs);
  }

  @Test
  void aCallThatExpiresTooSoonGoesAgainAndANoToThatProvesNothing() {
    var seen = new AtomicInteger();
    sites.serve(
        "z01",
        _ ->
            refusal(
                seen.incrementAndGet() == 1
                    ? Refusal.Code.DEADLINE_EXCEEDED
                    : Refusal.Code.NOT_FOUND));

    var change = Request.newBuilder().setReopen(ReopenRequest.getDefaultInstance()).build();
    var failure = failure(client.call("z01", change, LONG));

    assertThat(seen).hasValue(2);
    assertThat(failure.isRefusal()).isFalse();
  }

  @Test
  void aRefusalForOverloadIsNoAnswerWhileAnotherCopyMayTakeEffect() {
    var answer = exchangeLeftUnanswered(LONG);
    var seen = new AtomicInteger();
    sites.serve(
        "z01",
        _ ->
            seen.incrementAndGet() < 3
                ? refusal(Refusal.Code.RESOURCE_EXHAUSTED)
                : Reply.newBuilder());
    assertThat(await(answer).hasRefusal()).isFalse();
  }

  @Test
  void norIsItOneWhenTimeRunsOut() {
    var answer = exchangeLeftUnanswered(Duration.ofSeconds(3));
    sites.serve("z01", _ -> refusal(Refusal.Code.RESOURCE_EXHAUSTED));
    assertThat(failure(answer).isRefusal()).isFalse();
  }

  @Test
  void aNoToTheRepeatOfAnUnansweredChangeIsNoRefusal() {
    var resume = Request.newBuilder().setUpdateDrain(UpdateDrainRequest.getDefaultInstance());
    var abort = Request.newBuilder().setAbort(AbortRequest.getDefaultInstance());
    var retry = Request.newBuilder().setRetryJob(RetryJobRequest.getDefaultInstance());
    List<Request> requests = List.of(resume.build(), abort.build(), retry.build(), INFO);
    var heard = new Semaphore(0);
    sites.serve(
        "z01",
        _ -> {
          heard.release();
          return null;
        });
    var calls = requests.stream().map(request -> client.call("z01", request)).toList();
    heard.acquireUninterruptibly(requests.size());

    sites.serve(
        "z01",
        request ->
            switch (request.getCallCase()) {
              case ABORT -> Reply.newBuilder().setAbort(AbortReply.getDefaultInstance());
              case RETRY_JOB -> Reply.newBuilder().setRetryJob(RetryJobReply.getDefaultInstance());
              default -> refusal(Refusal.Code.FAILED_PRECONDITION);
            });

    assertThat(calls)
        .extracting(call -> failure(call).isRefusal())
        .containsExactly(false, false, false, true);
    assertThat(failure(client.call("z01", resume.build())).isRefusal()).isTrue();
    assertThat(await(client.call("z01", abort.build())).hasAbort()).isTrue();
  }

  @Test
  void eachMessageNamesItsClientAndStream() {
    sites.serve("z01", _ -> Reply.newBuilder());
    await(client.call("z01", INFO));
    Requests first = sites.lastBatch.get();
    sites.serve("z01", _ -> Reply.newBuilder());
    await(client.call("z01", INFO));

    assertThat(sites.lastBatch.get().getClient()).isEqualTo(first.getClient()).isNotZero();
    assertThat(sites.lastBatch.get().getStream()).isGreaterThan(first.getStream());
  }

  private CompletableFuture<Reply> exchangeLeftUnanswered(Duration timeout) {
    var heard = new CompletableFuture<Request>();
    sites.serve(
        "z01",
        request -> {
          heard.complete(request);
          return null;
        });
    await(client.connect("z01"));
    var answer = client.exchange("z01", INFO, timeout);
    assertThat(heard.join().hasGetZone()).isTrue();
    return answer;
  }

  @Test
  void refusesOrHoldsBackNewCallsWhileTheLeaderIsFarBehind() throws Exception {
    var flood = flood(_ -> null);
    assertThat(await(client.exchange("z01", INFO, LONG)).getRefusal().getCode())
        .isEqualTo(Refusal.Code.RESOURCE_EXHAUSTED);
    var neverSent = failure(client.call("z01", INFO, Duration.ofMillis(200)));
    assertThat(neverSent.code()).isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(neverSent.isRefusal()).isTrue();

    var patient = client.call("z01", INFO);
    sites.serve("z01", _ -> Reply.newBuilder());
    await(patient);
    assertThat(flood).noneMatch(call -> await(call).hasRefusal());
  }

  @Test
  void butNotTheCallsForAnotherDestination() throws Exception {
    flood(request -> request.hasMove() ? Reply.newBuilder() : null);
    var heldBack = client.call("z01", INFO);

    assertThat(await(client.exchange("z01", moveTo("z02", 0), LONG)).hasRefusal()).isFalse();
    assertThat(await(client.call("z01", moveTo("z02", 0))).hasRefusal()).isFalse();
    assertThat(heldBack).isNotDone();
  }

  @Test
  void movesThatWaitForOneZoneLeaveTheClientRoomForOthers() {
    var big = moveTo("z02", 8 << 20);
    var calls = Stream.generate(() -> client.exchange("z01", big, LONG)).limit(70).toList();

    assertThat(await(calls.getLast()).hasRefusal()).isTrue();
    assertThat(client.exchange("z01", moveTo("z03", 8 << 20), LONG)).isNotDone();
  }

  private static Request moveTo(String zone, int reasonBytes) {
    var move = MoveRequest.newBuilder().setTo(zone).setReason("x".repeat(reasonBytes));
    return Request.newBuilder().setMove(move).build();
  }

  @Test
  void callsThatTheLeaderHasReadAreNoBacklog() throws Exception {
    var flood = flood(request -> request.hasGetJob() ? null : Reply.newBuilder());
    await(client.call("z01", INFO));
    assertThat(await(client.exchange("z01", INFO, LONG)).hasRefusal()).isFalse();
    assertThat(flood).noneMatch(CompletableFuture::isDone);
  }

  /** Returns once many calls have been at the leader for a while. */
  private List<CompletableFuture<Reply>> flood(ScriptedSites.Script script)
      throws InterruptedException {
    var marks = new Semaphore(0);
    sites.serve(
        "z01",
        request -> {
          marks.release(request.getId() == 0 ? 1 : 0);
          return script.answer(request);
        });
    var read = Request.newBuilder().setGetJob(GetJobRequest.getDefaultInstance()).build();
    var calls = Stream.generate(() -> client.call("z01", read)).limit(10_000).toList();
    marks.acquire(4);
    Thread.sleep(600);
    return calls;
  }

  @Test
  void eachFailureSaysWhatHappened() {
    sites.serve("z01", _ -> refusal(Refusal.Code.PERMISSION_DENIED));
    var refused = failure(client.zone("z01").reopen());
    assertThat(refused.code()).isEqualTo(Status.Code.PERMISSION_DENIED);
    assertThat(refused.isRefusal()).isTrue();
    assertThat(failure(client.zone("z09").info())).hasMessageContaining("has z01, z02");
    assertThat(
            failure(
                client.create("z01", "j", "k", Map.of(), ByteString.copyFrom(new byte[17 << 20]))))
        .hasMessageContaining("4 MiB");
    assertThat(failure(sites.client(Duration.ofMillis(500), "z01/operator").zone("z02").info()))
        .hasMessageContaining("cannot reach a leader of z02");

    sites.serve("sink", _ -> null);
    await(client.connect("sink"));
    var late = failure(client.call("sink", Request.getDefaultInstance(), Duration.ofMillis(200)));
    assertThat(late.code()).isEqualTo(Status.Code.DEADLINE_EXCEEDED);
    assertThat(late.isRefusal()).isFalse();

    var abandoned = client.sink().info();
    client.close();
    assertThat(failure(abandoned).code()).isEqualTo(Status.Code.CANCELLED);
  }

  @Test
  void anUntrustedCertificateFailsWithoutWaitingForTheDeadline() {
    sites.serve("z01", _ -> Reply.newBuilder());
    SiteKeys.create(home.resolve("other"), "z01", List.of("127.0.0.1:1"));
    var failure = failure(sites.client(LONG, "other/operator").zone("z01").info());
    assertThat(failure).hasMessageContaining("cannot use z01").hasMessageContaining("certificate");
  }

  @Test
  void aMovePinsAgainOnlyAfterEpochNotHeld() {
    var asked = new AtomicInteger();
    var moves = new CopyOnWriteArrayList<MoveRequest>();
    var heads = List.of(head("z01", 1), head("z01", 3), head("z02", 4));
    serveSink(_ -> heads.get(asked.getAndIncrement()));
    ScriptedSites.Script zone =
        request -> {
          var move = request.getMove();
          moves.add(move);
          var outcome =
              move.getEpoch() == 1 ? MoveReply.Outcome.EPOCH_NOT_HELD : MoveReply.Outcome.DONE;
          return Reply.newBuilder()
              .setMove(
                  MoveReply.newBuilder()
                      .setOutcome(outcome)
                      .setZone(move.getTo())
                      .setEpoch(move.getEpoch() + 1));
        };
    sites.serve("z01", zone);
    sites.serve("z02", zone);
    assertThat(await(client.move("j", "z02", "")).getEpoch()).isEqualTo(4);
    assertThat(await(client.move("j", "z01", "")).getEpoch()).isEqualTo(5);
    assertThat(moves).extracting(MoveRequest::getEpoch).containsExactly(1L, 3L, 4L);
    assertThat(moves.get(0).getRequestId())
        .isEqualTo(moves.get(1).getRequestId())
        .isNotEqualTo(moves.get(2).getRequestId());
    assertThat(asked).hasValue(3);
  }

  @Test
  void aRepeatedMoveGoesToTheZoneThatSealedItWithOrWithoutItsEpoch() {
    var moves = new CopyOnWriteArrayList<String>();
    var record = CustodyRecord.newBuilder().setFormat(1).setJob("j");
    Map<String, CustodyRecord> records =
        Map.of(
            "z01",
                record
                    .clone()
                    .setType(RecordType.SEAL)
                    .setZone("z01")
                    .setEpoch(1)
                    .setRequestId("r")
                    .build(),
            "z02",
                record
                    .clone()
                    .setType(RecordType.ADMIT)
                    .setZone("z02")
                    .setEpoch(2)
                    .setPeer("z01")
                    .build());
    serveSink(_ -> head("z02", 2));
    records.forEach((zone, own) ->
        sites.serve(
            zone,
            request -> {
              if (request.hasGetJob()) {
                return job("j", zone, JobInfo.Status.RUNNING, 2);
              } else if (request.hasGetRecords()) {
                var bundle = Bundle.newBuilder().addRecords(own.toByteString());
                return Reply.newBuilder()
                    .setGetRecords(RecordsReply.newBuilder().addBundles(bundle));
              }
              moves.add(zone + " at " + request.getMove().getEpoch());
              return Reply.newBuilder()
                  .setMove(MoveReply.newBuilder().setOutcome(MoveReply.Outcome.ALREADY_THERE));
            }));
    var move = MoveRequest.newBuilder().setJob("j").setTo("z02").setRequestId("r");

    await(client.move(move.clone().setEpoch(1).build()));
    await(client.move(move.build()));
    await(client.move(move.setRequestId("new").build()));

    assertThat(moves).containsExactly("z01 at 1", "z01 at 1", "z02 at 2");
  }

  @Test
  void findsAJobWithTheSinkDown() {
    sites.serve("z01", _ -> job("j", "z01", JobInfo.Status.SEALED, 1));
    sites.serve("z02", _ -> job("j", "z02", JobInfo.Status.WAITING, 2));
    assertThat(await(client.locate("j")).getZone()).isEqualTo("z02");
  }

  @Test
  void aJobThatTheSinkNeverHeardOfIsNotFound() {
    serveSink(_ ->
        Reply.newBuilder()
            .setGetHeads(
                HeadsReply.newBuilder()
                    .setGuarded(true)
                    .addJobs(SinkJob.newBuilder().setJob("j"))));
    assertThat(failure(client.move("j", "z02", ""))).hasMessageContaining("no job \"j\"");
  }

  @Test
  void listsAcrossEmptyPages() {
    sites.serve(
        "z01",
        request -> {
          var page = ListJobsReply.newBuilder();
          switch (request.getListJobs().getAfter()) {
            case "" -> page.setNext("a").addJobsBuilder().setJob("a");
            case "a" -> page.setNext("m");
            default -> page.addJobsBuilder().setJob("z");
          }
          return Reply.newBuilder().setListJobs(page);
        });
    assertThat(client.zone("z01").jobs(Map.of()).map(JobInfo::getJob)).containsExactly("a", "z");
  }

  /** The client gives the sink only 3 s, which a first handshake can take on a busy machine. */
  private void serveSink(ScriptedSites.Script script) {
    sites.serve("sink", script);
    await(client.connect("sink"));
  }

  private static CustodyException failure(CompletableFuture<?> call) {
    var failure = catchThrowableOfType(CustodyException.class, () -> await(call));
    assertThat(failure).isNotNull();
    return failure;
  }

  private static Reply.Builder job(String job, String zone, JobInfo.Status status, long epoch) {
    return Reply.newBuilder()
        .setGetJob(
            JobInfo.newBuilder().setJob(job).setZone(zone).setStatus(status).setEpoch(epoch));
  }

  private static Reply.Builder head(String zone, long epoch) {
    var head = Head.newBuilder().setType(RecordType.ADMIT).setZone(zone).setEpoch(epoch);
    return Reply.newBuilder()
        .setGetHeads(
            HeadsReply.newBuilder().setGuarded(true).addJobs(SinkJob.newBuilder().setHead(head)));
  }

  private static Reply.Builder doubt() {
    var doubt = refusal(Refusal.Code.RESOURCE_EXHAUSTED);
    doubt.getRefusalBuilder().setAskAgain(true);
    return doubt;
  }

  private static Reply.Builder refusal(Refusal.Code code) {
    return Reply.newBuilder().setRefusal(Refusal.newBuilder().setCode(code).setMessage("no"));
  }
}
