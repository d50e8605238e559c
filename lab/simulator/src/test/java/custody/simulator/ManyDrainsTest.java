package custody.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.Policy;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The limit on unfinished drains refuses only more of the same sort. */
final class ManyDrainsTest extends Script {
  private static final int MOST = 32;

  @Test
  void aStayRuleIsEnforcedThoughNoOtherDrainMayStart() {
    IntStream.range(0, MOST).forEach(i -> createJobs(z1, "r" + i, 1, 60_000));
    network.cut("z1", "z2");
    seconds(5);
    IntStream.range(0, MOST).forEach(i -> assertThat(drain(i).await().hasRefusal()).isFalse());
    assertThat(drain(MOST).await().getRefusal().getMessage()).contains("32 drains");

    Call rule = z1.operator.setPolicy(Policy.newBuilder().setStay("labels.region != 'eu'"));

    assertThat(rule.await().getRefusal().getMessage()).isEmpty();
    until(() -> holds(z3));
    IntStream.range(0, MOST)
        .forEach(i -> z1.operator.updateDrain("d" + i, DrainInfo.State.CANCELLED));
  }

  private Call drain(int number) {
    return z1.operator.drain(
        DrainPlan.newBuilder().setId("d" + number).putLabels("region", "r" + number).addTo("z2"));
  }
}
