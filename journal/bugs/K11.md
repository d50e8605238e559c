# K11: a worker that sends no hash pays early, or ends a job that owes

**Found by** the project's own records. A worker of 0.2.0 tells the sink no state, delay or end. The sink took its second step a millisecond after its first, whatever the job's delay, and the zone believed it when it called a job finished.

**Fix.** Such a worker is refused. The sink's leader answers any new step that has no hash with `INVALID`, and a zone ends the stream of a worker that gives no `protocol`, so that it takes no jobs. What is applied is unchanged, so old logs replay as before. The guesses of a job's pace that served those workers are gone.

Taking one such step where its due time is known was turned down. That step says neither when the next is due nor whether there is one, so the job would be open to both faults again, and its worker would fail at the second step anyway.

**What remains.** If 0.2.0 paid a job's last step, only the worker that replays it can say that it was the final one. Nothing else was ever stored.

**Tests.** `DueTimesTest.aWorkerThatSendsNoHashPaysNothingSinceItsDelaysAndEndsAreUnknown` and `PlainGrpcIT.aWorkerThatGivesNoProtocolIsRefusedAndToldWhy`. `LedgerConformance` wrote with no hashes, and now expects the results that every worker hears.

The first was seen to fail with the fix taken out: both steps were paid.

**Cost.** Workers of 0.2.0 stop. Their jars run unchanged on this release's.

**Two older scripts** play a worker that sends no hash, and so are now refused at their set-up. `one-bad-write-refuses-the-rest` passes once its writes have a `state_hash` and a `delay_ms`, and `worker-hands-back-unpaid-step` once its inventory says `protocol` 1. Nothing else in them was changed.
