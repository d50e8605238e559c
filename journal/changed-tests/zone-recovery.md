# Changed tests: recovering a zone

| Test | Old claim | New claim |
| --- | --- | --- |
| `ConsoleAlarmsIT.showsADisputeAnAlarmAndABrokenLineage` | A restored zone forks a lineage by itself, and the console shows that | That was a bug. The test now keeps the zone from noticing its restore until it has forked, and then tells it. Every assertion is the same |
| `TakeoverTest.aZoneThatComesBackFromAnOldDiskRunsNothingStale` | | The same, and the zone is then recovered and takes a job again |
| The simulator's `Answers.checkDeparted` | A job that reads as departed with no destination was taken over | The same if the answer says "taken over". A job that a recovery let go of says neither, and the sink must have a record of it by another zone |
| The simulator's `StandbyCopies.beforeApply` | A zone logs no copy that its `enter` rule refuses | The same, except that a restored zone may fetch the state of a job that it has held |
| `AuditorTest`, the fork of a written-off zone | | Only its set-up moved to a helper |
| `HealthTest.aRestoredZoneIsBlamed…` | The advice is to write the zone off | The advice is `custody zone recover` |
| `RecoveryIT` | Three losses, after which the ledger equals what a reader got | A fourth, with an old copy of the log. Imported payments lack only their hash and due time |
| The simulator's `Books.onRecovery` | A recovery loses at most one step of a live job | The same, unless the script has put the log back |

A second reader (a model) checked the first six rows against the diff, and found them true, with one omission. `Answers.checkDeparted` accepts any such answer once a zone is written off.

`RollbackIT` expected a restored zone to give a job to a new worker. That Reassign was the bug which forked lineages. The test now expects the job to wait, and to say why. `RecoveredZoneIT` checks that such jobs pay after `zone recover`. A second reader (a model) checked this against its commit. The rule was replaced, and the test asserts the new one.
