package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.DrainedJob;
import custody.api.GetDrainRequest;
import custody.api.LeftJob;
import custody.api.MoveRequest;
import custody.api.Policy;
import custody.api.Request;
import custody.api.WorkerInfo;
import custody.core.Setting;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a drain says that it has moved, left and paused. */
class DrainAnswersTest extends Script {
  private static final String ONLY_US = "labels.region == 'us'";

  private void letNoneIn() {
    List.of(z2, z3)
        .forEach(zone -> zone.operator.setPolicy(Policy.newBuilder().setEnter("false")).await());
    seconds(2);
  }

  private void assertStaysPaused() {
    z2.operator.setPolicy(Policy.newBuilder()).await();
    seconds(10);
    assertThat(holds(z1)).isTrue();

    z1.operator.updateDrain("policy-1", DrainInfo.State.RUNNING).await();
    until(() -> holds(z2));
  }

  /** A cursor of 1 asks for the search of history that a drain of 0.2.0 gets. */
  @ParameterizedTest
  @CsvSource({"0, us, drain", "1, us, by hand", "1, eu, drain", "1, us, drain"})
  void aMoveWithTheDrainsIdIsNotAmongItsJobs(long cursor, String region, String reason) {
    List<String> jobs = createJobs(z1, "us", 3, 5000);
    z1.operator.drain(DrainPlan.newBuilder().setId("ticket").putLabels("region", "us"));
    awaitEnd(z1, "ticket");
    z1.operator.create("other", region).await();
    moveWithTicket("other", 1, "z2", reason);

    assertThat(movedByTicket(cursor)).containsExactlyInAnyOrderElementsOf(jobs);
  }

  @Test
  void norIsASecondMoveOfAJobThatWasSentBackThoughAllHaveChangedWorkers() {
    List<String> jobs = createJobs(z1, "us", 3, 5000);
    z1.operator.drain(ticket().setPerMinute(4)).await();
    seconds(3);
    String first = movedByTicket(1).getFirst();
    assertThat(z2.operator.move(first, "z1").outcome()).isEqualTo(DONE);
    worker(z1).leave();
    z1.addWorker();
    seconds(5);
    moveWithTicket(first, 4, "z2", "drain");
    awaitEnd(z1, "ticket");

    assertThat(movedByTicket(1)).containsExactlyInAnyOrderElementsOf(jobs);
  }

  @Test
  void norOneThatItsRuleSparesOrThatGoesElsewhere() {
    List<String> jobs = createJobs(z1, "us", 3, 5000);
    z1.operator.drain(ticket().clearLabels().setUnless("labels.region == 'eu'").setPerMinute(6));
    seconds(1);
    moveWithTicket(JOB, 1, "z2", "drain");
    moveWithTicket(jobs.getLast(), 1, "z3", "drain");
    awaitEnd(z1, "ticket");

    assertThat(movedByTicket(1)).containsExactlyInAnyOrderElementsOf(jobs.subList(0, 2));
  }

  @Test
  void aSearchCannotTellAMoveThatTheDrainWasAboutToMakeAndSaysSo() {
    List<String> jobs = createJobs(z1, "us", 3, 5000);
    z1.operator.drain(ticket().setPerMinute(6));
    seconds(1);
    moveWithTicket(jobs.getLast(), 1, "z2", "drain");
    awaitEnd(z1, "ticket");

    assertThat(movedByTicket(1)).containsExactlyInAnyOrderElementsOf(jobs);
    assertThat(listedForTicket(1)).allMatch(DrainedJob::getUncertain);
    assertThat(movedByTicket(0)).containsExactlyInAnyOrderElementsOf(jobs.subList(0, 2));
    assertThat(listedForTicket(0)).noneMatch(DrainedJob::getUncertain);
  }

  private static DrainPlan.Builder ticket() {
    return DrainPlan.newBuilder().setId("ticket").putLabels("region", "us").addTo("z2");
  }

  private void moveWithTicket(String job, long epoch, String to, String reason) {
    var move = MoveRequest.newBuilder().setJob(job).setEpoch(epoch).setTo(to).setReason(reason);
    assertThat(
            z1.operator.call(Request.newBuilder().setMove(move.setRequestId("ticket"))).outcome())
        .isEqualTo(DONE);
    seconds(2);
  }

