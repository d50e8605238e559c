package custody.drill.check;

import custody.drill.record.JobFacts;
import custody.drill.scenario.Op;

/** All that is known of one job whose records form a chain. */
record History(JobFacts facts, Op.Create creator, Chain chain, Ledger ledger) {
  String job() {
    return facts.getJob();
  }
}
