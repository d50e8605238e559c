# Tests that changed when restored zones fell silent

[The note](../silent-zones.md) has the rule. No seed, limit or workload changed.

## The seeds' checks (`RestoredZones`)

| Change | Stricter or looser |
| --- | --- |
| A zone that the sink exposes may write no Abort, and sign no lost record again | Stricter |
| Before the recovery, a job that is sealed to a zone which knows of its restore may stay stopped. Its call and its drain may stay open | Looser. This is the rule's cost |
| The same for a job whose record the sink lacks, if its writer forgot it, knows of its restore and has changed keys | Looser. This is the other cost |

After the recovery nothing is excused: every job pays, and every call and drain ends.

## Scripts

| Test | Change |
| --- | --- |
| `RestoredZoneTest.aJobReturnsFromAZoneThatHasForgottenItsAbort`, `aJobReturnsThoughItsRestoredReceiverHasChangedItsKeys` (unforced), `NoticedRestoreTest.aJobReturnsThough…`, `MistakenRestoreTest.aSenderThatKnowsOfTheRestore…` | The zone must notice, and is recovered. The outcomes are the same |
| `RetiredKeysTest.itForgesNoVerdict…` | The same, and no verdict may be written before the recovery |
| `RotationTest.orWasASnapshot…`, now `aSnapshotThatChangedThem…`, and `evenIfTheJobWentOnToAThirdZone` | The zone must notice, and sign nothing. The job pays after the recovery |
| `RotationTest.aSnapshotKeepsAJobWhoseSealItForgot…` | The job pays in the snapshot as before. The other copy's move waits for the recovery, and is then done, since its branch is the true one. It used to be disputed at once |
| `MistakenRestoreTest.norDoesAMoveThatItAborts`, now `norDoesAMoveToIt` | The job returns once the true disks are back |
| `MistakenRestoreTest.anAbortDoesNotDisplace…`, now `movesToItDoNotDisplace…` | The moves must stay unanswered |
| `MistakenRestoreTest.norOneWhoseAdmitOnlyItsTrueDisksHave` | The move is done, with no fork. Its old assertions are in `anAbortThat041SignedOnABackupOverrulesThatAdmit` |
| `MistakenRestoreTest.evenIfTheyLetGo…`, `aCopyThatTheyKept…`, `orIfThatAdmitReaches…`, `RecoveredSinkTest.anAdmitThatTheLostTail…` | `AbortsOnBackups` signs the marked Abort, and logs it as a sender of 0.4.1 would. Their assertions are unchanged |
| `RecoveredSinkTest.aRestoredZoneWouldBring…`, now `aZoneInRecoveryWouldBring…` | A recovery writes the records, and not an Abort |
| `TakeoverTest.aTakeoverIsNotTakenForAnAdmit…` | The receiver aborts before its restore, and the sender's other look-ups are held back |
| `ContainmentTest.anEpochThatALiarHas…` | The liar's zone is shown nothing, and its Admit is not marked. A marked one is now ignored |
| `NoticedRestoreTest.aMoveIsDoneThough…` | The answer must also come within 10 s |
| `HealthTest.aRestoredZoneIsSaidToHaveRetiredKeys…` | Replaced by `aRestoredZoneSaysThatSealedJobsWait…`. The wait no longer depends on the keys |
| `MistakenRestoreTest.theTrueDisksSignSuchAnAbortAgainOnce`, `evenIfItsKeysAreRevoked…`, `RecoveredSinkTest.aZoneSignsAgainItsAborts…` | Deleted with their rule. `SilentZoneTest` checks that there is no such Abort. `NoWithoutProofTest` still reads those that 0.4.1 signed again |

## The model and the planted bugs

`verdicts.cc` lost the rules `SenderAsksAgain` and `OlderRoster`, and gained three. The sink still takes an older roster's Abort in place of another, but a recovery would do without that. So `older-roster-refused` is now caught by the test of that rule itself.

The fixed seeds still catch `abort-is-final`. Its job now stops after the recovery, since the second verdict comes only then. `restored-zone-gives-a-verdict` is new.

## Second reading

A model that wrote none of this read each change beside the test that it replaces.

| Change | Verdict |
| --- | --- |
| Seeds: no Abort and no record signed again | Accepted. It is stricter |
| Seeds: a job that is sealed to a restored zone may wait | Accepted. It needs the zone to know, and ends with the recovery |
| Seeds: a record under retired keys (`needsRetiredKeys`) | **Too wide.** It excuses any zone that has ever changed keys, even by force after it noticed, where R17 promises that the job pays |
| `RestoredZoneTest`, `NoticedRestoreTest.aJobReturnsThough…`, `aSenderThatKnowsOfTheRestore…` | Accepted. Each adds the recovery, and keeps its outcome |
| `RetiredKeysTest.itForgesNoVerdict…` | Accepted. The check on the forgery is unchanged, and a stricter one follows it |
| `RotationTest.aSnapshotThatChangedThem…`, `evenIfTheJobWentOnToAThirdZone`, `aSnapshotKeepsAJob…` | **Weaker.** These jobs paid with no operator before. That is "Lost records" made wider, and not a cost that the rule needs |
| `norDoesAMoveToIt`, `movesToItDoNotDisplace…`, `norOneWhoseAdmitOnlyItsTrueDisksHave` | Accepted. They now assert that there is no Abort, or the same outcome later |
| The tests that use `AbortsOnBackups` | Accepted. The stand-in logs the command that a leader of 0.4.1 logged, so the real appliers run |
| `aZoneInRecoveryWouldBring…` | Accepted. The tree must still grow, and the bound is the same |
| `aTakeoverIsNotTakenForAnAdmit…` | Accepted. It picks calls by their ids, so it would hold none if those changed. Its planted bug would then show that |
| `ContainmentTest.anEpochThatALiarHas…` | Accepted. The liar is as strong, and the last assertion is unchanged |
| `NoticedRestoreTest.aMoveIsDoneThough…`, `HealthTest` | Accepted. Both are stricter |
| The three deleted tests | Accepted. No code signs such an Abort, and the seeds fail if any does |

The two that were not accepted are undone by [the rule for retiring keys](0.5.0-retiring-keys.md).
