package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Replies;
import custody.api.Requests;
import custody.api.SessionGrpc;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The stream was over QUIC, and its leader, a, has fallen silent. */
class GrpcFallbackTest {
  private final Set<String> reachedByUdp = new HashSet<>(Set.of("b", "c"));
  private final List<String> dialled = new ArrayList<>();
  private final LeaderSearch<Requests, Replies> search =
      new LeaderSearch<>(
          () -> List.of("a", "b", "c"), this::dial, _ -> false, reachedByUdp::contains);
  private long now;

  @BeforeEach
  void begin() {
    search.setFallback(true);
    search.expect("a");
    search.begin(now);
  }

  @Test
  void itIsNotDialledOverGrpcWhileItsSiblingsMayElectAnother() {
    run(9000);
    assertThat(dialled).isEmpty();

    run(2000);
    assertThat(dialled).containsExactly("a");
  }

  @Test
  void itIsAtOnceIfOneOfThemSaysThatItLeads() {
    search.follow("a", now);

    assertThat(dialled).containsExactly("a");
  }

  @Test
  void allAreOnceUdpReachesNone() {
    reachedByUdp.clear();
    run(2000);

    assertThat(dialled).containsExactlyInAnyOrder("a", "b", "c");
  }

  private void run(int ms) {
    for (int passed = 0; passed < ms; passed += 50) {
      now += MILLISECONDS.toNanos(50);
      var _ = search.tick(now);
    }
  }

  @SuppressWarnings("NullAway") // It never connects, so nothing happens to it.
  private Attempt<Requests, Replies> dial(String address) {
    dialled.add(address);
    return new Attempt<>(
        "z01",
        address,
        _ -> null,
        SessionGrpc.getOpenMethod(),
        new EmbeddedChannel().eventLoop(),
        null);
  }
}
