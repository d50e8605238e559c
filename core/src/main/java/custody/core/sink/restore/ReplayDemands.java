package custody.core.sink.restore;

import custody.api.Write;
import custody.core.sink.ledger.LedgerJob;
import custody.core.sink.ledger.Steps;
import java.util.HashMap;
import java.util.Map;

/**
 * S10: only a replay shows the amounts of steps in doubt, and a worker need not ask which of its
 * jobs have some. So for one term, this turns away the first epoch that would go on without one.
 * The job's zone then starts it again from its stored state.
 */
public final class ReplayDemands {
  private final Steps steps;
  private final Map<String, Long> refusedEpochs = new HashMap<>();

  public ReplayDemands(Steps steps) {
    this.steps = steps;
  }

  /** For a write of the job's next step. A later epoch passes, since its state may be past them. */
  public boolean refuses(LedgerJob job, Write write) {
    return steps.endsUnreplayed(job)
        && refusedEpochs.computeIfAbsent(job.id(), _ -> write.getEpoch()) == write.getEpoch();
  }
}
