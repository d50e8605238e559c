package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Caller;
import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.MoveRequest;
import custody.api.Policy;
import custody.api.Reply;
import custody.api.Request;
import custody.api.SetSiteRequest;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** z1 begins without knowing z3. */
class JoiningZoneTest extends Script {
  JoiningZoneTest() {
    world.strangers.put("z1", "z3");
  }

  @Test
  void aCopyOfAMoveSharesItsAnswerThoughTheZoneJoinsBetweenThem() {
    var ada = new Caller("z1", Caller.Role.OPERATOR, "ada");
    var move = MoveRequest.newBuilder().setJob(JOB).setEpoch(1).setTo("z3").setRequestId("r");
    Request copy = Request.newBuilder().setMove(move).build();
    var replies = new ArrayList<Reply>();
    z1.setQuorumDelay(100);

    z1.deliver(term -> term.leader().onRequest(ada, copy, replies::add));
    world.time.runFor(50);
    z1.deliver(term -> term.leader().onRequest(ada, introduction().build(), _ -> {}));
    z1.deliver(term -> term.leader().onRequest(ada, copy, replies::add));
    until(() -> replies.size() == 2);

    assertThat(replies).allMatch(Reply::hasRefusal);
    assertPaysIn(z1);
  }

  /** The backup has never heard z3, and its federation file may lack that zone too. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecoveryCallsNoJobLostUntilItHasAskedAStandbyThatJoinedSinceTheBackup(boolean isInFile) {
    SimulatedSite.Backup backup = z1.backUp();
    z1.operator.call(introduction()).await();
    seconds(3);
    z1.operator.setStandbys(0, "z3").await();
    z1.operator.create("later", "eu").await();
    until(() -> z3.view().hasStateOf("later"));
    network.cut("z1", "z3");
    if (isInFile) {
      world.strangers.clear();
    }
    z1.restore(backup);
    worker(z1).kill();
    z1.addWorker();
    until(() -> z1.view().hasLoggedRestore());

    z1.operator.recover();
    seconds(30);

    assertThat(z1.operator.getZone().await().getGetZone().getRecovery().getWaitingForList())
        .containsExactly("z3");
    network.heal();
    z1.operator.call(introduction()).await();
    until(() -> !z1.view().recovery().getSearching());
    assertThat(z1.view().holds("later")).isTrue();
  }

  private Request.Builder introduction() {
    return Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(z3.keys.site()));
  }

  @Test
  void aDrainUsesAZoneThatJoinsWhileItIsPaused() {
    var _ = createJobs(z1, "us", 5, 5000);
    z1.operator.drain(DrainPlan.newBuilder().setId("night").setPerMinute(60)).await();
    z1.operator.updateDrain("night", DrainInfo.State.PAUSED).await();
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();

    z1.operator.call(introduction()).await();
    seconds(3);
    z1.operator.updateDrain("night", DrainInfo.State.RUNNING).await();

    assertThat(awaitEnd(z1, "night").getLeftJobsList()).isEmpty();
  }
}
