package custody.drill.check;

import custody.drill.job.SettlementJob;
import custody.drill.scenario.Op;

/** The delays between one job's steps. */
record Pace(long firstDelayMs, long stepMs) {
  static Pace of(String job, Op.Create creator) {
    var state = SettlementJob.initialState(job, creator.stateBytes(), creator.stepMs());
    return new Pace(new SettlementJob().step(state, 1).delay().toMillis(), creator.stepMs());
  }

  long delayAfterMs(long step) {
    return step == 1 ? firstDelayMs : stepMs;
  }

  /** The sum of the delays between step 1 and this one. */
  long sinceFirstMs(long step) {
    return step < 2 ? 0 : firstDelayMs + (step - 2) * stepMs;
  }
}
