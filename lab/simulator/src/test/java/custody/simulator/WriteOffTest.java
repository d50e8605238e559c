package custody.simulator;

import static custody.api.MoveReply.Outcome.DESTINATION_CLOSED;
import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.GAVE_UP;
import static custody.api.MoveReply.Outcome.STRANDED;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainPlan;
import custody.api.JobInfo;
import custody.api.LeftJob;
import custody.api.LinkInfo;
import custody.api.Policy;
import custody.api.Request;
import custody.api.SetSiteRequest;
import custody.api.ZoneInfo;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The sink's operator writes off z2, and no zone's operator has heard. */
class WriteOffTest extends Script {
  /** A stranded job never settles. */
  @AfterEach
  @Override
  void settle() {
    world.sites().forEach(SimulatedSite::checkReplay);
  }

  private void loseZ2() {
    List.of("z1", "z3", SINK).forEach(site -> network.cut("z2", site));
    seconds(5);
    var site = z2.keys.site().toBuilder().setWrittenOff(true).setVersion(Long.MAX_VALUE);
    var request = Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(site));
    var operator = new Caller(SINK, Caller.Role.OPERATOR, "ada");
    assertThat(
            new Call(world, world.sinks.getFirst(), operator, request.build()).await().hasSetSite())
        .isTrue();
    seconds(3);
  }

  private static JobInfo.Status status(SimulatedZone zone) {
    return zone.operator.getJob(JOB).await().getGetJob().getStatus();
  }

  private static long statesIn(SimulatedZone zone) {
    return PayingJob.countStatesIn(zone.store());
  }

  private void assertAwaitsNothing(SimulatedZone zone) {
    Network.Tap advances =
        network.record(packet -> packet.goes(zone.name, SINK) && packet.isAdvance());
    zone.replaceLeader();
    seconds(10);
    ZoneInfo info = zone.operator.getZone().await().getGetZone();
    assertThat(List.of(info.getUnsettled(), info.getUnconfirmed(), info.getHeld()))
        .containsOnly(0L);
    assertThat(info.getLinksList())
        .filteredOn(LinkInfo::getWrittenOff)
        .extracting(LinkInfo::getZone)
        .containsExactly("z2");
    assertThat(advances.packets()).isEmpty();
  }

  @Test
  void nothingIsSealedToAWrittenOffZoneThatComesBack() {
    int jobs = createJobs(z1, "us", 19, 1000).size() + 1;
    loseZ2();
    network.heal();
    z1.replaceLeader();

    assertThat(z1.operator.move(JOB, "z2").outcome()).isEqualTo(DESTINATION_CLOSED);
    z1.operator.drain(DrainPlan.newBuilder().setId("night"));

    assertThat(awaitEnd(z1, "night").getDrain().getMoved()).isEqualTo(jobs);
    assertThat(z3.view().countHeld()).isEqualTo(jobs);
    assertPaysIn(z3);
  }

  @Test
  void norByAZoneThatHasBeenCutFromTheSinkSinceBeforeTheWriteOff() {
    network.cut("z1", SINK);
    loseZ2();
    network.heal("z1", "z2");
    network.heal("z2", SINK);

    assertThat(z1.operator.move(JOB, 1, "z2", 10_000).outcome()).isEqualTo(GAVE_UP);

    assertThat(lineage()).isEqualTo("z1 CREATE");
    moveAndWait(z1, z3);
  }

  @Test
  void aDrainDoesNotWaitForAWrittenOffZone() {
    z3.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    loseZ2();
    z1.operator.drain(DrainPlan.newBuilder().setId("night"));

    assertThat(awaitEnd(z1, "night").getLeftJobsList())
        .extracting(LeftJob::getReason)
        .singleElement()
        .asString()
        .contains("z2 is written off");
  }

  @Test
  void aTransferToItClosesAsStrandedAndItsStateIsKeptUntilTheJobIsRetired() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);

    loseZ2();

    assertThat(move.outcome()).isEqualTo(STRANDED);
    assertAwaitsNothing(z1);
    assertThat(move.again().outcome()).isEqualTo(STRANDED);
    assertThat(status(z1)).isEqualTo(JobInfo.Status.STRANDED);
    assertThat(z1.operator.getZone().await().getGetZone().getStranded()).isOne();
    assertThat(statesIn(z1)).isOne();

    assertThat(z1.operator.retire(JOB).await().getRetireJob().getRetired()).isTrue();
    assertThat(statesIn(z1)).isZero();
    assertThat(z1.operator.getZone().await().getGetZone().getStranded()).isZero();
  }

  @Test
  void aTransferWhoseJobWentOnFromThereIsDoneThoughItsVerdictNeverComes() {
    var _ = network.hold(packet -> packet.goes("z2", "z1") && packet.isVerdict());
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    moveAndWait(z2, z3);

    loseZ2();

    assertThat(move.outcome()).isEqualTo(DONE);
    assertAwaitsNothing(z1);
    assertThat(status(z1)).isEqualTo(JobInfo.Status.DEPARTED);
    assertThat(statesIn(z1)).isZero();
    assertPaysIn(z3);
  }

  @Test
  void aJobThatWasOnItsWayFromItIsStrandedWhereItArrived() {
    moveAndWait(z1, z2);
    Network.Tap advances = network.hold(Packet::isAdvance);
    z2.operator.move(JOB, "z3");
    until(() -> holds(z3));

    loseZ2();
    advances.remove();

    until(() -> !holds(z3));
    assertAwaitsNothing(z3);
    assertThat(status(z3)).isEqualTo(JobInfo.Status.STRANDED);
    assertThat(statesIn(z3)).isOne();
    assertPaysNothingFor(5);
  }
}
