package custody.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Replies;
import custody.api.Requests;
import custody.api.SessionGrpc;
import custody.transport.quic.Patience;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A process that is starved of CPU does not answer its own lateness with more work. */
class StarvedLinksTest {
  private static final long STEP = MILLISECONDS.toNanos(50);
  private static final List<String> FOLLOWERS = List.of("replica-2:7000", "replica-3:7000");

  private final Patience patience = new Patience();
  private final Heartbeats heartbeats =
      new Heartbeats(new LeaderStream.Timing(Duration.ZERO, Duration.ofMillis(700)), patience);
  private final List<String> dialled = new ArrayList<>();
  private final HeldCalls<Requests, Replies> standbys = new HeldCalls<>(patience, this::dial);
  private double slowdown = 1;
  private long now = System.nanoTime();

  StarvedLinksTest() {
    patience.follow(() -> slowdown);
    heartbeats.restart(now);
  }

  @Test
  void lateAnswersCostItNoHandshake() {
    slowdown = 20;

    for (int call = 0; call < 40; call++) {
      askAndWait(1500);
      heartbeats.heard(now);
    }

    assertThat(dialled).as("the handshakes of a starved process").isEmpty();
  }

  @Test
  void itStillLooksForALeaderThatHasDied() {
    slowdown = 20;

    askAndWait(2000);

    assertThat(dialled).isEqualTo(FOLLOWERS);
  }

  @Test
  void aBurstDelaysNoSearch() {
    slowdown = 4;

    askAndWait(750);

    assertThat(dialled).isEqualTo(FOLLOWERS);
  }

  @Test
  void itPreparesForTheNextElectionOnceItHasCpuAgain() {
    slowdown = 20;
    pass(10_000);
    slowdown = 1;

    pass(7000);

    assertThat(dialled).containsExactlyInAnyOrderElementsOf(FOLLOWERS);
  }

  @Test
  void noShortageMakesADialOutlastPromiseFour() {
    slowdown = 1000;

    assertThat(patience.stretch(SECONDS.toNanos(10))).isLessThan(SECONDS.toNanos(30));
  }

  private void askAndWait(long millis) {
    var _ = heartbeats.sent(now);
    pass(millis);
  }

  /** Ticks the standbys as their stream does. */
  private void pass(long millis) {
    for (long end = now + MILLISECONDS.toNanos(millis); now - end < 0; now += STEP) {
      var _ = standbys.tick(FOLLOWERS, heartbeats.nanosUntilOverdue(now) <= 0, now);
    }
  }

  @SuppressWarnings("NullAway") // It is never started.
  private Attempt<Requests, Replies> dial(String address) {
    dialled.add(address);
    return new Attempt<>("z01", address, null, SessionGrpc.getOpenMethod(), null, null);
  }
}
