package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.Limits;
import custody.api.PeerAnswer;
import custody.api.Pong;
import custody.api.Refusal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** States at the size limit. */
class BigStateTest extends Script {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDrainOfMoreBigStatesThanFitInFlightEndsThroughALostLeaderAndLostEnvelopes(
      boolean sendsAhead) {
    if (!sendsAhead) {
      stopJobsFirstIn(z2);
    }
    for (int i = 0; i < 10; i++) {
      assertThat(
              z2.operator
                  .create("big-" + i, "eu", 20_000, PayingJob.FOR_EVER, Limits.STATE_BYTES)
                  .await()
                  .getCreateJob()
                  .getCreated())
          .isTrue();
    }
    Network.Tap lost = network.hold(Packet::isEnvelope);
    z2.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z3"));
    awaitPacket(lost);
    seconds(1);
    z2.replaceLeader();
    seconds(1);
    lost.remove();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isEqualTo(10);
    assertThat(lost.packets())
        .allMatch(packet -> packet.body().getSerializedSize() < Limits.MESSAGE_BYTES);
  }

  @Test
  void aBigStateEntersTheLogInPiecesAndMovesWhicheverLeaderIsLostMeanwhile() {
    z2.operator.create("big", "eu", 20_000, PayingJob.FOR_EVER, Limits.STATE_BYTES).await();
    z2.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z3"));
    for (int lost = 0; lost < 3; lost++) {
      until(() -> hasPieces(z3));
      z3.replaceLeader();
    }

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isEqualTo(1);
    assertThat(hasPieces(z3)).isFalse();
  }

  @Test
  void theNextLeaderErasesPiecesThatWereAbandoned() {
    z2.operator.create("big", "eu", 20_000, PayingJob.FOR_EVER, Limits.STATE_BYTES).await();
    z2.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z3"));
    until(() -> hasPieces(z3));
    Network.Tap lost = network.hold(Packet::isEnvelope);
    z3.replaceLeader();
    assertThat(hasPieces(z3)).isTrue();

    seconds(1);
    assertThat(hasPieces(z3)).isFalse();
    assertThat(z3.view().holds("big")).isFalse();
    lost.remove();
  }

  @Test
  void aRepeatedEnvelopeGetsItsVerdictWithoutLoggingItsStateAgain() {
    int bytes = 100_000;
    z2.operator.create("big", "eu", 20_000, PayingJob.FOR_EVER, bytes).await();
    Network.Tap lost = network.hold(Packet::isVerdict);
    z2.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z3"));
    until(() -> lost.packets().size() >= 3);
    lost.remove();

    assertThat(awaitEnd(z2, "night").getDrain().getMoved()).isEqualTo(1);
    assertThat(z3.loggedBytes()).isBetween((long) bytes, 2L * bytes);
  }

  private static boolean hasPieces(SimulatedZone zone) {
    return zone.store().rows().values().stream().anyMatch(row -> row.size() / 1024 == 128);
  }

  @Test
  void neitherARequestNorAPeersAnswerThatIsTooBigForTheLogIsProposed() {
    String huge = "x".repeat(Limits.MESSAGE_BYTES - 100);
    assertThat(
            z1.operator
                .drain(DrainPlan.newBuilder().setId("night").addTo(huge))
                .await()
                .getRefusal()
                .getMessage())
        .contains("at most " + Limits.REQUEST_BYTES);

    long version = z2.view().advert().getVersion() + 1;
    var advert = z2.view().advert().toBuilder().setVersion(version);
    advert.getPolicyBuilder().setEnter(huge);
    z1.hearAnswer(
        "z2", PeerAnswer.newBuilder().setPong(Pong.newBuilder().setAdvert(advert)).build());
    seconds(1);
    assertThat(z1.view().advertOf("z2").getVersion()).isLessThan(version);
  }

  @Test
  void aStateOverTheLimitIsRefusedAndReservesNothing() {
    Refusal refusal =
        z1.operator
            .create("big", "eu", 1000, PayingJob.FOR_EVER, Limits.STATE_BYTES + 1)
            .await()
            .getRefusal();

    assertThat(refusal.getMessage()).contains("at most " + Limits.STATE_BYTES);
    assertThat(z2.operator.create("big", "eu").await().getCreateJob().getCreated()).isTrue();
  }
}
