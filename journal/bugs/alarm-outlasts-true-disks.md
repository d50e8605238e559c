# alarm-outlasts-true-disks

**Found by** the tester of known leads about zones (a model), on real processes.

**How it showed.** A zone had its true disks again and was sound, but `status` and `audit` failed for ever.

**Cause.** Its peer had seen a smaller tree after a larger one, and never asked again.

**Fix.** A cold or restored zone gives its peers no proof of consistency, so the alarm is rarely raised. A peer that has one goes on asking for a proof that the smaller tree begins the larger, and ends the alarm on that.

**Test.** `MistakenRestoreTest.itGivesItsPeersNoCauseForAnAlarm` and `anAlarmEndsWithTheTrueDisksUnlessTheZoneSignedAnotherHistory`.

**Cost.** Ending an alarm needs format 6 at the peer.

**Turned down.** Ending it once the present tree extends the larger one would let a liar show a false tree and then clear the alarm.

No tester has tried the fix yet.
