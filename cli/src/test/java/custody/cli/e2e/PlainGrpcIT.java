package custody.cli.e2e;

import static custody.cli.e2e.Cluster.eventually;
import static custody.client.CustodyClient.await;
import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.CloseRequest;
import custody.api.CreateJobRequest;
import custody.api.DrainPlan;
import custody.api.GetZoneRequest;
import custody.api.Inventory;
import custody.api.Limits;
import custody.api.PreviewDrainRequest;
import custody.api.Refusal;
import custody.api.ReopenRequest;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.api.WorkersGrpc;
import custody.api.ZoneGrpc;
import custody.transport.Origin;
import io.grpc.Status;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import io.grpc.stub.BlockingClientCall;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client in another language does by habit, and the Java client never does. */
class PlainGrpcIT {
  private static final ReopenRequest REOPEN = ReopenRequest.getDefaultInstance();

  // An election mid-test would turn a direct call's answer into "ask another replica".
  @AutoClose
  private static final Cluster CLUSTER = Cluster.up("--zones=2", "--set=election_timeout_ms=3000");

  @Test
  void aSessionThatHasNoMoreToSendGetsEveryReplyAndThenEnds() throws Exception {
    try (var operator = new Holder(CLUSTER, "z01/operator", "z01")) {
      var session =
          SessionGrpc.newBlockingV2Stub(operator.grpc).withDeadlineAfter(1, MINUTES).open();
      for (int id = 1; id <= 3; id++) {
        var create = CreateJobRequest.newBuilder().setJob("last-" + id).setKind("none");
        session.write(
            Requests.newBuilder()
                .addRequests(Request.newBuilder().setId(id).setCreateJob(create))
                .build());
      }
      session.halfClose();

      var replies = new ArrayList<Reply>();
      for (Replies batch; (batch = session.read()) != null; ) {
        replies.addAll(batch.getRepliesList());
      }

      assertThat(replies).hasSize(3).allMatch(reply -> reply.getCreateJob().getCreated());
    }
  }

  @Test
  void aMessageWithTooManyRequestsEndsItsSession() throws Exception {
    try (var operator = new Holder(CLUSTER, "z01/operator", "z01")) {
      var session =
          SessionGrpc.newBlockingV2Stub(operator.grpc).withDeadlineAfter(1, MINUTES).open();
      var requests =
          nCopies(Limits.REQUESTS_PER_MESSAGE + 1, Request.newBuilder().setId(1).build());
      session.write(Requests.newBuilder().addAllRequests(requests).build());

      assertThat(session.read().getRepliesList()).as("the greeting").isEmpty();
      assertThatThrownBy(session::read).hasMessageContaining("send at most 20000");
    }
  }

  @Test
  void reflectionListsTheServicesAndDescribesEach() throws Exception {
    try (var auditor = new Holder(CLUSTER, "z02/auditor", "z01")) {
      var stream =
          ServerReflectionGrpc.newBlockingV2Stub(auditor.grpc)
              .withDeadlineAfter(1, MINUTES)
              .serverReflectionInfo();
      stream.write(ServerReflectionRequest.newBuilder().setListServices("").build());
      var services = requireNonNull(stream.read()).getListServicesResponse().getServiceList();
      assertThat(services)
          .extracting(ServiceResponse::getName)
          .contains(
              "custody.v1.Zone", "custody.v1.Session", "custody.v1.Workers", "custody.v1.Replica");
      for (ServiceResponse service : services) {
        stream.write(
            ServerReflectionRequest.newBuilder()
                .setFileContainingSymbol(service.getName())
                .build());
        assertThat(requireNonNull(stream.read()).hasFileDescriptorResponse()).isTrue();
      }
    }
  }

  @Test
  void aWorkersStreamEndsWhenItHasNoMoreToSend() throws Exception {
    try (var worker = new Holder(CLUSTER, "z01/worker", "z01")) {
      var stream =
          WorkersGrpc.newBlockingV2Stub(worker.grpc).withDeadlineAfter(1, MINUTES).attach();
      assertThat(stream.read()).isEqualTo(WorkerOrders.getDefaultInstance());

      stream.halfClose();

      assertThat(stream.read()).isNull();
    }
  }

  @Test
  void aWorkerThatGivesNoProtocolIsRefusedAndToldWhy() throws Exception {
    try (var worker = new Holder(CLUSTER, "z01/worker", "z01")) {
      var stream =
          WorkersGrpc.newBlockingV2Stub(worker.grpc).withDeadlineAfter(1, MINUTES).attach();
      stream.read();
      var old = Inventory.newBuilder().setWorker("old").setComplete(true);

      stream.write(WorkerReport.newBuilder().setInventory(old).build());
      stream.halfClose();

      assertThatThrownBy(stream::read).hasMessageContaining("this release's worker");
    }
  }

