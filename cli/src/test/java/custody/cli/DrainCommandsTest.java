package custody.cli;

import static org.assertj.core.api.Assertions.assertThat;

import custody.api.DrainInfo;
import custody.api.DrainPlan;
import custody.api.JobInfo;
import custody.api.Refusal;
import custody.api.Reply;
import custody.api.Request;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The commands that start drains, at a scripted zone whose one drain has ended. */
class DrainCommandsTest extends ScriptedZone {
  private static final String RULE = "has(labels.home)";

  private volatile @Nullable DrainInfo drain;
  private volatile int matching;

  /** The start's first answer was lost, so the one that the command hears is to a repeat. */
  @Test
  void aDrainThatEndsBeforeItsStartIsAnsweredIsNotTakenForAnEarlierOne() {
    matching = 1;

    assertThat(run("drain", "z01", "--id=night", "-l", "tier=gold")).isEqualTo(Exit.OK);
    assertThat(run("drain", "z01", "--id=night", "-l", "tier=gold")).isEqualTo(Exit.FAILED);
  }

  @Test
  void aRuleThatIsSetAgainFailsOnlyWhileAJobBreaksIt() {
    var plan = DrainPlan.newBuilder().setId("policy-1").setUnless(RULE);
    drain = finished(plan.build()).setLeft(1).build();

    matching = 1;
    assertThat(run("policy", "set", "z01", "--stay", RULE)).isEqualTo(Exit.FAILED);
    matching = 0;
    assertThat(run("policy", "set", "z01", "--stay", RULE)).isEqualTo(Exit.OK);
  }

  private static DrainInfo.Builder finished(DrainPlan plan) {
    return DrainInfo.newBuilder().setPlan(plan).setState(DrainInfo.State.FINISHED);
  }

  @Override
  Reply.Builder answer(Request request) {
    var reply = Reply.newBuilder().setId(request.getId());
    if (request.hasStartDrain()) {
      drain = finished(request.getStartDrain().getPlan()).setMoved(100).build();
    }
    DrainInfo known = drain;
    if (known == null) {
      return reply.setRefusal(Refusal.newBuilder().setCode(Refusal.Code.NOT_FOUND));
    }
    switch (request.getCallCase()) {
      case START_DRAIN -> reply.setStartDrain(known);
      case GET_DRAIN -> reply.getGetDrainBuilder().setDrain(known).addLeftJobsBuilder().setJob("a");
      case GET_JOB ->
          reply
              .getGetJobBuilder()
              .setStatus(matching > 0 ? JobInfo.Status.RUNNING : JobInfo.Status.RETIRED);
      case GET_ZONE -> reply.getGetZoneBuilder().addDrains(known);
      case PREVIEW_DRAIN -> reply.getPreviewDrainBuilder().setMatching(matching);
      case SET_POLICY -> reply.getSetPolicyBuilder().getPolicyBuilder().setStay(RULE);
      default -> {}
    }
    return reply;
  }
}
