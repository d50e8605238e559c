# The step after one in doubt was paid early

**Found by** a reader (a model) of the two lines before they were joined, and shown in the simulator. No release had it.

**How it showed.** The sink's clocks had been set ten minutes back. The sink was lost and recovered, and its clocks were then set right. A step whose delay was 100 s came 18 s after the step in doubt before it.

**Cause.** A step in doubt has no due time in the ledger, so the shard counted from a date. It stored that date as it does for payments of 0.2.0, which are older than any setting of the clocks. So it added the shard's whole offset to a date that had it already.

**A second cause.** The first fix read each date by the lowest offset that the shard had had since the log's end. But a setting back that is lost with the log's end leaves no trace if the new machines' clocks are right. A step whose delay was 100 s then came 94 s early, once its job had a new worker.

**Fix.** A recovery believes no date whose offset it cannot bound.

- The shard gives workers the due time that they store by the highest offset that it has had, as it already gave them the time. That offset never falls, so a recovery reads a reported due time by the highest offset at the log's end, and errs late.
- The database's dates have no such bound. So the delay after an imported step counts from the recovery, unless the job's holder reports the due time.
- A date that the recovery itself gives is read by the lowest offset since the log's end.

**Tests.** In `RecoveredSinkTest`: `settingTheDateMakesNoStepEarlyAfterOneInDoubt`, `aDueTimeThatIsReportedHoldsThoughTheDateWasSetBack` and `soDoesOneThatComesWithTheNextWrite`. For imports: `ImportedPaymentsTest.theStepAfterAnImportedOneIsOnTime…`.
