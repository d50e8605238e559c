# Another zone's worker reads a job's inbox

**Found by** the tester of the operator's tools (a model).

**How it showed.** A worker of a zone that never had the job wrote its next step under the next epoch. The answers had the job's input, with the bank's rejections in the clear.

**Cause.** A write for an epoch that may yet open is screened like any other, and can become `EARLY`. The reply then got the next input, with no check of the epoch. Two other replies read an inbox after a wait, and had checked only before it: the one to `AddInstructions`, and the one to `ReadJob`.

**Fix.** Inputs reach a reply only through `InputsInReply`, which checks the epoch as it reads. A verdict that depends on the inbox becomes `NOT_YET` or `STALE` for any other writer. `JobReads` checks the holder again as it answers.

**Tests.** `RecoveredLiveJobTest.aWorkerOfAnotherZoneGetsNoInputByWritingEarlyInTheNextEpoch` and `aZoneReadsNoInboxOfAJobThatLeftWhileItsCallWaited`.

**Cost.** None.
