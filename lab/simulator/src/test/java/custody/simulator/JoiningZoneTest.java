package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Policy;
import custody.api.Request;
import custody.api.SetSiteRequest;
import org.junit.jupiter.api.Test;

/** z1 begins without knowing z3. */
class JoiningZoneTest extends Script {
  JoiningZoneTest() {
    world.strangers.put("z1", "z3");
  }

  @Test
  void aDrainUsesAZoneThatJoinsWhileItIsPaused() {
    var _ = createJobs(z1, "us", 5, 5000);
    z1.operator.drain(DrainPlan.newBuilder().setId("night").setPerMinute(60)).await();
    z1.operator.updateDrain("night", DrainInfo.State.PAUSED).await();
    z2.operator.setPolicy(Policy.newBuilder().setEnter("false")).await();

    z1.operator
        .call(Request.newBuilder().setSetSite(SetSiteRequest.newBuilder().setSite(z3.keys.site())))
        .await();
    seconds(3);
    z1.operator.updateDrain("night", DrainInfo.State.RUNNING).await();

    assertThat(awaitEnd(z1, "night").getLeftJobsList()).isEmpty();
  }
}
