package custody.transport;

import static custody.transport.Fixture.next;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Replies;
import custody.api.Requests;
import custody.api.SessionGrpc;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The order of a new leader's dials, when it searches for several zones' leaders at once. */
class DialOrderTest {
  private static final String LAST = "last";

  private final EventLoop loop = Network.LOOPS.next();
  private final BlockingQueue<String> dials = new LinkedBlockingQueue<>();
  private final List<LeaderSearch<Requests, Replies>> searches = new ArrayList<>();
  private Fixture zone;
  private Dialer dialer;

  @BeforeEach
  void makeKeys(@TempDir Path home) throws Exception {
    zone = new Fixture(home);
    dialer = zone.dialer("z02/replica-1", Route.DIRECT);
  }

  @AfterEach
  void stop() throws Exception {
    loop.submit(() -> searches.forEach(LeaderSearch::end)).get();
    zone.close();
  }

  @Test
  void hurriedSearchesDialFirstInTheOrderAskedAndOnlyOnce() throws Exception {
    List<String> order =
        dialsAfter(() -> {
          var _ = begin("idle");
          var second = begin("second");
          var first = begin("first");
          first.hurry();
          second.hurry();
        });

    assertThat(String.join(" ", order))
        .isEqualTo("first1 first2 first3 second1 second2 second3 idle1 idle2 idle3");
  }

  @Test
  void aLeaderThatShowsItselfSparesTheDialsToItsFollowers() throws Exception {
    assertThat(dialsAfter(() -> begin("zone").narrowTo(zone.addresses.get(1), 0)))
        .containsExactly("zone2");
  }

  private List<String> dialsAfter(Runnable action) throws InterruptedException {
    loop.execute(() -> {
      // The pacer rests after a dial, so all that the action begins must wait in line.
      Pacer.of(loop).add(() -> true);
      action.run();
      Pacer.of(loop).add(() -> dials.add(LAST));
    });
    var order = new ArrayList<String>();
    for (String dial = next(dials); !dial.equals(LAST); dial = next(dials)) {
      order.add(dial);
    }
    return order;
  }

  private LeaderSearch<Requests, Replies> begin(String name) {
    var search =
        new LeaderSearch<>(
            () -> zone.addresses, address -> attempt(name, address), _ -> false, _ -> false);
    searches.add(search);
    search.begin(0);
    return search;
  }

  private Attempt<Requests, Replies> attempt(String name, String address) {
    return new Attempt<>(
        "z01",
        address,
        onReached -> {
          dials.add(name + (zone.addresses.indexOf(address) + 1));
          return new Connection.Grpc(dialer.dial("z01", address, loop, onReached));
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
