package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.AbortCause;
import custody.api.DrainPlan;
import custody.api.PeerAnswer;
import custody.api.Policy;
import custody.api.RecordType;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An Abort's cause tells a drain when to try the job again. A zone of 0.4.1 gives no cause. */
final class AbortCausesTest extends Script {
  private final Network.Tap verdicts = network.record(Packet::isVerdict);

  /** Returns the envelope, which has yet to arrive. */
  private Network.Tap drainToZ2() {
    Network.Tap late = network.hold(Packet::isEnvelope);
    z1.operator.drain(DrainPlan.newBuilder().setId("all").addTo("z2")).await();
    awaitPacket(late);
    return late;
  }

  private Stream<AbortCause> causes() {
    return verdicts.packets().stream()
        .flatMap(packet -> ((PeerAnswer) packet.body()).getAbortCausesMap().values().stream());
  }

  private void abortMove(Network.Tap envelopes) {
    long returns = count(RecordType.RETURN);
    z1.operator.abort(JOB);
    until(() -> envelopes.packets().stream().anyMatch(Packet::isReclaim));
    envelopes.remove();
    envelopes.packets().stream().filter(Packet::isReclaim).forEach(it -> it.arrival().run());
    until(() -> count(RecordType.RETURN) > returns);
  }

  @Test
  void aJobThatIsReclaimedIsSentAgainEachTime() {
    Network.Tap late = drainToZ2();
    for (int round = 0; round < 3; round++) {
      abortMove(late);
      late = network.hold(packet -> packet.isEnvelope());
      long seals = round + 2L;
      until(() -> count(RecordType.SEAL) == seals);
    }
    late.deliver();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
    assertThat(causes()).containsOnly(AbortCause.ABORT_CAUSE_RECLAIMED);
  }

  @Test
  void withNoCauseItIsSentOnceMore() {
    z2.givesAbortCauses = false;

    abortMove(drainToZ2());

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobThatFoundNoWorkerGoesOnceOneIsBack(boolean givesCauses) {
    z2.givesAbortCauses = givesCauses;
    Network.Tap late = drainToZ2();
    worker(z2).kill();
    seconds(5);
    network.delay(packet -> packet.goes("z1", SINK), 3000);
    late.deliver();
    until(() -> count(RecordType.RETURN) == 1);
    z2.addWorker();

    assertThat(awaitEnd(z1, "all").getDrain().getMoved()).isOne();
    assertThat(causes().anyMatch(AbortCause.ABORT_CAUSE_NO_WORKER::equals)).isEqualTo(givesCauses);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aJobThatAPolicyRefusesIsNamedAndNotSentAgain(boolean givesCauses) {
    z2.givesAbortCauses = givesCauses;
    Network.Tap late = drainToZ2();
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    late.deliver();

    assertThat(awaitEnd(z1, "all").getLeftJobsList()).hasSize(1);
    assertThat(count(RecordType.SEAL)).isOne();
    assertThat(causes().anyMatch(AbortCause.ABORT_CAUSE_REFUSED::equals)).isEqualTo(givesCauses);
    assertPaysIn(z1);
  }
}
