# hung-token-outlasts-rotation

**Found by** the second tester of the operator's tools (a model). Rank 2.

**How it showed.** With a zone's tokens hanging, `status` called all three serving replicas down. A rotation to keys on disk exited 0, and the zone still could not sign. A write-off also took the zone for dead, which is [its own bug](write-off-of-running-zone.md).

**Cause.** `GetReplica` signed with the token, with no time limit. And the notary reloaded its keys on the one thread that was stuck in the token.

**Fix.** `KeyCheck` tries each key on a thread of its own, and after a second says that its token does not answer. A trial that hangs is not repeated, so threads do not pile up. The notary has a thread for each slow key, and reloads beside them.

**Test.** `KeyCheckTest.aTokenThatHangsIsReportedAndHidesNoNewerKey`. The notary's half is shown only by the tester's script.

**Cost.** A token that needs over a second is reported as silent.

**The tester of the fix** read it and found nothing, but had no time to run it.
