# payments-silent-on-steps-in-doubt

**Found by** a model that followed the manual as a new operator. An unclear answer.

**How it showed.** After a recovery of the sink, ten jobs each lacked a step in `custody payments`. That looked like lost payments.

**Cause.** The command prints a row for each effect, and a step in doubt has none in the ledger.

**Fix.** The command counts those steps, and says on standard error that it left them out. The rows are unchanged, so no program takes such a step for a payment.

**Test.** The line in `RecoveryIT` that runs `payments job-1` failed before.
