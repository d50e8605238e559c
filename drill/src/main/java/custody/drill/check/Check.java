package custody.drill.check;

import static custody.drill.check.Promise.DONE_IS_DURABLE;
import static custody.drill.check.Promise.ONE_CHAIN;
import static custody.drill.check.Promise.SETTLES_AFTER_HEAL;
import static custody.drill.check.Promise.SINGLE_CUSTODY;

/** Each thing that must hold of a drill's record, with the promise that it guards. */
public enum Check {
  STEPS_PAID_ONCE(SINGLE_CUSTODY),
  NO_STEP_LOST(SINGLE_CUSTODY),
  EFFECTS_FOLLOW_STATE(SINGLE_CUSTODY),
  PAID_BY_HOLDER(SINGLE_CUSTODY),
  ONE_WORKER_PER_EPOCH(SINGLE_CUSTODY),
  EPOCHS_PAY_IN_ORDER(SINGLE_CUSTODY),
  NO_PAYMENT_AFTER_DONE(SINGLE_CUSTODY),
  STALE_WRITE_REJECTED(SINGLE_CUSTODY),

  CREATED_JOB_EXISTS(DONE_IS_DURABLE),
  REPLY_MATCHES_CHAIN(DONE_IS_DURABLE),
  REQUEST_SEALS_ONCE(DONE_IS_DURABLE),
  SEAL_CARRIES_STATE(DONE_IS_DURABLE),

  EVIDENCE_COMPLETE(ONE_CHAIN),
  RECORDS_CERTIFIED(ONE_CHAIN),
  NO_FORK(ONE_CHAIN),
  CHAIN_UNBROKEN(ONE_CHAIN),
  SINK_HEAD_ON_CHAIN(ONE_CHAIN),
  AUDIT_VERIFIES(ONE_CHAIN),

  TRANSFER_SETTLES(SETTLES_AFTER_HEAL),
  SETTLES_WITHIN_30_S(SETTLES_AFTER_HEAL),
  HELD_JOB_PAYS(SETTLES_AFTER_HEAL),
  DRAIN_ENDS(SETTLES_AFTER_HEAL);

  private final Promise promise;

  Check(Promise promise) {
    this.promise = promise;
  }

  public Promise promise() {
    return promise;
  }
}
