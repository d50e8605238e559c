package custody.client;

import static custody.client.CustodyClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import custody.api.Bundle;
import custody.api.CustodyRecord;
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
import custody.api.SinkJob;
import custody.api.Site;
import io.grpc.Status;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The job "j" has gone from z01 to z02, where it has epoch 3. */
class MoverTest {
  private static final MoveRequest NIGHT =
      MoveRequest.newBuilder().setJob("j").setTo("z01").setRequestId("night").build();

  @TempDir Path home;
  private final List<String> moves = new CopyOnWriteArrayList<>();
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
    sites.serve(
        "sink", _ -> Reply.newBuilder().setGetHeads(HeadsReply.newBuilder().addJobs(atSink)));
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
    assertThat(await(client.move(NIGHT.toBuilder().setRequestId("day").build())).getOutcome())
        .isEqualTo(Outcome.STRANDED);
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

  @Test
  void norCanAHaltedOne() {
    var heads = HeadsReply.newBuilder().addJobs(SinkJob.newBuilder().setJob("j")).setHalted(true);
    sites.serve("sink", _ -> Reply.newBuilder().setGetHeads(heads));
    serve("z01", JobInfo.Status.DEPARTED);
    serve("z02", JobInfo.Status.RUNNING);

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

  @Test
  void aRequestForAnEpochThatHasNotBegunGetsNoOutcome() {
    serveAll();

    assertThat(failure(client.move(NIGHT.toBuilder().setEpoch(4).build())))
        .hasMessageContaining("has not reached 4");
    assertThat(moves).isEmpty();
  }
}
