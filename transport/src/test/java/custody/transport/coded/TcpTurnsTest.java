package custody.transport.coded;

import static custody.transport.coded.Wan.MS;
import static custody.transport.coded.Wan.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import custody.transport.coded.Wan.End;
import custody.transport.coded.Wan.Wire;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The thread that writes to TCP's sockets may wait for a core. Times are simulated. */
class TcpTurnsTest {
  private static final List<Integer> TRIPS_MS = List.of(87, 10, 35, 340);

  private final Wan wan = new Wan(Long.getLong("seed", 1));
  private final Wire uplink = wan.new Wire().losing(0.01, 1);
  private final Crowd process = new Crowd();
  private long threadRunsAt;
  private long arrivedBytes;

  /** It asks for turns as a TcpRoute does whose sockets always have room. */
  private final class Route {
    private final End end;
    private final long tripUs;
    private long askedBytes;

    Route(int tripMs) {
      tripUs = tripMs * MS;
      end = wan.connect(process, uplink, new Crowd(), wan.new Wire(), tripUs);
      end.sendFor(20 * SECOND, 20, () -> 900);
    }

    void askForTurns() {
      var turns = TcpTurns.at(end.link.bytesPerSecond(wan.now));
      while (askedBytes < turns.aheadBytes()) {
        askedBytes += turns.bytes();
        end.link.afterTurn(
            turns.bytes(),
            () -> wan.after(Math.max(100, threadRunsAt - wan.now), () -> write(turns.bytes())));
      }
      end.flush();
    }

    private void write(int bytes) {
      uplink.carry(bytes * 104 / 100, tripUs / 2, () -> arrivedBytes += bytes);
      askedBytes -= bytes;
      askForTurns();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 39})
  void aThreadThatWaitsForACoreStillFillsMostOfTheUplink(int routeCount) {
    uplink.mbit = 1000;
    for (int i = 0; i < routeCount; i++) {
      wan.after(2 * SECOND, new Route(TRIPS_MS.get(i % TRIPS_MS.size()))::askForTurns);
    }
    waitForCore();
    wan.run(7 * SECOND);
    long before = arrivedBytes;
    var queuesUs = new ArrayList<Long>();
    for (int i = 0; i < 1000; i++) {
      wan.run(10 * MS);
      queuesUs.add(uplink.queuedUs());
    }

    assertThat((arrivedBytes - before) * 8e-7).as("Mbit/s").isGreaterThan(850);
    assertThat(queuesUs.stream().sorted().toList().get(900)).isLessThan(30 * MS);
  }

  @Test
  void aSlowLinkSavesUpNoMoreThanFourRecords() {
    assertThat(TcpTurns.at(1 << 20)).isEqualTo(new TcpTurns(16 << 10, 64 << 10));
  }

  /** It waits for up to 20 ms, and then runs for 3 on average. */
  private void waitForCore() {
    long waitUs = wan.random.nextLong(20 * MS);
    threadRunsAt = wan.now + waitUs;
    wan.after(waitUs + (long) (wan.random.nextExponential() * 3 * MS), this::waitForCore);
  }
}
