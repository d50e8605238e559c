# Tests that changed when seeds began to mix restores and recoveries

| Test or check | Change | Why |
| --- | --- | --- |
| `Simulation`, `SinkLosses` | Zones are restored amid a recovery. Seeds with both play other runs than before | Stricter |
| `ClockFaults.onRecovered` and `set` | No longer excuse every job by every jump. Only a job whose last step is in doubt may be later, by as much as the date was set since the log's end | Stricter, and what [the manual](../../docs/sink.md#wrong-clocks) says |
| `SinkLosses.excuse` | Ends the checks that jobs settle only once a lost id really has a second Create | Stricter |
| `RestoredZones.checkKept` | The Return must be the move's own sender's | It took a Return of the same epoch on another branch for this move's |
| `RecoveredSinkTest.aZoneThatNeverHeldTheJob…` | The job then moves to the zone that lied | Stricter |
| `ImportedPaymentsTest.evenOneThatHundreds…` | It was a known bug that asked for the whole chain. Its successor asks that the job pays again after `zone recover` | No site has that record any more |

## New excuses

Each needs a record that the sink had taken and then lost, and whose writer was restored without it or signed it on a backup. That breaks the [first assumption](../../docs/promises.md) of every promise, at two sites. Each covers only that record's job.

| Check | What is allowed |
| --- | --- |
| `Books` | The sink may go on from before that record. If it is the Create, the id may be created again |
| `RestoredZones.onLostWithSink` | That shard need not show the zone its restore |
| `SinkRecovery.onLostStep` | A lost step may be paid as new though a zone knew of it. The reader must still get each step once |
| `RestoredZones.checkKept` | If the record is a done move's Seal, or comes before it, another Seal of that epoch may return |
| `Settling.checkContainment` | A zone may dispute the job, though it has the recovered sink's head |
| `RestoredZones.hasLostForGood` | While the record cannot come back, the job may stop and its calls may wait. The operator then [recovers the zones that report it](../../docs/disasters.md#the-sink-is-lost), and every check holds again |
