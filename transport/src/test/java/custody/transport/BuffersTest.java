package custody.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import custody.api.CreateJobReply;
import custody.api.CreateJobRequest;
import custody.api.Replies;
import custody.api.Reply;
import custody.api.Request;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.api.ZoneGrpc;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The callers share the listener's pool of buffers here, so the limit is for both ends. */
@Timeout(120)
class BuffersTest {
  private static final int LIMIT_MIB = 96;
  private static final ByteString MIB = ByteString.copyFrom(new byte[1 << 20]);
  private static final CreateJobRequest BIG = CreateJobRequest.newBuilder().setState(MIB).build();

  private final BlockingQueue<StreamObserver<CreateJobReply>> creates = new LinkedBlockingQueue<>();
  private final BlockingQueue<ServerCallStreamObserver<Replies>> sessions =
      new LinkedBlockingQueue<>();
  private Fixture fixture;

  @BeforeEach
  void listen(@TempDir Path home) throws Exception {
    fixture = new Fixture(home);
    fixture.keep(
        Listener.start(
            fixture.addresses.getFirst(),
            fixture.credentials("z01/replica-1"),
            fixture.directory,
            List.of(new HeldCreates().bindService(), new DeafSessions().bindService()),
            Listener.Options.DEFAULT,
            LIMIT_MIB << 20));
  }

  @AfterEach
  void close() throws Exception {
    fixture.close();
  }

  @Test
  void aCallersExcessIsRefusedWithoutEffectAndLeavesRoomForAnother() throws Exception {
    var greedy = ZoneGrpc.newFutureStub(dial("z01/operator"));
    for (int round = 0; round < 2; round++) {
      List<? extends Future<?>> calls =
          Stream.generate(() -> greedy.createJob(BIG)).limit(40).toList();
      while (creates.size() + calls.stream().filter(Future::isDone).count() < calls.size()) {
        Thread.sleep(10);
      }
      int taken = creates.size();
      assertThat(taken).isBetween(1, LIMIT_MIB / 6);
      Future<?> other = ZoneGrpc.newFutureStub(dial("z02/operator")).createJob(BIG);

      for (int i = 0; i <= taken; i++) {
        StreamObserver<CreateJobReply> reply = Fixture.next(creates);
        reply.onNext(CreateJobReply.getDefaultInstance());
        reply.onCompleted();
      }

      assertThat(codeOf(other)).isEqualTo(Status.Code.OK);
      assertThat(calls.stream().map(BuffersTest::codeOf).filter(code -> code != Status.Code.OK))
          .hasSize(calls.size() - taken)
          .containsOnly(Status.Code.RESOURCE_EXHAUSTED);
      assertThat(creates).isEmpty();
    }
  }

  @Test
  void aCallerThatDoesNotReadLosesItsConnectionAndNobodyElseDoes() throws Exception {
    var bystander = new Session(dial("z02/operator"));
    bystander.server.request(1);
    var deaf = new Session(dial("z01/operator"));
    deaf.server.request(1);
    var reply = Reply.newBuilder();
    reply.getGetRecordsBuilder().setNext(MIB);

    for (int i = 0; i < 2 * LIMIT_MIB && !deaf.server.isCancelled(); i++) {
      deaf.server.onNext(Replies.newBuilder().addReplies(reply).build());
    }

    // gRPC tells a caller of the end only once it has read what came before.
    deaf.client.request(Integer.MAX_VALUE);
    assertThat(deaf.ended.get(60, SECONDS)).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(bystander.server.isCancelled()).isFalse();
  }

  @Test
  void soDoesOneThatFillsTheWindowsOfManyStreams() throws Exception {
    ManagedChannel channel = dial("z01/operator");
    var message = Requests.newBuilder().addRequests(Request.newBuilder().setCreateJob(BIG)).build();
    var first = new Session(channel);

    for (int i = 0; i < 2 * LIMIT_MIB && !first.ended.isDone(); i++) {
      var stream = channel.newCall(SessionGrpc.getOpenMethod(), CallOptions.DEFAULT);
      stream.start(new ClientCall.Listener<>() {}, new Metadata());
      stream.sendMessage(message);
    }

    assertThat(first.ended.get(60, SECONDS)).isEqualTo(Status.Code.UNAVAILABLE);
  }

  private ManagedChannel dial(String credentials) {
    ManagedChannel channel =
        fixture.dialer(credentials, Route.DIRECT).dial("z01", fixture.addresses.getFirst());
    fixture.<AutoCloseable>keep(channel::shutdownNow);
    return channel;
  }

  private static Status.Code codeOf(Future<?> call) {
    try {
      call.get();
      return Status.Code.OK;
    } catch (ExecutionException | InterruptedException e) {
      return Status.fromThrowable(e).getCode();
    }
  }

  /** Both ends of a stream whose caller reads nothing. */
  private final class Session {
    final CompletableFuture<Status.Code> ended = new CompletableFuture<>();
    final ClientCall<Requests, Replies> client;
    final ServerCallStreamObserver<Replies> server;

    Session(ManagedChannel channel) throws InterruptedException {
      client = channel.newCall(SessionGrpc.getOpenMethod(), CallOptions.DEFAULT);
      client.start(
          new ClientCall.Listener<>() {
            @Override
            public void onClose(Status status, Metadata trailers) {
              ended.complete(status.getCode());
            }
          },
          new Metadata());
      server = Fixture.next(sessions);
    }
  }

  private final class HeldCreates extends ZoneGrpc.ZoneImplBase {
    @Override
    public void createJob(CreateJobRequest request, StreamObserver<CreateJobReply> reply) {
      creates.add(reply);
    }
  }

  private final class DeafSessions extends SessionGrpc.SessionImplBase {
    @Override
    public StreamObserver<Requests> open(StreamObserver<Replies> replies) {
      var stream = (ServerCallStreamObserver<Replies>) replies;
      stream.disableAutoRequest();
      stream.setOnCancelHandler(() -> {});
      sessions.add(stream);
      return new StreamObserver<>() {
        @Override
        public void onNext(Requests requests) {}

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
