# java-worker-pays-a-changed-payee

**Found by** the tester of clients (a model), on real processes.

**How it showed.** A step cut a name in the middle of a surrogate pair, and the ledger paid "Cafe?".

**Cause.** Protobuf writes "?" for half of a pair, so the sink cannot tell.

**Fix.** The worker fails a new step with such text. The Java client had the same mistake in ids, labels and reasons, and now refuses any request that has it.

**Test.** A case of `BadJobTest.failsAlone`, and `CustodyClientTest.textWithHalfACharacterIsRefusedAndNotChanged`.

**Cost.** A job that has been paying such text now fails at its next such step.

**Turned down.** Checking every step. A job that paid one under an earlier release would then fail each replay. `ReplayTest.halfACharacterInAStepThatWasPaidFailsNoReplay` guards that.

**The tester of the fix** (a model) saw that half of a character is not paid, and that a whole one is.
