# The 29 tests that were weak in 0.4.0

A reader of 0.4.0's records (a model) listed 29 tests that had become weaker, or failed now and then. A fixer (a model) went through them. The rank is of what could slip through: 1 for a loss or a wrong answer, 2 for a stall, and 3 for the rest.
Its own changes only add tests and checks, or narrow what one accepts. Nobody else has read them.

## Rank 1

| # | Test | Outcome |
| --- | --- | --- |
| 1 | `RowFileTest`'s cut files | **Cannot be restored.** A file that is cut inside its last cell has the bytes of a good file with no final line break. Every other cut of that row must still be refused |
| 2 | The simulator's excuses for clocks | **Stricter in part,** by [the fixer of clocks](0.4.1-clocks.md). No early step is excused after a reboot, a suspension or a small step. The other excuses still cover every job, and there is one more for late steps |
| 3 | `clocks.cc` | **Restored,** by the same fixer. Its exception for early steps is gone |
| 4 | Restores that hide the proof from the zone | **Replaced.** The old stories cannot run both ways: 33 cases then fail, since a zone that notices does not fork. `NoticedRestoreTest` has 22 cases with those backups: on old disks, from a snapshot, and noticed just after a false Seal. With `isRestored` always false, 14 fail, and all of `ContainmentTest` passes. `RunsTest` has no restore. `RunbookIT` was [changed with a fix](0.4.1-zones.md) |
| 5 | Write-offs of one stage | **Replaced.** `FalseSealsTest` runs both ways. The other stories mostly end differently with two stages, so `WriteOffStagesTest` has ten new cases. If a zone says too soon that it has caught up, seven fail, and all of `WriteOffTest` passes. `theSinkIsAskedOnce…` still has only one stage |
| 6 | Seeds that restore the sink | **Cannot be widened to every restore,** since [no rule can notice one that nobody knows of](../what-a-log-proves.md). They [now also restore](0.4.1-ledger.md) a shard with no setting, with no mark at all. They still ask the zone which mark it has stored. That it stores one in time rests on six scripts, from `RestoredSinkTest.aZoneStoresAMarkAsItGetsIt` on |
| 7 | Seeds begin finalized, and miss both barriers | **Replaced.** `OldFormatSimulationTest` runs 60 seeds from format 4 and 120 from format 5, and finalizes about half of the sites midway. Each barrier has a script, which failed when it was taken out: `GateTest.aNewProcessIsLoggedOnly…` and `RestoredSinkTest.aDeposedLeaderThatIsShown…`. The two changes to how Raft treats a halted replica were not planted again |
| 8 | The planted bug `suspended-counted-until-commit` | **Restored.** It must show as "a committed entry never changes", and does in `SuspensionTest.soALeaderThatThenLosesTheEndOfItsLog…`. That is the model's counterexample. The write must reach the suspended replica together with its suspension: two drafts without that passed |
| 9 | `ENDED_EPOCH_PAYS_NOTHING` | **Cannot be restored under skew.** No client can [date a payment closely enough](../bugs/K27.md) then. CI runs the check by dates, and the simulator checks the fence as each answer leaves, whatever the clocks say |
| 10 | The drill's `PAID_WHEN_DUE` and blackouts | **Cannot be restored on several machines,** which share no clock. The simulator judges schedules by the true time. A blackout's end still rests on the worker's log |
| 11 | `DrainAnswersTest` | **Cannot be restored.** 0.2.0 never stored which drain made a move |

## Rank 2

