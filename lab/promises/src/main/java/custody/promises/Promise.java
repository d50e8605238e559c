package custody.promises;

import com.google.errorprone.annotations.FormatMethod;
import org.jspecify.annotations.Nullable;

/** What the simulator and the drill check. A failure names one of these. */
public enum Promise {
  /** Promise 1 and R7: an epoch is given to one worker, in the zone that opened it. */
  ONE_RUNNER,
  /** R5: of the workers that have a job, the sink has fenced all but one. */
  STARTS_AFTER_FENCE,
  /** Promise 1: the sink pays only for the epoch that the head of its chain has open. */
  STALE_REJECTED,
  /** Each step is paid once, in order, with the effects that an unmoved job would have had. */
  PAID_ONCE,
  /** R12: no step is paid before the job's first payment plus the delays since. */
  NEVER_EARLY,
  /** R12: once the faults have ended, every job is back on its schedule, by the true time. */
  ON_TIME_AGAIN,
  /** R12: once the sink's clocks agree and are accepted, they date its payments. */
  TRUE_DATES,
  /** R14: a payment that anybody has seen stays in the ledger, in its place. */
  LEDGER_ONLY_GROWS,
  /** R14, Z2: after a cold start or a restore, a site decides nothing before its check. */
  CHECKS_BEFORE_SERVING,
  /** R14, Z2: an election, a rolling restart or a minority's old disk is no cold start. */
  WARM_START_SERVES,
  /** A reader gets a payment only once it is in the off-site log, and then without delay. */
  SHIPPED_BEFORE_SEEN,
  /** S2: a shard rebuilt from only the shipped files has every fact that a caller was told. */
  TOLD_IS_SHIPPED,
  /** S10: with a whole off-site log, every confirmed step is paid or has its amounts. */
  CONFIRMED_HAS_AMOUNTS,
  /** The off-site log's backup and entries give the rows that the shard has. */
  LOG_REBUILDS_ROWS,
  /** Promise 2: "done" means that the receiver has committed the Admit. */
  DONE_IS_DURABLE,
  /** R6: nobody hears "done", "returned" or "retired" before the sink has ended the epoch. */
  DONE_MEANS_FENCED,
  /** Promises 3 and 4, R8: a job's records form one chain, so a seal has one verdict. */
  ONE_CHAIN,
  /** Promise 3: what the zones serve of each chain is certified, and ends at the sink's head. */
  VERIFIABLE,
  /** R9: each signature, and each certificate that leaves a zone, is of its committed tree. */
  SIGNED_IS_COMMITTED,
  /** Promise 4: within 30 s of a heal, every job is settled and paying, on one worker. */
  SETTLES,
  /** Every drain that is not paused ends, having moved or named each of its jobs. */
  DRAINS_END,
  /** R4: a request seals at most once, and every answer to it tells what the log says. */
  TRUTHFUL_ANSWERS,
  /** No job is sealed or admitted against policy, and no state stays behind its job. */
  RESIDENCY,
  /** T2, T4: a job that counts as protected has a whole copy, and each job that can be is. */
  PROTECTED_HAS_COPY,
  /** T4, T13: a job's last copy is erased only if it has ended, or its holder can make none. */
  LAST_COPY_KEPT,
  /** A write-off lists exactly the jobs that it strands, and none of them pays again. */
  EXACT_WRITE_OFF,
  /** T10: no remaining zone had a state of a stranded job that the rules let a standby run. */
  SAVABLE_IS_SAVED,
  /** In a quiet run, a takeover's dry run and the takeover give each job the same outcome. */
  DRY_RUN_AGREES,
  /** Exactly one step consumes each acknowledged instruction, in order of number and of time. */
  INSTRUCTED_ONCE,
  /** A paused job pays nothing. */
  PAUSE_HOLDS,
  /** An honest federation disputes no job and raises no alarm. */
  NO_FALSE_ALARM,
  /**
   * Z2: a zone that has lost records which the sink has finds out before it creates or moves a job.
   */
  RESTORE_IS_NOTICED,
  /** R8, Z3: a zone that has forgotten its Create does not write another. */
  CREATED_ONCE,
  /** Replaying a site's log gives the rows that its leaders had, through every restart. */
  REPLICAS_AGREE,
  /** The core throws nothing. */
  NO_CRASH;

  @FormatMethod
  public void require(boolean kept, String format, @Nullable Object... arguments) {
    if (!kept) {
      throw new Violation(this, format.formatted(arguments), null);
    }
  }
}
