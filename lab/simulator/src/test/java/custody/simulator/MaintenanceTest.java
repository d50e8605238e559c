package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainName;
import custody.api.DrainPlan;
import custody.api.GetZoneRequest;
import custody.api.LinkInfo;
import custody.api.Policy;
import custody.api.RecordType;
import custody.api.Reply;
import custody.api.Request;
import custody.api.UndoDrainRequest;
import custody.api.UpdateDrainRequest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A zone is emptied, and its operator then asks for its jobs back. */
class MaintenanceTest extends Script {
  private void drainZ1IntoZ2() {
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2"));
    assertThat(awaitEnd(z1, "night").getDrain().getLeft()).isZero();
    seconds(3);
  }

  private static UndoDrainRequest.Builder undo() {
    return UndoDrainRequest.newBuilder()
        .setId("morning")
        .setDrain(DrainName.newBuilder().setZone("z1").setId("night"));
  }

  private Reply askZ2(String operatorsZone, UndoDrainRequest.Builder undo) {
    var operator = new Caller(operatorsZone, Caller.Role.OPERATOR, "ada");
    return new Call(world, z2, operator, Request.newBuilder().setUndoDrain(undo).build()).await();
  }

  private LinkInfo z1AsZ3SeesIt() {
    var request = Request.newBuilder().setGetZone(GetZoneRequest.getDefaultInstance());
    return z3.operator.call(request).await().getGetZone().getLinks(0);
  }

  @Test
  void onlyTheJobsThatAreWhereTheDrainPutThemComeBack() {
    List<String> drained = createJobs(z1, "us", 20, 5000);
    var _ = createJobs(z2, "us", 5, 5000);
    moveAndWait(z1, z2);
    drainZ1IntoZ2();
    String wanderer = drained.getFirst();
    z2.operator.move(wanderer, "z3").await();
    z3.operator.move(wanderer, "z2").await();
    worker(z2).kill();
    z2.addWorker();
    seconds(10);
    assertThat(world.lineages.of(drained.getLast()).getLast().getType())
        .isEqualTo(RecordType.REASSIGN);

    z1.operator.reopen().await();
    assertThat(askZ2("z1", undo().setPerMinute(600)).getUndoDrain().getTotal()).isEqualTo(19);
    until(() -> z1.view().countHeld() > 3);
    z2.replaceLeader();

    assertThat(awaitEnd(z2, "morning").getDrain().getMoved()).isEqualTo(19);
    assertThat(drained.subList(1, 20)).allMatch(z1.view()::holds);
    assertThat(z1.view().countHeld()).isEqualTo(19);
  }

  @Test
  void soDoesAJobThatHasChangedWorkersManyTimes() {
    drainZ1IntoZ2();
    for (int reassigns = 1; reassigns <= 30; reassigns++) {
      worker(z2).kill();
      z2.addWorker();
      seconds(10);
      assertThat(count(RecordType.REASSIGN)).isEqualTo(reassigns);
    }
    z1.operator.reopen().await();

    var _ = askZ2("z1", undo());

    assertThat(awaitEnd(z2, "morning").getDrain().getMoved()).isOne();
  }

  @ParameterizedTest
  @EnumSource(names = {"PAUSED", "CANCELLED"})
  void anUndoThatIsStoppedSaysHowManyJobsMayYetMove(DrainInfo.State state) {
    var _ = createJobs(z1, "us", 20, 5000);
    drainZ1IntoZ2();
    z1.operator.reopen().await();
    seconds(1);
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    var _ = askZ2("z1", undo());
    until(() -> z1.view().countHeld() == 21);

    DrainInfo stopped = z2.operator.updateDrain("morning", state).await().getUpdateDrain();

    assertThat(stopped.getUnsettled()).isEqualTo(21);
    assertThat(z2.operator.getDrain("morning").await().getGetDrain().getDrain().getUnsettled())
        .isEqualTo(21);
    assertThat(z2.operator.getZone().await().getGetZone().getDrains(0).getUnsettled())
        .isEqualTo(21);
    verdicts.remove();
    seconds(10);
    DrainInfo end = z2.operator.getDrain("morning").await().getGetDrain().getDrain();
    assertThat(end.getUnsettled()).isZero();
    assertThat(end.getMoved()).isEqualTo(21);
    z2.operator.updateDrain("morning", DrainInfo.State.CANCELLED).await();
  }

