package custody.simulator;

import static custody.api.MoveReply.Outcome.DESTINATION_CLOSED;
import static custody.api.MoveReply.Outcome.DISPUTED;
import static custody.api.MoveReply.Outcome.DONE;
import static custody.api.MoveReply.Outcome.RETURNED;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainPlan;
import custody.api.GetDrainReply;
import custody.api.LeftJob;
import custody.api.Policy;
import custody.api.RecordType;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The restores of {@link ContainmentTest} and {@link FalseSealsTest}, in a zone that is shown what
 * it has lost. It starts cold on old disks, or runs on from a snapshot of its machines.
 */
class NoticedRestoreTest extends Script {
  private static final String GONE = "gone";

  private static void restore(SimulatedZone zone, SimulatedSite.Backup backup, boolean isCold) {
    if (isCold) {
      zone.restore(backup);
    } else {
      zone.restoreRunning(backup);
    }
  }

  /** Returns a backup in which z1 holds a job that now pays in z2. */
  private SimulatedSite.Backup backUpAndMove(boolean isCreateConfirmed) {
    seconds(2);
    Network.Tap creates = network.hold(Packet::isAdvance);
    Call create = z1.operator.create(GONE, "us");
    awaitPacket(creates);
    SimulatedSite.Backup early = z1.backUp();
    creates.deliver();
    create.await();
    seconds(2);
    SimulatedSite.Backup backup = isCreateConfirmed ? z1.backUp() : early;
    assertThat(z1.operator.move(GONE, "z2").outcome()).isEqualTo(DONE);
    return backup;
  }

  private void assertOnlyTheTrueBranchPays() {
    seconds(5);
    awaitPayment(GONE);
    assertThat(requireNonNull(world.books.head(GONE)).getZone()).isEqualTo("z2");
    assertThat(worker(z3).epochOf(GONE)).isZero();
  }

  private void drainZ1() {
    z1.operator.drain(DrainPlan.newBuilder().setId("cure").putLabels("region", "us").addTo("z3"));
  }

  private void assertTheDrainOnlyNamesIt() {
    GetDrainReply end = awaitEnd(z1, "cure");
    assertThat(end.getDrain().getMoved()).isZero();
    assertThat(end.getLeftJobsList()).extracting(LeftJob::getJob).containsExactly(GONE);
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aJobThatHadLeftIsNeitherRunNorSealedAgain(boolean isCold, boolean isCreateConfirmed) {
    restore(z1, backUpAndMove(isCreateConfirmed), isCold);

    Call second = z1.operator.move(GONE, "z3");

    assertThat(second.await().getRefusal().getMessage()).contains("restored from a backup");
    assertOnlyTheTrueBranchPays();
    assertThat(count(RecordType.SEAL)).isOne();
    assertThat(worker(z1).epochOf(GONE)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void norDrained(boolean isCold, boolean isCreateConfirmed) {
    restore(z1, backUpAndMove(isCreateConfirmed), isCold);

    drainZ1();

    assertTheDrainOnlyNamesIt();
    assertOnlyTheTrueBranchPays();
    assertThat(count(RecordType.SEAL)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void norCalledRetired(boolean isCold, boolean isCreateConfirmed) {
    restore(z1, backUpAndMove(isCreateConfirmed), isCold);

    assertThat(z1.operator.retire(GONE).await().getRetireJob().getRetired()).isFalse();
    assertOnlyTheTrueBranchPays();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theTrueBranchIsNotSealedToThatZone(boolean isCold) {
    restore(z1, backUpAndMove(true), isCold);
    seconds(5);

    assertThat(z2.operator.move(GONE, "z1").outcome()).isEqualTo(DESTINATION_CLOSED);
    assertOnlyTheTrueBranchPays();
  }

  /** The sink judges the false Seal only once the zone knows of its restore. */
  @ParameterizedTest
  @CsvSource({"false,false", "false,true", "true,false", "true,true"})
  void aSealFromBeforeItNoticedIsNoMove(boolean isDrain, boolean isCreateConfirmed) {
    SimulatedSite.Backup backup = backUpAndMove(isCreateConfirmed);
    worker(z1).pause();
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.restoreUnnoticed(backup);
    if (isDrain) {
      drainZ1();
      noticeOnceAdmitted(advances);
      assertTheDrainOnlyNamesIt();
    } else {
      Call second = z1.operator.move(GONE, "z3");
      noticeOnceAdmitted(advances);
      assertThat(second.outcome()).isEqualTo(DISPUTED);
      assertThat(second.again().outcome()).isEqualTo(DISPUTED);
    }
    assertOnlyTheTrueBranchPays();
    assertThat(z3.view().disputes(GONE)).isTrue();
  }

  private void noticeOnceAdmitted(Network.Tap advances) {
    until(() -> z3.view().holds(GONE));
    z1.heal();
    until(() -> !z1.operator.getZone().await().getGetZone().getRestored().isEmpty());
    advances.deliver();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMoveIsDoneThoughItsReceiverHasForgottenTheAdmitThatTheSinkTook(boolean isCold) {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    Call move = z1.operator.move(JOB, "z2");
    until(() -> holds(z2));
    assertPaysIn(z2);
    z1.operator.abort(JOB).await();

    restore(z2, backup, isCold);
    verdicts.remove();

    within(10_000, move::isAnswered);
    assertThat(move.outcome()).isEqualTo(DONE);
    assertThat(move.again().outcome()).isEqualTo(DONE);
    assertThat(count(RecordType.RETURN)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJobReturnsThoughItsReceiverHasForgottenThePolicyThatRefusedIt(boolean isCold) {
    seconds(2);
    SimulatedSite.Backup backup = z2.backUp();
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    Call move = z1.operator.move(JOB, "z2");
    awaitPacket(envelopes);
    network.cutOneWay("z2", "z1");
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();
    envelopes.deliver();
    until(() -> requireNonNull(world.books.head(JOB)).getType() == RecordType.ABORT);

    restore(z2, backup, isCold);
    network.heal();
    until(() -> z2.view().hasLoggedRestore());
    z2.operator.recover();

    assertThat(move.outcome()).isEqualTo(RETURNED);
    assertPaysIn(z1);
  }
}
