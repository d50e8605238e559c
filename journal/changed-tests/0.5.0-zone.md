# Tests of zones that the join changed

"The branch" is the work on takeovers and recovery. Where one of its tests contradicts a rule of 0.4.1, the rule wins.

| Test | Change | Why |
| --- | --- | --- |
| `Operator.recover`, `RecoveredZoneTest.itNeedsARestore…`, `RecoveredZoneIT` | They force the new keys | A restored zone refuses a plain rotation |
| `RestoredZones.shardsThatExpose` | A zone may sign once its recovery has begun | The branch excused it from any rotation on, which is earlier. 0.4.1 had no recovery |
| The branch's `RestoredZoneTest.itsPeersThenEndTheirAlarms` and `anAlarmStaysIf…` | Deleted | A zone that knows of its restore raises no alarm. `MistakenRestoreTest.anAlarmEndsWithTheTrueDisks…` has both cases |
| `RecoveredZoneTest.everyJobPaysAgain…` | It awaits no alarm | The same. The new `itsPeersEndTheAlarms…` causes one |
| `RestoredZoneTest.aRestoredZoneSignsNothingForItsJobs` | The early retire is refused as "restored", and not as "has not heard" | It waits for the comparison |
| `RecoveredZoneTest.aForgottenAdmit…`, and four cases of `RecoveredSinkTest` that need a second verdict | The receiver gives it before it notices its restore | A marked Abort causes no dispute. Their assertions are unchanged |
| `RecoveredSinkTest.aReceiversCopyOfAForgottenSeal…` | The job must pay with no second recovery | The recovered shard keeps the old roster until the zone has brought its records |
| `RecoveredSinkTest.aSenderBringsALostAdmitAgain…`, `ZoneTerm.asSent` | The script's switch for unshipped heads also covers lists | A list of heads waits for the off-site log |
| `RestoredZoneTest.itsOwnMoveEndsIfItIsAborted` | It recovers the zone, and must pass | It was a known bug |
| `RecoveredZoneTest.aRefusedCreate…`, `MistakenRestoreTest.evenIfItsKeysAreRevoked…` | They must pass | They were known bugs |
| `OpenSeedsTest`, which had only two seeds on lost records | Replaced by scripts in `RotationTest` | They play other runs now |
| `OldFormatSimulationTest` | It compares with 0.4.1, at formats 4 and 6 | It compared with 0.4.0, at format 5 only |
| `EntryCodecTest` | Formats 4 and 5 became 6 and 7 | Detached states wait for format 7 |
| `RollCallTest.aLeaderOf031…` | Deleted, with its code | No replica runs beside 0.3.1 |
| The branch's two cases on slow tokens in `KilledChangesTest` | 0.4.1's of the same names stay | They were the same fix |
