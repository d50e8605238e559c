# Tests changed with the gate

| Test | Old claim | New claim |
| --- | --- | --- |
| `WitnessesTest`, now `GateTest`: `aStaleWriteIsRejectedMeanwhile` | A waiting shard answers a stale write with STALE | Removed. It refuses every write. `aZoneThatIsWrittenOffIsNotAwaited` sees STALE once it serves |
| `anAwaitedZoneGetsNoMark…`, `norDoesItsRelay…` | A zone gets marks once it has answered, even through a relay | `nobodyGetsAMarkUntilEveryoneHasAnswered` |
| `anOperatorCanGiveUpADatabaseAndWriteOffAZone…` | A write-off ends the wait | An excuse does, and only for one cold start |
| `theDatabaseIsAwaitedEvenByALeaderThatLacksTheSetting` | A zone's answer outlasts an election | The zone answers the new leader again. The database is awaited as before |
| `noZoneIsWrittenOffWhileTheDatabase…`, `norBeforeTheLeaderKnows…` | The refusal names the database | The first lets the zone answer, and still needs the database named. The second needs the refusal to say that the sink has restarted |
| `theElectionAfterTheLastOldReplicaStopsIsNotCold`, `LeapsTest.nothingNewIsLoggedWhileAReplicaRunsTheOldBuild` | Rules for replicas of 0.3.0 | Removed with them. `dataFromBeforeProcessesWereLoggedStartsCold` covers their data |
| `SinkMachineTest.noNoteIsAwaitedBesideAnOldBuildOrAfterAHalt` | A replica with no note is ready | It is not, which was the bug. The halt's half is unchanged |
| `RestoredSinkTest.aZonesLogHaltsIt…` | The true data pays while two zones are cut off | It pays once they are healed. The halt is asserted as before |
| `afterAColdStartAZoneThatOnlyRelaysCanBeEmptied` | After 10 s | Nothing pays for 30 s, and it can be emptied once it is excused |
| `aWriteOffFirstLetsInTheJobs…` | A dry run lets those jobs in | It does not. An excuse does |
| `whatItConfirmsWhileItAwaitsAnotherZoneHasAMark`, `butJobsStillMoveMeanwhile…`, `aDrainSendsNoJobToAZoneThatIsAwaitedInPerson`, `…ADeadZoneHoldsUpOthersForTenSeconds…` | Others move and pay while a zone is awaited | `afterAColdStartADeadZoneHoldsUpEveryJobUntilItIsBack`, and `withAnOffsiteLogAThirdZoneThatIsDownStallsNoMove` |
| Every script that restores the sink | Only containment was checked afterwards | Everything must settle |
| `PaymentsCommandTest` | The command's own guards, against a scripted sink that served a backup's pages | Removed with the guards. No backup serves a page before its check ends. `GateTest` and `RestoredSinkIT` test the refusals |
| `MoverTest`, `AuditorTest` | A scripted sink answers, and sets `halted` or `awaiting` | It refuses, as the real one does. The outcomes are unchanged |
| `RestoredSinkIT`, and the outside check's restore | A halted ledger is listed, and the command exits with 3 | The same exit, and no list without `allow_incomplete`. The first test has no off-site log, and also excuses a zone |
| The outside check's client | A sink's `RESOURCE_EXHAUSTED` is an answer | It repeats the call, as the manual says |
| `PostgresFaultTest.anotherSinksDatabaseIsLeftAloneAndStopsNoPayment` | A new sink pays beside another sink's database | It leaves that alone, and serves nothing. That is how a sink which lost all its data looks |
| `ArchivedFeedTest`, `OldDatabaseTest`, `PostgresFaultTest.startCold` | Set-up: a new sink pays with its database away, and a bare probe answers for a zone | The sink is founded first, and zones answer the inquiry. No assertion changed |
| The model `witnesses.cc` | The rules of 0.3.1 | `coldsink.cc`. It does not model relays' marks, which `RestoredSinkTest` covers |
| The script `restored-old-backup-repays-with-a-replica-down` | Its set-up needs a restarted sink to pay while a zone is cut off. It lists a waiting shard, which must have taken the Seal | A copy excuses that zone, reads with `allow_incomplete`, and requires that no record was taken. No step may be paid again, as before |
| The script `third-zone-stalls-a-move` | With no off-site log | It passes with one. Without one, the gate waits for the third zone by design |

A second reader (a model) checked this list against the tests' diff from b6e5f822, except the outside check, the model and the two scripts. It found no changed test missing from the list, and one claim that had become weaker.
`PaymentsCommandTest` required a listing to fail if the ledger shrank between its pages. A restored shard that has resumed, after an excuse for example, does serve such a page. The Java client now fails that listing, and `ShardedSinkTest.aListingFailsIfTheLedgerShrinksBetweenItsPages` failed before.
The off-site log changed only the set-up of existing tests.
