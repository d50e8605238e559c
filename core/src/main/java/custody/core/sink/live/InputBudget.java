package custody.core.sink.live;

import custody.api.PaymentIds;
import custody.api.StepInput;
import custody.core.sink.ledger.LedgerJob;

/** Bounds the inputs in one reply. A worker asks again for those that it does not get. */
final class InputBudget {
  private long leftBytes = 2 << 20;

  boolean hasRoom() {
    return leftBytes > 0;
  }

  /** Returns the input as a worker gets it. */
  StepInput spend(LedgerJob job, StepInput input) {
    StepInput tagged = input.toBuilder().setJobTag(PaymentIds.tag(job.id(), job.tag())).build();
    leftBytes -= tagged.getSerializedSize();
    return tagged;
  }
}
