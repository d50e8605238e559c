package custody.transport.coded;

import static custody.transport.coded.Wan.MS;
import static custody.transport.coded.Wan.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import custody.transport.coded.Wan.End;
import custody.transport.coded.Wan.Flow;
import custody.transport.coded.Wan.Wire;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are simulated. */
class BackgroundTest {
  private final Wan wan = new Wan(Long.getLong("seed", 1));
  private final Wire uplink = wan.new Wire();
  private final Crowd process = new Crowd();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void theBackgroundWaitsForABacklogAndThenUsesTheLink(boolean onTheSameLink) {
    uplink.mbit = 100;
    End first = connect();
    End second = onTheSameLink ? first : connect();
    var copies = new Flow();
    copies.inBackground = true;
    second.sendBacklog(copies, 50 << 20);
    wan.run(SECOND);
    long copiedBefore = copies.bytes;

    Flow backlog = first.sendBacklog(new Flow(), 50 << 20);
    while (backlog.bytes < 48 << 20) {
      wan.run(10 * MS);
    }

    assertThat(copiedBefore).isGreaterThan(4 << 20);
    assertThat(copies.bytes - copiedBefore).isLessThan(3 << 20);
    wan.run(7 * SECOND);
    assertThat(copies.tookUs).hasSize(copies.sent);
  }

  private End connect() {
    return wan.connect(process, uplink, new Crowd(), wan.new Wire(), 80 * MS);
  }
}
