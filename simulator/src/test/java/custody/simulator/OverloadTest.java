package custody.simulator;

import static custody.api.MoveReply.Outcome.DONE;
import static org.assertj.core.api.Assertions.assertThat;

import custody.api.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

class OverloadTest extends Script {
  @Test
  void aFloodIsRefusedPastTheLineAndTheRefusedJobsStayUntilAskedForAgain() {
    List<Call> moves =
        createJobs(z1, "us", 21_000, 600_000).stream()
            .map(job -> z1.operator.move(job, job.hashCode() % 2 == 0 ? "z2" : "z3"))
            .toList();

    List<Call> refused = moves.stream().filter(move -> move.await().hasRefusal()).toList();

    assertThat(refused)
        .isNotEmpty()
        .allMatch(move -> move.await().getRefusal().getCode() == Refusal.Code.RESOURCE_EXHAUSTED);
    assertThat(z1.state().jobs().countHeld()).isEqualTo(refused.size() + 1);
    assertThat(refused.stream().map(Call::again).toList()).allMatch(move -> move.outcome() == DONE);
  }
}
