package custody.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import custody.replication.Replica;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InboundTest {
  @TempDir Path home;

  @Test
  @Timeout(120)
  void aWinnerThatIsStillApplyingItsLogKeepsAStreamForItsTerm() throws Exception {
    var before = new Call();
    var meanwhile = new Call();
    // Raft has a thread of its own here, so that it can win while the state's is held up.
    try (var raft = new Loop(meanwhile.outcome::completeExceptionally);
        var loop = new Loop(meanwhile.outcome::completeExceptionally)) {
      SiteStateMachine stateMachine = OnlyMember.of(home, raft, loop);
      try (Replica replica = stateMachine.replica()) {
        var _ = before.open(stateMachine, false);
        assertThat(before.outcome.get(60, SECONDS)).isEqualTo(Status.Code.UNAVAILABLE);

        var backlog = new CompletableFuture<Void>();
        loop.execute(backlog::join);
        var _ = meanwhile.open(stateMachine, false);
        replica.start();
        replica.vouch();
        while (replica.status().leader().isEmpty()) {
          Thread.sleep(10);
        }
        backlog.complete(null);

        assertThat(meanwhile.outcome.get(60, SECONDS)).isEqualTo(Status.Code.OK);
      }
    }
  }

  /** As when a worker takes half a million states, and the network is the limit. */
  @ParameterizedTest
  @CsvSource({"true, OK", "false, RESOURCE_EXHAUSTED"})
  @Timeout(120)
  void aCallerWhoseQueueIsNeverEmptyKeepsItsStreamOnlyIfItAcknowledges(
      boolean acknowledges, Status.Code ending) throws Exception {
    var call = new Call();
    try (var raft = new Loop(call.ending::completeExceptionally);
        var loop = new Loop(call.ending::completeExceptionally)) {
      SiteStateMachine stateMachine = OnlyMember.of(home, raft, loop);
      try (Replica replica = stateMachine.replica()) {
        replica.start();
        replica.vouch();
        while (replica.status().leader().isEmpty()) {
          Thread.sleep(10);
        }
        var mebibyte = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));
        var stream = call.open(stateMachine, acknowledges);
        assertThat(call.outcome.get(60, SECONDS)).isEqualTo(Status.Code.OK);

        for (int sent = 0; sent < 200 && !call.ending.isDone(); sent++) {
          CompletableFuture.runAsync(() -> stream.accept(mebibyte), loop).join();
          stream.onMessage(BytesValue.of(ByteString.copyFromUtf8("read")));
        }
        stream.onHalfClose();

        assertThat(call.ending.get(60, SECONDS)).isEqualTo(ending);
      }
    }
  }

  /** Its outcome is OK once it is accepted. */
  private static final class Call extends ServerCall<BytesValue, BytesValue> {
    final CompletableFuture<Status.Code> outcome = new CompletableFuture<>();
    final CompletableFuture<Status.Code> ending = new CompletableFuture<>();

    Inbound<BytesValue, BytesValue> open(SiteStateMachine stateMachine, boolean acknowledges) {
      var handler =
          new Inbound.Handler<BytesValue>() {
            @Override
            public void onMessage(BytesValue message) {}

            @Override
            public boolean acknowledgesMore(BytesValue message) {
              return acknowledges;
            }
          };
      return new Inbound<>(
          stateMachine,
          this,
          /* isStandby= */ false,
          BytesValue.getDefaultInstance(),
          _ -> false,
          (_, _) -> handler);
    }

    @Override
    public boolean isReady() {
      return false;
    }

    @Override
    public void sendHeaders(Metadata headers) {
      outcome.complete(Status.Code.OK);
    }

    @Override
    public void close(Status status, Metadata trailers) {
      outcome.complete(status.getCode());
      ending.complete(status.getCode());
    }

    @Override
    public void request(int messages) {}

    @Override
    public void sendMessage(BytesValue message) {}

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public MethodDescriptor<BytesValue, BytesValue> getMethodDescriptor() {
      throw new UnsupportedOperationException();
    }
  }
}
