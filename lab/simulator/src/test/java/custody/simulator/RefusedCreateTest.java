package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.Request;
import org.junit.jupiter.api.Test;

/** A refusal changes nothing, even when the zone had already reserved the id. */
class RefusedCreateTest extends Script {
  private final Network.Tap reservations = network.record(RefusedCreateTest::isReservation);

  @Test
  void theIdIsFreeForAnotherZone() {
    refuseAfterReserving();

    assertThat(z3.operator.create("new", "eu").await().getCreateJob().getCreated()).isTrue();
    awaitPayment("new");
  }

  @Test
  void theZoneItselfMayCreateItLater() {
    refuseAfterReserving();
    awaitEnd(z2, "empty");
    z2.operator.reopen().await();

    assertThat(z2.operator.create("new", "eu").await().getCreateJob().getCreated()).isTrue();
    assertThat(z3.operator.create("new", "eu").await().getCreateJob().getZone()).isEqualTo("z2");
  }

  @Test
  void aLateCopyOfTheReservationDoesNotTakeTheIdAgain() {
    refuseAfterReserving();
    reservations.packets().getFirst().arrival().run();
    seconds(1);

    assertThat(z3.operator.create("new", "eu").await().getCreateJob().getCreated()).isTrue();
  }

  @Test
  void aRivalThatAskedMeanwhileGetsTheId() {
    network.setRoundTrip("z2", SINK, 400);
    Call refused = z2.operator.create("new", "eu");
    awaitPacket(reservations);
    z2.operator.drain(DrainPlan.newBuilder().setId("empty")).await();
    world.time.runFor(250);

    assertThat(z3.operator.create("new", "eu").await().getCreateJob().getCreated()).isTrue();
    assertThat(refused.await().hasRefusal()).isTrue();
  }

  @Test
  void aDeposedLeadersReservationTakesNoIdThatItsSuccessorRefused() {
    Network.Tap late = network.hold(RefusedCreateTest::isReservation);
    Call create = z2.operator.create("new", "eu");
    awaitPacket(late);
    late.remove();
    z2.replaceLeader();
    z2.operator.drain(DrainPlan.newBuilder().setId("empty")).await();
    assertThat(create.await().getRefusal().getMessage()).contains("closed");

    late.deliver();
    seconds(1);

    assertThat(z3.operator.create("new", "eu").await().getCreateJob().getCreated()).isTrue();
  }

  @Test
  void norIfItRunsOnAndReachesALaterLeaderOfTheSink() {
    Network.Tap lost = network.hold(RefusedCreateTest::isReservation);
    Call create = z2.operator.create("new", "eu");
    awaitPacket(lost);
    lost.remove();
    ZoneTerm old = z2.depose();
    old.loop().pause();
    z2.elect();
    z2.operator.drain(DrainPlan.newBuilder().setId("empty")).await();
    assertThat(create.await().getRefusal().getMessage()).contains("closed");

    world.sinks.getFirst().replaceLeader();
    old.reconnect();
    old.loop().resume();
    seconds(3);

    assertThat(z3.operator.create("new", "eu").await().getCreateJob().getCreated()).isTrue();
  }

  private static boolean isReservation(Packet packet) {
    return packet.goes("z2", SINK)
        && packet.body() instanceof Request request
        && request.hasReserve();
  }

  private void refuseAfterReserving() {
    network.setRoundTrip("z2", SINK, 400);
    Call create = z2.operator.create("new", "eu");
    awaitPacket(reservations);
    z2.operator.drain(DrainPlan.newBuilder().setId("empty")).await();

    assertThat(create.await().getRefusal().getMessage()).contains("closed");
  }
}
