package custody.transport.coded;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.carrier.Datagram;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SilenceTest {
  private static final long SECOND_US = 1_000_000;

  private final List<Datagram> sent = new ArrayList<>();
  private final CodedLink link = new CodedLink(new Crowd(), sent::add, () -> {});

  @Test
  void anEndThatWaitsSendsNothingIntoASilenceUntilItsPeerProbes() {
    link.waitForPeer();
    link.send(new byte[100], 0);
    flushBetween(0, 2 * SECOND_US);
    sent.clear();
    flushBetween(2 * SECOND_US, 60 * SECOND_US);
    assertThat(sent).isEmpty();

    link.receive(Datagram.newBuilder().setSequence(1).setPieces(0).build(), 60 * SECOND_US);
    link.flush(60 * SECOND_US);
    assertThat(sent).anyMatch(datagram -> datagram.getPieces() == 1);
  }

  private void flushBetween(long from, long to) {
    for (long now = from; now < to; now += 10_000) {
      link.flush(now);
    }
  }
}
