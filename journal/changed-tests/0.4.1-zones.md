# Tests that changed with the rules for restored zones and rosters

| Test | Change | Why |
| --- | --- | --- |
| `OpenSeedsTest` | Replaced by two scripts in `RotationTest` and one in `ScheduleTest`, each of which showed its bug | Any change of dice gave a seed another story |
| `WriteOffStagesTest.recordsThatOnlyTheLostZoneCouldMakeGoodDoNotHoldItUp` | The lost zone's new keys are revoked | It relied on the sink dropping records under a newer roster, which was the bug |
| `RestoredZoneTest`, three stories with a rotation after a restore | They force the rotation. One first waits until the zone has noticed | A plain rotation is now refused there |
| `RestoredZoneTest.anOlderRosterCountsOnly…` | It also offers an Admit, which must not count | Stricter |
| The seeds' `RestoredZones` | An exposed zone may sign only Aborts, even after a rotation. The runbook's rotation is forced, with no wait. Jobs must pay on the true disks, and in a restored zone that rightly holds them | Stricter. Its first form also wanted a finished job to pay, which failed seed 7118042 |
| `RollbackIT.aZoneThatIsRestoredWhole…` | A message has new words | A cold zone also waits for its peers. The worker is killed again, as in 0.4.0 |
| `RunbookIT.aJobIsDisputed` | It forces the rotation that hides the restore, and revokes an old key. The audit must name the forks | Neither a plain rotation nor a forced one hides a restore now |
| `ConsoleAlarmsIT.showsADisputeAnAlarmAndABrokenLineage` | The dispute and the alarm come from a second, hidden restore | A zone that notices causes neither |
| `KeysIT` and `TokenIT` | They wait for the retired key's deletion. `KeysIT` then puts a copy back, for its check of a replica with only retired keys | Replicas now delete those files |
| The seeds' `Faults` | A third kind of restore, and some rotations are forced. True disks are not required to be sound after a forced one | More faults. The runbook says that forced keys make the true disks useless |
| `Script.count` | It counts the records of every branch | It stopped counting at a restore, so the counts in `newKeysDoNotHideARestore` and `norAReturn` could not fail |
| `RestoredZoneTest.aDisputeIsCountedAgainst…` | The restore goes unnoticed, and the zone is closed | A zone that notices no longer causes this dispute. The assertions are the same |
| `RestoredZoneTest.aReturnIsNotRefused…` | The restore goes unnoticed, and the rotation is plain | After a forced one the sink still takes the old keys, so the story's race did not arise. The assertions are the same |
| `RestoredZoneTest.anAbortUnderRevokedKeys…` | It requires that the sink has not taken that very Abort, and not that the head is the Seal | The sender now fetches a second Abort, under the present keys |
| `RestoredZoneTest.anOlderRosterCountsOnly…` | The present keys abort the move first | It required the forgery that is now refused |
| `HiddenRestore`, in `RunbookIT` and `ConsoleAlarmsIT` | It also replaces the key for tags on the restored disks | Revoking a key no longer hides a restore. The assertions are the same |
| `ContainmentTest.anEpochThatALiarHasTheZoneSealTwice…` | The forged Admit is marked as a restored zone's | The forgery makes its zone say that it was restored, so an unmarked verdict is now ignored. The assertions are the same |
| `NoWithoutProofTest.thatJobCanStillBeExported…` | It is no known bug any more. Its scripted zone serves the Abort under new keys, and the audit must pass | The real zone now does so, which `MistakenRestoreTest` checks |
| The seeds' `RestoredZones` | Only a restored zone's own unsettled move may stay unanswered. With all true disks back, no dispute or spare state may remain | Stricter |
| The seeds' `SimulatedZone` | A record that a restored zone signs again is not checked as a new one | It was checked when it was first written, and has the same hash |

## Two scripts

Both stopped in their set-up, which needed something that a restored zone no longer does. Each replacement passes, and fails on 0.3.0 for its bug.

**audit-passes-zone-that-lost-records** had the zone write records in place of the lost ones. A zone that refuses them all must now say that it was restored, and write nothing. The audit must still exit with 1.

```diff
@@ -5 +5 @@
-Creates or, if it refuses those, Retires of jobs that it had before the backup.
+Creates or, if it refuses those, Retires of jobs that it had before the backup. A zone that refuses both must say that it was restored, and write nothing.
@@ -19,0 +20,2 @@
+    refusals = [] if code == 0 else [job for job in SPARE if 'retires no job' in str(call('z02', 'RetireJob', {'job': job}, 1))]
+    if refusals == SPARE: assert call('z02', 'GetZone').get('restored') and tree_size('z02') == grown - lost, 'z02 wrote what it refused'
@@ -21,3 +23,2 @@
-        for job in SPARE: call('z02', 'RetireJob', {'job': job}, 1)
-    assert until(lambda: tree_size('z02') >= backed_up + 60, 20), 'z02 wrote no records in place of the lost ones'
-    assert until(lambda: kept('z01', 'z02') >= backed_up + 60 or call('z01', 'GetZone').get('alarms'), 70), 'z01 did not look again'
+        assert until(lambda: tree_size('z02') >= backed_up + 60, 20), 'z02 wrote no records in place of the lost ones'
+        assert until(lambda: kept('z01', 'z02') >= backed_up + 60 or call('z01', 'GetZone').get('alarms'), 70), 'z01 did not look again'
```

**alarm-outlives-write-off** had the zone raise its peer's alarm. That zone now runs 0.4.0, which still does, so the alarm and its end are checked as before.

```diff
@@ -4,0 +5 @@
+From 0.4.1 a restored zone gives no cause for an alarm, so beside such a build z02 runs 0.4.0, from $CUSTODY_0_4_0.
@@ -7,0 +9 @@
+import re
@@ -12,0 +15,4 @@
+def z02_runs_0_4_0():
+    spawn = sites.spawn; older = os.environ['CUSTODY_0_4_0'] + '/custody'
+    sites.spawn = lambda name, program, *rest: spawn(name, older if name.startswith('z02-') else program, *rest)
+
@@ -13,0 +20 @@
+    if tuple(map(int, re.search(r'(\d+)\.(\d+)\.(\d+)', must('--version')).groups())) >= (0, 4, 1): z02_runs_0_4_0()
```

**forced-rotation-revives-retired-keys** counted the roster that the backup itself has, so it failed a command that refused and changed nothing. It now requires that a refusal leaves that very roster, and that new keys then replace every retired one. It passes, as does its control. No second reader has checked it.

```diff
@@ -17,2 +17,6 @@
-    done = cli('keys', 'rotate-signing', 'z01', '--accept-risk'); revived = keys() & first
-    return not revived, f'{len(revived)} retired keys are in force again, and the command exits with {done.code}'
+    backups = call('z01', 'GetZone')['roster']; done = cli('keys', 'rotate-signing', 'z01', '--accept-risk')
+    if done.code:
+        if call('z01', 'GetZone')['roster'] != backups: return False, 'the command failed, but installed a roster'
+        must('keys', 'add-signing', *folders); done = cli('keys', 'rotate-signing', 'z01', '--accept-risk')
+    revived = keys() & first
+    return not revived and not done.code, f'{len(revived)} retired keys are in force again, and the command exits with {done.code}'
```
