# A second reading of the tests that 0.5.0 changed

A reader (a model, who wrote none of them) read each hunk that removes a line from a test or a checker, against 0.4.1 (2a10812d) and against the branch (d0b71365).
The last commit that it read is 9a27e642. The rows of the other `0.5.0-*.md` lists match the diffs. This page has what they leave out, and what was undone.

## Made strict again

All three came from the branch, and merged with no conflict.

| Test | It had become | 0.4.1's claim, which is back | Runs |
| --- | --- | --- | --- |
| `RollbackIT.aZoneThatIsRestoredWhole…` | The job reports a problem that says "restored" | The job goes on paying, as rule Z2 promises | One, which passed |
| Each wait in the transport's tests | 90 s | 30 s | Eight classes passed twice on two cores. In an earlier run the longest wait was 12.7 s |
| The outside check's `LOSSY_LINK_CARRIES_ON` | A returned move is tried twice more | Each move is done at its first try | The scene passed 12 times. Its slowest hop took 2.1 s, of the 4 s allowed |

## Changed, and on no list of 0.5.0

| Test | Change | Verdict |
| --- | --- | --- |
| `ConsoleIT`, `ManualIT`, `OffsiteLogIT`, `ShardsIT`, `UpgradeIT`, `RollingUpgradeIT` | They [wait for `status` or the page](flakes.md), where 0.4.1 asked once | Looser, and kept. One call would judge whether a replica lags on a busy machine |
| `StepRunnerTest` | 300 s in place of 60 | Kept. It only catches a hang |
| Every process test | Replicas skip their practice at start-up | Looser, and kept. `PracticeTest` and the start-up cache still run that code |
| `AuditIT`, `WriteOffIT`, `ExportIT`, `RolesIT`, `RaftTest`, `RunsTest`, `WindowTest` | The branch's new rules, in [its](takeovers.md) [own](move-cost.md) [lists](pacing.md) | Accepted |
| The drill's `Sorter` | In a run that may have takeovers, it reads records only from the sink | Accepted. Such a run cannot see a fork that only a zone has. Other runs read the zones, as before |
| The planted bug `unshipped-head-confirmed` | It passes two guards, where it removed one | Accepted. No planted bug shows that either guard is needed by itself |

## Listed, and worth knowing

- `ContainmentTest.anEpochThatALiar…` is as strict. Only its set-up changed, and it still asserts that both Seals have one epoch.
- `RollingUpgradeIT` no longer upgrades one process at a time after it has gone back. It does that with a stop.
- `PaceTest.aBurstOfSmallRequests…` fails with its old 600 jobs, by 0.4.1's rule. With 450 it still fails if bursts get no exception, so it keeps its purpose.
- `RestoredZones.mayStayOpen` is looser than 0.4.1's. Until a restored zone is recovered, any change to a job that has stopped may go unanswered, even in a sound zone. That excuses the open bug of lost records, so the seeds no longer find it. Every call must be answered after the recovery.
- `RestoredZones.mustGoOn` lets a job stop in a restored zone that does not accept its version. [The promise](../../docs/promises.md#after-a-zone-is-restored) does not list that case.
- The seeds' other new excuses cover late steps, paused jobs, and an id that is created again after its zone was excused. None covers an early step.

## Promises

| Promise | Verdict |
| --- | --- |
| After a restore, "the other zones' jobs go on" | **Still broken,** by [lost records](../bugs/lost-records-are-shown-for-ever.md). The manual and the seeds had come to allow that stop, and the README had dropped it. Its row is back. Its four scripts assert the stop and then the cure, so none is an expected failure |
| A sender erases a state within five minutes of the Admit | Weaker: now only "if the receiver or the sink can show it that Admit". Accepted, since [no rule can do better](../bugs/sender-keeps-a-state-until-it-hears.md) |
| A site upgrades under traffic from 0.3.1 or later | Weaker, by choice: only from the release before |
| Retired keys can forge little | [Weaker](../../docs/security.md#stolen-signing-keys) while a zone is being recovered or is declared lost. The manual says so |
| Zones notice a history that does not only grow | [Weaker](../../docs/security.md#a-zone-that-lies): a lying zone can claim a recovery, which every audit then names |
| No step is early | The exception for a recovery that loses a date is gone again |
| The rest | As strong. Promise 4 has a third outcome only for a zone that names a standby |

## A further reading

Another reader (a model, who wrote none of it) read the seeds' changes, the changes to tests from 9a27e642 to 67d378c2, and the last fixes to the product. It ran nothing, so each finding rests on reading.

| Change to a check | Verdict |
| --- | --- |
| `ClockFaults.onRecovered`, and `set` after it | **Looser than the manual.** Every job may be late by the sum of all jumps, even those of one machine or from before the log's end. [The manual](../../docs/sink.md#wrong-clocks) allows that only after a step in doubt, and for jumps since the log's end. A jump can be months, so such a seed hardly checks lateness. It excuses no early step |
| `SinkLosses.excuse` | **Looser than the manual,** which allows one id to be disputed. The run stops checking that any job settles, even if nobody creates that id again. Payments are still checked |
| `RestoredZones.mayStayOpen` | `disasters.md` allows it, but `promises.md` does not. It hides the known issue of lost records |
| `RestoredZones.mustGoOn` | Right for a paused job. No promise allows the stop for a version that is not accepted, and `disasters.md` says that such a job goes on paying |
| `excuseUntoldTime`, `owesAStep`, `checkSinkHasWholeChains`, `Operator.recover` | The manual allows each |
| `RecoverySeedsTest`, `RecoveredSinkTest.nothingPaysUntil…` | Accepted. Their set-up changed, and they claim the same |
| `StorageTest.anExpiredLog…` | Accepted, with a doubt. Its workload changed after a failure whose cause was only read, and not reproduced. Its limits and assertion are the same |
| `MemoryStore.share` | Accepted. The simulator's queries now see rows between two entries, as a replica's do |

| Change to the product | Verdict |
| --- | --- |
| Due times after a recovery (cd370054) | A repeat of an earlier step got its due time without `set_back_ms`. A zone could store that in a replay, and a recovery then made the schedule early. 44e73a2f fixes it. **One case is left:** the date is set back, the step is paid, and the date is set forward again before the repeat |
| Marks of trimming (52f67479) | **Weaker during an upgrade.** A writer no longer checks for the file before its own, and a leader of 0.4.1 trims with no mark. A frozen writer of this release could then take a freed number for the log's end |
| Retired keys, takeovers, undo, narrow links | No fault found. None was seen to change a row at format 6 |

## Answers

- **Marks of trimming.** 0.4.1 deletes no file of the log, only the parts of an unfinished backup, and trimming needs format 7. So no number is freed without a mark.
- **`mustGoOn`.** The promise now lists a job that is paused, or needs a build that the zone accepted after its backup. Both come with features that 0.4.1 lacks.
- **The date that is set back and then forward** is in the README, as [repeat-gives-an-early-due-time](../bugs/repeat-gives-an-early-due-time.md).
- **The seeds' three wide excuses** stay, and the status names them.