  private List<String> movedByTicket(long cursor) {
    return listedForTicket(cursor).stream().map(DrainedJob::getJob).toList();
  }

  private List<DrainedJob> listedForTicket(long cursor) {
    var moved = GetDrainRequest.newBuilder().setId("ticket").setMovedFrom(cursor);
    return z1.operator
        .call(Request.newBuilder().setGetDrain(moved))
        .await()
        .getGetDrain()
        .getMovedJobsList();
  }

  @Test
  void anEvictionThatWaitsForADestinationCanBePaused() {
    letNoneIn();
    z1.operator.setPolicy(Policy.newBuilder().setStay(ONLY_US)).await();
    awaitEnd(z1, "policy-1");

    assertThat(
            z1.operator
                .updateDrain("policy-1", DrainInfo.State.PAUSED)
                .await()
                .getUpdateDrain()
                .getState())
        .isEqualTo(DrainInfo.State.PAUSED);
    assertStaysPaused();
  }

  @Test
  void anEvictionThatIsPausedAsItFinishesStaysPaused() {
    letNoneIn();
    network.setRoundTrip("z1", "z2", 200);
    z1.operator.setPolicy(Policy.newBuilder().setStay(ONLY_US)).await();
    z1.setQuorumDelay(1000);

    assertThat(z1.operator.updateDrain("policy-1", DrainInfo.State.PAUSED).await().hasUpdateDrain())
        .isTrue();
    z1.setQuorumDelay(2);
    assertStaysPaused();
  }

  @Test
  void aJobThatIsRetiredAfterItsRuleHasFailedIsNotNamedAsLeft() {
    var _ = createJobs(z1, "us", 5, 5000);
    String rule = "labels.region != 'us' && labels.hold == 'yes'";
    z1.operator
        .drain(DrainPlan.newBuilder().setId("night").setUnless(rule).setPerMinute(60))
        .await();
    seconds(1);

    z1.operator.retire(JOB).await();

    assertThat(awaitEnd(z1, "night").getLeftJobsList()).isEmpty();
  }

  @Test
  void aJobThatIsHeldUpByItsOwnMoveIsNamedForThat() {
    world.settings.put(Setting.DRAIN_PATIENCE_MS, 3000);
    network.cut("z1", "z3");
    seconds(5);
    z1.operator.move(JOB, "z3");
    seconds(1);

    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2"));

    assertThat(awaitEnd(z1, "night").getLeftJobsList())
        .extracting(LeftJob::getReason)
        .singleElement()
        .asString()
        .contains("another move");
  }

  @Test
  void aJobThatCameBackForLackOfRoomGoesAgainOnceThereIsSome() {
    Network.Tap envelopes = network.hold(Packet::isEnvelope);
    z1.operator.drain(DrainPlan.newBuilder().setId("night").addTo("z2"));
    awaitPacket(envelopes);
    z2.workers().forEach(SimulatedWorker::kill);
    z2.addWorker(1);
    until(() ->
        z2.operator.getZone().await().getGetZone().getWorkersList().stream()
            .map(WorkerInfo::getRoomBytes)
            .toList()
            .equals(List.of(1L)));
    Network.Tap verdicts = network.hold(Packet::isVerdict);
    envelopes.deliver();
    awaitPacket(verdicts);
    assertThat(lineage()).endsWith("z2 ABORT");
    z2.addWorker();
    seconds(1);

    verdicts.deliver();

    assertThat(awaitEnd(z1, "night").getLeftJobsList()).isEmpty();
  }

  @Test
  void aNewLeaderWaitsForTheFenceOfAJobThatHasLeftAndComeBack() {
    Network.Tap advances = network.hold(Packet::isAdvance);
    z1.operator.drain(DrainPlan.newBuilder().setId("night").putLabels("region", "eu").addTo("z2"));
    until(() -> holds(z2));
    z2.operator.move(JOB, "z1");
    until(() -> holds(z1));
    seconds(2);

    z1.replaceLeader();
    seconds(2);

    assertThat(z1.view().drains())
        .extracting(DrainInfo::getState)
        .containsExactly(DrainInfo.State.RUNNING);
    advances.remove();
    assertThat(awaitEnd(z1, "night").getDrain().getMoved()).isEqualTo(1);
  }
}
