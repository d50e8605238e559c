package custody.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.replication.Replica;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderTermTest {
  @TempDir Path home;

  @Test
  void aSlowQueryDoesNotHoldUpTheWorkOfMoves() throws Exception {
    var worked = new CompletableFuture<Boolean>();
    var endOfQuery = new CompletableFuture<Void>();
    try (var loop = new Loop(worked::completeExceptionally)) {
      SiteStateMachine stateMachine = OnlyMember.of(home, loop, loop);
      try (Replica replica = stateMachine.replica()) {
        stateMachine.addStandby(() -> {
          LeaderTerm leaderTerm = requireNonNull(stateMachine.leaderTerm());
          leaderTerm.readAside(() -> {
            endOfQuery.join();
            return () -> {};
          });
          leaderTerm.aside(() -> () -> worked.complete(true));
        });
        replica.start();
        replica.vouch();

        assertThat(worked.get(60, SECONDS)).isTrue();
      } finally {
        endOfQuery.complete(null);
      }
    }
  }
}
