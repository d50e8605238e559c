package custody.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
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
        before.open(stateMachine);
        assertThat(before.outcome.get(60, SECONDS)).isEqualTo(Status.Code.UNAVAILABLE);

        var backlog = new CompletableFuture<Void>();
        loop.execute(backlog::join);
        meanwhile.open(stateMachine);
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

  /** Its outcome is OK once it is accepted. */
  private static final class Call extends ServerCall<Empty, Empty> {
    final CompletableFuture<Status.Code> outcome = new CompletableFuture<>();

    void open(SiteStateMachine stateMachine) {
      var _ =
          new Inbound<>(
              stateMachine,
              this,
              /* isStandby= */ false,
              Empty.getDefaultInstance(),
              _ -> false,
              (_, _) -> _ -> {});
    }

    @Override
    public void sendHeaders(Metadata headers) {
      outcome.complete(Status.Code.OK);
    }

    @Override
    public void close(Status status, Metadata trailers) {
      outcome.complete(status.getCode());
    }

    @Override
    public void request(int messages) {}

    @Override
    public void sendMessage(Empty message) {}

    @Override
    public boolean isCancelled() {
      return false;
    }

    @Override
    public MethodDescriptor<Empty, Empty> getMethodDescriptor() {
      throw new UnsupportedOperationException();
    }
  }
}
