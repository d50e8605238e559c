package custody.transport.quic;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.SessionGrpc;
import io.netty.buffer.ByteBufAllocator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class QuicPeerTest {
  @Test
  @SuppressWarnings("NullAway") // Its address is never found, so it needs no TLS.
  void aDeadReplicaTakesOneTurnForItsDialAndNoneForItsRepeats() throws Exception {
    var turns = new CopyOnWriteArrayList<Boolean>();
    try (var dialer = new QuicDialer(ByteBufAllocator.DEFAULT, List.of(), new Methods(), _ -> {})) {
      var peer =
          new QuicPeer(
              dialer,
              new Patience(),
              turn -> turns.add(turn.getAsBoolean()),
              CompletableFuture::new,
              () -> null);
      var call = new MadeCall<>(peer, SessionGrpc.getOpenMethod(), Runnable::run);

      Udp.LOOP.submit(() -> peer.open(call)).sync();
      // The peer's timer runs on the same thread, and is due sooner.
      for (int repeat = 0; repeat < 3; repeat++) {
        Udp.LOOP.schedule(() -> {}, 300, MILLISECONDS).sync();
      }
      Udp.LOOP.submit(() -> peer.forget(call)).sync();
    }

    assertThat(turns).containsExactly(true);
  }
}
