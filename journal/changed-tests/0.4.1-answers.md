# Tests that changed with the fixes to write-offs and answers

| Test | Change | Why |
| --- | --- | --- |
| `WriteOffTest.aTransferToItClosesAsStranded…` | Requires `retired` to be false | True was the bug. It still requires the state to be erased |
| `ShardsIT.aWriteOffSucceedsOnlyOnce…` | The first command has `--force`, and must declare the loss at the live shard | It used to change nothing, and the test then made that state by a forced call of its own |
| `LedgerConformance.largePaymentsArePagedBySize` | Pages of 53 and 47, and not 70 and 30 | A page of 70 was over 4 MiB |
| `VisitTest.aSlowClock…` | Requires the dates as signed, and that both visits match the true time | Raising dates was the bug |
| The outside check's `HISTORY_IS_TOLD_TRULY` | Requires exactly the places between whose dates the time falls, and exit 3 if a job has several | The same. With dates in order it is the old check, and now also rejects extra rows |
| `MoverTest`, `CustodyClientTest` | Their scripted sinks set `guarded` | A present shard does |

## Later changes

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `JobTableTest.rowsThatFit…` | The small cache holds 138 jobs, in place of 20 KiB | A job grew by 16 bytes, and 20 KiB held 138 before. The bounds are the same |
| `MadeUpFilesTest`, with sparse ids | A file may be refused only if its last id may be its count. It had allowed any one file in twenty | That bound was met by a rule that let a count pay. Now 69 of 960 are refused, each for that one reason |
| `MoverTest.aFloodWithOwnIds…` | It counts the jobs that the sink is asked about, and not the calls | Heads are now read in batches. Its assertions are the same |
| `MoverTest.aJobIsNotRetiredUnnamed…`, `RepeatsTest.aFirstRunsCopy…` | No longer `@KnownBug` | They pass |
| The outside check's `HISTORY_IS_TOLD_TRULY` | It expects the second dates of Creates, Retires and Seals | It still requires exactly the rows that the manual describes |
| `MoverTest.aZoneThatTheJobHasLeftHears…` | Replaced by `aRetryAndARetirementNameTheEpoch…`, and by `FinalAnswersTest.aLateRetirementDoesNotEndIt` | It required a call that only [the first fix](../bugs/late-retire-outlives-its-refused-rerun.md) made. The new ones require that the late copy ends nothing. `aJobWithAFalseCopy…` still requires the refusal |
| `RowFileTest.readsAFileAsItWasSaved` | The sample that repeats its header has moved to `aListOfJobsThatExistMayRepeatItsHeader` | An import [now refuses it](../bugs/joined-file-changes-a-state.md), and a new sample requires that |

## Tests that had not been seen to fail

We undid each fix, ran its test, and put the fix back. Every test failed, so none needed mending.

| What was undone | Test that failed |
| --- | --- |
| Orders are numbered from the term times 2^32 again | `OrderNumbersTest`, both cases |
| The sink's head does not stand for a missing record | `AuditorTest.aRecordInThePlaceOfTheSinksHead…` |
| An audit names no forked job | `RunbookIT.aJobIsDisputed`, `NoWithoutProofTest.theTrueDisksAreNotFaulted…` |
| `replica apply` drops the mute signers | `KilledChangesTest.applyingSaysWhichReplicaCouldNotSign` |
| `status` compares no rosters | `HealthTest.aRestoredZoneIsSaidToHaveRetiredKeys…` |
| Neither `keys sign` nor `replica apply` publishes the numbers that 0.2.0 spent | `RootSigningTest.anOldSiteIsSignedOnce…`, `KilledChangesTest.applyingShutsOutAReplica…` |
| A sender counts a trial for good once it has sealed the job | `WorkerRanksTest.notEvenIfTheFirstTestIsReturned` |
| A count must be the least id, `R70` is a name, and the stop of `Rs.` is a decimal mark | Four samples of `RowFileTest` |
| A move that awaits the sink does not say so | `ConsoleAlarmsIT.aDrainSaysWhatItWaitsFor…`, which now checks those moves in a browser |

## The script of late-copy-after-a-refusal-by-the-command

Its set-up needed the second `job retire` to exit with 1. That now exits with 3, which says that the outcome is unknown, and the first run's call can still end the job. The script still fails if a refusal is followed by a retirement. Its part for `finalize` is unchanged.

```diff
-    need(again.returncode == 1 and status() == "RUNNING", "the second retire was not refused")
+    need(again.returncode in (1, 3) and status() == "RUNNING", "the second retire acted")
-    if until(6, lambda: status() == "RETIRED"): wrong.append("pay-1 was retired after `job retire` had refused")
+    if again.returncode == 1 and until(6, lambda: status() == "RETIRED"): wrong.append("pay-1 was retired after `job retire` had refused")
```

## The last changes

| Test | Change | Why it is as strict |
| --- | --- | --- |
| `MadeUpFilesTest.aLastIdThat…` | The last row `N;150` below N jobs must be refused, where it had to be imported | [That was a bug](../bugs/import-pays-a-count-of-rows.md#a-count-with-a-number-beside-it). Every row that had to be refused still must be |
| `NoWithoutProofTest.aZoneThatHadAnOverruledCopyWasVisited` | No longer `@KnownBug`. Its sender has no copy of the Admit, as in the real case | It requires the exact list of visits, where it required one zone |
| `DrainCommandsTest` | Its scripted zone is now the class `ScriptedZone` | Its tests are unchanged |
