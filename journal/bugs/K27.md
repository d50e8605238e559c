# K27

**Found by** the project's outside check, and judged by the tester who checked a record of requests (a model).

**How it showed.** With the sink's clocks skewed, `ENDED_EPOCH_PAYS_NOTHING` dated ten payments 7 to 139 ms after their moves' "done".

**Cause.** The check was wrong. It took a payment's date for the leader's clock, and corrected it by that leader's offset, but the sink dates by the majority's [calendar](../calendar.md). The tester read 91,877 heads straight after such answers, with no clock, and every one showed the epoch ended. Seven of the ten old payments stay undecided.

**Fix.** The check uses no clock. After every "done", "returned" or "retired" the client reads the job at the sink. Its head must have ended that epoch, and the final ledger may have no later step of it.
That is stricter in one way: an epoch that is still open fails the check even if it happens not to pay. It cannot see a fence that comes between the answer and the read.

**Test.** The check's doctor adds such a payment, which it must catch in every run.

**What did not work.** With `done-before-fence.patch` planted, a short run first failed five other checks, and not this one. No scene held that gap open: a zone that is cut from the sink relays through a peer, and a sink with no majority answers no read either.
A new scene moves a job while every zone is cut off from the sink. With it, this check catches that patch (one run).

**What is left.** The long run with skewed clocks has not been repeated.

**Cost.** One more read for each move.

**Two readers of the change** called it a fair exchange, and not strictly stronger, since the old check could see a payment in that gap when no clock was skewed.
