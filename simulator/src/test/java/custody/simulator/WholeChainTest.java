package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Bundle;
import custody.api.Envelopes;
import custody.api.Parcel;
import custody.api.PeerCall;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The whole chain travels, and a zone that is new to the job checks all of it. */
class WholeChainTest extends Script {
  private Envelopes hopTwentyTimesAndSealToZ3() {
    for (int trip = 0; trip < 10; trip++) {
      moveAndWait(z1, z2);
      moveAndWait(z2, z1);
    }
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.move(JOB, "z3");
    awaitPacket(envelopes);
    return ((PeerCall) envelopes.packets().getFirst().body()).getEnvelopes();
  }

  private void offer(Envelopes sent, UnaryOperator<Parcel.Builder> change) {
    var changed = sent.toBuilder().setParcels(0, change.apply(sent.getParcels(0).toBuilder()));
    z3.hearCall("z1", PeerCall.newBuilder().setEnvelopes(changed).build());
    seconds(1);
  }

  @Test
  void everyRecordTravelsInAFewBundles() {
    Envelopes sent = hopTwentyTimesAndSealToZ3();
    var chain = sent.getParcels(0).getChainList();
    assertThat(chain.stream().mapToInt(Bundle::getRecordsCount).sum()).isEqualTo(41);
    assertThat(chain).hasSizeLessThan(12);

    offer(sent, parcel -> parcel);

    assertThat(holds(z3)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void anAlteredOldBundleIsRefused(Tampering tampering) {
    offer(hopTwentyTimesAndSealToZ3(), it -> it.setChain(0, tampering.of(it.getChain(0))));

    assertThat(lineage()).contains("z3 ABORT");
  }

  @Test
  void aMissingBundleIsRefused() {
    offer(hopTwentyTimesAndSealToZ3(), parcel -> parcel.removeChain(0));

    assertThat(lineage()).contains("z3 ABORT");
  }
}
