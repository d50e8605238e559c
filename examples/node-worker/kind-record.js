const FORGET_FAILURE_MS = 600_000;

/** What the worker knows of whether it can run one kind. Its zone ranks it by that. */
export class KindRecord {
  /** Whether a step has succeeded here since one last failed. */
  isProven = false;
  /** Whether the sink has ever taken a step, or objected only that it is early. */
  isConfirmed = false;
  /** When a failed job was last here. */
  failedAtMs = -Infinity;

  /** Whether the worker may be unable to run the kind, as when it lacks a library. */
  get isFailing() {
    return !this.isConfirmed && performance.now() - this.failedAtMs < FORGET_FAILURE_MS;
  }
}
