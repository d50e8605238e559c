package custody.client;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.base.Stopwatch;
import custody.api.Bundle;
import custody.api.CustodyRecord;
import custody.api.GetJobRequest;
import custody.api.GetRecordsRequest;
import custody.api.Head;
import custody.api.HeadsReply;
import custody.api.JobInfo;
import custody.api.MoveReply;
import custody.api.MoveReply.Outcome;
import custody.api.MoveRequest;
import custody.api.RecordType;
import custody.api.RecordsReply;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import custody.api.RetireJobReply;
import custody.api.RetryJobReply;
import custody.api.SinkJob;
import custody.api.Site;
import custody.api.ZoneInfo;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The job "j" has gone from z01 to z02, where it has epoch 3. */
class MoverTest {
  private static final MoveRequest NIGHT =
      MoveRequest.newBuilder().setJob("j").setTo("z01").setRequestId("night").build();
  private static final MoveRequest DAY = NIGHT.toBuilder().setRequestId("day").build();

  @TempDir Path home;
  private final List<String> moves = new CopyOnWriteArrayList<>();
  private final ZoneInfo.Builder holder = ZoneInfo.newBuilder();
  private ScriptedSites sites;
  private CustodyClient client;
  private volatile SinkJob atSink = head("z02", 3).build();

