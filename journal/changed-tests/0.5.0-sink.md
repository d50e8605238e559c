# Tests of the sink that the join changed

| Test | Change | Why |
| --- | --- | --- |
| `ColdStartGateTest.anOlderShardWithNoOffsiteLog…`, `FinalizedDueTimesTest.aShardOfFormat5…` | They expect the newest format, and not 6 | `finalize` goes to the newest |
| `SlicedQueueTest` (branch) | Deleted with its class | `OneAtATime` does that job for every caller, and has its test |
| `KeyCheckTest` | Main's, without the branch's line on `awaits_token` | Main's `keys_on_trial` replaces that field |
| `HealthTest.aSinkThatPaysNothingIsNotSaidToPay` | One of two equal copies is deleted | Both lines added it |
| `HealthTest.aWaitingSinkIsBlamedWithoutItsOwnReport` (branch) | It expects main's words | Both lines fixed that report |
| `TakenRecordsTest` (branch) | It names the table's new letter, and does not count the archive's label as a file | Main labels archives |
| `ScheduleTest.twoClocksThatAreAheadPayAStepEarlyByTheSmallerError` (branch) | Now `twoClocksThatAreALittleAheadPayNoStepEarly`, which is stricter | Main's clocks pay that step on time |
| `ScheduleTest`, the three tests of a date that was set forward | Main's, with the branch's case of a worker that dials again | Main's allow no extra wait |
| `WriteOffStagesTest.recordsThatOnlyTheLostZoneCouldMakeGood…` | Both versions stay. The branch's is now `norDoRecordsWhoseKeysAreRevokedOnlyAfterTheMove` | They revoke at different times |
| `RecoveredSinkTest.stepsBehindAStoredState…` (branch) | It looks for z1's dead worker among the unheard, and not z2's | On main a new worker replaces a silent one at once, so z2 has given its own up before the recovery |
| `RecoveredSinkTest.aSenderWhoseRefusedReturn…` (branch) | Its second case is now `aReceiverThatHasResumedTheJob…`, and expects the job to pay with no operator | The receiver now brings its forgotten Admit |