  @Test
  void noOtherZonesOperatorMayAsk() {
    drainZ1IntoZ2();

    assertThat(askZ2("z3", undo()).getRefusal().getMessage()).contains("may not call undo_drain");
  }

  @Test
  void theHoldersPolicyStillDecides() {
    drainZ1IntoZ2();
    z1.operator.reopen().await();
    z2.operator.setPolicy(Policy.newBuilder().setLeave("false")).await();

    var _ = askZ2("z1", undo());

    assertThat(awaitEnd(z2, "morning").getLeftJobs(0).getJob()).isEqualTo(JOB);
    assertPaysIn(z2);
  }

  @Test
  void theAskerCanPaceAndCancelItButCannotEndTheHoldersPause() {
    var _ = createJobs(z1, "us", 20, 5000);
    drainZ1IntoZ2();
    z1.operator.reopen().await();
    var _ = askZ2("z1", undo().setPerMinute(1));
    var pause = UpdateDrainRequest.newBuilder().setId("morning").setState(DrainInfo.State.PAUSED);
    z2.operator.call(Request.newBuilder().setUpdateDrain(pause)).await();

    DrainInfo paced = askZ2("z1", undo().setId("again").setPerMinute(0)).getUndoDrain();

    assertThat(paced.getPlan().getId()).isEqualTo("morning");
    assertThat(paced.getPlan().getPerMinute()).isZero();
    assertThat(paced.getState()).isEqualTo(DrainInfo.State.PAUSED);
    assertThat(askZ2("z1", undo().setCancel(true)).getUndoDrain().getState())
        .isEqualTo(DrainInfo.State.CANCELLED);
  }

  /** The command leaves out a zone that has nothing to send, unless it hears of this. */
  @Test
  void aDryRunShowsAnUndoWhoseJobsAreAllOnTheirWay() {
    drainZ1IntoZ2();
    z1.operator.reopen().await();
    seconds(3);
    var _ = network.hold(Packet::isEnvelope);
    var _ = askZ2("z1", undo());
    until(() -> z2.view().isUnsettled(JOB));

    DrainInfo found = askZ2("z1", undo().setId("again").setDryRun(true)).getUndoDrain();

    assertThat(found.getState()).isEqualTo(DrainInfo.State.RUNNING);
  }

  /** A replica of 0.3.1 would take the plan for one that drains the whole zone. */
  @Test
  @StartsWithFormat(number = 4, sites = "z2")
  void aZoneThatIsNotFinalizedLogsNoSuchPlan() {
    drainZ1IntoZ2();
    var plan = DrainPlan.newBuilder().setId("own").setUndoes(undo().getDrain());

    assertThat(askZ2("z1", undo()).getRefusal().getMessage()).contains("custody finalize z2");
    assertThat(z2.operator.drain(plan).await().hasRefusal()).isTrue();
    assertThat(z2.view().drains()).isEmpty();
  }

  @Test
  void peersRememberThatAZoneWasEmptiedUntilItReopens() {
    assertThat(z1AsZ3SeesIt().getEmptied()).isFalse();
    drainZ1IntoZ2();
    network.cut("z1", "z3");
    z3.replaceLeader();
    assertThat(z1AsZ3SeesIt().getEmptied()).isTrue();

    network.heal();
    z1.operator.reopen().await();
    seconds(3);
    assertThat(z1AsZ3SeesIt().getEmptied()).isFalse();
  }

  @Test
  void aClosedZoneThatKeptAJobIsNotEmptied() {
    z1.operator.setPolicy(Policy.newBuilder().setLeave("false")).await();
    z1.operator.drain(DrainPlan.newBuilder().setId("night"));
    var _ = awaitEnd(z1, "night");
    seconds(3);

    assertThat(z1AsZ3SeesIt().getClosed()).isTrue();
    assertThat(z1AsZ3SeesIt().getEmptied()).isFalse();
  }
}
