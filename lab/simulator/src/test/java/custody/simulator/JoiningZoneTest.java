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