  @Test
  void aRefusalThatQuotesALongInputStillFitsItsTrailer() throws Exception {
    try (var operator = new Holder(CLUSTER, "z01/operator", "z01")) {
      var plan = DrainPlan.newBuilder().setId("long").setUnless("'" + "€".repeat(4000) + "' ==");
      var request = PreviewDrainRequest.newBuilder().setPlan(plan).build();

      assertThatThrownBy(() -> ZoneGrpc.newBlockingStub(operator.grpc).previewDrain(request))
          .hasMessageStartingWith("INVALID_ARGUMENT");
    }
  }

  // A leader cannot tell a call that was held up on a connection from one that is sent on it later.

  @Test
  void aUnaryCallThatMayBeALateCopyIsObeyedOnlyIfItsCallerRepeatsIt() throws Exception {
    try (var old = new Holder(CLUSTER, "z02/operator", "z02")) {
      var zone = ZoneGrpc.newBlockingStub(old.grpc);
      assertThat(zone.getZone(GetZoneRequest.getDefaultInstance()).hasSite()).isTrue();
      reopenAndCloseOnANewConnection();

      assertThatThrownBy(() -> zone.reopen(REOPEN)).hasMessageStartingWith("UNAVAILABLE");
      assertThat(isClosed(old)).isTrue();

      eventually(() -> assertThatCode(() -> zone.reopen(REOPEN)).doesNotThrowAnyException());
      assertThat(isClosed(old)).isFalse();
    }
  }

  @Test
  void soIsOneOverHttp() throws Exception {
    try (var old = new Holder(CLUSTER, "z02/operator", "z02")) {
      assertThat(old.post("custody.v1.Zone/GetZone", "{}").statusCode()).isEqualTo(200);
      reopenAndCloseOnANewConnection();

      HttpResponse<String> repeat = old.post("custody.v1.Zone/Reopen", "{}");

      assertThat(repeat.previousResponse().map(HttpResponse::statusCode)).contains(307);
      assertThat(repeat.statusCode()).isEqualTo(200);
      assertThat(isClosed(old)).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 77})
  void aSessionThatMayCarryALateCopyIsEnded(long client) throws Exception {
    var reopen =
        Requests.newBuilder().setClient(client).addRequests(Request.newBuilder().setReopen(REOPEN));
    try (var old = new Holder(CLUSTER, "z02/operator", "z02");
        var fresh = new Holder(CLUSTER, "z02/operator", "z02")) {
      var abandoned = accepted(old);
      var session = accepted(fresh);
      session.write(reopen.setStream(2).build());
      assertThat(session.read().getReplies(0).hasReopen()).isTrue();
      await(fresh.client.zone("z02").closeToArrivals());

      abandoned.write(reopen.setStream(1).build());

      assertThatThrownBy(abandoned::read).hasMessageStartingWith("UNAVAILABLE");
      assertThat(isClosed(old)).isTrue();
    }
  }

  @Test
  void aCallDoesNotOvertakeAnEarlierOneThatWasDoubted() throws Exception {
    var close = Request.newBuilder().setClose(CloseRequest.getDefaultInstance());
    var header = Requests.newBuilder().setClient(79).setStream(1);
    try (var first = new Holder(CLUSTER, "z02/operator", "z02");
        var other = new Holder(CLUSTER, "z02/operator", "z02")) {
      var session = accepted(first);
      await(other.client.zone("z02").reopen());
      session.write(
          header
              .clone()
              .addRequests(Request.newBuilder().setId(1).setReopen(REOPEN))
              .addRequests(close.setId(2))
              .build());
      session.write(header.addRequests(close.setId(3)).build());
      var replies = new ArrayList<Reply>();
      while (replies.size() < 3) {
        replies.addAll(session.read().getRepliesList());
      }

      assertThat(replies).allMatch(Reply::hasRefusal);
      assertThat(isClosed(other)).isFalse();
    }
  }

  @Test
  void norDoesOneOfTheJavaClient() throws Exception {
    try (var first = new Holder(CLUSTER, "z02/operator", "z02");
        var other = new Holder(CLUSTER, "z02/operator", "z02")) {
      await(first.client.connect("z02"));
      await(other.client.zone("z02").reopen());

      var reopened = first.client.zone("z02").reopen();
      await(first.client.zone("z02").closeToArrivals());
      await(reopened);

      assertThat(isClosed(first)).isTrue();
    }
  }

