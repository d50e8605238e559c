package custody.drill.check;

import custody.promises.Promise;

/** Each thing that must hold of a drill's record, with the promise that it guards. */
public enum Check {
  /** With the next: a job's steps in the ledger run 1, 2, 3. */
  STEPS_PAID_ONCE(Promise.PAID_ONCE),
  NO_STEP_LOST(Promise.PAID_ONCE),
  /** Each payment is what a replay from the job's first state gives. */
  EFFECTS_FOLLOW_STATE(Promise.PAID_ONCE),
  JOB_AT_OWN_SHARD(Promise.PAID_ONCE),
  PAID_WHEN_DUE(Promise.NEVER_EARLY),
  PAID_BY_HOLDER(Promise.ONE_RUNNER),
  ONE_WORKER_PER_EPOCH(Promise.ONE_RUNNER),
  EPOCHS_PAY_IN_ORDER(Promise.STALE_REJECTED),
  /** The drill writes in the old epoch on hearing "done", ten times a second at most. */
  STALE_WRITE_REJECTED(Promise.STALE_REJECTED),
  NO_PAYMENT_AFTER_DONE(Promise.DONE_MEANS_FENCED),
  LEDGER_HAS_NO_GAPS(Promise.LEDGER_ONLY_GROWS),
  /** The final ledger has each newest payment that the drill read, four times a second. */
  SEEN_PAYMENT_STAYS(Promise.LEDGER_ONLY_GROWS),

  CREATED_JOB_EXISTS(Promise.DONE_IS_DURABLE),
  REPLY_MATCHES_CHAIN(Promise.DONE_IS_DURABLE),
  /** A Seal's state hash is the ledger's for its step. */
  SEAL_CARRIES_STATE(Promise.DONE_IS_DURABLE),
  REQUEST_SEALS_ONCE(Promise.TRUTHFUL_ANSWERS),

  NO_FORK(Promise.ONE_CHAIN),
  CHAIN_UNBROKEN(Promise.ONE_CHAIN),
  EVIDENCE_COMPLETE(Promise.VERIFIABLE),
  RECORDS_CERTIFIED(Promise.VERIFIABLE),
  SINK_HEAD_ON_CHAIN(Promise.VERIFIABLE),
  AUDIT_VERIFIES(Promise.VERIFIABLE),

  TRANSFER_SETTLES(Promise.SETTLES),
  /** Counted from the heal of the faults at or between a transfer's zones and its job's shard. */
  SETTLES_WITHIN_30_S(Promise.SETTLES),
  HELD_JOB_STARTS(Promise.SETTLES),
  /** A job pays in its last epoch, unless its step is over a minute long and not yet due. */
  HELD_JOB_PAYS(Promise.SETTLES),
  /** If one zone is lost and fenced, and all name standbys, no job of the set-up is stranded. */
  PROTECTED_JOB_SURVIVES(Promise.PROTECTED_HAS_COPY),
  INSTRUCTIONS_PAID_ONCE_IN_ORDER(Promise.INSTRUCTED_ONCE),

  DRAIN_ENDS(Promise.DRAINS_END),
  DRAIN_NAMES_WHAT_IS_LEFT(Promise.DRAINS_END);

  private final Promise promise;

  Check(Promise promise) {
    this.promise = promise;
  }

  public Promise promise() {
    return promise;
  }
}
