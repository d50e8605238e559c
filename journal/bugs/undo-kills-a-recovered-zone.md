# undo-kills-a-recovered-zone

**Found by** the tester of zones (a model), on real processes. No release had it.

**How it showed.** `drain undo` ended every leader of a zone that had been recovered from a restore.

**Cause.** A stay's `arrival` is the leaf of the record that began it. A job that a recovery resumed has the recovery's leaf there, which is a roster, and a lost job has none. The undo read that leaf as a record. So did the count of disputes.

**Fix.** Both ask `Archive.arrivalOf`, which says when there is no such record. An undo leaves a resumed job where it is, and the command names it if the drain had moved it.

**Test.** `RecoveredZoneTest.aDrainIntoItCanBeUndone` failed before the fix. The count of disputes has no test of this.