| # | Test | Outcome |
| --- | --- | --- |
| 12 | `OpenSeedsTest` | **Replaced** by [three scripts](0.4.1-zones.md) |
| 13 | `DrillIT`'s bounds | **Replaced in part.** `ShardsTest` has the old 8 and 11 s in simulated time. A relay that waits a minute fails it, and passed `CutLinksTest.aSenderCutFromTheSink…`. `IllLeaderTest` bounds the handover. A slow start of a real process is still unbounded: a bound by `FairClock` [has itself failed by chance](0.4.1-chance-failures.md#rollingupgradeit) |
| 14 | `RollingUpgradeIT` | **Rows are now compared.** `OldFormatSimulationTest` applies each site's log with 0.4.0's own jars and with this build, and requires the same bytes. Those seeds have databases, write-offs and restores. It fails with the format's guard taken out of `AdvertVersions`. The process test keeps its slowed clock |
| 15 | `GateTest` and `RestoredSinkTest` | **Cannot be restored with `offsite=none`,** where the dead zone may hold the only proof of a loss. With a log, `withAnOffsiteLogAThirdZoneThatIsDownStallsNoMove` makes the old claim |
| 16 | Seven scripts of earlier bugs | **Cannot be restored.** Each needs a restored zone or a waiting sink to act. [Each has a test](../promises/scripts.md) |
| 17 | Seeds that restore a zone | **Stricter.** Drains must end, and calls must be answered, except as below. Seed 62 fails if a restored zone's drains never finish |
| 18 | `LeaderStreamTest.keepsAskingForMessages` | **Replaced,** with [the fix](../bugs/starved-cpu-is-taken-for-a-slow-link.md), by `RecoveryTest.aSenderThatWaitsForACore…`. It still runs with TCP cut, and so do [some cases of `CarriersTest`](0.4.1-chance-failures.md) |
| 19 | `RecoveryTest.aLinkThatHeals…` | **Stricter in part.** [Its bug is fixed](0.4.1-links.md), and it checks both ends. No test races real carriers for this, since that race cannot be decided |
| 20 | `StepRunnerTest.whenEveryThreadIsLost…` | **Restored** as `whenTheLastThreadIsLostTheRestWait`. It fails if the runner overlooks the loss of all threads, and passed 20 of 20 runs on busy cores |
| 21 | The write-off's 90 s on real processes | **Left as it is.** `WriteOffTest` requires a refusal after 60 s and success after 91, with the default setting. A real wait would add 90 s to a slot |
| 22 | Speed | **Cannot be a test** on shared cores without failing by chance. Only drills measure it |
| 23 | The whole run | [The status](../status-of-0.5.0.md) lists each run, and each failure's cause |
| 24 | The script `leader-cut-from-workers-keeps-leading` | **Replaced,** with [the fix](../bugs/leader-cut-from-workers-keeps-leading.md), by `IllLeaderTest.aStarvedLeaderThatHasLostWorkers…` |

## Rank 3

| # | Test | Outcome |
| --- | --- | --- |
| 25 | `CodedLinkTest` | **Still weak.** It has one fixed seed, and [some others miss its bounds](../bugs/K26.md) |
| 26 | `WorkerProcessIT.aWorkerWhoseHeapStaysFullEnds…` | **Not tried** |
| 27 | `TransfersIT`, `ConsoleIT` and `secretException` | **Not tried** |
| 28 | Repeated commands in the test's JVM | **Not tried** |
| 29 | `JobTableTest`, `LedgerConformance` and the outside check's load | **Not tried** |

## What the stricter tests showed

- **After a zone's restore, a move can wait for ever.** A restored sender writes no Return, so an aborted move has no outcome (3 of 300 seeds). Nor has a move in a sound zone, if the sink lacks a record that the restored one forgot (seed 8800042, one of about 1,100 with restores). The manual lets those jobs stop, and a refusal would say that nothing had changed. So `RestoredZones.mayStayOpen` excuses moves and retires of such jobs, and no other call.
- **Before format 6, a step can be up to 2.3 s early.** That was so in 7 of 200 seeds from format 5, and 9 of 200 from format 4. The one that we read had creeping clocks, whose fix needs format 6. So the seeds of old formats leave out the faults of many clocks. Those of format 4 also write off no zone, which that format refuses.
- **The rows agree.** They did in 350 more seeds beside 0.4.0. A run by hand beside 0.3.1's jars agreed in 250, once the simulator's own first entry was left out.

## Expected failures

| Test | Does it fail every time? |
| --- | --- |
| `StepRunnerTest.soDoesANewOne` | Yes, in 10 of 10 runs. It has real threads, and draws nothing |
| `SnapshotTest.itPaysNoStepAgain` | By reading, yes. It has no threads, real clock or seed |
| `thatJobCanStillBeExportedOnceThoseKeysAreRevoked`, of the auditor | By reading, yes. Its records are scripted |
| `WorkerRanksTest.aDrainStopsOnlyOneJob…HasHadNone` | Yes, on six other seeds too |
| `RecoveryTest.aLinkThatHeals…` | It did on 10 of 10 seeds. It has since been fixed |
| `CodedLinkTest.norOneThatNeverLetsUp` | **No: on only 4 of 10 seeds.** It has since been fixed, and that is no luck of the seed, since 20 others pass too |

## A second reading of the later changes to the tests of clocks

The same model read [that table](0.4.1-clocks.md) against the changes, none of which it wrote. Each row is true. Two give something up:

- Half of the creeping and of the suspensions are now kinds that the kernel reports, so the seeds play half as many of the unseen kinds.
- The new excuse for late steps is up to 70 s and one note's interval, for every job. It needs a reboot of most machines and a leap that a zone has not been told of.