  @Test
  void aLateCopyFromAClientThatHasGoneIsNotObeyedEither() throws Exception {
    var reopen =
        Requests.newBuilder()
            .setClient(78)
            .setStream(1)
            .addRequests(Request.newBuilder().setId(1).setReopen(REOPEN));
    try (var old = new Holder(CLUSTER, "z02/operator", "z02");
        var next = new Holder(CLUSTER, "z02/operator", "z02")) {
      var session = accepted(old);
      await(next.client.zone("z02").reopen());
      await(next.client.zone("z02").closeToArrivals());

      session.write(reopen.build());
      Refusal doubt = session.read().getReplies(0).getRefusal();
      assertThat(doubt.getMessage()).contains("late copy");
      assertThat(doubt.getAskAgain()).isTrue();
      assertThat(isClosed(old)).isTrue();

      session.write(reopen.setStream(2).build());
      assertThat(session.read().getReplies(0).hasReopen()).isTrue();
      // The Java client repeats by itself.
      await(next.client.zone("z02").reopen());
    }
  }

  @Test
  void aChangeThatHasExpiredByItsStreamsClockIsDropped() throws Exception {
    try (var operator = new Holder(CLUSTER, "z01/operator", "z01")) {
      var session = accepted(operator);
      // An expiry of 0 would mean never.
      Thread.sleep(2);
      session.write(Requests.newBuilder().setAskClock(true).build());
      long clockMs = session.read().getClockMs();
      var create = CreateJobRequest.newBuilder().setJob("expiring").setKind("none");
      var calls = Requests.newBuilder().addRequests(Request.newBuilder().setCreateJob(create));

      session.write(calls.addExpiresMs(clockMs).build());
      assertThat(session.read().getReplies(0).getRefusal().getCode())
          .isEqualTo(Refusal.Code.DEADLINE_EXCEEDED);

      session.write(calls.setExpiresMs(0, clockMs + 60_000).build());
      assertThat(session.read().getReplies(0).getCreateJob().getCreated()).isTrue();

      session.write(calls.addExpiresMs(0).build());
      assertThatThrownBy(session::read).hasMessageContaining("give one for each, or none");
    }
  }

  @Test
  void aChangeAfterALongSilenceIsObeyedOnceItsCallerHasShownItself() throws Exception {
    try (var operator = new Holder(CLUSTER, "z01/operator", "z01")) {
      var zone = ZoneGrpc.newBlockingStub(operator.grpc);
      assertThat(zone.getZone(GetZoneRequest.getDefaultInstance()).hasSite()).isTrue();
      assertThat(operator.post("custody.v1.Zone/GetZone", "{}").statusCode()).isEqualTo(200);
      Thread.sleep(Origin.LEAST_PATIENCE);

      var create = CreateJobRequest.newBuilder().setJob("pinged").setKind("none").build();
      assertThat(zone.createJob(create).getCreated()).isTrue();
      HttpResponse<String> repeat = operator.post("custody.v1.Zone/Reopen", "{}");
      assertThat(repeat.previousResponse().map(HttpResponse::statusCode)).contains(307);
      assertThat(repeat.statusCode()).isEqualTo(200);
    }
  }

  @Test
  void aMessageThatDoesNotParseEndsItsSessionWithTheCause() throws Exception {
    try (var operator = new Holder(CLUSTER, "z01/operator", "z01")) {
      String open = SessionGrpc.getOpenMethod().getFullMethodName();

      assertThat(operator.endOf(open, new byte[] {-1})).isEqualTo(Status.Code.INVALID_ARGUMENT);
    }
  }

  private static BlockingClientCall<Requests, Replies> accepted(Holder holder) throws Exception {
    var session = SessionGrpc.newBlockingV2Stub(holder.grpc).withDeadlineAfter(1, MINUTES).open();
    assertThat(session.read().getRepliesList()).as("the greeting").isEmpty();
    return session;
  }

  private static void reopenAndCloseOnANewConnection() throws Exception {
    try (var fresh = new Holder(CLUSTER, "z02/operator", "z02")) {
      assertThat(fresh.post("custody.v1.Zone/Reopen", "{}").statusCode()).isEqualTo(200);
      assertThat(fresh.post("custody.v1.Zone/Close", "{}").statusCode()).isEqualTo(200);
    }
  }

  private static boolean isClosed(Holder holder) {
    return await(holder.client.zone("z02").info()).getClosed();
  }
}
