package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.PeerCall;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * A copy sent to a site that is only slow makes it slower, until nothing is ever answered in time.
 */
class BusyPeersTest extends Script {
  private static final int COMMIT_MS = 8000;

  @Test
  void aSlowSinkIsSentEachAdvanceOnce() {
    Network.Tap advances = network.record(packet -> packet.goes("z1", SINK) && packet.isAdvance());
    world.sinks.getFirst().setQuorumDelay(COMMIT_MS);

    moveAndWait(z1, z2);

    assertThat(advances.packets()).hasSize(1);
    world.sinks.getFirst().setQuorumDelay(2);
  }

  @Test
  void aSlowReceiverIsSentEachEnvelopeOnce() {
    Network.Tap envelopes = network.record(Packet::isEnvelope);
    z2.setQuorumDelay(COMMIT_MS);

    moveAndWait(z1, z2);

    assertThat(envelopes.packets()).hasSize(1);
    z2.setQuorumDelay(2);
  }

  @Test
  void bigStatesThatQueueForTheReceiversLogAreSentOnce() {
    assertEachIsSentOnceToASlowReceiver(20, 256 << 10);
  }

  @Test
  void smallStatesThatQueueForTheReceiversLogAreSentOnce() {
    assertEachIsSentOnceToASlowReceiver(600, 8000);
  }

  @Test
  void aDarkLinkIsSentEachEnvelopeOnce() {
    Network.Tap envelopes = network.record(Packet::isEnvelope);
    network.cut("z1", "z2");
    Call move = z1.operator.move(JOB, "z2");

    seconds(60);
    assertThat(envelopes.packets()).hasSize(1);

    network.heal("z1", "z2");
    assertThat(move.outcome()).isEqualTo(DONE);
    assertThat(envelopes.packets()).hasSize(2);
  }

  /** The moves are spread out, so that each has an envelope of its own. */
  private void assertEachIsSentOnceToASlowReceiver(int count, int stateBytes) {
    List<String> jobs = IntStream.range(0, count).mapToObj(i -> "queued-" + i).toList();
    jobs.forEach(
        job -> z1.operator.create(job, "eu", 20_000, PayingJob.FOR_EVER, stateBytes).await());
    Network.Tap envelopes = network.record(Packet::isEnvelope);
    z2.setQuorumDelay(2000);

    var moves = new ArrayList<Call>();
    for (String job : jobs) {
      moves.add(z1.operator.move(job, "z2"));
      world.time.runFor(5);
    }

    assertThat(moves).extracting(Call::outcome).containsOnly(DONE);
    assertThat(envelopes.packets())
        .flatExtracting(packet -> ((PeerCall) packet.body()).getEnvelopes().getParcelsList())
        .hasSize(count);
    z2.setQuorumDelay(2);
  }
}