  @BeforeEach
  void start() throws Exception {
    sites = new ScriptedSites(home);
    client = sites.client(Duration.ofSeconds(30), "z01/operator", "z02/operator");
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  private static SinkJob.Builder head(String zone, long epoch) {
    var head = Head.newBuilder().setJob("j").setType(RecordType.ADMIT);
    return SinkJob.newBuilder().setHead(head.setZone(zone).setEpoch(epoch));
  }

  private void serveSink() {
    sites.serve("sink", this::heads);
    // The client gives the sink only 3 s, which a first handshake can take on a busy machine.
    await(client.connect("sink"));
  }

  private Reply.Builder heads(Request request) {
    var heads = HeadsReply.newBuilder().setGuarded(true);
    request.getGetHeads().getJobsList().forEach(id -> heads.addJobs(atSink.toBuilder().setJob(id)));
    return Reply.newBuilder().setGetHeads(heads);
  }

  /** z01 refused "night" at epoch 1. */
  private void serve(String zone, JobInfo.Status status) {
    sites.serve(zone, request -> answer(zone, status, request));
  }

  private Reply.Builder answer(String zone, JobInfo.Status status, Request request) {
    boolean isFirst = zone.equals("z01");
    if (request.hasGetJob()) {
      boolean isKnown = isFirst && request.getGetJob().getMove().getRequestId().equals("night");
      var job = JobInfo.newBuilder().setJob("j").setZone(zone).setStatus(status);
      return Reply.newBuilder()
          .setGetJob(job.setEpoch(isFirst ? 2 : 3).setMoveEpoch(isKnown ? 1 : 0));
    } else if (request.hasGetRecords()) {
      var record = CustodyRecord.newBuilder().setFormat(1).setJob("j").setZone(zone);
      if (isFirst) {
        record.setType(RecordType.CREATE).setEpoch(1);
      } else {
        record.setType(RecordType.ADMIT).setEpoch(3).setPeer("z01");
      }
      var bundle = Bundle.newBuilder().addRecords(record.build().toByteString());
      return Reply.newBuilder().setGetRecords(RecordsReply.newBuilder().addBundles(bundle));
    }
    MoveRequest move = request.getMove();
    moves.add(zone + " at " + move.getEpoch());
    var reply = MoveReply.newBuilder().setZone(move.getTo()).setEpoch(move.getEpoch() + 1);
    return Reply.newBuilder()
        .setMove(reply.setOutcome(move.getEpoch() == 1 ? Outcome.ALREADY_THERE : Outcome.DONE));
  }

  private void serveAll() {
    serveSink();
    serve("z01", JobInfo.Status.DEPARTED);
    serve("z02", JobInfo.Status.RUNNING);
  }

  @Test
  void aZoneIsToldToGiveUpBeforeTheClientStopsListening() {
    serveAll();

    await(client.move("j", "z01", ""));

    assertThat(sites.lastBatch.get().getRequests(0).getMove().getPatienceMs())
        .isBetween(1, (int) client.timeout().toMillis() - 1);
  }

  @Test
  void anIdThatIsOnlyReservedIsNoJobUnlessAZoneHasOrMayHaveForgottenIt() {
    atSink = SinkJob.newBuilder().setReservedBy("z01").build();
    serveSink();
    JobInfo stranger = JobInfo.newBuilder().setStatus(JobInfo.Status.DEPARTED).build();
    sites.serve("z01", _ -> Reply.newBuilder().setGetJob(stranger));
    serve("z02", JobInfo.Status.RUNNING);
    assertThat(await(client.locate("j")).getZone()).isEqualTo("z02");

    sites.serve("z02", _ -> Reply.newBuilder().setGetJob(stranger));
    assertThat(failure(client.locate("j")).code()).isEqualTo(Status.Code.NOT_FOUND);

    sites.serve(
        "z01", _ -> Reply.newBuilder().setGetJob(stranger.toBuilder().setZoneRestored(true)));
    assertThat(failure(client.locate("j")).code()).isEqualTo(Status.Code.UNAVAILABLE);
  }

  private void writeOff(String zone) {
    Site site = Objects.requireNonNull(sites.directory.site(zone));
    sites.directory.learn(
        site.toBuilder().setVersion(site.getVersion() + 1).setWrittenOff(true).build());
  }

  private static CustodyException failure(CompletableFuture<?> call) {
    var failure = catchThrowableOfType(CustodyException.class, () -> await(call));
    assertThat(failure).isNotNull();
    return failure;
  }

  @Test
  void aNewLeaderIsToldOnlyThePatienceThatIsLeft() throws InterruptedException {
    serveAll();
    CompletableFuture<Integer> ofFirstLeader = patienceAtANewLeader();
    var _ = client.move("j", "z01", "");
    int first = ofFirstLeader.join();

    Thread.sleep(50);

    assertThat(patienceAtANewLeader().join()).isLessThanOrEqualTo(first - 50);
  }

  private CompletableFuture<Integer> patienceAtANewLeader() {
    var patience = new CompletableFuture<Integer>();
    sites.serve(
        "z02",
        request -> {
          patience.complete(request.getMove().getPatienceMs());
          return null;
        });
    return patience;
  }

  /** A search for a job gives the sink only 3 s, which a handshake on a busy machine can take. */
  private void connectToSink() {
    var _ = await(client.sink().heads(List.of("j")));
  }

  @Test
  void aZoneThatCannotBeReadIsNoProofThatARepeatChangedNothing() {
    serveAll();
    var admit = CustodyRecord.newBuilder().setType(RecordType.ADMIT).setZone("z02").setEpoch(3);
    serve(
        "z02",
        JobInfo.Status.RUNNING,
        request -> request.hasGetRecords() ? records(admit.setPeer("z09")) : null);

    assertNoAnswer(DAY, "there is no zone");
    assertNoAnswer(DAY.toBuilder().setEpoch(1).build(), "there is no zone");
  }

  @Test
  void norIsTheWordOfOneThatWasRestored() {
    serveAll();
    serve(
        "z02",
        JobInfo.Status.RUNNING,
        request -> request.hasMove() ? refusing(Refusal.Code.FAILED_PRECONDITION) : null);
    assertThat(failure(client.move(DAY)).isRefusal()).isFalse();

    atSink = head("z02", 5).build();
    assertNoAnswer(DAY.toBuilder().setEpoch(4).build(), "the sink does not confirm");
  }

  @Test
  void aFloodWithOwnIdsKeepsOneReadOpenAndHoldsBackNoOtherDestination() throws Exception {
    serveAll();
    int flood = 300;
    var located = new CountDownLatch(1 + flood);
    sites.serve(
        "sink",
        request -> {
          request.getGetHeads().getJobsList().forEach(_ -> located.countDown());
          return heads(request);
        });
    connectToSink();
    var open = new CountDownLatch(1);
    // A client that dials again sends its open read again.
    var reads = ConcurrentHashMap.<GetRecordsRequest>newKeySet();
    sites.serve(
        "z02",
        request -> {
          if (request.hasGetRecords() && !request.getGetRecords().getJobsList().contains("j")) {
            reads.add(request.getGetRecords());
            open.countDown();
            return null;
          }
          return answer("z02", JobInfo.Status.RUNNING, request);
        });
    for (int i = 0; i < flood; i++) {
      var _ = client.move(DAY.toBuilder().setJob("flood-" + i).build());
    }
    located.await();
    open.await();

    assertThat(await(client.move(DAY.toBuilder().setTo("z02").build())).getZone()).isEqualTo("z02");
    assertThat(reads).as("reads of the flood").hasSize(1);
  }

  @Test
  void aFloodKeepsOneReadOpenAtTheSinkToo() throws Exception {
    serveAll();
    var seen = new CountDownLatch(300);
    var reads = ConcurrentHashMap.<List<String>>newKeySet();
    sites.serve(
        "sink",
        request -> {
          List<String> jobs = request.getGetHeads().getJobsList();
          if (jobs.contains("j")) {
            return heads(request);
          } else if (reads.add(jobs)) {
            jobs.forEach(_ -> seen.countDown());
          }
          return null;
        });
    connectToSink();

    for (int i = 0; i < 300; i++) {
      var _ = client.move("flood-" + i, "z01", "");
    }
    seen.await();

    assertThat(reads.size()).as("reads of the flood").isLessThan(30);
  }

  @Test
  void nothingWaitsForAZoneThatIsDeclaredLost() {
    atSink = head("z02", 3).setDeclaredLost("z02").build();
    serveSink();
    connectToSink();

    assertThat(failure(client.locate("j"))).hasMessageContaining("declared lost");
  }

  @Test
  void aJobIsNotRetiredUnnamedWhileAZoneThatMayHaveAFalseCopyCannotSay() {
    serveAHolderBesideASilentZ01(admitFrom("z01"));

    assertThat(client.retire("j", "").handle((reply, _) -> reply != null).join())
        .as("the real job was ended")
        .isFalse();
    assertThat(failure(client.retire("j", ""))).hasMessageContainingAll("z01", "--zone z02");
    assertThat(await(client.retireIn("z02", "j", "")).getRetired()).isTrue();
  }

  @Test
  void norIfTheJobCameFromAZoneThatCannotSayWhereItWasBefore() {
    serveAHolderBesideASilentZ01(admitFrom("z09"));

    assertThat(failure(client.retire("j", ""))).hasMessageContainingAll("z01", "--zone z02");
  }

  @Test
  void aSilentZoneThatNeverHadTheJobStopsNoRetirement() {
    serveAHolderBesideASilentZ01(
        CustodyRecord.newBuilder().setType(RecordType.CREATE).setZone("z02").setEpoch(1));

    assertThat(await(client.retire("j", "")).getRetired()).isTrue();
  }

  @Test
  void unlessTheHolderMayHaveForgottenAMoveBeforeItsRecovery() {
    serveAHolderBesideASilentZ01(
        CustodyRecord.newBuilder().setType(RecordType.CREATE).setZone("z02").setEpoch(1));
    holder.getRecoveryBuilder().setTimeMs(1);

    assertThat(failure(client.retire("j", ""))).hasMessageContainingAll("z01", "--zone z02");
  }

  @Test
  void aRetryAndARetirementNameTheEpochAtWhichTheJobWasFound() {
    serveAll();
    var epochs = new CopyOnWriteArrayList<Long>();
    serve(
        "z02",
        JobInfo.Status.FAILED,
        request -> {
          if (request.hasRetryJob()) {
            epochs.add(request.getRetryJob().getEpoch());
            return Reply.newBuilder().setRetryJob(RetryJobReply.newBuilder().setRetried(true));
          } else if (request.hasRetireJob()) {
            epochs.add(request.getRetireJob().getEpoch());
            return Reply.newBuilder().setRetireJob(RetireJobReply.newBuilder().setRetired(true));
          }
          return null;
        });

    await(client.retry("j"));
    await(client.retire("j", ""));
    await(client.retireIn("z02", "j", ""));

    assertThat(epochs).hasSizeGreaterThanOrEqualTo(3).containsOnly(3L);
  }

  @Test
  void aRetirementThatMeetsANewEpochIsSentAgain() {
    serveAll();
    var epoch = new AtomicLong(3);
    serve(
        "z02",
        JobInfo.Status.RUNNING,
        request -> {
          var job = JobInfo.newBuilder().setZone("z02").setStatus(JobInfo.Status.RUNNING);
          if (!request.hasRetireJob()) {
            return Reply.newBuilder().setGetJob(job.setEpoch(epoch.get()));
          }
          epoch.set(4);
          var reply = RetireJobReply.newBuilder().setJob(job.setEpoch(4));
          return Reply.newBuilder()
              .setRetireJob(reply.setRetired(request.getRetireJob().getEpoch() == 4));
        });

    assertThat(await(client.retireIn("z02", "j", "")).getRetired()).isTrue();
  }

  @Test
  void movesThatAreRefusedForOverloadGoAgainAFewAtATime() throws InterruptedException {
    int flood = 500;
    var seen = ConcurrentHashMap.<Long>newKeySet();
    var enough = new CountDownLatch(flood);
    sites.serve(
        "z02",
        request -> {
          if (request.hasMove() && !seen.add(request.getId())) {
            enough.countDown();
          }
          return refusing(Refusal.Code.RESOURCE_EXHAUSTED);
        });
    var _ = await(client.connect("z02"));
    var clock = Stopwatch.createStarted();

    for (int i = 0; i < flood; i++) {
      var _ = client.call("z02", Request.newBuilder().setMove(DAY).build());
    }
    enough.await();

    // That takes 16 sweeps, or longer on a slow machine. Only a new stream repeats all at once.
    assertThat(clock.elapsed().toMillis() >= 700 || sites.lastBatch.get().getStream() > 1).isTrue();
  }

  @Test
  void aMoveToAnotherZoneGoesAheadOfMostOfAFloodThatTheLeaderHasNotRead() {
    var ahead = ConcurrentHashMap.<Long>newKeySet();
    sites.serve(
        "z02",
        request -> {
          ahead.add(request.getId());
          return request.getMove().getTo().equals("z03") ? reply(Outcome.DONE, "z03", 4) : null;
        });
    for (int i = 0; i < 4000; i++) {
      var _ = client.call("z02", Request.newBuilder().setMove(DAY).build());
    }

    await(client.call("z02", Request.newBuilder().setMove(DAY.toBuilder().setTo("z03")).build()));

    assertThat(ahead.size()).isLessThan(2500);
  }

  private static CustodyRecord.Builder admitFrom(String zone) {
    var admit = CustodyRecord.newBuilder().setType(RecordType.ADMIT);
    return admit.setZone("z02").setEpoch(3).setPeer(zone);
  }

  private void serveAHolderBesideASilentZ01(CustodyRecord.Builder arrival) {
    serveSink();
    sites.serve("z01", _ -> refusing(Refusal.Code.FAILED_PRECONDITION));
    serve(
        "z02",
        JobInfo.Status.RUNNING,
        request ->
            switch (request.getCallCase()) {
              case GET_RECORDS -> records(arrival);
              case GET_ZONE -> Reply.newBuilder().setGetZone(holder);
              case RETIRE_JOB ->
                  Reply.newBuilder().setRetireJob(RetireJobReply.newBuilder().setRetired(true));
              default -> null;
            });
  }

  @Test
  void aRepeatFindsItsEpochHoweverManySealsTheSinkLacks() {
    atSink = head("z01", 1).build();
    serveSink();
    connectToSink();
    // Each look finds the job sealed to the other zone, and one epoch further.
    var epoch = new AtomicLong();
    for (List<String> hop : List.of(List.of("z01", "z02"), List.of("z02", "z01"))) {
      var sealed = JobInfo.newBuilder().setJob("j").setStatus(JobInfo.Status.SEALED);
      sealed.setZone(hop.getFirst()).setDestination(hop.getLast());
      serve(
          hop.getFirst(),
          JobInfo.Status.SEALED,
          request ->
              request.hasGetJob()
                  ? Reply.newBuilder().setGetJob(sealed.clone().setEpoch(epoch.incrementAndGet()))
                  : null);
    }

    assertThat(await(client.move(DAY.toBuilder().setEpoch(4).build())).getOutcome())
        .isEqualTo(Outcome.DONE);
  }

  @Test
  void aJobWithAFalseCopyIsRetiredOnlyOnceItsHolderIsNamed() {
    serveAll();
    var retired = new AtomicLong();
    serve(
        "z02",
        JobInfo.Status.RUNNING,
        request -> {
          if (!request.hasRetireJob()) {
            return null;
          }
          retired.incrementAndGet();
          return Reply.newBuilder().setRetireJob(RetireJobReply.newBuilder().setRetired(true));
        });

    for (var status : List.of(JobInfo.Status.DISPUTED, JobInfo.Status.WAITING)) {
      serve("z01", status);
      // The search for a copy passes over a zone that takes 3 s to connect.
      var _ = await(client.zone("z01").job("j"));
      assertThat(failure(client.retire("j", "")))
          .hasMessageContaining("z01 has a false copy")
          .matches(it -> !it.isRefusal());
    }
    assertThat(failure(client.retireIn("z01", "j", ""))).hasMessageContaining("is in z02");
    assertThat(retired).hasValue(0);
    assertThat(await(client.retireIn("z02", "j", "")).getRetired()).isTrue();
  }

  @Test
  void aRefusedRequestHearsItsRefusalThoughTheJobHasANewEpoch() {
    serveAll();

    assertThat(await(client.move(NIGHT)).getOutcome()).isEqualTo(Outcome.ALREADY_THERE);
    await(client.move(NIGHT.toBuilder().setEpoch(1).build()));
    await(client.move(NIGHT.toBuilder().setRequestId("day").build()));

    assertThat(moves).containsExactly("z01 at 1", "z01 at 1", "z02 at 3");
  }

  @Test
  void aRequestWhoseFirstOutcomeIsLostWithAZoneMovesNothing() {
    serveAll();
    writeOff("z01");

    for (MoveRequest repeat : List.of(NIGHT, NIGHT.toBuilder().setEpoch(1).build())) {
      CustodyException failure = failure(client.move(repeat));
      assertThat(failure).hasMessageContaining("z01, which is written off");
      assertThat(failure.isRefusal()).isFalse();
    }
    assertThat(moves).isEmpty();
    assertThat(await(client.move(NIGHT.toBuilder().setEpoch(3).build())).getOutcome())
        .isEqualTo(Outcome.DONE);
  }

  @Test
  void aRepeatThatReachesNoZoneIsNotCalledARefusal() {
    var hasty = sites.client(Duration.ofMillis(200), "z01/operator");

    assertThat(failure(hasty.move(NIGHT)).isRefusal()).isFalse();
  }

  @Test
  void aJobIsMovedFromWhereItIsAndNotFromWhereItWasLastSeen() {
    serveAll();
    await(client.move("j", "z01", ""));
    atSink = head("z02", 5).build();

    await(client.move("j", "z02", ""));
    await(client.move("j", "z01", ""));

    assertThat(moves).containsExactly("z02 at 3", "z02 at 5", "z02 at 5");
  }

  @Test
  void nothingWaitsForTheLostZoneOfAStrandedJob() {
    atSink = head("z02", 3).setStrandedBy("z02").build();
    serveSink();
    serve("z01", JobInfo.Status.DEPARTED);

    assertThat(await(client.move("j", "z01", "")).getOutcome()).isEqualTo(Outcome.STRANDED);
    assertThat(failure(client.move(DAY))).hasMessageContaining("the job never pays again");
    assertThat(await(client.retire("j", "")).getJob().getStatus())
        .isEqualTo(JobInfo.Status.STRANDED);
    assertThat(await(client.retry("j")).getRetried()).isFalse();
    assertThat(await(client.move(NIGHT)).getOutcome()).isEqualTo(Outcome.ALREADY_THERE);
  }

  @Test
  void onlyTheSinkCanSayThatThereIsNoSuchJob() {
    serve("z01", JobInfo.Status.DEPARTED);
    writeOff("z02");

    assertThat(failure(client.locate("j")).code()).isEqualTo(Status.Code.UNAVAILABLE);
  }

  private static Reply.Builder refusing(Refusal.Code code) {
    return Reply.newBuilder().setRefusal(Refusal.newBuilder().setCode(code));
  }

  @Test
  void norCanAHaltedOne() {
    sites.serve("sink", _ -> refusing(Refusal.Code.DATA_LOSS));
    serve("z01", JobInfo.Status.DEPARTED);
    serve("z02", JobInfo.Status.RUNNING);

    assertThat(client.locate("j").join().getZone()).isEqualTo("z02");
  }

  @Test
  void norOneThatHasYetToHearThatItLostNothing() {
    sites.serve("sink", _ -> refusing(Refusal.Code.RESOURCE_EXHAUSTED));
    serve("z01", JobInfo.Status.DEPARTED);
    serve("z02", JobInfo.Status.RUNNING);

    assertThat(client.locate("j").join().getZone()).isEqualTo("z02");
  }

  @Test
  void aRestoredZonesCopyCountsOnlyOnceEveryZoneHasAnswered() {
    sites.serve("sink", _ -> refusing(Refusal.Code.DATA_LOSS));
    var copy = JobInfo.newBuilder().setZone("z01").setEpoch(1).setZoneRestored(true);
    sites.serve("z01", _ -> Reply.newBuilder().setGetJob(copy.setStatus(JobInfo.Status.WAITING)));
    var isUp = new AtomicBoolean();
    serve("z02", JobInfo.Status.RUNNING, _ -> isUp.get() ? null : refusing(Refusal.Code.DATA_LOSS));

    assertThat(failure(client.locate("j")).code()).isEqualTo(Status.Code.DATA_LOSS);

    isUp.set(true);
    assertThat(client.locate("j").join().getZone()).isEqualTo("z02");
  }

  @Test
  void aJobInAZoneThatTheFileLacksIsNoBadArgument() {
    atSink = head("z09", 3).build();
    serveSink();

    for (var call : List.of(client.locate("j"), client.move("j", "z01", ""))) {
      assertThat(failure(call).code()).isEqualTo(Status.Code.UNAVAILABLE);
      assertThat(failure(call)).hasMessageContaining("z09, which the federation file lacks");
    }
  }

  @Test
  void anotherZonesOperatorHearsThatThereIsNothingLeftToDo() {
    serveSink();
    var denied = Refusal.newBuilder().setCode(Refusal.Code.PERMISSION_DENIED);
    sites.serve(
        "z02",
        request ->
            request.hasGetJob()
                ? answer("z02", JobInfo.Status.RUNNING, request)
                : Reply.newBuilder().setRefusal(denied));

    assertThat(await(client.move("j", "z02", "")).getOutcome()).isEqualTo(Outcome.ALREADY_THERE);
    assertThat(failure(client.move("j", "z01", "")).code())
        .isEqualTo(Status.Code.PERMISSION_DENIED);

    atSink =
        SinkJob.newBuilder()
            .setHead(atSink.getHead().toBuilder().setType(RecordType.RETIRE))
            .build();
    assertThat(await(client.retire("j", "")).getAlready()).isTrue();
    assertThat(await(client.move("j", "z01", "")).getOutcome()).isEqualTo(Outcome.RETIRED);
  }

  /** It denies every move, and says of the job what it is given, the last for ever. */
  private void serveZ02ToAStranger(JobInfo.Builder... sights) {
    var looks = new AtomicLong();
    var denied = Refusal.newBuilder().setCode(Refusal.Code.PERMISSION_DENIED);
    serveSink();
    sites.serve(
        "z02",
        request ->
            request.hasGetJob()
                ? Reply.newBuilder()
                    .setGetJob(sights[(int) Math.min(looks.getAndIncrement(), sights.length - 1)])
                : Reply.newBuilder().setRefusal(denied));
  }

  private static JobInfo.Builder inZ02(JobInfo.Status status, long epoch) {
    return JobInfo.newBuilder().setJob("j").setZone("z02").setStatus(status).setEpoch(epoch);
  }

  @Test
  void butNotWhileTheJobIsArriving() {
    serveZ02ToAStranger(
        inZ02(JobInfo.Status.WAITING, 3).setArriving(true), inZ02(JobInfo.Status.WAITING, 4));

    MoveReply reply = await(client.move("j", "z02", ""));

    assertThat(reply.getOutcome()).isEqualTo(Outcome.ALREADY_THERE);
    assertThat(reply.getEpoch()).isEqualTo(4);
  }

  @Test
  void aJobThatStaysOnItsWayLeavesThatOperatorWithNoAnswer() {
    serveZ02ToAStranger(inZ02(JobInfo.Status.SEALED, 3).setDestination("z01"));
    assertThat(failure(client.move("j", "z02", "")).code())
        .isEqualTo(Status.Code.PERMISSION_DENIED);

    CustodyClient hasty = sites.client(Duration.ofSeconds(2), "z01/operator", "z02/operator");

    List.of("sink", "z02").forEach(site -> await(hasty.connect(site)));
    assertThat(failure(hasty.move("j", "z01", "")).isRefusal()).isFalse();
  }

  @Test
  void aRequestForAnEpochThatHasNotBegunGetsNoOutcome() {
    serveAll();

    assertThat(failure(client.move(NIGHT.toBuilder().setEpoch(4).build())))
        .hasMessageContaining("has not reached 4");
    assertThat(moves).isEmpty();
  }

  /** Serves a zone as usual, except where the script has a reply. */
  private void serve(String zone, JobInfo.Status status, ScriptedSites.Script script) {
    sites.serve(
        zone,
        request ->
            Objects.requireNonNullElseGet(
                script.answer(request), () -> answer(zone, status, request)));
  }

  private static Reply.Builder reply(Outcome outcome, String zone, long epoch) {
    return Reply.newBuilder()
        .setMove(MoveReply.newBuilder().setOutcome(outcome).setZone(zone).setEpoch(epoch));
  }

  private static Reply.Builder records(CustodyRecord.Builder... records) {
    var bundle = Bundle.newBuilder();
    for (var record : records) {
      bundle.addRecords(record.setFormat(1).setJob("j").build().toByteString());
    }
    return Reply.newBuilder().setGetRecords(RecordsReply.newBuilder().addBundles(bundle));
  }

  private void assertNoAnswer(MoveRequest request, String why) {
    CustodyException failure = failure(client.move(request));
    assertThat(failure).hasMessageContaining(why);
    assertThat(failure.isRefusal()).isFalse();
  }

  /** z01 has heard the Admit, and the sink has not. */
  private void serveALaggingSink() {
    atSink = head("z01", 2).build();
    serveSink();
    serve(
        "z01",
        JobInfo.Status.SEALED,
        request -> request.hasMove() ? reply(Outcome.EPOCH_NOT_HELD, "z02", 3) : null);
    serve("z02", JobInfo.Status.WAITING);
  }

  @Test
  void aMoveGoesWhereTheZoneSaysThoughTheSinkLags() {
    serveALaggingSink();

    assertThat(await(client.move("j", "z01", "")).getOutcome()).isEqualTo(Outcome.DONE);
    assertThat(moves).containsExactly("z02 at 3");
  }

  @Test
  void oneWithAnIdGetsNoAnswerUntilTheJobsLastMoveHasSettled() {
    serveALaggingSink();
    client = sites.client(Duration.ofSeconds(2), "z01/operator", "z02/operator");

    assertThat(failure(client.move(DAY)).isRefusal()).isFalse();
    assertThat(moves).isEmpty();
  }

  @Test
  void aJobThatKeepsAheadIsFollowedUntilTheTimeoutAndThenThereIsNoAnswer() {
    serveAll();
    var lastHop = new AtomicLong(25);
    serve(
        "z02",
        JobInfo.Status.RUNNING,
        request -> {
          long epoch = request.getMove().getEpoch();
          if (!request.hasMove() || epoch == lastHop.get()) {
            return null;
          }
          atSink = head("z02", epoch + 1).build();
          return reply(Outcome.EPOCH_NOT_HELD, "z02", epoch + 1);
        });
    assertThat(await(client.move(DAY)).getOutcome()).isEqualTo(Outcome.DONE);

    lastHop.set(0);
    client = sites.client(Duration.ofSeconds(1), "z01/operator", "z02/operator");
    assertThat(failure(client.move(DAY)).isRefusal()).isFalse();
  }

  @Test
  void aCopyThatComesAfterAnotherMovedTheJobDoesNotHearThatItHasRetired() {
    atSink = head("z01", 1).build();
    serveSink();
    serve(
        "z01",
        JobInfo.Status.RETIRED,
        request -> {
          if (!request.hasMove()) {
            return null;
          }
          atSink = head("z02", 3).build();
          return reply(Outcome.RETIRED, "z01", 4);
        });
    serve(
        "z02",
        JobInfo.Status.DEPARTED,
        request -> request.hasGetRecords() ? records(seal("z02", 3, DAY)) : null);

    assertThat(await(client.move(DAY)).getOutcome()).isEqualTo(Outcome.DONE);
  }

  @Test
  void aRetirementIsTheOutcomeOfARequestThatNoZoneKnows() {
    serveAll();
    serve(
        "z02",
        JobInfo.Status.RETIRED,
        request -> request.hasMove() ? reply(Outcome.RETIRED, "z02", 3) : null);

    for (MoveRequest move : List.of(DAY, DAY.toBuilder().setEpoch(4).build())) {
      assertThat(await(client.move(move)).getOutcome()).isEqualTo(Outcome.RETIRED);
    }
  }

  private static CustodyRecord.Builder seal(String zone, long epoch, MoveRequest move) {
    return CustodyRecord.newBuilder()
        .setType(RecordType.SEAL)
        .setZone(zone)
        .setEpoch(epoch)
        .setPeer(move.getTo())
        .setRequestId(move.getRequestId())
        .setReason(move.getReason());
  }

  @Test
  void anotherRequestWithTheSameIdHidesNoRefusalAndLetsNoThirdMoveTheJob() {
    serveAll();
    MoveRequest other = NIGHT.toBuilder().setTo("z02").build();
    serve(
        "z01",
        JobInfo.Status.DEPARTED,
        request -> {
          if (request.hasGetRecords()) {
            return records(seal("z01", 2, other));
          } else if (request.getGetJob().getMove().getReason().equals("third")) {
            return answer(
                "z01",
                JobInfo.Status.DEPARTED,
                request.toBuilder().setGetJob(GetJobRequest.getDefaultInstance()).build());
          }
          return request.getMove().getEpoch() == 2 ? reply(Outcome.EPOCH_NOT_HELD, "z02", 3) : null;
        });

    assertThat(await(client.move(NIGHT)).getOutcome()).isEqualTo(Outcome.ALREADY_THERE);
    assertThat(await(client.move(NIGHT.toBuilder().setReason("third").build())).getOutcome())
        .isEqualTo(Outcome.EPOCH_NOT_HELD);
    assertThat(moves).containsExactly("z01 at 1");
  }

  @Test
  void aRequestThatALostZoneMayHaveAnsweredHearsNoOtherOutcome() {
    atSink = head("z02", 3).setStrandedBy("z02").build();
    serveSink();
    serve("z01", JobInfo.Status.DEPARTED);
    MoveRequest pinned = DAY.toBuilder().setEpoch(3).build();

    assertNoAnswer(DAY, "z02 is written off");
    assertNoAnswer(pinned, "z02 is written off");
    // By this code a caller knows that no repeat will learn more.
    assertThat(failure(client.move(DAY)).code()).isEqualTo(Status.Code.FAILED_PRECONDITION);

    // z01 never heard that z02 had admitted the job.
    serve("z01", JobInfo.Status.STRANDED);
    assertNoAnswer(pinned, "z02 is written off");
    assertThat(moves).isEmpty();
  }

  @Test
  void noZoneIsAskedAboutAnEpochThatItIsNotKnownToHaveHeld() {
    serveAll();

    assertNoAnswer(DAY.toBuilder().setEpoch(2).build(), "which of them held epoch 2");
    assertThat(moves).isEmpty();
  }

  @Test
  void whatOnlyThisClientCannotDoIsNoRefusalOfARequestThatAnotherMayHaveMade() {
    serveAll();
    var denied = Refusal.newBuilder().setCode(Refusal.Code.PERMISSION_DENIED).setMessage("not you");
    serve(
        "z02",
        JobInfo.Status.RUNNING,
        request -> request.hasMove() ? Reply.newBuilder().setRefusal(denied) : null);

    assertNoAnswer(DAY, "not you");
    assertNoAnswer(DAY.toBuilder().setTo("z09").build(), "there is no zone");
    assertThat(failure(client.move("j", "z09", "")).isRefusal()).isTrue();
  }
}
