package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/**
 * A copy sent to a site that is only slow makes it slower, until nothing is ever answered in time.
 */
class BusyPeersTest extends Script {
  private static final int COMMIT_MS = 8000;

  @Test
  void aSlowSinkIsSentEachAdvanceOnce() {
    Network.Tap advances = network.record(packet -> packet.goes("z1", SINK) && packet.isAdvance());
    world.sink.setQuorumDelay(COMMIT_MS);

    moveAndWait(z1, z2);

    assertThat(advances.packets()).hasSize(1);
    world.sink.setQuorumDelay(2);
  }

  @Test
  void aSlowReceiverIsSentEachEnvelopeOnce() {
    Network.Tap envelopes = network.record(Packet::isEnvelope);
    z2.setQuorumDelay(COMMIT_MS);

    moveAndWait(z1, z2);

    assertThat(envelopes.packets()).hasSize(1);
    z2.setQuorumDelay(2);
  }
}
