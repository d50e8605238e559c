package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Replies;
import custody.api.Requests;
import custody.api.SessionGrpc;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderSearchTest {
  private final EventLoop loop = Network.LOOPS.next();
  private final BlockingQueue<String> dialled = new LinkedBlockingQueue<>();

  @Test
  void newsOfTheLeaderDoesNotWaitForADialThatACutSwallowed(@TempDir Path home) throws Exception {
    try (var zone = new Fixture(home)) {
      Dialer dialer = zone.dialer("z02/worker", Route.DIRECT);
      var search =
          new LeaderSearch<>(
              () -> zone.addresses, to -> neverReaching(dialer, to), _ -> false, _ -> false);
      long now = System.nanoTime();
      loop.execute(() -> search.follow(zone.leader, now));
      assertThat(Fixture.next(dialled)).isEqualTo(zone.leader);

      loop.execute(() -> search.follow(zone.leader, now + MILLISECONDS.toNanos(400)));

      assertThat(Fixture.next(dialled)).isEqualTo(zone.leader);
      loop.execute(search::end);
    }
  }

  @Test
  void norForUdpToFailAtEachReplicaInTurn(@TempDir Path home) throws Exception {
    try (var zone = new Fixture(home)) {
      Dialer dialer = zone.dialer("z02/worker", Route.DIRECT);
      var search =
          new LeaderSearch<>(
              () -> zone.addresses, to -> neverReaching(dialer, to), _ -> false, _ -> true);
      loop.execute(() -> {
        search.setFallback(true);
        search.follow(zone.addresses.getFirst(), System.nanoTime());
        search.setFallback(false);
        search.follow(zone.leader, System.nanoTime());
      });

      assertThat(Fixture.next(dialled)).isEqualTo(zone.leader);
      loop.execute(search::end);
    }
  }

  private Attempt<Requests, Replies> neverReaching(Dialer dialer, String address) {
    return new Attempt<>(
        "z01",
        address,
        _ -> {
          dialled.add(address);
          return new Connection.Grpc(dialer.dial("z01", address));
        },
        SessionGrpc.getOpenMethod(),
        loop,
        new Attempt.Events<>() {
          @Override
          public void onHeard(Attempt<Requests, Replies> attempt, Replies message) {}

          @Override
          public void onEnded(
              Attempt<Requests, Replies> attempt, Status status, @Nullable String leader) {}
        });
  }
}
