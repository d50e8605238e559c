package custody.transport.coded;

import static custody.transport.coded.Wan.MS;
import static custody.transport.coded.Wan.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import custody.transport.coded.Wan.End;
import custody.transport.coded.Wan.Flow;
import custody.transport.coded.Wan.Wire;
import java.util.ArrayList;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Backlogs as a zone's leader makes them: run by run, as verdicts open a window. */
class DrainsTest {
  private static final long TRIP = 340 * MS;
  private static final int RUN_BYTES = 256 << 10;

  private final Wan wan = new Wan(Long.getLong("seed", 1));
  private final Wire out = wan.new Wire();
  private final Wire back = wan.new Wire();
  private int runsLeft = 600;
  private long endedAt;

  @ParameterizedTest
  @CsvSource({
    "true,1,100",
    "true,4,100",
    "true,12,100",
    "true,39,100",
    "true,39,500",
    "false,4,100",
    "false,12,100",
    "false,39,100",
    "false,39,500"
  })
  void smallMessagesPassDrainsThatShareOneLink(boolean fanOut, int peers, int mbit) {
    out.loss = 0.01;
    back.loss = 0.01;
    out.mbit = mbit;
    var hub = new Crowd();
    long idealUs = 8L * runsLeft * RUN_BYTES / mbit;
    var smalls = new ArrayList<Flow>();
    for (int peer = 0; peer < peers; peer++) {
      End end =
          wan.connect(fanOut ? hub : new Crowd(), out, fanOut ? new Crowd() : hub, back, TRIP);
      smalls.add(end.sendFor(20 * SECOND, 200.0 / peers, () -> 1700));
      wan.after(
          5 * SECOND + 3 * MS * peer, new Drain(end, fanOut ? 3 * MS * peers : 25 * MS)::fill);
    }
    long startedAt = wan.now + 5 * SECOND;
    wan.run(120 * SECOND);
    double late = smalls.stream().mapToDouble(flow -> flow.over(170 + 140)).sum() / (15 * 200);

    assertThat(runsLeft).isZero();
    assertThat(endedAt - startedAt).isLessThan(2 * idealUs + 2 * SECOND);
    assertThat(late).isLessThan(0.01);
  }

  /** Its window aims at a round trip and 600 ms. */
  private final class Drain {
    private final End end;
    private final long sealUs;
    private double windowRuns = 4;
    private int runs;
    private boolean isSealing;

    Drain(End end, long sealUs) {
      this.end = end;
      this.sealUs = sealUs;
    }

    void fill() {
      if (!isSealing && runs < windowRuns && runsLeft > 0) {
        isSealing = true;
        runs++;
        runsLeft--;
        wan.after(sealUs, this::send);
      }
    }

    private void send() {
      long sentAt = wan.now;
      var run = new Flow();
      run.onArrival = () -> wan.after(TRIP / 2 + 30 * MS, () -> onDone(wan.now - sentAt));
      end.send(run, RUN_BYTES);
      isSealing = false;
      fill();
    }

    private void onDone(long tookUs) {
      double queuedUs = tookUs - TRIP;
      double growth =
          queuedUs <= 600 * MS ? Math.min(600 * MS / queuedUs, 4) : (TRIP + 600.0 * MS) / tookUs;
      windowRuns = Math.clamp(windowRuns + growth - 1, 1, 64);
      runs--;
      endedAt = wan.now;
      fill();
    }
  }
}
