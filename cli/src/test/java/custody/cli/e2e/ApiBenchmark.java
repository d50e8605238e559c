package custody.cli.e2e;

import static custody.client.CustodyClient.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import custody.api.CreateJobRequest;
import custody.api.GetJobRequest;
import custody.api.ListJobsRequest;
import custody.api.Request;
import custody.api.Requests;
import custody.api.ZoneGrpc;
import custody.transport.ProtoJson;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Times a session, unary gRPC and HTTP/JSON side by side. It runs only when named. */
class ApiBenchmark {
  private static final int BATCH = 1000;
  private static final Duration WARM_UP = Duration.ofSeconds(4);
  private static final Duration MEASURED = Duration.ofSeconds(3);

  @Test
  void printTable() throws Exception {
    try (var cluster = Cluster.up("--zones=1");
        var holder = new Holder(cluster, "z01/operator", "z01")) {
      IntStream.range(0, 1000)
          .mapToObj(i ->
              holder.client.create(
                  "z01", "job-" + i, "idle", Map.of("desk", "fx"), ByteString.EMPTY))
          .toList()
          .forEach(it -> await(it));
      var stub = ZoneGrpc.newBlockingStub(holder.grpc);
      byte[] state = new byte[4 << 20];
      new Random(1).nextBytes(state);
      var get = GetJobRequest.newBuilder().setJob("job-1").build();
      var list = ListJobsRequest.getDefaultInstance();
      // The id is taken, so this times the way in and not the disk.
      var create =
          CreateJobRequest.newBuilder()
              .setJob("job-1")
              .setKind("idle")
              .setRequestId("r")
              .setState(ByteString.copyFrom(state))
              .build();

      System.out.println("| Call | Callers | Session | Unary gRPC | HTTP/JSON |");
      row(holder, "GetJob", 1, Request.newBuilder().setGetJob(get), get, () -> stub.getJob(get));
      row(holder, "GetJob", 64, Request.newBuilder().setGetJob(get), get, () -> stub.getJob(get));
      row(
          holder,
          "ListJobs",
          1,
          Request.newBuilder().setListJobs(list),
          list,
          () -> stub.listJobs(list));
      row(
          holder,
          "CreateJob",
          1,
          Request.newBuilder().setCreateJob(create),
          create,
          () -> stub.createJob(create));
      var batch =
          Requests.newBuilder()
              .addAllRequests(
                  Collections.nCopies(BATCH, Request.newBuilder().setGetJob(get).build()));
      Callable<?> http = post(holder, "Session/Open", batch.build());
      var _ = callsIn(WARM_UP, 1, http);
      System.out.printf(
          "| GetJob | a batch of %d | | | %,d/s |%n",
          BATCH, BATCH * callsIn(MEASURED, 1, http) / MEASURED.toSeconds());
    }
  }

  private static void row(
      Holder holder,
      String method,
      int callers,
      Request.Builder builder,
      Message arguments,
      Callable<?> unary)
      throws Exception {
    Request request = builder.build();
    Callable<?> http = post(holder, "Zone/" + method, arguments);
    var row = new StringBuilder("| %s | %d |".formatted(method, callers));
    for (Callable<?> way :
        List.<Callable<?>>of(() -> await(holder.client.call("z01", request)), unary, http)) {
      var _ = callsIn(WARM_UP, callers, way);
      row.append(" %,d/s |".formatted(callsIn(MEASURED, callers, way) / MEASURED.toSeconds()));
    }
    System.out.println(row);
  }

  private static Callable<?> post(Holder holder, String method, Message arguments) {
    String json = ProtoJson.print(arguments);
    return () -> {
      var response = holder.post("custody.v1." + method, json);
      if (response.statusCode() != 200 || response.body().contains("refusal")) {
        throw new AssertionError(response.body());
      }
      return response;
    };
  }

  private static long callsIn(Duration period, int callers, Callable<?> call) throws Exception {
    var calls = new LongAdder();
    long end = System.nanoTime() + period.toNanos();
    Callable<LongAdder> caller =
        () -> {
          while (System.nanoTime() - end < 0) {
            call.call();
            calls.increment();
          }
          return calls;
        };
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (var done : threads.invokeAll(Collections.nCopies(callers, caller))) {
        done.get();
      }
    }
    return calls.sum();
  }
}
