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
| `Books.beginAgain` | If that Create's request is repeated, the new job may inherit the lost one's steps, as steps in doubt, and their schedule |
| `SinkRecovery.replaceReplicas` | A Takeover that the sink has lost need not show its zone a restore |

## The second reading

A model that wrote none of the above read it against the code and the promises. It added the last two excuses to the list. It also made the four changes below, which nobody else has read.

| Test or check | Verdict |
| --- | --- |
| The first five changed tests | Accepted. Each asks for more, or for the right record |
| `ImportedPaymentsTest.evenOneThatHundreds…` | Accepted, though it asks for less. Its successor no longer skips the final checks. The records after the gap leave the lineage |
| `Books`, going on from an earlier record | Accepted. It drops nothing that the log has, or that comes before the forgotten record. Steps must still be paid in order and once |
| `Books.beginAgain` | **Tightened.** It believed whatever step the sink gave the new job, so an unrelated job could skip its first payments. Only a repeat of the request may now inherit steps, and no more than were paid |
| `onLostWithSink`, and the lost Takeover | **Tightened.** One lost record excused every restored zone at that shard, whatever else the shard had. Now the shard must show a restore if it still has any record that the zone forgot |
| `onLostStep` | **Tightened.** The holder in the rebuilt log needs no chain to be believed. So a step that it knew of may not be paid again. **Also loosened,** after seed 606654: it counted a zone that had given the job away before the log's end, and had heard of a later step from the sink. [S7](../../docs/protocol.md#losing-the-sink) does not believe such a zone, and the promise covers only steps that a reader or the database got. `RecoveredSinkTest.aStepThatOnlyAnEarlierHolder…` shows it |
| `checkKept` | **Tightened.** Any lost Seal of that epoch excused the move. Now only its own does |
| `checkContainment` | Accepted. `checkRecovers` later allows no dispute |
| `hasLostForGood` | Accepted, but it covers more than that job. The run also skips `checkNothingIsSpoiled`, and any drain of a zone with such a record may wait. After the recoveries, all work must end and every job with a state must pay |

The reading also found [a hole in the fix for standby copies](../bugs/unproven-steps-outlive-their-job.md#its-standby-copy-did-too), and [an open bug](../bugs/takeover-from-a-lost-jobs-copy.md) beside it.

## Two rules for clocks

The same model checked, by reading alone, that neither rule makes a step early. Neither is in `lab/models/recount.cc`.

- **[An overtaken probe is ignored](../bugs/stale-probe-delays-every-step.md).** To the shard that is a lost probe, and the one that it keeps still expires after 2 s. The model lets a zone go unheard for any time. The zone is still told the count, which can only leave too much taken off its time.
- **[One fast wall clock at a boot is not charged](../bugs/one-fast-clock-holds-up-the-next-boot.md).** The time at which that outage ends is chosen as before. The model has one wall clock for most machines, so its proof never used a lone one, and the charges that it does use are unchanged.
  One safeguard is gone. Suppose that the lone clock was right, and that the other clocks and most answering zones were behind. A zone that was silent is then not charged, and may overstate a second outage that comes before it is in touch. That was already so if every wall clock was behind, and is the [first exception](../../docs/promises.md#the-five-promises) to promise 1.

Another model read the changes of this reading. It found `onLostStep` weaker only as S7 states, and the other checks stricter.
