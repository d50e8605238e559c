package custody.cli.e2e;

import static java.util.Collections.nCopies;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import custody.api.CreateJobRequest;
import custody.api.DrainPlan;
import custody.api.Inventory;
import custody.api.Limits;
import custody.api.PreviewDrainRequest;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.WorkerOrders;
import custody.api.WorkerReport;
import custody.api.WorkersGrpc;
import custody.api.ZoneGrpc;
import io.grpc.reflection.v1.ServerReflectionGrpc;
import io.grpc.reflection.v1.ServerReflectionRequest;
import io.grpc.reflection.v1.ServiceResponse;
import java.util.ArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What a client in another language does by habit, and the Java client never does. */
class PlainGrpcIT {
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
}
