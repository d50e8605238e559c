package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.RETURNED;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Bundle;
import custody.api.PeerCall;
import custody.api.Request;
import custody.core.Setting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  @Test
  void noReclaimIsSentBehindAnEnvelopeThatMayStillArrive() {
    Network.Tap envelopes = network.record(Packet::isEnvelope);
    network.cut("z1", "z2");
    Call move = z1.operator.move(JOB, "z2");

    world.time.runFor(Setting.RECLAIM_AFTER_MS.in(Map.of()) + 5000);
    assertThat(envelopes.packets()).hasSize(1);

    network.heal();
    assertThat(move.outcome()).isEqualTo(RETURNED);
  }

  /** A new leader resumes each transfer, and finds at once that it is overdue. */
  @Test
  void aBacklogThatIsReclaimedWhileItWaitsIsSentOnce() {
    List<String> jobs = createJobs(z1, "eu", 1200, 600_000);
    network.cut("z1", "z2");
    jobs.forEach(job -> z1.operator.move(job, "z2"));
    world.time.runFor(Setting.RECLAIM_AFTER_MS.in(Map.of()) + 5000);
    Network.Tap envelopes = network.record(Packet::isEnvelope);

    z1.replaceLeader();

    seconds(5);
    assertThat(parcels(envelopes)).isEqualTo(jobs.size());
  }

  /** The carrier lets a fence overtake what has waited long, so calls seem lost that are not. */
  @Test
  void advancesThatFencesOvertakeAreAnsweredInTheEnd() {
    List<String> jobs = createJobs(z1, "eu", 200, 600_000);
    Network.Tap sent = network.record(packet -> packet.goes("z1", SINK) && packet.isAdvance());
    network.delay(Packet::isAdvance, 2500);

    var moves = new ArrayList<Call>();
    for (String job : jobs) {
      moves.add(z1.operator.move(job, "z2"));
      world.time.runFor(50);
    }

    within(10_000, () -> moves.stream().allMatch(Call::isAnswered));
    assertThat(moves).extracting(Call::outcome).containsOnly(DONE);
    assertThat(sent.packets().stream().mapToInt(BusyPeersTest::records).sum())
        .isLessThan(2 * jobs.size());
  }

  @Test
  void noJobIsStoppedWhileTheSinkIsBehindWithEarlierOnes() {
    String other = createJobs(z1, "eu", 1, 600_000).getFirst();
    world.sinks.getFirst().setQuorumDelay(COMMIT_MS);
    z1.operator.move(other, "z2");
    seconds(5);
    Call move = z1.operator.move(JOB, "z2");
    seconds(1);

    assertThat(holds(z1)).isTrue();
    world.sinks.getFirst().setQuorumDelay(2);
    assertThat(move.outcome()).isEqualTo(DONE);
  }

  private static int records(Packet advance) {
    return ((Request) advance.body())
        .getAdvance().getBundlesList().stream().mapToInt(Bundle::getRecordsCount).sum();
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
    assertThat(parcels(envelopes)).isEqualTo(count);
    z2.setQuorumDelay(2);
  }

  private static int parcels(Network.Tap envelopes) {
    return envelopes.packets().stream()
        .mapToInt(packet -> ((PeerCall) packet.body()).getEnvelopes().getParcelsCount())
        .sum();
  }
}
