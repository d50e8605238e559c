# Tests that canaries changed

[Canaries](../canaries.md) replace rehearsals. The drains' tests moved from `WorkerRanksTest` to `CanariesTest`, and `RehearsedKindsTest` is now `DrainedKindsTest`.

## Weaker, since the behaviour is

Rehearsals stopped no job on a broken worker. Canaries stop up to eight, which the changelog says.

| Test, by its old name | Before | Now |
| --- | --- | --- |
| `aDrainStopsNoJobOnAWorkerThatIsNotYetKnownToBeBroken` | No Admit in 5 s | At most 8 Seals in 40 s, the other jobs pay, and all move once the worker is mended. The worker now hangs on every job, and not on one |
| `aDrainPassesOverAZoneWhoseWorkerFailsTheKind` | No job goes there after one failure | One does, and none after eight failures |
| `withNoOtherZoneItTriesOneJobAndNamesTheRest` | 20 or 21 of 21 are left | 193 of 201 are, and the worker has had no earlier job |
| `returnedTrialsDoNotRenewThePatienceOfAPacedDrain` | 100 of 101 are left, within 150 s | At least 93, within 170 s, since each canary is progress |
| `noNewLeaderOrOtherZoneTriesASecond`, `drainsThatFillOneOfferAtOnce…` | One job stops | At most nine |
| `oneBadJobOnARestartedWorker…`, `DrainToStandbysTest.aStandbyWhoseWorkerFailsTheKind…` | None stops | One may |
| `aStepThatEndsItsProcessIsNotRehearsedOverAndOver` | One or two workers die, and the job is never named | Four die, and the job is held. The job is now due each second, so that its trials compute it |
| `aWorkerThatFailsAKindWithVersions…` | One job stops on a worker that has failed one | Eight stop, on a worker that has had none |
| `aLiveJobThatSleepsDoesNotClear…` | One stops after one failure | All go after one failure, and none after eight |
| `StalledJobsTest.drainedJobsThatAreNotDueSendTheSinkNothing` | No early write | Exactly one |

## As strict

| Test | Change |
| --- | --- |
| `norDoesOneWhoseNextLeaderSendsTheEnvelopes` | The worker fails eight jobs while the envelope is held. Nothing else now makes a receiver return a job |
| Three in `DrainEndsTest`, `TakeoverTest.aSealThatArrivesAfter…`, `ContainmentTest.norOnAnAnswer…` and `OperatingMovesTest.cancellingADrain…` | They need a whole batch sealed at once, so the receiver's worker lists no kind to prove. No assertion changed |
| `ZoneReportsTest.countsTwiceASecond…` | It also expects the inventory that reports the first success |
| `CustodyClientTest`'s mock of a leader's doubt | It sets `ask_again`, and no longer the text. A new test pins the text, which 0.4.1 sends and expects |
| `aPacedDrainKeepsItsPace…`, `aDrainOutlastsOneRestart…` | They lost their `@KnownBug` marks |

## Removed

- `aWorkerThatListsAKindUntilAStepIsPaid…` was of workers of 0.4.0, which can no longer run beside this release.
- The Node worker's test lost its rehearsals, and its check that a failing kind's next job has no wait. The zone now decides that.

## Second reading

A second model compared each test with its old form. Each is as strict, or weaker only by a cost that the manual now states. It changed these:

- **The killer's test had lost its case.** The old job slept for an hour, and the new one is due each second. Both now run. Beside sound jobs, the sleeping one ends two workers, and not one, and is not held until it is due. The manual did not say that a canary can end workers.
- **Live jobs.** The test lets all 20 stop, while the changelog said eight at most. It now says so.
- **The eviction's test** had only a worker that had never paid. With one that had, [it failed](../bugs/eviction-stops-its-jobs-eight-at-a-time.md).
- `norDoesOneWhoseNextLeaderSendsTheEnvelopes` is weaker, and not as strict: it needs eight failed jobs where it needed none. That is the stated cost.
- The mock in `CustodyClientTest` was missing from the list. `Session` has one check for both forms, so the two tests together are as strict.

## Found by the whole run

`ConsoleAlarmsIT.aDrainSaysWhatItWaitsFor…` drains two jobs to a restarted worker while the sink is down. It expected two sealed transfers, and failed with one. That one is the canary, and a drain sends no second until the first has arrived. The test now expects exactly one, in the console and from `transfers`.

A second reader (a model) accepted that. The test no longer shows a table of several rows.
